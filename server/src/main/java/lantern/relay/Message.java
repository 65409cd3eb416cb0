package lantern.relay;

import java.util.List;
import lantern.cluster.LaneId;
import lantern.cluster.Region;
import lantern.cluster.ReplicaId;
import lantern.log.Entry;
import lantern.log.Mark;
import lantern.log.Room;
import lantern.peer.Link;
import org.jspecify.annotations.Nullable;

/** What relays say to each other. A time in a message is on the clock of its sender. */
sealed interface Message {
  default void sendOn(Link link, long nowNanos) {
    if (link.isUp()) link.send(MessageCodec.write(this), nowNanos);
  }

  /** What a replica tells its neighbours, a few times a second. */
  record Status(boolean hearsMajority, Room room, List<LaneStatus> lanes) implements Message {}

  /** Asks for a steady {@link Beat} on this link. */
  record Watch() implements Message {}

  record Beat() implements Message {}

  /** A message about one lane. */
  sealed interface OfLane extends Message {
    LaneId lane();
  }

  /** Starts a subscription: send me what follows this mark. */
  record Pull(LaneId lane, long id, Mark from, long windowBytes) implements OfLane {}

  /**
   * The subscriber has taken this many bytes since it began, and the sender may be a window ahead.
   */
  record Credit(LaneId lane, long id, long takenBytes, long windowBytes) implements OfLane {}

  /** Asks for an {@link End}. Whatever precedes that is the old parent's side of the fence. */
  record Stop(LaneId lane, long id) implements OfLane {}

  /**
   * The sender's side of a subscription. What lies between {@link Accept} and {@link End} needs no
   * id, so all who are at one position can be sent the same bytes.
   */
  sealed interface Flow extends OfLane {}

  record Accept(LaneId lane, long id) implements Flow {}

  /**
   * The next entries, or none as a sign of life.
   *
   * @param afresh they start a history that replaces the receiver's
   * @param unfedNanos how long the sender has had no sign of a working home
   * @param backlogNanos how far these entries are behind the sender's newest
   */
  record Entries(
      LaneId lane,
      boolean afresh,
      List<Entry> entries,
      Timeline.@Nullable Point vouched,
      long unfedNanos,
      long backlogNanos)
      implements Flow {}

  /** A piece of the topics' last numbers, which stand in for entries that were trimmed. */
  record Heads(LaneId lane, byte[] piece) implements Flow {}

  /** Ends the heads. Entries go on from {@code first}. */
  record Install(LaneId lane, long wholeAtPosition, Entry first, Entry roster) implements Flow {}

  /**
   * @param disputed the home has lost the subscriber's mark, and has not changed its epoch
   */
  record End(LaneId lane, long id, boolean disputed) implements Flow {}

  /**
   * What a porter tells each region that could be its parent.
   *
   * @param onTrial it wants {@link Padding} shaped like the lane, to learn if the link has room
   */
  record Report(LaneId lane, boolean onTrial, List<Bulletin> bulletins) implements OfLane {}

  /** What a region tells each porter that could be its child. */
  record Advert(
      LaneId lane,
      @Nullable ReplicaId porter,
      Side side,
      Mark mark,
      long unfedNanos,
      Path path,
      List<Bulletin> bulletins)
      implements OfLane {}

  /**
   * How a lane reaches a region.
   *
   * @param upstream its parent, that one's parent, and so on to the home
   * @param delayNanos the way's cost when nothing queues
   * @param queuedNanos what queues along the way add to that
   */
  record Path(List<Region> upstream, long delayNanos, long queuedNanos) {
    static final Path NONE = new Path(List.of(), 0, 0);
  }

  record Padding(LaneId lane, int sizeBytes) implements OfLane {}

  /** Asks for entries to replace damaged ones. */
  record Fetch(LaneId lane, Mark newest, long position) implements OfLane {}

  /** Answers a {@link Fetch}. With no entries, it says that the position has been trimmed. */
  record Fetched(LaneId lane, long position, List<Entry> entries) implements OfLane {}
}
