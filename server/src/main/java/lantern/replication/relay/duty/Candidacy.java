package lantern.replication.relay.duty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.base.log.Room;
import lantern.base.meter.Streak;
import lantern.replication.health.PullCapacity;
import lantern.replication.health.Stall;
import lantern.replication.relay.copy.Copier;
import lantern.replication.relay.message.LaneStatus.Fitness;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Neighbourhood;
import lantern.replication.relay.state.Peers;
import lantern.replication.relay.state.RelayContext;

/**
 * How good a puller of one lane this replica would make. One that finds no source lets its
 * neighbours try: the fault may be its own, and surely is if one of them still has a source.
 */
public final class Candidacy {
  /** Whether this replica could feed its region now. */
  enum Reach {
    /** It is neither the puller nor the standby, so it is not in touch with other regions. */
    NOT_LOOKING,
    SEARCHING,
    FOUND,
    /** It had a source, and is searching again. */
    LOST;

    Reach next(boolean isLooking, boolean hasSource) {
      if (hasSource) return FOUND;
      if (!isLooking) return NOT_LOOKING;
      return this == FOUND || this == LOST ? LOST : SEARCHING;
    }
  }

  private static final long UNWRITABLE_NANOS = SECONDS.toNanos(1);
  private static final long STRANDED_NANOS = SECONDS.toNanos(3);

  /** Time for a neighbour that has lost the same links to say so. */
  private static final long STRANDED_ALONE_NANOS = MILLISECONDS.toNanos(150);

  private static final long STAND_ASIDE_NANOS = SECONDS.toNanos(10);

  private final Neighbourhood neighbourhood;
  private final PullCapacity capacity;
  private final LocalLane localLane;
  private final Copier copier;
  private final Streak unwritable = new Streak();
  private final Streak stranded = new Streak();
  private final Streak strandedAlone = new Streak();

  private Reach reach = Reach.NOT_LOOKING;
  private Fitness fitness = Fitness.BEHIND;
  private long standAsideUntilNanos;
  private boolean isLeaving;

  public Candidacy(RelayContext context, LocalLane localLane, Copier copier, long nowNanos) {
    this.neighbourhood = context.neighbourhood();
    this.capacity = neighbourhood.health().placement().pullCapacity();
    this.localLane = localLane;
    this.copier = copier;
    this.standAsideUntilNanos = nowNanos;
  }

  Fitness fitness() {
    return fitness;
  }

  boolean hasSource() {
    return reach == Reach.FOUND;
  }

  public void leave() {
    isLeaving = true;
  }

  /** A disk that is only slow still stores something now and then. */
  public void noteStored() {
    unwritable.reset();
  }

  /** Its disk is full, or has taken nothing of the lane for a while. */
  public boolean cannotStore(long nowNanos) {
    return isDiskFull() || cannotWrite(nowNanos);
  }

  /** Nothing more can be stored here until someone makes room. */
  public boolean isOutOfRoom(long nowNanos) {
    return isDiskFull() && cannotWrite(nowNanos);
  }

  /**
   * @param isLooking it is in touch with other regions about this lane
   * @param turn its place in the succession
   */
  public void review(
      boolean isLooking, boolean hasSource, boolean hasDuty, int turn, Peers peers, long nowNanos) {
    reach = reach.next(isLooking, hasSource);
    unwritable.note(!localLane.lane().mayTakeMore(), nowNanos);
    stranded.note(reach == Reach.SEARCHING || reach == Reach.LOST, nowNanos);
    strandedAlone.note(reach == Reach.LOST && peers.any(it -> it.status().hasSource()), nowNanos);
    if (hasSource) standAsideUntilNanos = nowNanos;
    if (stranded.hasLasted(STRANDED_NANOS, nowNanos)
        || strandedAlone.hasLasted(STRANDED_ALONE_NANOS, nowNanos)) {
      // Until all the others have tried too, or the search would never get past the first few.
      long roundNanos = (peers.all().size() + 1) * STRANDED_NANOS;
      standAsideUntilNanos = nowNanos + Math.max(STAND_ASIDE_NANOS, roundNanos);
    }
    if (!localLane.isHome()) {
      boolean hasTaker = isAnyAsFitAs(Fitness.SICK, peers);
      capacity.review(localLane.id(), turn, hasDuty, hasTaker, nowNanos);
    }
    fitness = assess(peers, nowNanos);
  }

  private Fitness assess(Peers peers, long nowNanos) {
    if (isLeaving) return Fitness.LEAVING;
    if (!copier.isLevel() || cannotWrite(nowNanos)) return Fitness.BEHIND;
    boolean isUnfed =
        localLane.isHome()
            ? !hasSource()
            : lacksRoom(peers, nowNanos) || nowNanos < standAsideUntilNanos;
    if (isUnfed || isDiskFull()) return Fitness.UNFED;
    return neighbourhood.health().sickness() == Stall.NONE ? Fitness.FIT : Fitness.SICK;
  }

  /** That matters only while some neighbour could pull the lane, if no better. */
  private boolean lacksRoom(Peers peers, long nowNanos) {
    return !capacity.hasRoomFor(localLane.id(), nowNanos) && isAnyAsFitAs(Fitness.UNFED, peers);
  }

  private static boolean isAnyAsFitAs(Fitness least, Peers peers) {
    return peers.any(it -> it.status().fitness().compareTo(least) <= 0);
  }

  private boolean cannotWrite(long nowNanos) {
    return unwritable.hasLasted(UNWRITABLE_NANOS, nowNanos);
  }

  private boolean isDiskFull() {
    return neighbourhood.ownRoom() == Room.FULL;
  }
}
