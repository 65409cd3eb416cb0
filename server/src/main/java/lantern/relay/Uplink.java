package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;
import lantern.peer.Link;
import lantern.relay.Message.Entries;
import lantern.relay.Message.Flow;
import lantern.relay.Route.Fault;
import lantern.relay.RoutePolicy.Health;

/** One subscription to another region, and the judgement of whether its link is cut or full. */
final class Uplink {
  private static final long MIN_CUT_NANOS = MILLISECONDS.toNanos(275);
  private static final long MAX_CUT_NANOS = MILLISECONDS.toNanos(550);

  /** How late the first event after a cut should be. */
  private static final long REROUTE_NANOS = MILLISECONDS.toNanos(750);

  private static final long DOUBTFUL_CUT_NANOS = SECONDS.toNanos(1);
  private static final long BEATING_NANOS = MILLISECONDS.toNanos(800);
  private static final long STALL_NANOS = SECONDS.toNanos(4);

  /** A link that cannot deliver what it was given in this time has failed. */
  private static final long DRAIN_NANOS = SECONDS.toNanos(15);

  private final Link link;
  private final Supply supply;
  private final Watches watches;
  private final Window window;
  private final Inlet inlet;
  private final Streak draining = new Streak();

  private Gauge gauge;
  private OptionalLong beatSilence = OptionalLong.empty();
  private long awakeSinceNanos;

  /**
   * @param window outlives the subscription, since the lane stays as busy as it was
   */
  Uplink(Link link, Supply supply, Watches watches, Window window, Tally tally, long nowNanos) {
    this.link = link;
    this.supply = supply;
    this.watches = watches;
    this.window = window;
    this.gauge = new Gauge(nowNanos);
    this.awakeSinceNanos = nowNanos;
    window.restart(nowNanos);
    this.inlet = new Inlet(link, supply, tally, window.bytes(), nowNanos);
  }

  Link link() {
    return link;
  }

  boolean isAccepted() {
    return inlet.isAccepted();
  }

  boolean isStopping() {
    return inlet.isStopping();
  }

  boolean isOver() {
    return inlet.isOver();
  }

  /** The parent is heard on the second link. */
  boolean isBeating() {
    return !isOver() && beatSilence.orElse(BEATING_NANOS) < BEATING_NANOS;
  }

  /** Silence during this replica's own pause says nothing about a link. */
  void wake(long nowNanos) {
    awakeSinceNanos = nowNanos;
    measureAfresh(nowNanos);
  }

  void receive(Link from, Flow flow, long nowNanos) {
    if (!inlet.owns(from, flow)) return;
    if (!inlet.isAccepted()) measureAfresh(nowNanos);
    long takenBefore = inlet.takenBytes();
    inlet.receive(flow, nowNanos);
    long bytes = inlet.takenBytes() - takenBefore;
    long backlogNanos = flow instanceof Entries entries ? entries.backlogNanos() : 0;
    gauge.sample(link, bytes, backlogNanos, nowNanos);
    window.sample(link, bytes);
    inlet.grant(window.bytes(), nowNanos);
  }

  /**
   * @param fallbackNanos the round trip to the region that would be turned to next
   */
  Health tend(long fallbackNanos, long nowNanos) {
    if (inlet.isOver()) return new Health.Waiting();
    beatSilence = watches.silenceNanos(link.peer(), nowNanos);
    inlet.store(nowNanos);
    if (inlet.isAccepted()) measure(nowNanos);
    long silenceNanos = Math.min(link.silenceNanos(nowNanos), nowNanos - awakeSinceNanos);
    boolean cut = isCut(silenceNanos, fallbackNanos, nowNanos);
    boolean stalled = silenceNanos > STALL_NANOS;
    if (inlet.isStopping()) {
      if (cut || stalled || draining.hasLasted(DRAIN_NANOS, nowNanos)) drop(nowNanos);
      return new Health.Waiting();
    }
    if (cut || stalled) return new Health.Failed(cut ? Fault.CUT : Fault.FULL);
    if (!inlet.isAccepted()) return new Health.Waiting();
    // If it is this replica's disk that holds the lane up, no other route would help.
    return new Health.Flowing(supply.lane().log().canAppend() && gauge.isFull());
  }

  /** Ends the subscription once all that was sent has arrived. */
  void stop(long nowNanos) {
    inlet.stop(nowNanos);
    draining.note(true, nowNanos);
  }

  /** Closes a link that has failed, and gives up what is on it. */
  void drop(long nowNanos) {
    link.close();
    inlet.abandon(nowNanos);
  }

  private void measure(long nowNanos) {
    inlet.grant(window.bytes(), nowNanos);
    // On a thin link a frame can take long. Any sign of the parent shows that the way is open.
    long quietNanos = Math.min(link.silenceNanos(nowNanos), beatSilence.orElse(STALL_NANOS));
    supply.fedAt(nowNanos - quietNanos - inlet.senderUnfedNanos());
    // A parent that is not heard at all is paused or cut off, which is not the link being full.
    if (quietNanos < MIN_CUT_NANOS) {
      gauge.tend(link, nowNanos);
      window.tend(link, nowNanos);
    } else {
      gauge.skipRound(nowNanos);
      window.skipRound(nowNanos);
    }
  }

  private void measureAfresh(long nowNanos) {
    gauge = new Gauge(nowNanos);
    window.restart(nowNanos);
  }

  /**
   * As patient as the next parent's distance allows, since most silences are only pauses. A link
   * under strain drops beats too, and closing it would cost a second copy, so it gets longer.
   */
  private boolean isCut(long silenceNanos, long fallbackNanos, long nowNanos) {
    long bothNanos = Math.min(silenceNanos, beatSilence.orElse(silenceNanos));
    if (beatSilence.isEmpty() || gauge.isStrained(nowNanos)) {
      return bothNanos > DOUBTFUL_CUT_NANOS + link.roundTripNanos();
    }
    long spareNanos = REROUTE_NANOS - link.roundTripNanos() / 2 - fallbackNanos;
    return bothNanos > Math.clamp(spareNanos, MIN_CUT_NANOS, MAX_CUT_NANOS);
  }
}
