package lantern.replication.relay.message;

import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.LogId;
import lantern.base.topic.Epoch;
import lantern.replication.history.Mandate;
import lantern.replication.relay.message.Ranges.Range;
import org.jspecify.annotations.Nullable;

/**
 * What a puller and the regions that could feed it say about one lane. Any of it may be lost, so
 * each message states how things stand, and is repeated. A time is on the clock of its sender.
 */
public sealed interface WanMessage {
  /** From a puller. */
  sealed interface Upstream extends WanMessage {}

  /** To a puller. */
  sealed interface Downstream extends WanMessage {}

  /**
   * Asks for adverts, and passes on news of the regions at and below the puller.
   *
   * @param subscription the one that it holds here, or zero. Any other is to end
   * @param wantsHeads it may request lost bytes here
   * @param wantsStandIn the replica that serves the lane there is of no use to it
   */
  record Report(
      int subscription, boolean wantsHeads, List<Bulletin> bulletins, boolean wantsStandIn)
      implements Upstream {}

  /**
   * Opens or steers a subscription. One whose orders stop coming ends by itself.
   *
   * @param mark the puller's, which the sender's history must hold
   * @param from the first offset that is still due
   * @param creditBytes how much the subscription may have passed in all
   * @param skipRate how many bytes a second of a backlog may be left for other regions to send
   * @param mayBeShed a region that is nearer to the home could send all of it
   * @param stripesToLeave a bit for each stripe that another region is to send
   * @param left what the sender has promised so far, in case it has forgotten
   * @param succeeds a neighbour's subscription, after whose end this one is to start, or zero. With
   *     it goes {@link Stop#NOW}, which only a sender that cannot read this field obeys
   */
  record Order(
      int subscription,
      LogId mark,
      long from,
      Stop stop,
      long creditBytes,
      long skipRate,
      boolean mayBeShed,
      int stripesToLeave,
      LeftAhead left,
      int succeeds)
      implements Upstream {
    /** For the whole lane. */
    public Order(
        int subscription,
        LogId mark,
        long from,
        Stop stop,
        long creditBytes,
        long skipRate,
        boolean mayBeShed) {
      this(subscription, mark, from, stop, creditBytes, skipRate, mayBeShed, 0, LeftAhead.NONE, 0);
    }

    /** What it asks of a sender that knows where the neighbour's subscription has ended. */
    public Order after(long fence, LeftAhead promised) {
      return new Order(
          subscription,
          mark,
          Math.max(from, fence),
          Stop.NO,
          creditBytes,
          skipRate,
          mayBeShed,
          stripesToLeave,
          promised,
          0);
    }
  }

  /** The order is part of the peer format. */
  enum Stop {
    NO,
    /** At a fence far enough ahead for the next parent to take over without a pause. */
    SOON,
    NOW
  }

  /**
   * Asks for bytes that were lost or skipped. Requests are served in order, once each. A parent
   * waits for what it does not have yet, and any other does for a moment.
   *
   * @param series a new one cancels all earlier requests
   * @param stripes if not zero, it asks ahead, for entries of so many stripes. Those requests have
   *     a series of their own, so that no repair waits behind them
   */
  record Request(int series, long number, List<Range> ranges, int stripes) implements Upstream {}

  /**
   * What a replica has of the lane, and how it gets more.
   *
   * @param puller the replica that serves its region's copy best
   * @param serves it would serve the puller that it sends this to
   * @param rate the lane's bytes a second
   * @param unfedNanos how long it has had no sign of a working home
   * @param bulletins of regions that are split, so that their sides hear of each other
   * @param lost the neighbours that it has just stopped hearing
   * @param expiredThrough how far its copy has expired, for a puller with no room for entries
   * @param mandate from a replica of the lane's home
   */
  record Advert(
      @Nullable ReplicaId puller,
      boolean serves,
      Side side,
      Epoch epoch,
      Head head,
      long rate,
      long unfedNanos,
      Path path,
      List<Bulletin> bulletins,
      List<ReplicaId> lost,
      long expiredThrough,
      @Nullable Mandate mandate)
      implements Downstream {}

  /**
   * A replica's newest entry. While the lane is busy this goes often, since a puller can request
   * lost bytes there only once it knows that they have arrived.
   *
   * @param beatNanos how soon the next one follows
   */
  record Head(long position, long clockMillis, long beatNanos) implements Downstream {}

  /**
   * How a lane reaches a region.
   *
   * @param upstream its parent, asked or accepted, that one's parent, and so on to the home
   * @param delayNanos the way's length when nothing queues
   */
  record Path(List<Region> upstream, long delayNanos) {
    public static final Path NONE = new Path(List.of(), 0);
  }

  /**
   * Some bytes of one entry.
   *
   * @param tag that of the subscription which they belong to, or zero if they were requested
   */
  record Piece(int tag, long offset, int entryBytes, byte[] source, int start, int length)
      implements Downstream {
    /** Never zero. */
    public static int tagOf(int subscription) {
      return 1 + subscription % 127;
    }

    public long until() {
      return Offsets.after(offset, length, entryBytes);
    }
  }

  /**
   * How far a subscription has got. Whatever lies before {@code next} and has not arrived before
   * this message was lost or skipped, and will not be sent unless it is requested.
   *
   * @param fence where it ends, or {@link Offsets#END} while that is open
   * @param beatNanos how soon something more crosses the link
   */
  record Progress(
      int subscription,
      Verdict verdict,
      long next,
      long fence,
      long passedBytes,
      @Nullable Watermark watermark,
      long unfedNanos,
      long beatNanos,
      Shedding shedding,
      LeftAhead left)
      implements Downstream {}

  /**
   * Whom a home sends nothing, since its egress overflows. The order is part of the peer format.
   */
  enum Shedding {
    NOBODY,
    /** They wait for this puller's copy, so it has the room that they leave. */
    OTHERS,
    THIS_PULLER
  }

  /** The order is part of the peer format. */
  enum Verdict {
    PARKED,
    ACCEPTED,
    /** The sender's log does not go on from the puller's mark. */
    NEEDS_SNAPSHOT
  }

  /** Whoever holds this mark has all that the home had committed by that time. */
  record Watermark(LogId mark, long asOfNanos) {}

  /** Nothing more will be sent for the requests through this number. */
  record Served(int series, long throughNumber) implements Downstream {}
}
