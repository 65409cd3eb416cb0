package lantern.replication.relay.duty;

import java.util.List;
import java.util.function.Predicate;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Lane;
import lantern.replication.relay.copy.Copier;
import lantern.replication.relay.message.LaneStatus.Claim;
import lantern.replication.relay.message.LaneStatus.Fitness;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import lantern.replication.relay.state.RelayContext;
import lantern.replication.relay.state.Turns;
import org.jspecify.annotations.Nullable;

/**
 * Who pulls one lane into this region, as far as this replica knows. {@link Candidacy} says how fit
 * this replica is, and {@link Duty} whether that gives it the lane.
 */
public final class Succession {
  private static final System.Logger LOG = System.getLogger(Succession.class.getName());

  /** What the neighbours are told. Any change is told at once. */
  public record Standing(
      Claim claim, Fitness fitness, boolean hasSource, @Nullable ReplicaId fitPuller) {}

  private final RelayContext context;
  private final LaneId lane;
  private final Candidacy candidacy;
  private final Copier copier;
  private final Duty duty;
  private final boolean isSurplus;
  private final Topology.Changes changes;
  private final Turns turns;
  private int place;
  private int reluctance;

  private Standing standing = new Standing(Claim.NONE, Fitness.BEHIND, false, null);
  private @Nullable ReplicaId puller;

  /** The neighbour that had the duty last, unless this replica has had it since. */
  private @Nullable ReplicaId predecessor;

  public Succession(RelayContext context, Lane lane, Candidacy candidacy, Copier copier) {
    var topology = context.topology();
    this.context = context;
    this.lane = lane.id();
    this.candidacy = candidacy;
    this.copier = copier;
    var order = topology.preferenceOrder(context.region(), lane.id());
    this.duty =
        new Duty(topology.round(lane.id(), order.size()), context.neighbourhood().isSettled());
    this.isSurplus = lane.keeping() != Lane.Keeping.OWN;
    this.changes = topology.changes();
    this.turns = new Turns(topology, context.region());
    this.place = findPlace();
  }

  private int findPlace() {
    var order = context.topology().preferenceOrder(context.region(), lane);
    return order.indexOf(context.self()) + (isSurplus ? order.size() : 0);
  }

  public Duty duty() {
    return duty;
  }

  /** This replica's place in the succession. Surplus copies come after all the keepers. */
  public int turn() {
    return reluctance == 0 ? place : turns.ofKeeper(place, reluctance);
  }

  public Standing standing() {
    return standing;
  }

  public @Nullable ReplicaId puller() {
    return puller;
  }

  /**
   * @param isPulling another region still owes this replica something of the lane
   * @param isOutranked other regions feed another side of this region
   */
  public void review(Peers peers, boolean isPulling, boolean isOutranked, long nowNanos) {
    if (changes.take()) place = findPlace();
    reviewReluctance(nowNanos);
    boolean hearsMajority = context.neighbourhood().side().isMajority();
    var rank = new Peer.Rank(hearsMajority, candidacy.fitness(), turn(), context.self());
    duty.setPullerMayBeUnheard(context.neighbourhood().mayBeUnlisted(peers, isOutranked, nowNanos));
    var health = context.neighbourhood().health();
    duty.setMayBecomeNext(
        !peers.any(
            it -> !it.isPuller() && it.rank().beats(rank) && !health.isFading(it.id(), nowNanos)));
    Predicate<Peer> mayKeep = it -> mayKeep(it, nowNanos) || isTooNewToRelieve(it, nowNanos);
    duty.review(rank, peers, candidacy.hasSource(), isPulling, mayKeep, nowNanos);

    boolean isOwn = duty.claim() == Claim.PULLER;
    if (isOwn && standing.claim != Claim.PULLER) takeOver(peers);
    var other = peers.puller();
    var pullerRank = isOwn ? rank : other == null ? null : other.rank();
    puller = pullerRank == null ? null : pullerRank.id();
    if (puller != null) predecessor = isOwn ? null : puller;

    var fitPuller = pullerRank != null && pullerRank.fitness() == Fitness.FIT ? puller : null;
    var next = new Standing(duty.claim(), rank.fitness(), candidacy.hasSource(), fitPuller);
    if (!next.equals(standing)) context.neighbourhood().announce(nowNanos);
    standing = next;
  }

  /** It stays as it is once the puller fails, since only the standby is ready to take over. */
  private void reviewReluctance(long nowNanos) {
    var health = context.neighbourhood().health();
    var fit = standing.fitPuller();
    if (isSurplus || fit == null || lane.home().equals(context.region())) return;
    boolean isOwn = fit.equals(context.self());
    if (!isOwn && health.isFading(fit, nowNanos)) return;
    int former = reluctance;
    reluctance = health.placement().reluctance(isOwn);
    if (reluctance != former) context.neighbourhood().announce(nowNanos);
  }

  /** Of a lane that it does not keep, a replica only tells other regions whom to ask. */
  public void observe(Peers peers) {
    var other = peers.puller();
    puller = other == null ? null : other.id();
    boolean isFit = other != null && other.status().fitness() == Fitness.FIT;
    standing = new Standing(Claim.NONE, Fitness.BEHIND, false, isFit ? puller : null);
  }

  /** A good puller, whose copy is not surplus, yields another home's lane only to even the load. */
  private boolean mayKeep(Peer other, long nowNanos) {
    var rank = other.rank();
    var placement = context.neighbourhood().health().placement();
    return !lane.home().equals(context.region())
        && rank.fitness() == Fitness.FIT
        && rank.hearsMajority()
        && rank.turn() < context.topology().replicas(context.region()).size()
        && !placement.mayTake(lane, other.id(), nowNanos);
  }

  /**
   * A neighbour whose config file lacks this replica would see the puller resign, and take the lane
   * too. No other keeper can say whether there is such a neighbour.
   */
  private boolean isTooNewToRelieve(Peer other, long nowNanos) {
    return other.rank().fitness() == Fitness.FIT
        && context
            .neighbourhood()
            .mayBeUnlisted(new Peers(context.self(), List.of()), false, nowNanos);
  }

  private void takeOver(Peers peers) {
    if (standing.claim == Claim.READY && puller != null) copier.stopShunning(puller);
    if (predecessor == null || peers.get(predecessor) != null) return;
    LOG.log(
        System.Logger.Level.INFO,
        "lane {0} is taken over from {1}: it went silent",
        lane,
        predecessor);
  }
}
