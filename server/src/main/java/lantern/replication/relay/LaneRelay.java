package lantern.replication.relay;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LogId;
import lantern.base.peer.Link;
import lantern.base.settings.HomeSettings;
import lantern.base.topic.Epoch;
import lantern.replication.history.Lineage;
import lantern.replication.plan.LaneFeed;
import lantern.replication.relay.copy.Copier;
import lantern.replication.relay.copy.CopySenders;
import lantern.replication.relay.duty.Candidacy;
import lantern.replication.relay.duty.Duty.Role;
import lantern.replication.relay.duty.Succession;
import lantern.replication.relay.message.LaneStatus;
import lantern.replication.relay.message.LaneStatus.Claim;
import lantern.replication.relay.message.LaneStatus.Fitness;
import lantern.replication.relay.message.RelayMessage;
import lantern.replication.relay.message.RelayMessage.Admitted;
import lantern.replication.relay.message.RelayMessage.AskAdmitted;
import lantern.replication.relay.message.RelayMessage.Credit;
import lantern.replication.relay.message.RelayMessage.Fetch;
import lantern.replication.relay.message.RelayMessage.Fetched;
import lantern.replication.relay.message.RelayMessage.Flow;
import lantern.replication.relay.message.RelayMessage.Held;
import lantern.replication.relay.message.RelayMessage.Install;
import lantern.replication.relay.message.RelayMessage.Pull;
import lantern.replication.relay.message.RelayMessage.Stop;
import lantern.replication.relay.message.WanMessage;
import lantern.replication.relay.message.WanMessage.Advert;
import lantern.replication.relay.message.WanMessage.Downstream;
import lantern.replication.relay.message.WanMessage.Head;
import lantern.replication.relay.message.WanMessage.Path;
import lantern.replication.relay.message.WanMessage.Report;
import lantern.replication.relay.message.WanMessage.Upstream;
import lantern.replication.relay.pull.Intake;
import lantern.replication.relay.pull.Puller;
import lantern.replication.relay.repair.DamageRepair;
import lantern.replication.relay.repair.DeadEpoch;
import lantern.replication.relay.repair.Reclaimer;
import lantern.replication.relay.serve.Children;
import lantern.replication.relay.serve.StandIn;
import lantern.replication.relay.state.Bulletins;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import lantern.replication.relay.state.RelayContext;
import lantern.replication.relay.state.RelayCounters;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/** One lane on this replica: where its entries come from, and who is served. */
final class LaneRelay implements Children.Host {
  private final RelayContext context;
  private final LocalLane localLane;
  private final Bulletins bulletins = new Bulletins();
  private final Copier copier;
  private final Candidacy candidacy;
  private final Succession succession;

  /** Idle in the lane's home, where consensus fills the log. */
  private final Intake intake;

  private final CopySenders outlets;
  private final Children children;
  private final DamageRepair repair;
  private final Reclaimer reclaimer;
  private final StandIn standIn = new StandIn();
  private final DeadEpoch deadEpoch = new DeadEpoch();

  private final Supplier<HomeSettings> committedSettings;

  /** Other regions' links that have asked for a snapshot or a repair. */
  private final Set<Link> farLinks = new LinkedHashSet<>();

  private HomeSettings upheld = HomeSettings.NONE;
  private Peers peers;
  private @Nullable Region parentRegion;
  private boolean wasFinishing;
  private long pulledThrough;
  private long passedOnThrough;
  private long dueNanos = Long.MAX_VALUE;

  LaneRelay(RelayContext context, Lane lane, RelayCounters tally, long nowNanos) {
    this.context = context;
    this.committedSettings = context.home().settingsIn(lane);
    this.localLane =
        new LocalLane(
            lane, context.region(), context.topology().laneCounts().of(lane.id().home()), nowNanos);
    this.copier = new Copier(context, localLane, nowNanos);
    this.candidacy = new Candidacy(context, localLane, copier, nowNanos);
    this.succession = new Succession(context, lane, candidacy, copier);
    this.intake =
        new Intake(
            context, localLane, copier, candidacy, succession.duty(), bulletins, tally, nowNanos);
    this.outlets = new CopySenders(context, localLane);
    this.children = new Children(context, localLane, this);
    this.repair = new DamageRepair(context, localLane);
    this.reclaimer = new Reclaimer(lane, nowNanos);
    this.peers = new Peers(context.self(), List.of());
  }

  LocalLane localLane() {
    return localLane;
  }

  Bulletins bulletins() {
    return bulletins;
  }

  Intake intake() {
    return intake;
  }

  CopySenders outlets() {
    return outlets;
  }

  Children children() {
    return children;
  }

  /** The replica of another region that feeds this one, once it has accepted. */
  @Nullable ReplicaId parent() {
    return intake.puller() instanceof Puller puller ? puller.parent() : null;
  }

  /** The replica of this region that has the duty, as far as this one knows. */
  @Nullable ReplicaId puller() {
    return succession.puller();
  }

  @Nullable ReplicaId fitPuller() {
    return succession.standing().fitPuller();
  }

  /** What the planner needs to know, if this replica has the duty. */
  @Nullable LaneFeed feed(long nowNanos) {
    if (!hasDuty()) return null;
    if (localLane.isHome()) {
      var rate = children.rate();
      return new LaneFeed(context.region(), rate.bytesPerSecond(), rate.heldBytesPerSecond(), 0);
    }
    long lagNanos = nowNanos - localLane.lane().asOfNanos().orElse(nowNanos);
    return parentRegion == null
        ? null
        : new LaneFeed(parentRegion, 0, 0, Math.max(0, lagNanos) / 1_000_000);
  }

  /** Whether this replica, or a neighbour that keeps the lane, could feed the region now. */
  boolean isOnOffer() {
    return succession.standing().hasSource() || peers.any(peer -> peer.status().hasSource());
  }

  boolean isKept() {
    return localLane.lane().isKept();
  }

  /**
   * Whether the home's residency lets that replica's region be sent the lane. A copy that holds an
   * event from after a narrowing also holds the narrowing, so no event can outrun one.
   */
  boolean mayGoTo(ReplicaId peer) {
    var region = context.topology().regionOf(peer);
    return context.topology().keeps(region, localLane.id().home())
        && (region.equals(context.region()) || committedSettings.get().allows(region));
  }

  /** Whether this replica would look for some of the home's topics in the wrong lane. */
  boolean isMiscounted() {
    var settings = committedSettings.get();
    return settings.exist()
        && settings.lanes() != context.topology().lanes(localLane.id().home()).size();
  }

  /** Ends what is under way to a region that has just been barred. Call it before any sending. */
  private void upholdList() {
    var settings = committedSettings.get();
    if (settings.equals(upheld)) return;
    upheld = settings;
    children.refuse(peer -> !mayGoTo(peer));
    for (var link : farLinks) if (!mayGoTo(link.peer())) link.close();
  }

  /** Stops taking a lane that is about to be deleted, unless the region still needs this copy. */
  boolean tryToRelease(long nowNanos) {
    if (succession.standing().claim() != Claim.NONE || !intake.reassembly().isEmpty()) return false;
    intake.stop(nowNanos);
    context.neighbourhood().announce(nowNanos);
    return true;
  }

  Optional<LogId> pullersMark() {
    return Optional.ofNullable(peers.puller()).map(it -> it.status().mark());
  }

  boolean isCaughtUp() {
    return copier.isCaughtUp() && !deadEpoch.isSuspected();
  }

  boolean isInDeadEpoch(long nowNanos) {
    return deadEpoch.isLasting(nowNanos);
  }

  /** Nothing more can be stored here until someone makes room. */
  boolean isOutOfRoom(long nowNanos) {
    return candidacy.isOutOfRoom(nowNanos);
  }

  /** It has stopped for want of room, and a neighbour that has room has gone on. */
  boolean isOvertaken(long nowNanos) {
    return isOutOfRoom(nowNanos)
        && peers.any(
            it -> it.status().fitness() == Fitness.FIT && localLane.isBehind(it.status().mark()));
  }

  void leave() {
    candidacy.leave();
  }

  /** Whether a neighbour has taken over, with all that was pulled here, or none could. */
  boolean isHandedOver(long nowNanos) {
    if (!peers.any(peer -> peer.status().fitness() != Fitness.LEAVING)) return true;
    return !hasDuty()
        && intake.reassembly().isEmpty()
        && !children.isAnyActive(nowNanos)
        && peers.any(peer -> peer.status().mark().position() >= pulledThrough);
  }

  void receive(Link link, RelayMessage.OfLane message, long nowNanos) {
    if (context.wan().isOfOtherRegion(link.peer())) farLinks.add(link);
    switch (message) {
      case Flow flow -> {
        if (localLane.isHome() && !mayCopy(link.peer(), flow)) copier.stop(nowNanos);
        copier.receive(link, flow, nowNanos);
        if (intake.puller() instanceof Puller puller) puller.receive(link, flow, nowNanos);
      }
      case Pull pull -> {
        outlets.open(link, pull, nowNanos);
        // An empty copy would take any history, and might then make the dead epoch a majority.
        if (pull.from().position() == 0 && isInDeadEpoch(nowNanos))
          outlets.receive(link, new Stop(localLane.id(), pull.id()), nowNanos);
      }
      case Credit credit -> outlets.receive(link, credit);
      case Stop stop -> outlets.receive(link, stop, nowNanos);
      case Fetch fetch -> repair.answer(link, fetch, nowNanos);
      case Fetched fetched -> repair.receive(link, fetched, nowNanos);
      case AskAdmitted _ -> intake.admissions().answer(link, hasDuty(), nowNanos);
      case Admitted answer -> intake.admissions().receive(link.peer(), answer);
      case Held held -> {
        if (isTakenIn()) intake.inherit(held, nowNanos);
      }
    }
  }

  private Peers donors() {
    return localLane.isHome() ? peers.without(this::mayHoldOtherHistory) : peers;
  }

  private boolean mayHoldOtherHistory(Peer peer) {
    return context.home().isRival(localLane.id(), peer.id())
        || (!peer.status().hasSource()
            && context.home().hasBranchedAway(localLane.id(), peer.id()));
  }

  private boolean mayCopy(ReplicaId from, Flow flow) {
    var home = context.home();
    // The sender's own word on its history may still be on its way, by another connection.
    boolean isFed = peers.get(from) instanceof Peer peer && peer.status().hasSource();
    List<Entry> entries =
        switch (flow) {
          case RelayMessage.Entries it -> it.entries();
          case Install it -> List.of(it.roster());
          default -> List.of();
        };
    return home.wantsCatchUp(localLane.id())
        && (isFed || entries.stream().noneMatch(it -> home.branchesAway(localLane.id(), it)))
        && (!(flow instanceof Install it)
            || home.mayInstall(localLane.id(), from, it.first(), it.roster()));
  }

  void receive(WanLink link, WanMessage message, boolean late, long nowNanos) {
    if (message instanceof Report report) bulletins.addAll(report.bulletins(), link::toLocalNanos);
    if (message instanceof Advert advert) {
      bulletins.addAll(advert.bulletins(), link::toLocalNanos);
      boolean continues = !late && intake.puller() instanceof Puller it && it.isContinuedBy(link);
      reclaimer.hear(
          continues ? localLane.mark().epoch() : advert.epoch(), advert.expiredThrough());
    }
    switch (message) {
      case Upstream request -> {
        if (!late) children.receive(link, request, nowNanos);
      }
      case Downstream answer -> {
        if (isTakenIn()) intake.receive(link, answer, late, nowNanos);
      }
    }
  }

  /** It has the duty of bringing this lane in from another region. */
  boolean pullsIn() {
    return !localLane.isHome() && succession.standing().claim() == Claim.PULLER;
  }

  /** Whether a neighbour's status is a step in a change of puller, for which the lane may wait. */
  boolean movesDuty(ReplicaId from, LaneStatus status) {
    return isTakenIn()
        && peers.get(from) instanceof Peer known
        && (known.status().claim() != status.claim()
            || !Objects.equals(known.status().bequest(), status.bequest()));
  }

  /** It has got all that it was owed since the last tick, and its heir waits to hear that. */
  boolean hasJustFinished() {
    return wasFinishing && !intake.isPulling();
  }

  boolean hasGrown() {
    return localLane.position() != passedOnThrough;
  }

  /** Takes in what has come from other regions, and passes on what is new. */
  void turn(long nowNanos) {
    if (localLane.isHome()) localLane.followConsensus();
    else dueNanos = intake.turn(nowNanos);
    if (hasGrown()) {
      upholdList();
      children.stir(nowNanos);
      candidacy.noteStored();
    }
    passedOnThrough = localLane.position();
  }

  /** The latest time for the next {@link #turn}. */
  long dueNanos() {
    return dueNanos;
  }

  /** Answers the requests for a repair whose entries have been loaded. */
  void turnRepair(long nowNanos) {
    if (!farLinks.isEmpty()) upholdList();
    repair.turn(nowNanos);
  }

  void tick(boolean isFenced, long nowNanos) {
    var neighbourhood = context.neighbourhood();
    peers = Peers.of(context.self(), localLane.id(), neighbourhood.heard());
    copier.heed(homeEpoch(nowNanos));
    deadEpoch.review(localLane, peers, neighbourhood.heard(), nowNanos);
    var formerPuller = succession.puller();
    if (!isKept() || isFenced) succession.observe(peers);
    else if (neighbourhood.isSettled()) reviewDuty(nowNanos);
    if (!Objects.equals(formerPuller, succession.puller())) children.announce();
    standIn.review(isTakenIn() && !hasDuty() ? peers.puller() : null, localLane.position());
    if (localLane.isHome()) {
      boolean wanted = !isFenced && context.home().wantsCatchUp(localLane.id());
      copier.follow(wanted ? copier.aheadOrPresent(donors()) : null, nowNanos);
    } else if (isKept()) {
      intake.tick(peers, succession.turn(), nowNanos);
    }
    wasFinishing = succession.duty().role() == Role.RESIGNING && intake.isPulling();
    // A region that is to take this one as its parent waits to see the new path.
    var next = intake.puller() instanceof Puller puller ? puller.nextParentRegion() : null;
    if (!Objects.equals(next, parentRegion)) children.announce();
    parentRegion = next;
    farLinks.removeIf(Link::isClosed);
    outlets.tick();
    children.tick(nowNanos);
    repair.tick(nowNanos);
    reclaimer.tick(peers, nowNanos);
    if (peers.any(it -> it.status().isReplayingExpired())) localLane.lane().index().expectReplay();
  }

  LaneStatus status(long nowNanos) {
    boolean hasNews = localLane.isHome() ? !children.isEmpty() : children.isAnyWantingStandIn();
    var standing = succession.standing();
    return new LaneStatus(
        localLane.id(),
        localLane.mark(),
        standing.fitness(),
        standing.hasSource(),
        succession.turn(),
        standing.claim(),
        standing.fitPuller(),
        localLane.isDisputed(),
        hasNews ? bulletins.all(nowNanos) : List.of(),
        intake.piecesWith(),
        !localLane.lane().index().isWhole(),
        reclaimer.expiredThrough(),
        ownPath(),
        localLane.lane().index().isReplayingExpired(),
        DeadEpoch.isUnheard(localLane, nowNanos) && localLane.lane().index().isWhole()
            ? context.home().lineageOf(localLane.lane()).endsOfFormerEpochs().newest(1)
            : Lineage.NONE,
        intake.bequest());
  }

  private Path ownPath() {
    return intake.puller() instanceof Puller puller ? puller.path() : Path.NONE;
  }

  private void reviewDuty(long nowNanos) {
    copier.measure(donors(), nowNanos);
    boolean hasSource =
        localLane.isHome()
            ? LocalLane.isFed(localLane.unfedNanos(nowNanos))
            : homeEpoch(nowNanos) != null;
    candidacy.review(
        intake.puller() != null, hasSource, hasDuty(), succession.turn(), peers, nowNanos);
    if (hasDuty() && !localLane.isHome()) pulledThrough = localLane.position();
    succession.review(peers, intake.isPulling(), isOutranked(nowNanos), nowNanos);
  }

  /** No other region feeds a lane of this one, so those go by what the other lanes have heard. */
  private boolean isOutranked(long nowNanos) {
    if (localLane.isHome()) return context.neighbourhood().wasJustOutranked(nowNanos);
    boolean isOutranked = bulletins.isOutranked(context.self(), nowNanos);
    if (isOutranked) context.neighbourhood().noteOutranked(nowNanos);
    return isOutranked;
  }

  /** Whether it is another home's lane, of which this replica keeps a copy. */
  private boolean isTakenIn() {
    return !localLane.isHome() && isKept();
  }

  private boolean hasDuty() {
    return succession.standing().claim() == Claim.PULLER;
  }

  /** Known only while a region that the home is feeding would serve this replica. */
  private @Nullable Epoch homeEpoch(long nowNanos) {
    return intake.puller() instanceof Puller puller ? puller.homeEpoch(nowNanos) : null;
  }

  @Override
  public boolean serves(ReplicaId otherPuller, boolean wantsStandIn, long nowNanos) {
    boolean offers =
        localLane.isHome()
            ? !context.home().withholds(localLane.id(), nowNanos)
            : hasDuty() || (wantsStandIn && standIn.isAble());
    return offers && mayGoTo(otherPuller) && !bulletins.isOutranked(otherPuller, nowNanos);
  }

  @Override
  public Advert advert(boolean serves, Head head, long rate, long nowNanos) {
    return new Advert(
        succession.puller(),
        serves,
        context.neighbourhood().side(),
        localLane.mark().epoch(),
        head,
        rate,
        localLane.unfedNanos(nowNanos),
        serves && standIn.isAble() ? standIn.path() : ownPath(),
        bulletins.contested(nowNanos),
        context.neighbourhood().justLost(),
        reclaimer.expiredThrough(),
        localLane.isHome() ? context.home().mandates().own(localLane.id().number()) : null);
  }
}
