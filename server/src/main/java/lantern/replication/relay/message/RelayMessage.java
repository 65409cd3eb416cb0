package lantern.replication.relay.message;

import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.log.Room;
import lantern.base.peer.Link;
import lantern.base.topic.Epoch;
import lantern.replication.relay.message.Ranges.Range;
import lantern.replication.relay.message.WanMessage.Piece;
import org.jspecify.annotations.Nullable;

/**
 * What relays say to each other over streams. A time in a message is on the clock of its sender.
 */
public sealed interface RelayMessage {
  default void sendOn(Link link, long nowNanos) {
    if (link.isUp()) link.send(RelayCodec.write(this), nowNanos);
  }

  /** What a replica tells its neighbours, a few times a second. */
  record Status(boolean hearsMajority, Room room, List<LaneStatus> lanes) implements RelayMessage {}

  /**
   * Follows a status, and holds until the next.
   *
   * @param from the regions that it hears with no queue, though the plan finds the way full
   */
  record Clear(List<Region> from) implements RelayMessage {}

  /**
   * Follows a status, and asks for an {@link Answer} at once. See {@link
   * lantern.replication.relay.state.StatusReceipts}.
   */
  record Call(long number) implements RelayMessage {}

  record Answer(long number) implements RelayMessage {}

  /** A message about one lane. */
  sealed interface OfLane extends RelayMessage {
    LaneId lane();
  }

  /**
   * Starts a subscription: send me what follows this mark.
   *
   * @param lastTerm of the subscriber's newest entry, committed or not
   */
  record Pull(LaneId lane, long id, LogId from, long windowBytes, long lastTerm)
      implements OfLane {}

  /**
   * The subscriber has taken this many bytes since it began, and the sender may be a window ahead.
   */
  record Credit(LaneId lane, long id, long takenBytes, long windowBytes) implements OfLane {}

  /** Asks for an {@link End}. */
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
   * @param unfedNanos how long the sender has had no sign of a working home
   */
  record Entries(
      LaneId lane, List<Entry> entries, LagHistory.@Nullable Point vouched, long unfedNanos)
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
   * A piece that has reached the sender and is not stored there, for the lane's puller.
   *
   * @param epoch of the sender's copy of the lane
   * @param guard how far the sender's subscriptions had got. See {@link
   *     lantern.replication.relay.pull.Reassembly}
   */
  record Held(LaneId lane, Epoch epoch, long guard, Piece piece) implements OfLane {}

  /** Asks for {@link Admitted}. */
  record AskAdmitted(LaneId lane) implements OfLane {}

  /**
   * What the sender has pulled of a lane. See {@link lantern.replication.relay.pull.Admissions}.
   *
   * @param throughPosition as things stand, it will store no other entry from pieces up to here
   * @param admitted the positions that it has counted as new to the region
   * @param uncounted those that it has stored from pieces, and has yet to count
   * @param inherited the offsets that it got as a neighbour's pieces
   */
  record Admitted(
      LaneId lane,
      Epoch epoch,
      long throughPosition,
      List<Range> admitted,
      List<Range> uncounted,
      List<Range> inherited)
      implements OfLane {}

  /** Asks for entries to replace damaged ones. */
  record Fetch(LaneId lane, LogId newest, long position) implements OfLane {}

  /** Answers a {@link Fetch}. With no entries, it says that the position has been trimmed. */
  record Fetched(LaneId lane, long position, List<Entry> entries) implements OfLane {}
}
