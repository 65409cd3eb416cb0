package lantern.replication.relay.duty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Predicate;
import lantern.base.meter.Streak;
import lantern.replication.health.Placement;
import lantern.replication.relay.message.LaneStatus.Claim;
import lantern.replication.relay.message.LaneStatus.Fitness;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import org.jspecify.annotations.Nullable;

/**
 * Whether this replica is a lane's puller. The best ranked of those who hear each other is, with no
 * vote, so a region without a majority is still fed. The next best stands by with its links open,
 * and takes over at once if the puller dies. A puller that is alive hands over in steps: the
 * standby says that it is ready, and the puller names it as its heir. The heir subscribes at once,
 * and has the duty when the puller is owed nothing more.
 */
public final class Duty {
  public enum Role {
    FOLLOWER,
    STANDBY,
    READY,
    PULLER,
    /** Still the puller, until its sources have passed all that it asked for. */
    RESIGNING
  }

  private static final long WARM_UP_NANOS = MILLISECONDS.toNanos(800);

  /** A puller that is unfit only for a moment keeps its lane. */
  private static final long RELIEVE_UNFIT_NANOS = MILLISECONDS.toNanos(150);

  private static final long RELIEVE_LEAVER_NANOS = MILLISECONDS.toNanos(2000);
  private static final long DEFER_TO_UNHEARD_NANOS = MILLISECONDS.toNanos(500);

  /** For a neighbour to hear of a better rank, or to say that it took the lane before it had. */
  private static final long MAKE_KNOWN_NANOS = MILLISECONDS.toNanos(250);

  private final long relieveFitNanos;
  private final boolean isAdded;
  private final Streak reviewed = new Streak();
  private final Streak best = new Streak();
  private final Streak warm = new Streak();
  private final Streak bypassed = new Streak();
  private boolean mayPullerBeUnheard;
  private boolean isHoldingBack;
  private boolean mayBecomeNext;
  private Role role = Role.FOLLOWER;
  private Peer.@Nullable Rank rank;
  private long rankKnownAtNanos = Long.MIN_VALUE;

  /**
   * @param round how many lanes its first choice of puller takes before this one
   * @param isAdded the lane is new to a running replica, so neighbours may be getting it too
   */
  Duty(int round, boolean isAdded) {
    this.isAdded = isAdded;
    this.relieveFitNanos = WARM_UP_NANOS + round * Placement.BETWEEN_LANES_NANOS;
  }

  /** While a puller may be running unheard, it takes no lane that only seems free. */
  void setPullerMayBeUnheard(boolean mayBe) {
    mayPullerBeUnheard = mayBe;
  }

  /**
   * While all who stand before it are falling silent, it stands by too. Meeting the other regions
   * takes a round trip, which then passes while their silence is proven.
   */
  void setMayBecomeNext(boolean may) {
    mayBecomeNext = may;
  }

  /** It would take the lane, but for {@link #setPullerMayBeUnheard}. */
  public boolean isHoldingBack() {
    return isHoldingBack;
  }

  public Role role() {
    return role;
  }

  public Claim claim() {
    return switch (role) {
      case FOLLOWER, STANDBY -> Claim.NONE;
      case READY -> Claim.READY;
      case PULLER, RESIGNING -> Claim.PULLER;
    };
  }

  /**
   * @param hasSource it could feed the region now
   * @param isPulling another region still owes it something
   * @param mayKeep whether a puller that this replica outranks may keep the lane all the same
   */
  void review(
      Peer.Rank own,
      Peers peers,
      boolean hasSource,
      boolean isPulling,
      Predicate<Peer> mayKeep,
      long nowNanos) {
    if (rank != null && own.beats(rank)) rankKnownAtNanos = nowNanos + MAKE_KNOWN_NANOS;
    rank = own;
    boolean isNext = !peers.any(peer -> !peer.isPuller() && peer.rank().beats(own));
    boolean standsBy = isNext || mayBecomeNext;
    var puller = peers.puller();
    boolean isBest = isNext && (puller == null || own.beats(puller.rank()));
    boolean unheardPuller = (isBest || role == Role.PULLER) && peers.bridge() != null;
    reviewed.note(true, nowNanos);
    best.note(isBest, nowNanos);
    warm.note(hasSource, nowNanos);
    bypassed.note(unheardPuller && role == Role.PULLER, nowNanos);
    role =
        switch (role) {
          case FOLLOWER, STANDBY, READY -> {
            var heir = puller == null ? null : puller.heir();
            // It has subscribed already, so it takes the lane whatever has become of its rank.
            if (role == Role.READY && isPulling)
              yield own.id().equals(heir) ? Role.READY : Role.PULLER;
            if (heir != null && !heir.equals(own.id()))
              yield standsBy ? Role.STANDBY : Role.FOLLOWER;
            if (!isBest || unheardPuller) yield standsBy ? Role.STANDBY : Role.FOLLOWER;
            if (puller == null && mayPullerBeUnheard) yield Role.STANDBY;
            if (puller == null && mayHaveUnknownKeepers(nowNanos)) yield Role.STANDBY;
            if (puller == null && mayBeUnderrated(peers, nowNanos)) yield Role.STANDBY;
            if (puller == null) yield isPromisedToAnother(peers) ? Role.STANDBY : Role.PULLER;
            yield !mayKeep.test(puller) && mayRelieve(puller, nowNanos) ? Role.READY : Role.STANDBY;
          }
          case PULLER -> isRelieved(own, peers, nowNanos) ? Role.RESIGNING : Role.PULLER;
          case RESIGNING -> isPulling ? Role.RESIGNING : Role.FOLLOWER;
        };
    isHoldingBack =
        role == Role.STANDBY && mayPullerBeUnheard && isBest && puller == null && !unheardPuller;
  }

  /** One that is ready takes the lane as soon as it is free, before it can hear of a better. */
  private boolean isPromisedToAnother(Peers peers) {
    return role != Role.READY && peers.any(peer -> peer.status().claim() == Claim.READY);
  }

  /** A neighbour that got the lane in the same moment has yet to say so. */
  private boolean mayHaveUnknownKeepers(long nowNanos) {
    return isAdded && !reviewed.hasLasted(MAKE_KNOWN_NANOS, nowNanos);
  }

  /** A neighbour that goes by this replica's former rank may be taking the free lane just now. */
  private boolean mayBeUnderrated(Peers peers, long nowNanos) {
    return role != Role.READY && nowNanos < rankKnownAtNanos && !peers.all().isEmpty();
  }

  private boolean mayRelieve(Peer puller, long nowNanos) {
    var fitness = puller.status().fitness();
    if (fitness == Fitness.LEAVING && best.hasLasted(RELIEVE_LEAVER_NANOS, nowNanos)) return true;
    // The standby may have fallen sick with the puller. But a refill is too costly to risk.
    boolean isUrgent = fitness == Fitness.SICK && !puller.status().isRefilling();
    return warm.hasLasted(isUrgent ? RELIEVE_UNFIT_NANOS : WARM_UP_NANOS, nowNanos)
        && best.hasLasted(fitness == Fitness.FIT ? relieveFitNanos : RELIEVE_UNFIT_NANOS, nowNanos);
  }

  private boolean isRelieved(Peer.Rank own, Peers peers, long nowNanos) {
    return bypassed.hasLasted(DEFER_TO_UNHEARD_NANOS, nowNanos)
        || peers.any(peer -> peer.status().claim() != Claim.NONE && peer.rank().beats(own));
  }
}
