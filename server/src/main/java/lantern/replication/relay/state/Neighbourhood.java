package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.RegionRoom;
import lantern.base.log.Room;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.replication.health.Health;
import lantern.replication.relay.message.LaneStatus;
import lantern.replication.relay.message.LaneStatus.Claim;
import lantern.replication.relay.message.LaneStatus.Fitness;
import lantern.replication.relay.message.RelayMessage;
import lantern.replication.relay.message.RelayMessage.Status;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.Side;

/** Who in this region is being heard, and the statuses that they trade. */
public final class Neighbourhood {
  private static final long LONG_PAUSE_NANOS = MILLISECONDS.toNanos(700);
  private static final long WAIT_FOR_ALL_NANOS = MILLISECONDS.toNanos(600);
  private static final long WAIT_FOR_MAJORITY_NANOS = MILLISECONDS.toNanos(2000);

  /** A replica takes up a changed config file within 10 s. */
  private static final long WAIT_TO_BE_LISTED_NANOS = MILLISECONDS.toNanos(15_000);

  /** For a report to reach another region, and its advert to come back. */
  private static final long HEAR_OF_RIVALS_NANOS = MILLISECONDS.toNanos(2000);

  private final ReplicaId self;
  private final long startedAtNanos;
  private List<ReplicaId> ids = List.of();
  private final Map<LaneId, LaneId> laneIds = new HashMap<>();
  private final HomeLanes home;
  private final Health health;
  private final Supplier<Room> room;
  private final Map<ReplicaId, Neighbour> heard = new LinkedHashMap<>();
  private final Region region;
  private final StatusSender statuses;
  private final HangUps hangUps;
  private final StatusReceipts rollCall = new StatusReceipts();

  /** When each neighbour was last heard, or else when this process started. */
  private final Map<ReplicaId, Long> heardAtNanos = new HashMap<>();

  /** Those that were heard until a moment ago, with when they were given up. */
  private final Map<ReplicaId, Long> lostAtNanos = new LinkedHashMap<>();

  private Side side;
  private boolean settled;
  private long awakeSinceNanos;

  /** Until then, those who seem to be heard may have hung up during a pause. */
  private long caughtUpAtNanos = Long.MIN_VALUE;

  private long outrankedUntilNanos = Long.MIN_VALUE;
  private long tickedVersion;

  public Neighbourhood(
      ReplicaId self,
      Topology topology,
      HomeLanes home,
      Health health,
      Network network,
      Supplier<Room> room,
      long nowNanos) {
    this.self = self;
    this.startedAtNanos = nowNanos;
    topology.follow(atNanos -> relist(topology, atNanos), nowNanos);
    this.home = home;
    this.health = health;
    this.room = room;
    this.hangUps = new HangUps(network);
    this.side = new Side(ids.isEmpty(), 1, self);
    this.awakeSinceNanos = nowNanos;
    this.region = topology.regionOf(self);
    this.statuses = new StatusSender(health, nowNanos);
  }

  private void relist(Topology topology, long nowNanos) {
    ids = topology.neighbours(self);
    topology.lanes().forEach(lane -> laneIds.put(lane, lane));
    ids.forEach(id -> heardAtNanos.putIfAbsent(id, nowNanos));
  }

  public Collection<Neighbour> heard() {
    return heard.values();
  }

  public List<ReplicaId> silent() {
    return ids.stream().filter(id -> !heard.containsKey(id)).toList();
  }

  /** Other regions are told, and need not wait to see whether these have only paused. */
  public List<ReplicaId> justLost() {
    return List.copyOf(lostAtNanos.keySet());
  }

  /** Whether the last {@link #tick}, at this time, gave one up. */
  public boolean hasLostAt(long nowNanos) {
    return lostAtNanos.containsValue(nowNanos);
  }

  public Side side() {
    return side;
  }

  /**
   * How long ago most voters had last spoken, by when their words were sent. No pause of this
   * replica's excuses any of it. Zero if its side is no majority.
   */
  public long majorityUnheardNanos(long nowNanos) {
    if (!side.isMajority()) return 0;
    var latestFirst = new ArrayList<>(heard.values());
    latestFirst.sort(Comparator.comparingLong(it -> it.unheardNanos(nowNanos)));
    var spoken = new HashSet<>(Set.of(self));
    long nanos = 0;
    for (var neighbour : latestFirst) {
      if (home.areMostVoters(spoken::contains)) break;
      spoken.add(neighbour.id());
      nanos = Math.max(0, neighbour.unheardNanos(nowNanos));
    }
    return nanos;
  }

  /** False just after a start or a pause, when not hearing a neighbour proves nothing. */
  public boolean isSettled() {
    return settled;
  }

  public Room ownRoom() {
    return room.get();
  }

  /** Whether a neighbour is silent, but has not been for this long, and so may soon be back. */
  public boolean isBrieflySilent(ReplicaId id, long withinNanos, long nowNanos) {
    return heardAtNanos.get(id) instanceof Long atNanos
        && !heard.containsKey(id)
        && nowNanos - atNanos < withinNanos;
  }

  /** The same, unless it was a puller and its host has refused a connection since. */
  public boolean mayRunUnheard(ReplicaId id, long withinNanos, long nowNanos) {
    return isBrieflySilent(id, withinNanos, nowNanos) && !hangUps.isDead(id);
  }

  /**
   * Whether a lane's puller may be refusing this replica, since its config file lacks it as yet. A
   * keeper that votes is listed by all, and would name that puller.
   *
   * @param isOutranked other regions say that a better side of this region pulls the lane
   */
  public boolean mayBeUnlisted(Peers keepers, boolean isOutranked, long nowNanos) {
    return (isOutranked || nowNanos - startedAtNanos < WAIT_TO_BE_LISTED_NANOS)
        && heard.size() < ids.size()
        && !home.isVoter(self)
        && !keepers.any(it -> home.isVoter(it.id()));
  }

  public void noteOutranked(long nowNanos) {
    outrankedUntilNanos = nowNanos + RelayTiming.POLL_NANOS;
  }

  /** On any lane of another home. */
  public boolean wasJustOutranked(long nowNanos) {
    return nowNanos < outrankedUntilNanos;
  }

  /** Its wait to be listed is over, or soon will be. */
  public boolean shouldAskForRivals(long nowNanos) {
    return nowNanos - startedAtNanos >= WAIT_TO_BE_LISTED_NANOS - HEAR_OF_RIVALS_NANOS;
  }

  public boolean areMostDisksShort() {
    var rooms = new ArrayList<>(List.of(room.get()));
    heard.values().forEach(neighbour -> rooms.add(neighbour.room()));
    return RegionRoom.areMostShort(rooms, ids.size() + 1);
  }

  public Health health() {
    return health;
  }

  public StatusReceipts rollCall() {
    return rollCall;
  }

  /** Someone's health has changed since the last {@link #tick}. */
  public boolean hasNews() {
    return health.version() != tickedVersion || hangUps.hasNews();
  }

  /** Whether the lane's puller has hung up, and may yet prove to be running. */
  public boolean mayStillBePulled(LaneId lane) {
    return hangUps.mayStillPull(lane);
  }

  public void receive(Link link, Status status, long nowNanos) {
    if (!link.equals(health.copies().link(link.peer()))) return;
    heardAtNanos.put(link.peer(), nowNanos);
    lostAtNanos.remove(link.peer());
    var neighbour = new Neighbour(link, status, laneIds);
    if (heard.put(link.peer(), neighbour) == null) announce(nowNanos);
    hangUps.heard(neighbour);
    attendTo(neighbour, nowNanos);
  }

  public void receive(Link link, RelayMessage.Clear clear) {
    if (heard.get(link.peer()) instanceof Neighbour neighbour) neighbour.receive(clear);
  }

  /** After a long pause the neighbours have closed their links, and need time to come back. */
  public void wake(long pausedNanos, long nowNanos) {
    awakeSinceNanos = nowNanos;
    if (pausedNanos <= LONG_PAUSE_NANOS) return;
    settled = false;
    caughtUpAtNanos = nowNanos + RelayTiming.SLOW_NANOS;
  }

  public void tick(long nowNanos) {
    tickedVersion = health.version();
    long awakeNanos = nowNanos - awakeSinceNanos;
    lostAtNanos.values().removeIf(atNanos -> nowNanos - atNanos > RelayTiming.LEASE_NANOS);
    for (var each = heard.values().iterator(); each.hasNext(); ) {
      var neighbour = each.next();
      if (!neighbour.link().isClosed() && health.isHeard(neighbour.id(), nowNanos)) continue;
      each.remove();
      // After a pause of its own, a closed link says nothing of the neighbour.
      if (settled) lostAtNanos.put(neighbour.id(), nowNanos);
      boolean hasHungUp = neighbour.link().isClosed();
      if (hasHungUp && statuses.lanes().stream().anyMatch(own -> pullsIn(neighbour, own.lane())))
        hangUps.add(neighbour, nowNanos);
    }
    hangUps.tick(nowNanos);
    var least = self;
    for (var id : heard.keySet()) if (id.compareTo(least) < 0) least = id;
    boolean isMajority = home.areMostVoters(id -> id.equals(self) || heard.containsKey(id));
    side = new Side(isMajority, heard.size() + 1, least);
    settled |=
        (heard.size() == ids.size() && nowNanos >= caughtUpAtNanos)
            || awakeNanos > (side.isMajority() ? WAIT_FOR_ALL_NANOS : WAIT_FOR_MAJORITY_NANOS);
  }

  private boolean pullsIn(Neighbour neighbour, LaneId lane) {
    return !lane.home().equals(region)
        && neighbour.in(lane) instanceof Peer peer
        && peer.isPuller();
  }

  /** Brings the next status forward. */
  public void announce(long nowNanos) {
    statuses.announce(nowNanos);
  }

  public void sendStatusIfDue(
      Supplier<List<LaneStatus>> lanes, Supplier<List<Region>> clearFrom, long nowNanos) {
    Supplier<Status> own = () -> new Status(side.isMajority(), room.get(), lanes.get());
    if (!statuses.sendIfDue(ids, own, clearFrom, nowNanos)) return;
    rollCall.send(nowNanos);
    heard.values().forEach(neighbour -> attendTo(neighbour, nowNanos));
    boolean lacksStatus = silent().stream().anyMatch(id -> health.isHeard(id, nowNanos));
    if (!settled || lacksStatus || statuses.lanes().stream().anyMatch(Neighbourhood::mayMove))
      health.beAlert(nowNanos);
  }

  /** A lane's keepers watch its puller. It watches them, so that it notices a split before they. */
  private void attendTo(Neighbour neighbour, long nowNanos) {
    if (!neighbour.hearsMajority()) health.beAlert(nowNanos);
    for (var own : statuses.lanes()) {
      boolean pullsIn = own.claim() != Claim.NONE && !own.lane().home().equals(region);
      if (neighbour.in(own.lane()) instanceof Peer peer && (pullsIn || peer.isPuller())) {
        health.watch(neighbour.id(), nowNanos);
        return;
      }
    }
  }

  /** The lane's duty, or this replica's source for it, may be about to change. */
  private static boolean mayMove(LaneStatus own) {
    return own.puller() == null || own.claim() == Claim.READY || own.fitness() == Fitness.BEHIND;
  }
}
