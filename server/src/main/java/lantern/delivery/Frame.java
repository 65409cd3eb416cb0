package lantern.delivery;

import java.util.OptionalLong;
import java.util.function.Function;
import lantern.cluster.Region;
import lantern.topic.Cursor;
import lantern.topic.Event;
import lantern.topic.Topic;
import org.jspecify.annotations.Nullable;

/** What a subscriber is sent, whatever the transport. */
public sealed interface Frame {
  /** The next event follows {@code at}, and the replay ends at {@code head}. */
  record Subscribed(Topic topic, Cursor at, long head) implements Frame {}

  /** Events were missed for good. The next one follows {@code at}. */
  record Reset(Topic topic, Cursor at, Reason reason) implements Frame {}

  record Unsubscribed(String topic) implements Frame {}

  record Status(Region home, State state, OptionalLong lagMillis) implements Frame {}

  record Failure(ErrorCode code, String message, @Nullable String topic) implements Frame {}

  record Authed(OptionalLong expiresInMillis) implements Frame {}

  record Ping() implements Frame {}

  /** One event. Its subscribers share this object, and with it the work of encoding. */
  final class Published implements Frame {
    private final Event event;
    final long arrivedNanos;
    private byte @Nullable [] opening;

    Published(Event event, long arrivedNanos) {
      this.event = event;
      this.arrivedNanos = arrivedNanos;
    }

    public Event event() {
      return event;
    }

    /** The text that goes before the event's data, encoded for the first subscriber to ask. */
    public byte[] opening(Function<Event, byte[]> encoder) {
      if (opening == null) opening = encoder.apply(event);
      return opening;
    }
  }

  /** Why a cursor was reset. */
  enum Reason {
    EXPIRED,
    UNKNOWN_CURSOR,
    REQUESTED
  }

  /** How well a connection is keeping up with a home. */
  enum State {
    LIVE,
    LAGGING,
    CUT_OFF
  }
}
