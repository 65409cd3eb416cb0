package lantern.client;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * A request that is safe to repeat, and is repeated until it has taken effect.
 *
 * @param judge reads an answer's body, unless that is not in this request's own form
 */
record RepeatableCall(
    String home, String path, Map<String, Object> body, Function<byte[], Optional<Reply>> judge) {
  private static final Reply DONE = new Reply.PerEvent(List.of(), OptionalLong.empty());

  /** Stands for the homes that one process has yet to list. It holds for that answer alone. */
  private static final String UNLISTED_HOMES = "*";

  static RepeatableCall revocation(Map<String, Object> whom) {
    var results = new TreeMap<String, String>();
    var body = new TreeMap<>(whom);
    return new RepeatableCall(
        "",
        "revoke",
        body,
        answer -> {
          var homes = scalarsAt("/homes", answer);
          if (homes.isEmpty()) return Optional.empty();
          // Or each attempt would void the tokens issued since the last.
          String before = scalarsAt("", answer).getOrDefault("before", "");
          if (before.matches("[0-9]{1,18}")) body.putIfAbsent("before", Long.valueOf(before));
          results.remove(UNLISTED_HOMES);
          homes.forEach(
              (home, code) ->
                  results.merge(home, code, (was, is) -> was.equals("stored") ? was : is));
          var lacking = new TreeMap<>(results);
          lacking.values().removeIf("stored"::equals);
          if (lacking.isEmpty()) return Optional.of(DONE);
          var names = String.join(", ", lacking.keySet());
          var message = "not stored in " + names + "; revoke it again later";
          return Optional.of(new Reply.Whole(lacking.firstEntry().getValue(), message));
        });
  }

  /** The members of the object at a JSON pointer. Text that is not JSON has none. */
  private static TreeMap<String, String> scalarsAt(String pointer, byte[] json) {
    var members = new TreeMap<String, String>();
    try (var parser = Wire.JSON.createParser(json)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        var place = parser.getParsingContext();
        if (token.isScalarValue()
            && place.inObject()
            && place.getParent().pathAsPointer().toString().equals(pointer)) {
          members.put(parser.currentName(), parser.getText());
        }
      }
    } catch (IOException e) {
      members.clear();
    }
    return members;
  }
}
