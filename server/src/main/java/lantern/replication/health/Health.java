package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.replication.health.FailureDetector.LATE_NANOS;
import static lantern.replication.health.FailureDetector.OVERDUE_NANOS;
import static lantern.replication.health.FailureDetector.SILENT_NANOS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import lantern.base.admission.Dismissals;
import lantern.base.cluster.Column;
import lantern.base.cluster.Layout;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Lane;
import lantern.base.peer.Channel;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Mesh;
import lantern.base.peer.Network;
import lantern.base.peer.Service;
import lantern.base.peer.Tempo;
import lantern.base.peer.WireReader;
import lantern.replication.health.HealthBeat.State;

/**
 * The one view of this replica's health and its neighbours', for consensus, publishing and the
 * relay. Any bytes on any link to a neighbour show that it lives, so a heartbeat is sent only when
 * there is nothing else to send, or this replica's health has changed.
 */
public final class Health implements Endpoint {
  private static final System.Logger LOG = System.getLogger(Health.class.getName());
  private static final long TICK_NANOS = MILLISECONDS.toNanos(20);

  /** The fast beat. While its work hardly waits it is judged as often. */
  static final long BEAT_NANOS = MILLISECONDS.toNanos(100);

  /** Bytes that were sent this shortly before a beat serve in its place. */
  private static final long JUST_SENT_NANOS = MILLISECONDS.toNanos(30);

  /** The longest that a neighbour goes without a word on any connection. */
  public static final long REST_NANOS = FailureDetector.REST_NANOS;

  /** No publish waits longer for its answer, so a link that is further behind is of no use. */
  private static final long MAX_QUEUED_NANOS = MILLISECONDS.toNanos(5000);

  private static final long COUNT_VIEWERS_NANOS = MILLISECONDS.toNanos(5000);

  private record SentBeat(Link link, Attention attention, boolean isDistrusted) {}

  private final ReplicaId self;
  private final Mesh control;
  private final Mesh bulk;
  private final Mesh forwarding;
  private final Channel forwards;
  private final Channel heartbeats;
  private final Channel consensus;
  private final Channel publishes;
  private final Channel copies;
  private final Channel routing;
  private final Layout layout;
  private final FailureDetector detector;
  private final Neighbours neighbours;
  private final Chokes chokes;
  private final Pauses pauses;
  private final Vitals vitals;
  private final ProcessorWatch processors;
  private final Tempo tempo;
  private final Absences absences = new Absences();
  private final HostJudge judge;
  private final Shedding shedding;
  private final Placement placement;
  private final Map<ReplicaId, SentBeat> toldOn = new HashMap<>();
  private HealthBeat told = HealthBeat.UNHEARD;
  private boolean isServing;
  private Stall shownSickness = Stall.NONE;
  private boolean isUnready;
  private boolean mayBeSplit;
  private LongSupplier viewerCount = () -> 0;
  private LongSupplier lobbyNanos = () -> 0;
  private int viewers;
  private long countAtNanos = Long.MIN_VALUE;
  private boolean isOvertaken;
  private Dismissals dismissals = Dismissals.NONE;
  private Usual usual;
  private long arrivalsPerSecond;
  private long version;
  private long tickAtNanos;
  private long beatAtNanos;
  private long toldAtNanos;

  public Health(
      ReplicaId self,
      Topology topology,
      List<Lane> lanes,
      Network network,
      ProcessorUse use,
      long nowNanos) {
    this.self = self;
    var ids = topology.neighbours(self);
    neighbours = new Neighbours(self, ids);
    detector = new FailureDetector(this::graceNanos, this::queuedNanos);
    layout = topology.layout();
    control = new Mesh(self, ids, network, Service.CONTROL, detector, nowNanos);
    heartbeats = control.openChannel();
    heartbeats.deliverTo(this);
    consensus = control.openChannel();
    routing = control.openChannel();
    bulk = new Mesh(self, ids, network, Service.BULK, detector, nowNanos);
    publishes = bulk.openChannel();
    copies = bulk.openChannel();
    forwarding = new Mesh(self, ids, network, Service.FORWARD, detector, nowNanos);
    forwards = forwarding.openChannel();
    var region = topology.regionOf(self);
    var homeLanes = lanes.stream().filter(lane -> lane.id().home().equals(region)).toList();
    chokes = new Chokes(ids.size(), nowNanos);
    pauses = new Pauses(nowNanos);
    vitals =
        new Vitals(
            homeLanes, lanes, topology.columns(topology.regionOf(self)).size() > 1, nowNanos);
    processors = new ProcessorWatch(use, nowNanos);
    tempo = new Tempo(topology, topology.regionOf(self));
    judge = new HostJudge(nowNanos);
    shedding = new Shedding(nowNanos);
    placement =
        new Placement(
            self,
            neighbours,
            chokes,
            () -> topology.columns(region).size() == Column.MAX_COUNT,
            nowNanos);
    usual = neighbours.usual();
    tickAtNanos = nowNanos;
    beatAtNanos = nowNanos;
    topology.follow(atNanos -> list(topology.neighbours(self), atNanos), nowNanos);
  }

  private void list(List<ReplicaId> ids, long nowNanos) {
    control.list(ids, nowNanos);
    bulk.list(ids, nowNanos);
    forwarding.list(ids, nowNanos);
    detector.list(ids, nowNanos);
    vitals.relist();
    neighbours.list(ids);
    absences.list(ids);
    chokes.setNeighbours(ids.size());
  }

  /** The connections that carry heartbeats and consensus, which never queue behind other data. */
  public Mesh control() {
    return control;
  }

  /** The connections that carry publishes and copies of lanes. */
  public Mesh bulk() {
    return bulk;
  }

  public Channel consensus() {
    return consensus;
  }

  /** The connections for publishes alone. 0.5.0 has none, so the caller gives them their turns. */
  public Mesh forwarding() {
    return forwarding;
  }

  public Channel forwards() {
    return forwards;
  }

  public Channel publishes() {
    return publishes;
  }

  public Channel copies() {
    return copies;
  }

  public Channel routing() {
    return routing;
  }

  /** One that is starting or stopping is not judged, and no neighbour counts on it. */
  public void setServing(boolean isServing) {
    this.isServing = isServing;
  }

  /** Whether this replica, or a neighbour that is heard, is starting or stopping. */
  public boolean isAway(ReplicaId id) {
    return id.equals(self) ? !isServing : neighbours.isAway(id);
  }

  /** Whether this replica or some neighbour is known to take clients. */
  public boolean isAnyServing() {
    return isServing || neighbours.isAnyWell();
  }

  public void watchViewers(Supplier<OptionalLong> servedAsOfNanos) {
    vitals.watchViewers(servedAsOfNanos);
  }

  /** Says where to learn how many viewers it has. The core thread asks. */
  public void countViewers(LongSupplier count) {
    viewerCount = count;
  }

  /** Says where to learn how long new sockets wait at its client port. The core thread asks. */
  public void watchLobby(LongSupplier waitNanos) {
    lobbyNanos = waitNanos;
  }

  /** The same figure at most of its neighbours. It is endless unless they have said. */
  public long lobbyNanosElsewhere() {
    return neighbours.lobbyNanos();
  }

  /** Whether a lane has stopped here for want of room, and goes on at a neighbour. */
  public void setOvertaken(boolean isOvertaken) {
    this.isOvertaken = isOvertaken;
  }

  public void setLanesLed(int lanes) {
    placement.setLanesLed(lanes);
  }

  public void setLanesPulled(int lanes) {
    placement.setLanesPulled(lanes);
  }

  public Placement placement() {
    return placement;
  }

  /** Why this replica should leave its duties to a neighbour. None if no neighbour would do. */
  public Stall sickness() {
    return shownSickness;
  }

  public Tempo tempo() {
    return tempo;
  }

  /** The share of the time, lately, for which its host has kept it from a processor. */
  public double withheldShare() {
    return processors.allotment().lostNanos() / 1e9;
  }

  /** The share of the time, lately, for which the core thread has been ready and has not run. */
  public double waitingShare() {
    return processors.waitingShare();
  }

  public boolean isSick() {
    return shownSickness != Stall.NONE;
  }

  /** Why it should take no clients. */
  public Stall unreadiness() {
    if (vitals.isDiskHung()) return Stall.HUNG_DISK;
    return isUnready ? Stall.BEHIND : Stall.NONE;
  }

  public Dismissals dismissals() {
    return dismissals;
  }

  /** Asks that neighbour for the fast beat. Call it again at least once a second. */
  public void watch(ReplicaId id, long nowNanos) {
    detector.need(id, nowNanos);
  }

  /** The same for all neighbours, and for their statuses too. */
  public void beAlert(long nowNanos) {
    detector.alert(nowNanos);
  }

  /** How closely a neighbour follows this replica. */
  public Attention attentionOf(ReplicaId id) {
    return detector.theirs(id);
  }

  /** Grows whenever a neighbour turns alert. */
  public long alertsHeard() {
    return detector.alertsHeard();
  }

  /** It has been heard too lately to be given up. One that is not watched may have rested since. */
  public boolean isHeard(ReplicaId id, long nowNanos) {
    return unexcusedNanos(id, nowNanos) <= SILENT_NANOS + graceNanos(nowNanos);
  }

  /** It has been silent for so long that it will probably be given up. */
  public boolean isFading(ReplicaId id, long nowNanos) {
    return unexcusedNanos(id, nowNanos) > OVERDUE_NANOS + graceNanos(nowNanos);
  }

  /**
   * Whether a message that a neighbour repeats, and that last came at that time, is overdue. The
   * time for which it may be queued behind bytes that are still arriving does not count, unless
   * that neighbour's network is {@linkplain Chokes choked}. One that is half overdue gets the
   * neighbour watched.
   */
  public boolean isOverdue(Link link, long cameAtNanos, long patienceNanos, long nowNanos) {
    if (nowNanos - cameAtNanos > patienceNanos / 2) watch(link.peer(), nowNanos);
    long overNanos = nowNanos - cameAtNanos - patienceNanos;
    return overNanos > 0
        && (link.silenceNanos(nowNanos) > patienceNanos
            || chokes.standsOut(link.peer())
            || overNanos > Math.min(link.behindNanos(), MAX_QUEUED_NANOS));
  }

  /**
   * At most how long ago a replica that serves was heard, with its disk idle or ending an fsync.
   */
  public long unprovenNanos(ReplicaId id, long nowNanos) {
    if (isAway(id)) return Waits.UNKNOWN;
    if (id.equals(self)) return vitals.diskStillNanos();
    return Math.min(silenceNanos(id, nowNanos), Waits.UNKNOWN) + neighbours.diskStillNanos(id);
  }

  /** Grows whenever the answers here change, so that a caller need not wait for its own timer. */
  public long version() {
    return version;
  }

  /**
   * More neighbours have just gone quiet than are left on this side, so they may carry on alone.
   */
  public boolean mayBeSplit() {
    return mayBeSplit;
  }

  /**
   * How much longer than usual a neighbour must be silent to count as gone. Silence proves little
   * while this replica is too busy to listen, or most of the region too busy to speak.
   */
  public long graceNanos(long nowNanos) {
    boolean isBusy = neighbours.mostAreBusy() || usual.isStrained() || pauses.isBusy();
    return pauses.pauseNanos(nowNanos) + (isBusy ? Pauses.MAX_SLACK_NANOS : pauses.slackNanos());
  }

  /** How late this replica's turns may come. Other regions are told, and wait that much longer. */
  public long slackNanos() {
    return pauses.slackNanos();
  }

  /** How far a pause that has only just ended outlasted the slack that others had been told. */
  public long overrunNanos(long nowNanos) {
    return pauses.overrunNanos(nowNanos);
  }

  @Override
  public void receive(Link link, WireReader message, long nowNanos) {
    var said = HealthBeat.read(message);
    neighbours.said(link.peer(), said.beat(), said.isDistrusted());
    var theirs = said.attention();
    boolean hasRested = detector.theirs(link.peer()) == Attention.RESTING;
    if (hasRested && theirs != Attention.RESTING) link.ping(nowNanos);
    detector.noteTheirs(link.peer(), theirs);
  }

  /** Call it first in every turn, since it times the gaps between them. */
  @Override
  public long turn(long nowNanos) {
    pauses.turned(nowNanos);
    vitals.turned(tickAtNanos, nowNanos);
    control.turn(nowNanos);
    bulk.turn(nowNanos);
    if (nowNanos >= tickAtNanos) tick(nowNanos);
    return tickAtNanos;
  }

  private void tick(long nowNanos) {
    boolean isBeat = nowNanos >= beatAtNanos;
    beatAtNanos = nextMultiple(BEAT_NANOS, nowNanos);
    // In a small region nearly every link has a duty, so resting would save nothing.
    if (!isServing || !isLarge()) beAlert(nowNanos);
    listen(nowNanos);
    vitals.tick(nowNanos);
    processors.tick(tickAtNanos, nowNanos);
    if (isBeat) {
      processors.measure(nowNanos);
      tempo.noteSpent(processors.spentShare());
    }
    if (isBeat || !vitals.isCalm()) judge(nowNanos);
    for (var id : neighbours.ids()) speak(id, isBeat, nowNanos);
    tickAtNanos = nextMultiple(TICK_NANOS, nowNanos);
  }

  private static long nextMultiple(long periodNanos, long nowNanos) {
    return (Math.floorDiv(nowNanos, periodNanos) + 1) * periodNanos;
  }

  private boolean isLarge() {
    return neighbours.ids().size() + 1 >= layout.forwardingFrom();
  }

  private void listen(long nowNanos) {
    long graceNanos = graceNanos(nowNanos);
    int prompt = 0;
    int overdue = 0;
    for (var id : neighbours.ids()) {
      if (neighbours.lanesLed(id) > 0 && neighbours.isHeard(id)) watch(id, nowNanos);
      long silenceNanos = unexcusedNanos(id, nowNanos);
      boolean isLate =
          silenceNanos > LATE_NANOS + pauses.pauseNanos(nowNanos) && neighbours.isHeard(id);
      if (isLate && !neighbours.isSetAside(id) && detector.isNeeded(id, nowNanos))
        beAlert(nowNanos);
      setHeard(id, silenceNanos <= SILENT_NANOS + graceNanos, nowNanos);
      var link =
          silenceNanos <= SILENT_NANOS && detector.isWatched(id) ? heartbeats.link(id) : null;
      chokes.note(id, link == null ? 0 : link.behindNanos(), TICK_NANOS, nowNanos);
      if (silenceNanos == Long.MAX_VALUE) continue;
      if (silenceNanos > OVERDUE_NANOS + graceNanos) overdue++;
      else prompt++;
    }
    if (!neighbours.areMostHeard()) absences.excuseTheAbsent();
    boolean isOutnumbered = overdue > prompt + 1;
    if (isOutnumbered != mayBeSplit) version++;
    mayBeSplit = isOutnumbered;
  }

  private void setHeard(ReplicaId id, boolean isHeard, long nowNanos) {
    boolean gaveNotice = neighbours.isAway(id);
    if (!neighbours.setHeard(id, isHeard)) return;
    version++;
    if (isHeard) absences.noteReturn(id, nowNanos);
    else if (!gaveNotice) absences.noteFall(id, nowNanos);
  }

  private void judge(long nowNanos) {
    vitals.measureLags(nowNanos);
    var allotment = processors.allotment();
    var own = vitals.own(isServing, allotment);
    // Its own pauses may outlast its connections, and that makes it no better a host.
    if (!judge.isBehind() || !pauses.isBusy() || neighbours.areMostHeard()) {
      usual = neighbours.usual();
      arrivalsPerSecond = neighbours.shareOfArrivals();
    }
    judge.judge(own, usual, nowNanos);
    isUnready =
        judge.isKnownBehind(nowNanos)
            && neighbours.canSpareThisReplica(judge.wasStarvedLately(nowNanos));
    placement.noteDelay(allotment.delayNanos());
    placement.tick(nowNanos);
    boolean hasHeir = neighbours.isAnyWell() || (vitals.isDiskHung() && neighbours.isAnyHeard());
    show(hasHeir ? cause() : Stall.NONE, own);
    shed(nowNanos);
    writeHeartbeat(allotment, nowNanos);
  }

  private Stall cause() {
    if (judge.cause() != Stall.NONE) return judge.cause();
    return neighbours.mostDistrust() ? Stall.UNSTEADY : Stall.NONE;
  }

  private void shed(long nowNanos) {
    long count = viewerCount.getAsLong();
    if (nowNanos >= countAtNanos) {
      countAtNanos = nowNanos + COUNT_VIEWERS_NANOS;
      viewers = Math.clamp(count, 0, Integer.MAX_VALUE - 1);
    }
    var mean = state() == State.WELL ? neighbours.meanViewers(viewers) : OptionalLong.empty();
    var trouble =
        new Shedding.Trouble(
            isUnready ? judge.lateNanos() : 0,
            isOvertaken,
            isUnready || (isSick() && judge.isSlow()));
    dismissals =
        shedding.decide(
            trouble, count, mean, neighbours.ids().size() + 1, arrivalsPerSecond, nowNanos);
  }

  private void show(Stall cause, HostJudge.OwnFigures own) {
    if (cause == shownSickness) return;
    if (cause == Stall.NONE) {
      LOG.log(System.Logger.Level.INFO, "taking duties again, one at a time");
    } else if (shownSickness == Stall.NONE) {
      LOG.log(
          System.Logger.Level.WARNING,
          "sick: {0}. Its host withholds {1}% of its time. Here: {2}. Usual: {3}",
          cause.advice(),
          own.allotment().lostNanos() / MILLISECONDS.toNanos(10),
          own.waits(),
          usual.median());
    }
    shownSickness = cause;
    version++;
  }

  /**
   * How long no bytes have come from it. The largest number if there is no connection. Asking keeps
   * the neighbour watched.
   */
  public long silenceNanos(ReplicaId id, long nowNanos) {
    watch(id, nowNanos);
    return leastOfLinks(id, link -> link.silenceNanos(nowNanos));
  }

  /** The same, leaving out the time for which it was allowed to rest. */
  private long unexcusedNanos(ReplicaId id, long nowNanos) {
    return leastOfLinks(id, link -> detector.silenceNanos(link, nowNanos));
  }

  private long queuedNanos(ReplicaId id) {
    return heartbeats.link(id) instanceof Link link
        ? Math.min(link.behindNanos(), MAX_QUEUED_NANOS)
        : 0;
  }

  private long leastOfLinks(ReplicaId id, ToLongFunction<Link> figure) {
    var link = heartbeats.link(id);
    if (link == null) return Long.MAX_VALUE;
    long least = figure.applyAsLong(link);
    if (copies.link(id) instanceof Link it) least = Math.min(least, figure.applyAsLong(it));
    if (forwards.link(id) instanceof Link it) least = Math.min(least, figure.applyAsLong(it));
    return least;
  }

  private void writeHeartbeat(Allotment allotment, long nowNanos) {
    var own =
        new HealthBeat(
            pauses.isBusy(),
            state(),
            placement.duties(),
            vitals.toTell(),
            vitals.diskStillNanos(),
            new HealthBeat.Load(placement.lanesLed(), viewers),
            allotment,
            lobbyNanos.getAsLong());
    // Among many, small news comes just in time to serve as the slow beat.
    long smallNewsNanos = isLarge() ? REST_NANOS - 2 * BEAT_NANOS : REST_NANOS / 2;
    if (own.isNewsAfter(told, nowNanos - toldAtNanos >= smallNewsNanos)) {
      told = own;
      toldAtNanos = nowNanos;
      toldOn.clear();
    }
  }

  private void speak(ReplicaId id, boolean isBeat, long nowNanos) {
    var attention = detector.attend(id, unexcusedNanos(id, nowNanos) > LATE_NANOS, nowNanos);
    var link = heartbeats.link(id);
    if (link == null) return;
    var sent = new SentBeat(link, attention, absences.isDistrusted(id, nowNanos));
    if (!sent.equals(toldOn.put(id, sent))) {
      link.send(told.encode(attention, sent.isDistrusted), nowNanos);
    } else if (isBeat
        && attentionOf(id) != Attention.RESTING
        && leastOfLinks(id, it -> it.idleNanos(nowNanos)) >= JUST_SENT_NANOS) {
      link.ping(nowNanos);
    }
  }

  private State state() {
    if (!isServing) return State.AWAY;
    if (judge.isBehind()) return State.BEHIND;
    return cause() == Stall.NONE ? State.WELL : State.SICK;
  }
}
