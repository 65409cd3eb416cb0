package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * An answer to {@code GET /v1/history}, as a client reads it. It uses the reader that accepted each
 * event's data, since a general parser refuses some of that.
 *
 * @param events the JSON of each, with its data byte for byte
 * @param fields the other members: a string's content, or any other value's JSON
 */
public record HistoryPage(List<String> events, Map<String, String> fields) {
  public static HistoryPage read(byte[] body) throws Refusal {
    var json = new JsonReader(body, body.length);
    var events = new ArrayList<String>();
    var fields = new HashMap<String, String>();
    enterObject(json);
    while (json.nextMember() instanceof String name) {
      if (name.equals("events") && json.enter('[')) {
        while (json.nextElement()) events.add(event(json));
      } else {
        fields.put(name, json.isAtString() ? json.string(name) : new String(json.value(), UTF_8));
      }
    }
    json.expectEnd();
    return new HistoryPage(events, fields);
  }

  /** Member by member, since the data alone may be nested to the limit, and a feed wraps it. */
  private static String event(JsonReader json) throws Refusal {
    var members = new StringJoiner(",", "{", "}");
    enterObject(json);
    while (json.nextMember() instanceof String name) {
      members.add("\"" + name + "\":" + new String(json.value(JsonReader.MAX_DEPTH + 1), UTF_8));
    }
    return members.toString();
  }

  private static void enterObject(JsonReader json) throws Refusal {
    if (!json.enter('{')) throw Refusal.badRequest("expected a JSON object");
  }
}
