package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Objects;
import lantern.cluster.ReplicaId;
import lantern.health.Stall;
import lantern.log.Lane;
import lantern.log.Room;
import lantern.peer.Link;
import lantern.relay.Duty.Role;
import lantern.relay.LaneStatus.Claim;
import lantern.relay.LaneStatus.Fitness;
import lantern.relay.Message.Advert;
import lantern.relay.Message.Credit;
import lantern.relay.Message.Fetch;
import lantern.relay.Message.Fetched;
import lantern.relay.Message.Flow;
import lantern.relay.Message.Padding;
import lantern.relay.Message.Path;
import lantern.relay.Message.Pull;
import lantern.relay.Message.Report;
import lantern.relay.Message.Stop;
import org.jspecify.annotations.Nullable;

/** One lane on this replica: where its entries come from, and who is served. */
final class LaneRelay {
  private static final System.Logger LOG = System.getLogger(LaneRelay.class.getName());
  private static final long LEADERLESS_NANOS = MILLISECONDS.toNanos(1500);
  private static final long UNWRITABLE_NANOS = SECONDS.toNanos(1);
  private static final long STRANDED_NANOS = SECONDS.toNanos(3);
  private static final long STAND_ASIDE_NANOS = SECONDS.toNanos(10);

  private final Context context;
  private final Supply supply;
  private final Tally tally;
  private final int ownTurn;
  private final Bulletins bulletins = new Bulletins();
  private final Duty duty;
  private final Copier copier;
  private final Outlets outlets;
  private final Guests guests;
  private final Repair repair;
  private final Streak unwritable = new Streak();
  private final Streak stranded = new Streak();

  /** Only on the puller of another home's lane, and on its standby. */
  private @Nullable Router router;

  private Peers peers;
  private @Nullable ReplicaId porter;
  private @Nullable ReplicaId fitPorter;
  private Fitness fitness = Fitness.BEHIND;
  private boolean leaving;
  private long pulledThrough;
  private long pumpedThrough;
  private long standAsideUntilNanos;

  LaneRelay(Context context, Lane lane, Tally tally, long nowNanos) {
    this.context = context;
    this.supply = new Supply(lane, lane.id().home().equals(context.region()), nowNanos);
    this.tally = tally;
    this.ownTurn =
        context.topology().succession(context.region(), lane.id()).indexOf(context.self());
    this.duty =
        new Duty(
            context
                .topology()
                .round(lane.id(), context.topology().replicas(context.region()).size()));
    this.copier = new Copier(supply, nowNanos);
    this.outlets = new Outlets(context, supply, bulletins);
    this.guests = new Guests(supply, nowNanos);
    this.repair = new Repair(context, supply);
    this.peers = new Peers(context.self(), List.of());
    this.standAsideUntilNanos = nowNanos;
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

  /** The replica of another region that feeds this one, once it has accepted. */
  @Nullable ReplicaId parent() {
    var link = router == null ? null : router.parentLink();
    return link == null ? null : link.peer();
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
  boolean isHandedOver() {
    if (!peers.any(peer -> peer.status().fitness() != Fitness.LEAVING)) return true;
    return duty.claim() != Claim.PORTER
        && !outlets.servesRegions()
        && peers.any(peer -> peer.status().mark().position() >= pulledThrough);
  }

  void wake(long nowNanos) {
    if (router != null) router.wake(nowNanos);
  }

  void receive(Link link, Message.OfLane message, long nowNanos) {
    switch (message) {
      case Flow flow -> {
        if (supply.isHome() && !context.home().wantsCatchUp(supply.id())) copier.stop(nowNanos);
        copier.receive(link, flow, nowNanos);
        if (router != null) router.receive(link, flow, nowNanos);
      }
      case Pull pull -> outlets.open(link, pull, servesRegions(), nowNanos);
      case Credit credit -> outlets.receive(link, credit);
      case Stop stop -> outlets.receive(link, stop, nowNanos);
      case Report report -> {
        bulletins.addAll(report.bulletins(), link);
        guests.receive(link, report, () -> advert(nowNanos), nowNanos);
      }
      case Advert advert -> {
        bulletins.addAll(advert.bulletins(), link);
        if (router != null) router.receive(link, advert, nowNanos);
      }
      case Padding _ -> {
        if (router != null) router.heardOn(link);
      }
      case Fetch fetch -> repair.answer(link, fetch, nowNanos);
      case Fetched fetched -> repair.receive(link, fetched);
    }
  }

  boolean hasGrown() {
    return supply.position() != pumpedThrough;
  }

  /** Passes new entries on to other regions. */
  void pumpFar(long nowNanos) {
    pumpedThrough = supply.position();
    if (supply.isHome()) supply.followConsensus();
    outlets.pumpFar(nowNanos);
    guests.pad(nowNanos);
  }

  void tend(long nowNanos) {
    var neighbourhood = context.neighbourhood();
    peers = Peers.of(context.self(), supply.id(), neighbourhood.heard());
    if (neighbourhood.isSettled()) reviewDuty(nowNanos);
    if (supply.isHome()) {
      boolean wanted = context.home().wantsCatchUp(supply.id());
      copier.follow(wanted ? copier.aheadOrPresent(peers) : null, nowNanos);
    } else {
      feed(nowNanos);
    }
    outlets.tend(servesRegions(), nowNanos);
    guests.tend(() -> advert(nowNanos), nowNanos);
    repair.tend(nowNanos);
  }

  LaneStatus status(long nowNanos) {
    boolean hasNews = supply.isHome() && !guests.isEmpty();
    return new LaneStatus(
        supply.id(),
        supply.mark(),
        fitness,
        ownTurn,
        duty.claim(),
        fitPorter,
        supply.isDisputed(),
        hasNews ? bulletins.all(nowNanos) : List.of());
  }

  private void reviewDuty(long nowNanos) {
    copier.measure(peers, nowNanos);
    var oldClaim = duty.claim();
    var oldFitness = fitness;
    boolean hasSource =
        supply.isHome()
            ? supply.unfedNanos(nowNanos) < LEADERLESS_NANOS
            : router != null && router.hasSource(nowNanos);
    fitness = assess(hasSource, nowNanos);
    var rank =
        new Peer.Rank(
            context.neighbourhood().side().isMajority(), fitness, ownTurn, context.self());
    // What cannot be stored here is not worth waiting for.
    boolean isPulling = router != null && router.isPulling() && !cannotWrite(nowNanos);
    duty.review(rank, peers, hasSource, isPulling, nowNanos);
    if (oldClaim == Claim.PORTER && !supply.isHome()) pulledThrough = supply.position();

    var other = peers.porter();
    boolean isPorter = duty.claim() == Claim.PORTER;
    var newPorter = isPorter ? context.self() : other == null ? null : other.id();
    var porterFitness = isPorter || other == null ? fitness : other.status().fitness();
    var newFitPorter = porterFitness == Fitness.FIT ? newPorter : null;
    if (isPorter && porter != null && context.neighbourhood().silent().contains(porter)) {
      LOG.log(
          System.Logger.Level.INFO,
          "lane {0} is taken over from {1}: it went silent",
          supply.id(),
          porter);
    }
    if (!Objects.equals(porter, newPorter)) guests.announce(nowNanos);
    if (duty.claim() != oldClaim
        || fitness != oldFitness
        || !Objects.equals(fitPorter, newFitPorter)) {
      context.neighbourhood().announce(nowNanos);
    }
    porter = newPorter;
    fitPorter = newFitPorter;
  }

  /** A replica that finds no source lets its neighbours try: the fault may be its own. */
  private Fitness assess(boolean hasSource, long nowNanos) {
    unwritable.note(!supply.lane().log().canAppend(), nowNanos);
    stranded.note(router != null && !hasSource, nowNanos);
    if (hasSource) standAsideUntilNanos = nowNanos;
    if (stranded.hasLasted(STRANDED_NANOS, nowNanos)) {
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
   * A porter collects what its neighbours have before it asks across a link. When a split heals
   * there are two for a moment, and the one that is not pulling leaves that to the other.
   */
  private void feed(long nowNanos) {
    boolean isPulling = router != null && router.isPulling();
    boolean hasRival = peers.porter() != null || peers.bridge() != null;
    boolean inCharge = duty.claim() == Claim.PORTER && (isPulling || !hasRival);
    var source = inCharge ? copier.aheadInEpoch(peers) : copier.upstream(peers);
    if (duty.role() == Role.FOLLOWER) {
      if (router != null) router.close();
      router = null;
    } else {
      if (router == null) router = new Router(context, supply, bulletins, tally, nowNanos);
      if (duty.role() == Role.PORTER) bulletins.add(ownBulletin(nowNanos));
      boolean mayPull =
          duty.role() == Role.PORTER
              && inCharge
              && source == null
              && !context.neighbourhood().health().mayBeSplit()
              && !bulletins.isOutranked(context.self(), nowNanos);
      router.tend(mayPull, nowNanos);
    }
    copier.follow(router != null && router.isPulling() ? null : source, nowNanos);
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

  private boolean servesRegions() {
    return supply.isHome() || duty.claim() == Claim.PORTER;
  }

  private Advert advert(long nowNanos) {
    return new Advert(
        supply.id(),
        porter,
        context.neighbourhood().side(),
        supply.mark(),
        supply.unfedNanos(nowNanos),
        router == null ? Path.NONE : router.path(nowNanos),
        bulletins.contested(nowNanos));
  }
}
