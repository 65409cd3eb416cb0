package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.Predicate;
import lantern.base.access.Grant;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import lantern.edge.presence.Attendee;
import lantern.edge.presence.RosterWatches;

/** Presence as a WebSocket's client speaks it. */
public final class PresenceJson {
  private PresenceJson() {}

  public static Attendee.Person person(String user, Grant grant) {
    return new Attendee.Person(quoted(user), grant.info() instanceof String info ? info : "null");
  }

  /**
   * Joins, or tells the client why not.
   *
   * @param cleared the homes that are known not to have revoked the token
   */
  public static void join(
      ClientFrame.Join join,
      TopicNames names,
      Grant grant,
      Predicate<Region> cleared,
      RosterWatches to) {
    try {
      Topic topic = names.resolve(join.topic());
      if (!grant.mayJoin(topic)) {
        throw new Refusal(
            ErrorCode.FORBIDDEN, "the token's presence patterns do not cover this topic");
      }
      if (!isId(join.id())) {
        throw Refusal.badRequest("a join needs an id for its tab: a string of 1 to 64 bytes");
      }
      if (join.state().length > Attendee.MAX_STATE_BYTES) {
        throw new Refusal(ErrorCode.TOO_LARGE, "a state is at most 256 bytes of JSON");
      }
      String id = quoted(join.id());
      // A member stays for as long as its watch of the roster does, which a doubt ends.
      if (!to.attendee.hasJoined(topic, id) && !cleared.test(topic.home()))
        throw RevokedTokens.notKnown(ErrorCode.NOT_READY, topic.home());
      to.attendee.join(topic, id, new String(join.state(), UTF_8));
    } catch (Refusal refusal) {
      to.refuseJoin(refusal.asFrame(join.topic()));
    }
  }

  /** It gets no answer. Its id counts only where a join with it would. */
  public static void leave(
      ClientFrame.Leave leave,
      TopicNames names,
      Grant grant,
      Predicate<Region> cleared,
      Attendee who) {
    if (!(Topic.parse(leave.topic()).orElse(null) instanceof Topic topic)) return;
    if (isId(leave.id())
        && grant.mayJoin(topic)
        && isServed(topic, names)
        && cleared.test(topic.home())) who.leave(topic, quoted(leave.id()));
    else who.leave(topic);
  }

  private static boolean isServed(Topic topic, TopicNames names) {
    try {
      return names.resolve(topic.name()).equals(topic);
    } catch (Refusal refusal) {
      return false;
    }
  }

  private static boolean isId(String id) {
    return !id.isEmpty() && quoted(id).getBytes(UTF_8).length - 2 <= Attendee.MAX_ID_BYTES;
  }

  public static FrameJson roster(Topic topic, byte[] json) {
    byte[] start = about("presence", topic.name()).toBytes();
    byte[] text = Arrays.copyOf(start, start.length + json.length - 1);
    System.arraycopy(json, 0, text, start.length, json.length - 1);
    text[start.length] = ',';
    return FrameJson.ofUnclosed(text);
  }

  /** It names its request, since the same topic may be subscribed to as well. */
  public static FrameJson refusedJoin(Frame.Failure why) {
    var json = about("error", String.valueOf(why.topic())).member("request", "join");
    json.member("regions", why.regions());
    return FrameJson.ofUnclosed(HttpReply.error(json, why.code(), why.message()).toBytes());
  }

  private static JsonWriter about(String type, String topic) {
    return new JsonWriter().open('{').member("type", type).member("topic", topic);
  }

  private static String quoted(String text) {
    return '"' + JsonWriter.escape(text) + '"';
  }
}
