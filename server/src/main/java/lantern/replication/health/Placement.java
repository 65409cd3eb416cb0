package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import lantern.base.cluster.ReplicaId;

/**
 * Where duties belong. A host that {@link HostJudge} finds sick holds none, and no host pulls more
 * than its {@link PullCapacity}. Among the rest, a lane moves only if that evens the leads, or else
 * the duties, so moves come to an end. Consensus and the relay carry the moves out.
 */
public final class Placement {
  /** A replica that comes and goes must not take a lead with it each time. */
  public static final long STEADY_NANOS = SECONDS.toNanos(2);

  /** A replica that is back takes its lanes one at a time, so that a cold one is not swamped. */
  public static final long BETWEEN_LANES_NANOS = MILLISECONDS.toNanos(400);

  /** Duties that have not changed for this long are no longer on their way back to anyone. */
  private static final long SETTLED_NANOS = STEADY_NANOS + BETWEEN_LANES_NANOS;

  private static final Limit QUICK = new Limit(1, MILLISECONDS.toNanos(1));

  private final ReplicaId self;
  private final Neighbours neighbours;
  private final Chokes chokes;
  private final PullCapacity pullCapacity = new PullCapacity();
  private int lanesLed;
  private int lanesPulled;
  private long changedAtNanos;
  private long notedChanges;
  private long ownChanges;

  Placement(ReplicaId self, Neighbours neighbours, Chokes chokes, long nowNanos) {
    this.self = self;
    this.neighbours = neighbours;
    this.chokes = chokes;
    this.changedAtNanos = nowNanos;
  }

  public PullCapacity pullCapacity() {
    return pullCapacity;
  }

  /** How many lanes a neighbour leads or pulls. */
  public int duties(ReplicaId neighbour) {
    return neighbours.duties(neighbour);
  }

  /** Whether the two would be more evenly loaded if this replica took a lane from that one. */
  public boolean evensLoadToTake(ReplicaId neighbour) {
    return duties(neighbour) > duties() + 1;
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
                .thenComparing(id -> chokes.isPassedOver(id, nowNanos) || !isQuick(id)));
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
            .filter(id -> neighbours.lanesLed(id).orElse(0) < lanesLed)
            .toList();
    var preferred = order.subList(0, order.indexOf(self));
    var back = lighter.stream().filter(preferred::contains).toList();
    var evening = back.stream().filter(id -> evensLeads(id) || evensDuties(id)).findFirst();
    // Lanes take turns after each change, or all their leaders would pick the same idle replica.
    long turnNanos = SETTLED_NANOS + laneNumber * BETWEEN_LANES_NANOS / 2;
    if (evening.isPresent() || nowNanos - changedAtNanos < turnNanos) return evening;
    var light =
        lighter.stream().filter(id -> evensLeads(id) || (duties(id) == 0 && evensDuties(id)));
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

  void tick(long nowNanos) {
    long changes = ownChanges + neighbours.changes();
    if (changes != notedChanges) changedAtNanos = nowNanos;
    notedChanges = changes;
  }

  private boolean evensLeads(ReplicaId taker) {
    return lanesLed > neighbours.lanesLed(taker).orElse(duties(taker)) + 1;
  }

  private boolean evensDuties(ReplicaId taker) {
    return duties() > duties(taker) + 1;
  }

  /** Hosts are often starved together, and that one may be a moment from its own proof. */
  private boolean mayBeStarved(ReplicaId neighbour) {
    return neighbours.withheldNanos(neighbour) > neighbours.usual().starvedAboveNanos() / 2;
  }

  /** Its work waits no longer than is usual. */
  private boolean isQuick(ReplicaId neighbour) {
    long usualNanos = neighbours.usual().median().processorNanos();
    return QUICK.excessNanos(neighbours.processorNanos(neighbour), usualNanos) <= 0;
  }
}
