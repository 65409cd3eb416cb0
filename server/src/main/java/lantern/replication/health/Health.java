package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Lane;
import lantern.base.peer.Channel;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Mesh;
import lantern.base.peer.Network;
import lantern.base.peer.Service;
import lantern.base.peer.WireReader;
import lantern.replication.health.HealthBeat.State;

/**
 * The one view of this replica's health and its neighbours', for consensus, publishing and the
 * relay. Any bytes on either link to a neighbour show that it lives, so a heartbeat is sent only
 * when there is nothing else to send, or this replica's health has changed.
 */
public final class Health implements Endpoint {
  private static final System.Logger LOG = System.getLogger(Health.class.getName());
  private static final long TICK_NANOS = MILLISECONDS.toNanos(20);

  /** While its work hardly waits there is little to judge. Otherwise it does so on every tick. */
  private static final long JUDGE_NANOS = MILLISECONDS.toNanos(100);

  /** Just over the time between a lane's no-op entries, which then serve in its place. */
  private static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(110);

  /** A puller that hears too few stops at the first, before it is replaced at the second. */
  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(240);

  private static final long SILENT_NANOS = MILLISECONDS.toNanos(400);

  /** No publish waits longer for its answer, so a link that is further behind is of no use. */
  private static final long MAX_QUEUED_NANOS = MILLISECONDS.toNanos(5000);

  private static final long COUNT_VIEWERS_NANOS = MILLISECONDS.toNanos(5000);

  /** How many more viewers a well neighbour can take in each second, and hardly notice. */
  private static final int ARRIVALS_PER_SECOND = 500;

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
  private final Neighbours neighbours;
  private final Chokes chokes;
  private final Pauses pauses;
  private final Vitals vitals;
  private final HostJudge judge;
  private final Placement placement;
  private final Map<ReplicaId, Link> toldOn = new HashMap<>();
  private HealthBeat told = HealthBeat.UNHEARD;
  private boolean isServing;
  private Stall shownSickness = Stall.NONE;
  private boolean isUnready;
  private boolean mayBeSplit;
  private LongSupplier viewerCount = () -> 0;
  private int viewers;
  private long countAtNanos = Long.MIN_VALUE;
  private volatile OptionalLong meanViewers = OptionalLong.empty();
  private Usual usual;
  private int arrivalsPerSecond;
  private long version;
  private long tickAtNanos;
  private long judgeAtNanos;
  private long toldAtNanos;

  public Health(
      ReplicaId self, Topology topology, List<Lane> lanes, Network network, long nowNanos) {
    this.self = self;
    var ids = topology.neighbours(self);
    neighbours = new Neighbours(self, ids);
    control = new Mesh(self, ids, network, Service.CONTROL, this::graceNanos, nowNanos);
    heartbeats = control.openChannel();
    heartbeats.deliverTo(this);
    consensus = control.openChannel();
    routing = control.openChannel();
    bulk = new Mesh(self, ids, network, Service.BULK, this::graceNanos, nowNanos);
    publishes = bulk.openChannel();
    copies = bulk.openChannel();
    forwarding = new Mesh(self, ids, network, Service.FORWARD, this::graceNanos, nowNanos);
    forwards = forwarding.openChannel();
    var region = topology.regionOf(self);
    var homeLanes = lanes.stream().filter(lane -> lane.id().home().equals(region)).toList();
    chokes = new Chokes(ids.size(), nowNanos);
    pauses = new Pauses(nowNanos);
    vitals = new Vitals(homeLanes, lanes, nowNanos);
    judge = new HostJudge(nowNanos);
    placement = new Placement(self, neighbours, chokes, nowNanos);
    usual = neighbours.usual();
    tickAtNanos = nowNanos;
    judgeAtNanos = nowNanos;
    topology.follow(atNanos -> list(topology.neighbours(self), atNanos), nowNanos);
  }

  private void list(List<ReplicaId> ids, long nowNanos) {
    control.list(ids, nowNanos);
    bulk.list(ids, nowNanos);
    forwarding.list(ids, nowNanos);
    neighbours.list(ids);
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

  /**
   * The region's viewers for each replica, up to 5 s ago. Empty unless every replica is heard,
   * serving and well. Any thread may ask.
   */
  public OptionalLong meanViewers() {
    return meanViewers;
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

  public boolean isSick() {
    return shownSickness != Stall.NONE;
  }

  /** Why it should take no clients. */
  public Stall unreadiness() {
    if (vitals.isDiskHung()) return Stall.HUNG_DISK;
    return isUnready ? Stall.BEHIND : Stall.NONE;
  }

  /** How many viewers it should send away in each second, because it cannot keep up. */
  public int dismissalsPerSecond() {
    return isUnready && judge.isLagging() ? arrivalsPerSecond : 0;
  }

  /** It has been heard too lately to be given up. */
  public boolean isHeard(ReplicaId id, long nowNanos) {
    return silenceNanos(id, nowNanos) <= SILENT_NANOS + graceNanos(nowNanos);
  }

  /**
   * Whether a message that a neighbour repeats, and that last came at that time, is overdue. The
   * time for which it may be queued behind bytes that are still arriving does not count, unless
   * that neighbour's network is {@linkplain Chokes choked}.
   */
  public boolean isOverdue(Link link, long cameAtNanos, long patienceNanos, long nowNanos) {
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
    neighbours.said(link.peer(), HealthBeat.read(message));
  }

  /** Call it first in every turn, since it times the gaps between them. */
  @Override
  public long turn(long nowNanos) {
    pauses.turned(nowNanos);
    vitals.turned(tickAtNanos, nowNanos);
    control.turn(nowNanos);
    bulk.turn(nowNanos);
    if (nowNanos >= tickAtNanos) {
      tickAtNanos = (Math.floorDiv(nowNanos, TICK_NANOS) + 1) * TICK_NANOS;
      listen(nowNanos);
      vitals.tick(nowNanos);
      if (nowNanos >= judgeAtNanos || !vitals.isCalm()) judge(nowNanos);
      speak(nowNanos);
    }
    return tickAtNanos;
  }

  private void listen(long nowNanos) {
    long graceNanos = graceNanos(nowNanos);
    int prompt = 0;
    int overdue = 0;
    for (var id : neighbours.ids()) {
      long silenceNanos = silenceNanos(id, nowNanos);
      if (neighbours.setHeard(id, silenceNanos <= SILENT_NANOS + graceNanos)) version++;
      var link = silenceNanos <= SILENT_NANOS ? heartbeats.link(id) : null;
      chokes.note(id, link == null ? 0 : link.behindNanos(), TICK_NANOS, nowNanos);
      if (silenceNanos == Long.MAX_VALUE) continue;
      if (silenceNanos > OVERDUE_NANOS + graceNanos) overdue++;
      else prompt++;
    }
    boolean isOutnumbered = overdue > prompt + 1;
    if (isOutnumbered != mayBeSplit) version++;
    mayBeSplit = isOutnumbered;
  }

  private void judge(long nowNanos) {
    judgeAtNanos = (Math.floorDiv(nowNanos, JUDGE_NANOS) + 1) * JUDGE_NANOS;
    vitals.measureLags(nowNanos);
    var own = vitals.own(isServing, placement.duties());
    // Its own pauses may outlast its connections, and that makes it no better a host.
    if (!judge.isBehind() || !pauses.isBusy() || neighbours.areMostHeard()) {
      usual = neighbours.usual();
      arrivalsPerSecond =
          ARRIVALS_PER_SECOND * neighbours.takingViewers() / (1 + neighbours.behind());
    }
    judge.judge(own, usual, nowNanos);
    isUnready = judge.isKnownBehind(nowNanos) && neighbours.canSpareThisReplica();
    placement.tick(nowNanos);
    boolean hasHeir = neighbours.isAnyWell() || (vitals.isDiskHung() && neighbours.isAnyHeard());
    show(hasHeir ? judge.cause() : Stall.NONE, own.waits(), usual.median());
    if (nowNanos >= countAtNanos) {
      countAtNanos = nowNanos + COUNT_VIEWERS_NANOS;
      viewers = Math.clamp(viewerCount.getAsLong(), 0, Integer.MAX_VALUE - 1);
    }
    meanViewers = state() == State.WELL ? neighbours.meanViewers(viewers) : OptionalLong.empty();
    writeHeartbeat(nowNanos);
  }

  private void show(Stall cause, Waits own, Waits usual) {
    if (cause == shownSickness) return;
    if (cause == Stall.NONE) {
      LOG.log(System.Logger.Level.INFO, "taking duties again, one at a time");
    } else if (shownSickness == Stall.NONE) {
      LOG.log(
          System.Logger.Level.WARNING,
          "sick: {0}. Here: {1}. Usual: {2}",
          cause.advice(),
          own,
          usual);
    }
    shownSickness = cause;
    version++;
  }

  /** How long no bytes have come from it. The largest number if there is no connection. */
  public long silenceNanos(ReplicaId id, long nowNanos) {
    var link = heartbeats.link(id);
    var other = copies.link(id);
    if (link == null) return Long.MAX_VALUE;
    return Math.min(
        link.silenceNanos(nowNanos), (other == null ? link : other).silenceNanos(nowNanos));
  }

  private void writeHeartbeat(long nowNanos) {
    var own =
        new HealthBeat(
            pauses.isBusy(),
            state(),
            placement.duties(),
            judge.sickAtNanos(),
            vitals.toTell(),
            vitals.diskStillNanos(),
            new HealthBeat.Load(placement.lanesLed(), viewers));
    if (own.isNewsAfter(told, nowNanos - toldAtNanos)) {
      told = own;
      toldAtNanos = nowNanos;
      toldOn.clear();
    }
  }

  private void speak(long nowNanos) {
    byte[] message = null;
    for (var id : neighbours.ids()) {
      var link = heartbeats.link(id);
      if (link == null) continue;
      var other = copies.link(id);
      if (!link.equals(toldOn.put(id, link))) {
        if (message == null) message = told.encode();
        link.send(message, nowNanos);
      } else if (other == null || other.idleNanos(nowNanos) >= HEARTBEAT_NANOS) {
        link.keepAlive(HEARTBEAT_NANOS, nowNanos);
      }
    }
  }

  private State state() {
    if (!isServing) return State.AWAY;
    if (judge.isBehind()) return State.BEHIND;
    return judge.cause() == Stall.NONE ? State.WELL : State.SICK;
  }
}
