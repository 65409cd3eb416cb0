package lantern.edge.presence;

import java.util.ArrayList;
import java.util.List;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Session;
import lantern.edge.delivery.Start;
import lantern.edge.delivery.WatchPace;
import org.jspecify.annotations.Nullable;

/**
 * Reads a connection's rosters through its session, and keeps their hidden topics from the client.
 */
public final class RosterWatches {
  /** What presence needs of a connection. */
  public interface Wire {
    /** The JSON is an object, with {@code count} and perhaps {@code members}. */
    void putRoster(Topic topic, byte[] json);

    void putRefusedJoin(Frame.Failure why);

    /** Asks the client for a sign of life. */
    void probe();

    /** Null if there is no room. The result gives it back, and must not keep the connection. */
    @Nullable Runnable tryKeepPastClose(Topic topic, int bytes);
  }

  public final Attendee attendee;

  final Wire wire;

  private final Session session;

  // Both wait in the session, among the answers to the client's own requests.
  private final List<Frame.Failure> refusals = new ArrayList<>(0);
  private final List<String> unwatched = new ArrayList<>(0);

  /**
   * @param serial from {@link Presence#nextSerial}, as the connection opened
   */
  public RosterWatches(
      Presence presence,
      Session session,
      Wire wire,
      Attendee.Person person,
      long serial,
      long openedNanos) {
    this.session = session;
    this.wire = wire;
    this.attendee = new Attendee(presence, this, person, new Tab.Arrival(serial, openedNanos));
  }

  void refuseJoin(String topic, ErrorCode code, String message) {
    refuseJoin(new Frame.Failure(code, message, topic));
  }

  public void refuseJoin(Frame.Failure why) {
    refusals.add(why);
    session.say(why);
  }

  /** Answers {@link lantern.edge.delivery.Outlet#withholds}. */
  public boolean withholds(Frame.Latest latest) {
    if (!latest.topic().isHidden()) return false;
    if (latest instanceof Frame.NoValue it && it.reason() != Frame.Absence.UNUSED) {
      attendee.noteExpired(it.topic());
    }
    return !(latest instanceof Frame.Value it && attendee.consider(it.topic(), it.data()));
  }

  /** Call it with each of the session's frames. If it takes one, that must not be sent. */
  public boolean takes(Frame frame) {
    switch (frame) {
      case Frame.Watching it when it.topic().isHidden() -> attendee.watching(it.topic());
      case Frame.Value it when it.topic().isHidden() -> attendee.show(it.topic(), it.data(), wire);
      case Frame.Failure it when refusals.remove(it) -> wire.putRefusedJoin(it);
      case Frame.Failure it
          when it.topic() instanceof String topic
              && it.code() != ErrorCode.BAD_TOPIC
              && isHidden(topic) ->
          attendee.expel(topic, it);
      default -> {
        return frame instanceof Frame.Unsubscribed(String topic) && unwatched.remove(topic);
      }
    }
    return true;
  }

  void watch(Topic roster, Topic room) {
    session.subscribe(roster, new Start.Newest(new Start.Latest(), WatchPace.AT_ONCE, room, false));
  }

  void unwatch(Topic roster) {
    unwatched.add(roster.name());
    session.unsubscribe(roster);
  }

  private static boolean isHidden(String topic) {
    return Topic.parse(topic).filter(Topic::isHidden).isPresent();
  }
}
