package lantern.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** A frame from a replica. Whatever is malformed or missing throws {@code protocol}. */
final class ServerFrame {
  private final Map<String, Object> members = new HashMap<>();
  private List<String> regions = List.of();

  ServerFrame(String text) {
    var masked = Wire.maskSurrogates(text);
    boolean isMasked = !masked.equals(text);
    try (var parser = Wire.JSON.createParser(masked)) {
      parser.nextToken();
      for (var name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        var token = parser.nextToken();
        if (name.equals("data")) members.put(name, exactValue(parser, text));
        else if (name.equals("regions")) regions = Wire.strings(parser);
        else if (token == JsonToken.VALUE_STRING)
          members.put(name, isMasked ? unquote(exactValue(parser, text)) : parser.getText());
        else if (token.isNumeric()) members.put(name, parser.getNumberValue());
        else parser.skipChildren();
      }
    } catch (IOException e) {
      throw new SubscribeException("protocol", "the replica sent a frame that is not JSON");
    }
  }

  boolean has(String name) {
    return members.containsKey(name);
  }

  String text(String name) {
    if (members.get(name) instanceof String text) return text;
    throw lacks(name);
  }

  long number(String name) {
    return optionalNumber(name).orElseThrow(() -> lacks(name));
  }

  OptionalLong optionalNumber(String name) {
    return members.get(name) instanceof Number it
        ? OptionalLong.of(it.longValue())
        : OptionalLong.empty();
  }

  /** For a frame of the type {@code error}. */
  SubscribeException error() {
    var message = (has("topic") ? text("topic") + ": " : "") + text("message");
    var limit = has("limit") ? text("limit") : null;
    return new SubscribeException(
        new Failure(
            text("error"), message, OptionalLong.empty(), Optional.empty(), regions, limit));
  }

  private static String exactValue(JsonParser parser, String text) throws IOException {
    long start = parser.currentTokenLocation().getCharOffset();
    parser.skipChildren().finishToken();
    return text.substring((int) start, (int) parser.currentLocation().getCharOffset());
  }

  private static String unquote(String json) throws IOException {
    try (var parser = Wire.JSON.createParser(json)) {
      return parser.nextTextValue();
    }
  }

  private static SubscribeException lacks(String name) {
    return new SubscribeException("protocol", "the replica sent a frame with no " + name);
  }
}
