package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import lantern.edge.delivery.Start;
import org.jspecify.annotations.Nullable;

/** What a WebSocket client may send. */
public sealed interface ClientFrame {
  record Auth(String token) implements ClientFrame {}

  /**
   * @param resumes the client had left the topic on this connection only for want of room
   */
  record Subscribe(String topic, Start start, boolean resumes) implements ClientFrame {}

  record Unsubscribe(String topic) implements ClientFrame {}

  record Join(String topic, String id, byte[] state) implements ClientFrame {}

  /**
   * @param id of the tab, or empty
   */
  record Leave(String topic, String id) implements ClientFrame {}

  /**
   * @param seals the client's list, which may be empty. Null if it does not ask for seals.
   */
  record Heartbeat(int seconds, @Nullable String seals) implements ClientFrame {}

  /** Empty if it names none. */
  default String topic() {
    return "";
  }

  static ClientFrame parse(byte[] text) throws Refusal {
    var json = new JsonReader(text, text.length);
    if (!json.enter('{')) throw Refusal.badRequest("each frame is one JSON object");
    String type = null;
    String topic = null;
    String token = null;
    String seconds = "";
    String seals = null;
    String id = "";
    byte[] state = null;
    String last = "0";
    String everyMillis = "0";
    boolean takesDeltas = false;
    boolean asksClaim = false;
    boolean resumes = false;
    Start start = new Start.Latest();
    for (String name; (name = json.nextMember()) != null; ) {
      switch (name) {
        case "type" -> type = json.string("type");
        case "topic" -> topic = json.string("topic");
        case "token" -> token = json.string("token");
        case "cursor" -> start = cursor(json);
        case "seconds" -> seconds = new String(json.value(), UTF_8);
        case "seal" -> seals = json.takeNull() ? null : json.string("seal");
        case "id" -> {
          if (json.isAtString()) id = json.string("id");
          else json.skipValue();
        }
        case "state" -> state = json.value();
        case "last" -> last = json.takeNull() ? "0" : new String(json.value(), UTF_8);
        case "every_ms" -> everyMillis = json.takeNull() ? "0" : new String(json.value(), UTF_8);
        case "delta" -> takesDeltas = !json.takeNull() && json.bool("delta");
        case "owned_after" -> asksClaim = !json.takeNull() && json.bool("owned_after");
        case "resumes" -> resumes = !json.takeNull() && json.bool("resumes");
        default -> json.skipValue();
      }
    }
    json.expectEnd();
    return switch (required(type, "type")) {
      case "auth" -> new Auth(required(token, "token"));
      case "subscribe" ->
          new Subscribe(required(topic, "topic"), start.orLast(last).withClaim(asksClaim), resumes);
      case "watch" ->
          new Subscribe(
              required(topic, "topic"), start.watchedEvery(everyMillis, takesDeltas), false);
      case "unsubscribe" -> new Unsubscribe(required(topic, "topic"));
      case "join" ->
          new Join(required(topic, "topic"), id, state == null ? "null".getBytes(UTF_8) : state);
      case "leave" -> new Leave(required(topic, "topic"), id);
      case "heartbeat" -> new Heartbeat(Query.heartbeatSeconds(seconds), seals);
      default ->
          throw Refusal.badRequest(
              "type must be auth, subscribe, watch, unsubscribe, join, leave or heartbeat");
    };
  }

  private static Start cursor(JsonReader json) throws Refusal {
    if (json.takeNull()) return new Start.Latest();
    if (json.isAtString()) return Start.parse(json.string("cursor"));
    json.skipValue();
    return new Start.Malformed();
  }

  private static String required(@Nullable String value, String name) throws Refusal {
    if (value == null) throw Refusal.badRequest("the frame needs a " + name);
    return value;
  }
}
