package lantern.edge.delivery;

import java.util.function.Supplier;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/** Where one session's frames go. A turn is any number of sends and then one flush. */
public interface Outlet {
  /** Stands in for a connection that has ended. */
  Outlet CLOSED =
      new Outlet() {
        @Override
        public boolean hasRoom() {
          return false;
        }

        @Override
        public void send(Frame frame) {}

        @Override
        public boolean flush() {
          return true;
        }
      };

  /** Whether this turn's write should take another frame. */
  boolean hasRoom();

  /**
   * As {@link #hasRoom}, for an event. A large one may be refused first in a turn, and the flush
   * then fails.
   */
  default boolean hasRoomFor(byte[] data) {
    return hasRoom();
  }

  /** Always accepts the frame, room or not. */
  void send(Frame frame);

  /** Whether the client is not to see this value. If it is, {@link #send} follows at once. */
  default boolean withholds(Frame.Latest latest) {
    return false;
  }

  /**
   * False if some bytes had to wait: the session then has no turn until {@link Session#resume}. For
   * a small write it may be the next turn that says so, which then starts with no room.
   */
  boolean flush();

  /** How many bytes it has written, ever. */
  default long sentBytes() {
    return 0;
  }

  /** How many of those the client's end has acknowledged; all, if that is not known. Not cheap. */
  default long arrivedBytes() {
    return sentBytes();
  }

  /** Whether a flush would write nothing. An outlet may swallow frames that it is sent. */
  default boolean isEmpty() {
    return false;
  }

  /** Whether its user follows as many topics as its token allows, and so may not add this. */
  default boolean isAtTokensLimit(Topic topic) {
    return false;
  }

  /** False if there is no room for this client to have another subscription. */
  default boolean tryTakeSubscription(Topic topic) {
    return true;
  }

  default void giveBackSubscription(Topic topic) {}

  /**
   * Takes room for a topic that nobody on this thread follows yet, or returns null. The result
   * gives it back. That may be long after this client has left, so it must not keep the connection.
   */
  default @Nullable Runnable tryTakeFeed(Topic topic) {
    return () -> {};
  }

  /** Reads its connection's acknowledgements, on any thread. It must not keep the session. */
  default Supplier<Acks> witness() {
    return () -> Acks.NONE;
  }

  /** For metrics: that many live events were sent, of which the first had waited so long. */
  default void timeLiveEvents(long waitedNanos, long events) {}
}
