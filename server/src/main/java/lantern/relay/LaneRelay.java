package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Objects;
import lantern.cluster.Region;
import lantern.cluster.ReplicaId;
import lantern.health.Stall;
import lantern.log.Lane;
import lantern.log.Room;
import lantern.peer.Link;
import lantern.plan.Feed;
import lantern.relay.Duty.Role;
import lantern.relay.LaneStatus.Claim;
import lantern.relay.LaneStatus.Fitness;
import lantern.relay.Message.Credit;
import lantern.relay.Message.Fetch;
import lantern.relay.Message.Fetched;
import lantern.relay.Message.Flow;
import lantern.relay.Message.Pull;
import lantern.relay.Message.Stop;
import lantern.relay.WanMessage.Advert;
import lantern.relay.WanMessage.Downstream;
import lantern.relay.WanMessage.Head;
import lantern.relay.WanMessage.Path;
import lantern.relay.WanMessage.Report;
import lantern.relay.WanMessage.Upstream;
import lantern.wan.WanLink;
import org.jspecify.annotations.Nullable;

/** One lane on this replica: where its entries come from, and who is served. */
final class LaneRelay implements Children.Host {
  private static final System.Logger LOG = System.getLogger(LaneRelay.class.getName());
  private static final long UNWRITABLE_NANOS = SECONDS.toNanos(1);
  private static final long STRANDED_NANOS = SECONDS.toNanos(3);

  /** Time for a neighbour that has lost the same links to say so. */
  private static final long STRANDED_ALONE_NANOS = MILLISECONDS.toNanos(150);

  private static final long STAND_ASIDE_NANOS = SECONDS.toNanos(10);

  private final Context context;
  private final Supply supply;
  private final Tally tally;
  private final int ownTurn;
  private final Bulletins bulletins = new Bulletins();
  private final Duty duty;
  private final Copier copier;
  private final Outlets outlets;
  private final Children children;
  private final Repair repair;
  private final Streak unwritable = new Streak();
  private final Streak stranded = new Streak();
  private final Streak strandedAlone = new Streak();

  /** Only on the puller of another home's lane, and on its standby. */
  private @Nullable Puller puller;

  private Peers peers;
  private @Nullable ReplicaId pullerId;
  private @Nullable ReplicaId fitPullerId;
  private @Nullable ReplicaId lastPullerId;
  private @Nullable Region parentRegion;
  private boolean hasSource;
  private boolean hasEverHadSource;
  private Fitness fitness = Fitness.BEHIND;
  private boolean leaving;
  private long pulledThrough;
  private long passedOnThrough;
  private long dueNanos = Long.MAX_VALUE;
  private long standAsideUntilNanos;
  private long rejoinedAtNanos;

  LaneRelay(Context context, Lane lane, Tally tally, long nowNanos) {
    this.context = context;
    this.supply = new Supply(lane, context.region(), nowNanos);
    this.tally = tally;
    this.ownTurn =
        context.topology().preferenceOrder(context.region(), lane.id()).indexOf(context.self());
    this.duty =
        new Duty(
            context
                .topology()
                .round(lane.id(), context.topology().replicas(context.region()).size()));
    this.copier = new Copier(supply, nowNanos);
    this.outlets = new Outlets(context, supply);
    this.children = new Children(context, supply, this);
    this.repair = new Repair(context, supply);
    this.peers = new Peers(context.self(), List.of());
    this.standAsideUntilNanos = nowNanos;
    this.rejoinedAtNanos = nowNanos;
  }

  Supply supply() {
    return supply;
  }

  Bulletins bulletins() {
    return bulletins;
  }

  Outlets outlets() {
    return outlets;
  }

  Children children() {
    return children;
  }

  /** The replica of another region that feeds this one, once it has accepted. */
  @Nullable ReplicaId parent() {
    return puller == null ? null : puller.parent();
  }

  /** The replica of this region that has the duty, as far as this one knows. */
  @Nullable ReplicaId puller() {
    return pullerId;
  }

  @Nullable ReplicaId fitPuller() {
    return fitPullerId;
  }

  /** What the planner needs to know, if this replica has the duty. */
  @Nullable Feed feed(long nowNanos) {
    if (duty.claim() != Claim.PULLER) return null;
    if (supply.isHome()) {
      var rate = children.rate();
      return new Feed(context.region(), rate.bytesPerSecond(), rate.heldBytesPerSecond(), 0);
    }
    long lagNanos = nowNanos - supply.lane().asOfNanos().orElse(nowNanos);
    return parentRegion == null
        ? null
        : new Feed(parentRegion, 0, 0, Math.max(0, lagNanos) / 1_000_000);
  }

  boolean isCaughtUp() {
    return copier.isCaughtUp();
  }

  /** Nothing more can be stored here until someone makes room. */
  boolean isOutOfRoom(long nowNanos) {
    return isDiskFull() && cannotWrite(nowNanos);
  }

  void leave() {
    leaving = true;
  }

  /** Whether a neighbour has taken over, with all that was pulled here, or none could. */
  boolean isHandedOver(long nowNanos) {
    if (!peers.any(peer -> peer.status().fitness() != Fitness.LEAVING)) return true;
    return duty.claim() != Claim.PULLER
        && !children.isAnyActive(nowNanos)
        && peers.any(peer -> peer.status().mark().position() >= pulledThrough);
  }

  void receive(Link link, Message.OfLane message, long nowNanos) {
    switch (message) {
      case Flow flow -> {
        if (supply.isHome() && !context.home().wantsCatchUp(supply.id())) copier.stop(nowNanos);
        copier.receive(link, flow, nowNanos);
        if (puller != null) puller.receive(link, flow, nowNanos);
      }
      case Pull pull -> outlets.open(link, pull, nowNanos);
      case Credit credit -> outlets.receive(link, credit);
      case Stop stop -> outlets.receive(link, stop, nowNanos);
      case Fetch fetch -> repair.answer(link, fetch, nowNanos);
      case Fetched fetched -> repair.receive(link, fetched);
    }
  }

  void receive(WanLink link, WanMessage message, boolean late, long nowNanos) {
    if (message instanceof Report report) bulletins.addAll(report.bulletins(), link::toLocalNanos);
    if (message instanceof Advert advert) bulletins.addAll(advert.bulletins(), link::toLocalNanos);
    switch (message) {
      case Upstream request -> {
        if (!late) children.receive(link, request, nowNanos);
      }
      case Downstream answer -> {
        if (puller != null) puller.receive(link, answer, late, nowNanos);
      }
    }
  }

  boolean hasGrown() {
    return supply.position() != passedOnThrough;
  }

  /** Takes in what has come from other regions, and passes on what is new. */
  void turn(long nowNanos) {
    dueNanos = puller == null ? Long.MAX_VALUE : puller.turn(nowNanos);
    if (supply.isHome()) supply.followConsensus();
    if (hasGrown()) {
      children.stir(nowNanos);
      unwritable.reset(); // A disk that is only slow still stores what a handover waits for.
    }
    passedOnThrough = supply.position();
  }

  /** The latest time for the next {@link #turn}. */
  long dueNanos() {
    return dueNanos;
  }

  Repair repair() {
    return repair;
  }

  void tend(long nowNanos) {
    var neighbourhood = context.neighbourhood();
    peers = Peers.of(context.self(), supply.id(), neighbourhood.heard());
    copier.heed(puller == null ? null : puller.homeEpoch(nowNanos));
    if (neighbourhood.isSettled()) reviewDuty(nowNanos);
    if (supply.isHome()) {
      boolean wanted = context.home().wantsCatchUp(supply.id());
      copier.follow(wanted ? copier.aheadOrPresent(peers) : null, nowNanos);
    } else {
      pull(nowNanos);
    }
    // A region that is to take this one as its parent waits to see the new path.
    var next = puller == null ? null : puller.nextParentRegion();
    if (!Objects.equals(next, parentRegion)) children.announce();
    parentRegion = next;
    outlets.tend();
    children.tend(nowNanos);
    repair.tend(nowNanos);
  }

  LaneStatus status(long nowNanos) {
    boolean hasNews = supply.isHome() && !children.isEmpty();
    return new LaneStatus(
        supply.id(),
        supply.mark(),
        fitness,
        hasSource,
        ownTurn,
        duty.claim(),
        fitPullerId,
        supply.isDisputed(),
        hasNews ? bulletins.all(nowNanos) : List.of());
  }

  private void reviewDuty(long nowNanos) {
    copier.measure(peers, nowNanos);
    var oldClaim = duty.claim();
    var oldFitness = fitness;
    boolean hadSource = hasSource;
    hasSource =
        supply.isHome()
            ? Supply.isFed(supply.unfedNanos(nowNanos))
            : puller != null && puller.hasSource(nowNanos);
    fitness = assess(nowNanos);
    var rank =
        new Peer.Rank(
            context.neighbourhood().side().isMajority(), fitness, ownTurn, context.self());
    // What cannot be stored here is not worth waiting for.
    boolean isPulling = puller != null && puller.isPulling(nowNanos) && !cannotWrite(nowNanos);
    duty.review(rank, peers, hasSource, isPulling, nowNanos);
    if (oldClaim == Claim.PULLER && !supply.isHome()) pulledThrough = supply.position();

    var other = peers.puller();
    boolean isPuller = duty.claim() == Claim.PULLER;
    if (isPuller && oldClaim == Claim.READY && pullerId != null) copier.stopShunning(pullerId);
    var newPullerId = isPuller ? context.self() : other == null ? null : other.id();
    var pullerFitness = isPuller || other == null ? fitness : other.status().fitness();
    var newFitPullerId = pullerFitness == Fitness.FIT ? newPullerId : null;
    if (isPuller
        && oldClaim != Claim.PULLER
        && lastPullerId != null
        && peers.get(lastPullerId) == null) {
      LOG.log(
          System.Logger.Level.INFO,
          "lane {0} is taken over from {1}: it went silent",
          supply.id(),
          lastPullerId);
    }
    if (newPullerId != null) lastPullerId = isPuller ? null : newPullerId;
    if (!Objects.equals(pullerId, newPullerId)) children.announce();
    if (duty.claim() != oldClaim
        || fitness != oldFitness
        || hasSource != hadSource
        || !Objects.equals(fitPullerId, newFitPullerId)) {
      context.neighbourhood().announce(nowNanos);
    }
    pullerId = newPullerId;
    fitPullerId = newFitPullerId;
  }

  /**
   * A replica that finds no source lets its neighbours try: the fault may be its own, and surely is
   * if one of them still has a source.
   */
  private Fitness assess(long nowNanos) {
    unwritable.note(!supply.lane().log().canAppend(), nowNanos);
    stranded.note(puller != null && !hasSource, nowNanos);
    if (hasSource) standAsideUntilNanos = nowNanos;
    hasEverHadSource = puller != null && (hasEverHadSource || hasSource);
    boolean lostAlone =
        hasEverHadSource && !hasSource && peers.any(peer -> peer.status().hasSource());
    strandedAlone.note(lostAlone, nowNanos);
    if (stranded.hasLasted(STRANDED_NANOS, nowNanos)
        || strandedAlone.hasLasted(STRANDED_ALONE_NANOS, nowNanos)) {
      standAsideUntilNanos = nowNanos + STAND_ASIDE_NANOS;
    }
    if (leaving) return Fitness.LEAVING;
    if (!copier.isLevel() || cannotWrite(nowNanos)) return Fitness.BEHIND;
    boolean unfed = supply.isHome() ? !hasSource : nowNanos < standAsideUntilNanos;
    if (unfed || isDiskFull()) return Fitness.UNFED;
    return context.neighbourhood().health().sickness() == Stall.NONE ? Fitness.FIT : Fitness.SICK;
  }

  private boolean cannotWrite(long nowNanos) {
    return unwritable.hasLasted(UNWRITABLE_NANOS, nowNanos);
  }

  private boolean isDiskFull() {
    return context.neighbourhood().ownRoom() == Room.FULL;
  }

  /**
   * A puller collects what its neighbours have before it asks across a link. When a split heals
   * there are two for a moment, and the one that is not pulling leaves that to the other.
   */
  private void pull(long nowNanos) {
    boolean isPulling = puller != null && puller.isPulling(nowNanos);
    boolean hasRival = peers.puller() != null || peers.bridge() != null;
    boolean inCharge = duty.claim() == Claim.PULLER && (isPulling || !hasRival);
    var source = inCharge ? copier.aheadInEpoch(peers) : copier.upstream(peers, nowNanos);
    if (duty.role() == Role.FOLLOWER) {
      if (puller != null) puller.close(nowNanos);
      rejoinedAtNanos = nowNanos;
      puller = null;
    } else {
      if (puller == null) puller = new Puller(context, supply, bulletins, tally, nowNanos);
      if (duty.role() == Role.PULLER) bulletins.add(ownBulletin(nowNanos));
      boolean mayPull =
          !isOutranked(nowNanos)
              && duty.role() == Role.PULLER
              && inCharge
              && source == null
              && !context.neighbourhood().health().mayBeSplit();
      puller.tend(mayPull, nowNanos);
    }
    copier.follow(puller != null && puller.isPulling(nowNanos) ? null : source, nowNanos);
  }

  /**
   * When a split heals, the side that was not fed waits until it must have met the other's puller.
   */
  private boolean isOutranked(long nowNanos) {
    if (duty.role() != Role.PULLER) rejoinedAtNanos = nowNanos;
    boolean isOutranked =
        duty.role() == Role.PULLER && bulletins.isOutranked(context.self(), nowNanos);
    if (isOutranked) rejoinedAtNanos = nowNanos + STRANDED_NANOS;
    return isOutranked
        || (context.neighbourhood().side().isMajority() && nowNanos < rejoinedAtNanos);
  }

  private Bulletin ownBulletin(long nowNanos) {
    var neighbourhood = context.neighbourhood();
    var disputer = peers.best(peer -> peer.status().disputed());
    var own = supply.isDisputed() ? supply.mark() : supply.shownMark();
    return new Bulletin(
        context.region(),
        context.self(),
        neighbourhood.side(),
        disputer == null ? own : disputer.status().mark(),
        disputer != null || supply.isDisputed(),
        neighbourhood.regionRoom(),
        nowNanos);
  }

  @Override
  public boolean serves(ReplicaId otherPuller, long nowNanos) {
    return (supply.isHome() || duty.claim() == Claim.PULLER)
        && !bulletins.isOutranked(otherPuller, nowNanos);
  }

  @Override
  public Advert advert(boolean serves, Head head, long rate, long nowNanos) {
    return new Advert(
        pullerId,
        serves,
        context.neighbourhood().side(),
        supply.mark().epoch(),
        head,
        rate,
        supply.unfedNanos(nowNanos),
        puller == null ? Path.NONE : puller.path(),
        bulletins.contested(nowNanos));
  }
}
