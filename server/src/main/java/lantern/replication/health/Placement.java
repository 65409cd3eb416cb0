package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;
import org.jspecify.annotations.Nullable;

/**
 * Where duties belong. A host that {@link HostJudge} finds sick holds none, and no host pulls more
 * than its {@link PullCapacity}. Among the rest, a lane moves only if that evens the leads, or else
 * the duties, so moves come to an end. Consensus and the relay carry the moves out.
 *
 * <p>The largest regions have about one duty for each replica, so their leaders need not pull.
 * There duties go by <b>burden</b>, which is counted in pulls.
 */
public final class Placement {
  /** A replica that comes and goes must not take a lead with it each time. */
  public static final long STEADY_NANOS = SECONDS.toNanos(2);

  /** A replica that is back takes its lanes one at a time, so that a cold one is not swamped. */
  public static final long BETWEEN_LANES_NANOS = MILLISECONDS.toNanos(400);

  /** Duties that have not changed for this long are no longer on their way back to anyone. */
  private static final long SETTLED_NANOS = STEADY_NANOS + BETWEEN_LANES_NANOS;

  private static final Limit QUICK = new Limit(1, MILLISECONDS.toNanos(1));

  private static final int LEAD_BURDEN = 3;
  private static final int SHORTAGE_BURDEN = 2;
  private static final int MOST_RELUCTANCE = 3;

  // A replica is short of processor time from and until so many times the usual delay.
  private static final double SHORT_FROM = 1.5;
  private static final double SHORT_UNTIL = 1.2;
  private static final long LEAST_USUAL_DELAY_NANOS = MILLISECONDS.toNanos(170);

  private final ReplicaId self;
  private final Neighbours neighbours;
  private final Chokes chokes;
  private final BooleanSupplier goesByBurden;
  private final PullCapacity pullCapacity = new PullCapacity();
  private int lanesLed;
  private int lanesPulled;
  private long delayNanos;
  private boolean isShort;
  private @Nullable LaneId taking;
  private long takingUntilNanos;
  private long changedAtNanos;
  private long notedChanges;
  private long ownChanges;

  Placement(
      ReplicaId self,
      Neighbours neighbours,
      Chokes chokes,
      BooleanSupplier goesByBurden,
      long nowNanos) {
    this.self = self;
    this.neighbours = neighbours;
    this.chokes = chokes;
    this.goesByBurden = goesByBurden;
    this.changedAtNanos = nowNanos;
  }

  public PullCapacity pullCapacity() {
    return pullCapacity;
  }

  /**
   * Whether this replica should take a lane from its fit puller, to even their loads. One that is
   * idle outranks every burdened puller at once, so it is given one lane at a time.
   */
  public boolean mayTake(LaneId lane, ReplicaId puller, long nowNanos) {
    if (!goesByBurden.getAsBoolean()) return neighbours.duties(puller) > duties() + 1;
    // Two pulls are no burden to one that has time for them.
    int theirs = burden(puller) + (isFarMoreDelayed(puller) ? SHORTAGE_BURDEN : 0);
    if (theirs <= Math.max(burden() + 1, 2)) return false;
    if (taking != null && !taking.equals(lane) && nowNanos < takingUntilNanos) return false;
    taking = lane;
    takingUntilNanos = nowNanos + BETWEEN_LANES_NANOS;
    return true;
  }

  /**
   * How far back in line its other burdens put this replica, as a lane's puller. One other pull
   * does not count, or an idle replica would be the standby of all lanes.
   */
  public int reluctance(boolean pullsIt) {
    if (!goesByBurden.getAsBoolean()) return 0;
    return Math.clamp(burden() - (pullsIt ? 1 : 0) - 1, 0, MOST_RELUCTANCE);
  }

  /** Added to the count of lanes that it sends, by which leaders choose their forwarders. */
  public int forwardingHandicap() {
    return goesByBurden.getAsBoolean() ? Math.min(1, lanesLed) + (isShort ? 1 : 0) : 0;
  }

  /**
   * Who should lead a lane that this replica must give up.
   *
   * @param able those who could, in the lane's order of preference
   */
  public Optional<ReplicaId> heir(List<ReplicaId> able, long nowNanos) {
    return able.stream()
        .min(
            Comparator.comparing(this::mayBeStarved)
                .thenComparing(this::isDelayed)
                .thenComparing(id -> chokes.isPassedOver(id, nowNanos) || !isQuick(id))
                .thenComparing(id -> goesByBurden.getAsBoolean() && burden(id) > 1));
  }

  /**
   * Who should lead a lane that this replica could keep, if not this replica.
   *
   * @param order the lane's order of preference, with this replica in it
   */
  public Optional<ReplicaId> betterLeader(
      int laneNumber, List<ReplicaId> order, Predicate<ReplicaId> isAble, long nowNanos) {
    if (duties() < 2) return Optional.empty();
    var lighter =
        order.stream()
            .filter(
                id -> isAble.test(id) && !chokes.isPassedOver(id, nowNanos) && !mayBeStarved(id))
            .filter(id -> neighbours.lanesLed(id) < lanesLed)
            .toList();
    var preferred = order.subList(0, order.indexOf(self));
    var back = lighter.stream().filter(preferred::contains).toList();
    var evening = back.stream().filter(id -> evensLeads(id) || evensDuties(id)).findFirst();
    // Lanes take turns after each change, or all their leaders would pick the same idle replica.
    long turnNanos = SETTLED_NANOS + laneNumber * BETWEEN_LANES_NANOS / 2;
    if (evening.isPresent() || nowNanos - changedAtNanos < turnNanos) return evening;
    var light =
        lighter.stream()
            .filter(id -> evensLeads(id) || (neighbours.duties(id) == 0 && evensDuties(id)));
    // A preferred replica that has no room holds another's lane, and will pass that one on.
    return light.findFirst().map(id -> evensLeads(id) && !back.isEmpty() ? back.getFirst() : id);
  }

  int duties() {
    return lanesLed + lanesPulled;
  }

  int lanesLed() {
    return lanesLed;
  }

  void setLanesLed(int lanes) {
    if (lanes != lanesLed) ownChanges++;
    lanesLed = lanes;
  }

  void setLanesPulled(int lanes) {
    if (lanes != lanesPulled) ownChanges++;
    lanesPulled = lanes;
  }

  void noteDelay(long delayNanos) {
    this.delayNanos = delayNanos;
    isShort = delayNanos > usualDelayNanos() * (isShort ? SHORT_UNTIL : SHORT_FROM);
  }

  private long usualDelayNanos() {
    return Math.max(LEAST_USUAL_DELAY_NANOS, neighbours.usual().delayNanos());
  }

  /** Than this replica too, or a column of slow hosts would pass its lanes round. */
  private boolean isFarMoreDelayed(ReplicaId neighbour) {
    long nanos = neighbours.allotment(neighbour).delayNanos();
    return nanos < Waits.UNKNOWN && nanos > SHORT_FROM * Math.max(usualDelayNanos(), delayNanos);
  }

  void tick(long nowNanos) {
    long changes = ownChanges + neighbours.changes();
    if (changes != notedChanges) changedAtNanos = nowNanos;
    notedChanges = changes;
  }

  private boolean evensLeads(ReplicaId taker) {
    return lanesLed > neighbours.lanesLed(taker) + 1;
  }

  /** A leader with a burden gives up its pulls, which is cheaper. */
  private boolean evensDuties(ReplicaId taker) {
    return !goesByBurden.getAsBoolean() && duties() > neighbours.duties(taker) + 1;
  }

  private int burden() {
    return lanesPulled + LEAD_BURDEN * lanesLed + (isShort ? SHORTAGE_BURDEN : 0);
  }

  /** Less any shortage. */
  private int burden(ReplicaId neighbour) {
    return neighbours.duties(neighbour) + (LEAD_BURDEN - 1) * neighbours.lanesLed(neighbour);
  }

  /** Hosts are often starved together, and that one may be a moment from its own proof. */
  private boolean mayBeStarved(ReplicaId neighbour) {
    var usual = neighbours.usual();
    var given = neighbours.allotment(neighbour);
    return given.excessNanos(usual.mostWithheldNanos() / 2, usual.mostStolenNanos() / 2) > 0;
  }

  private boolean isDelayed(ReplicaId neighbour) {
    long usualNanos = neighbours.usual().delayNanos();
    return goesByBurden.getAsBoolean() && neighbours.allotment(neighbour).delayNanos() > usualNanos;
  }

  /** Its work waits no longer than is usual. */
  private boolean isQuick(ReplicaId neighbour) {
    long usualNanos = neighbours.usual().median().processorNanos();
    return QUICK.excessNanos(neighbours.processorNanos(neighbour), usualNanos) <= 0;
  }
}
