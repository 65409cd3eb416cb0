package lantern.replication.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.base.cluster.Invariants.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Levels;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Lane;
import lantern.base.log.LogId;
import lantern.base.log.RegionRoom;
import lantern.base.log.Room;
import lantern.base.meter.Streak;
import lantern.base.peer.Encoder;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.WireReader;
import lantern.replication.health.Health;
import lantern.replication.plan.LaneFeed;
import lantern.replication.plan.Routing;
import lantern.replication.relay.message.RelayCodec;
import lantern.replication.relay.message.RelayMessage;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanCodec;
import lantern.replication.relay.state.BacklogPace;
import lantern.replication.relay.state.HomeLanes;
import lantern.replication.relay.state.LinkScheduler;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Neighbourhood;
import lantern.replication.relay.state.PullWindow;
import lantern.replication.relay.state.RelayContext;
import lantern.replication.relay.state.RelayCounters;
import lantern.replication.relay.state.RelayReport;
import lantern.replication.relay.state.RoundTrips;
import lantern.replication.wan.Wan;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/** Moves committed entries between the replicas of a region, and between regions. */
public final class Relay implements Endpoint, Wan.Listener {
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(100);
  private static final long CUT_OFF_NANOS = MILLISECONDS.toNanos(2500);
  private static final long CONFIRMED_CUT_OFF_NANOS = SECONDS.toNanos(1);
  private static final long MAX_DRAIN_NANOS = SECONDS.toNanos(6);

  /** Packets cost more than bytes, so each one sent to a neighbour puts off the next round. */
  private static final long PACE_PER_PACKET_NANOS = MICROSECONDS.toNanos(500);

  final RelayContext context;
  private final RoundTrips roundTrips;
  private final Map<LaneId, LaneRelay> byId = new LinkedHashMap<>();
  private final Map<Integer, LaneRelay> byKey = new HashMap<>();
  private final List<LaneRelay> lanes = new ArrayList<>();
  private final Map<Region, RelayCounters> tallies = new LinkedHashMap<>();
  private final Map<Region, News> news = new LinkedHashMap<>();
  private List<LaneRelay> homeLanes = List.of();

  /** The lanes that have had input since the last turn. Most turns then touch none. */
  private final Set<LaneRelay> stirred = new LinkedHashSet<>();

  /** The lanes that may have something to send to neighbours. */
  private final Set<LaneRelay> spreading = new LinkedHashSet<>();

  private final Set<ReplicaId> reached = new HashSet<>();
  private final Streak draining = new Streak();
  private boolean isFenced;
  private boolean isDutyMoving;
  private long tickAtNanos;
  private long spreadAtNanos;
  private long lanesDueNanos = Long.MAX_VALUE;

  public Relay(
      ReplicaId self,
      Topology topology,
      Levels levels,
      Map<LaneId, Lane> lanes,
      HomeLanes home,
      Network network,
      Wan wan,
      Health health,
      Supplier<Room> room,
      PullWindow.Reserve reserve,
      RandomGenerator random,
      long nowNanos) {
    var region = topology.regionOf(self);
    this.context =
        new RelayContext(
            self,
            region,
            topology,
            home,
            network,
            random,
            new Neighbourhood(self, topology, home, health, network, room, nowNanos),
            wan,
            new Routing(self, topology, levels, wan, health.routing(), nowNanos),
            new LinkScheduler(),
            new BacklogPace(),
            reserve,
            new Encoder<>(RelayCodec::write));
    this.roundTrips = new RoundTrips(context.pace(), context.neighbourhood());
    this.tickAtNanos = nowNanos;
    this.spreadAtNanos = nowNanos;
    topology.follow(atNanos -> relist(lanes, atNanos), nowNanos);
    wan.listen(Wan.User.RELAY, this);
  }

  private void relist(Map<LaneId, Lane> logs, long nowNanos) {
    var topology = context.topology();
    var region = context.region();
    for (var lane : lanes)
      if (!topology.keeps(region, lane.localLane().id().home())) drop(lane, nowNanos);
    lanes.clear();
    for (var id : topology.lanesKeptIn(region)) {
      var tally = tallies.computeIfAbsent(id.home(), _ -> new RelayCounters());
      var log = Objects.requireNonNull(logs.get(id));
      lanes.add(byId.computeIfAbsent(id, _ -> new LaneRelay(context, log, tally, nowNanos)));
    }
    byId.forEach((id, lane) -> byKey.put(WanCodec.keyOf(id), lane));
    check(byKey.size() == byId.size(), "each lane has a key of its own");
    tallies.keySet().removeIf(home -> home.equals(region) || !topology.keeps(region, home));
    homeLanes = topology.lanes(region).stream().map(this::lane).toList();
    news.keySet().retainAll(topology.regionsKeeping(region));
    for (var other : topology.regionsKeeping(region)) {
      if (other.equals(region)) continue;
      news.computeIfAbsent(other, _ -> new News(other, homeLanes, context.home(), nowNanos));
    }
  }

  private void drop(LaneRelay lane, long nowNanos) {
    lane.intake().stop(nowNanos);
    byId.values().remove(lane);
    byKey.values().remove(lane);
    stirred.remove(lane);
    spreading.remove(lane);
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    if (!context.topology().has(link.peer())) {
      link.close();
      return;
    }
    switch (RelayCodec.read(in)) {
      case RelayMessage.Status status -> receive(link, status, nowNanos);
      case RelayMessage.Clear clear -> context.neighbourhood().receive(link, clear);
      case RelayMessage.Call(long number) -> new RelayMessage.Answer(number).sendOn(link, nowNanos);
      case RelayMessage.Answer answer -> {
        if (!roundTrips.receive(answer, nowNanos))
          context.neighbourhood().rollCall().receive(link.peer(), answer);
      }
      case RelayMessage.OfLane message -> receive(link, message, nowNanos);
    }
  }

  @Override
  public void receive(WanLink link, WireReader in, boolean late, long nowNanos) {
    var lane = byKey.get(in.int32());
    if (lane == null) return;
    lane.receive(link, WanCodec.read(in), late, nowNanos);
    stirred.add(lane);
  }

  @Override
  public long turn(long nowNanos) {
    if (nowNanos >= tickAtNanos || isDutyMoving || context.neighbourhood().hasNews())
      tick(nowNanos);
    if (roundTrips.advance(nowNanos)) stirred.addAll(lanes);
    for (var lane : lanes) lane.turnRepair(nowNanos);
    for (var lane : homeLanes) if (lane.hasGrown()) stirred.add(lane);
    if (nowNanos >= lanesDueNanos) {
      lanesDueNanos = Long.MAX_VALUE;
      for (var lane : lanes) {
        if (nowNanos >= lane.dueNanos()) stirred.add(lane);
        else lanesDueNanos = Math.min(lanesDueNanos, lane.dueNanos());
      }
    }
    for (var lane : stirred) {
      lane.turn(nowNanos);
      isDutyMoving |= lane.hasJustFinished();
      lanesDueNanos = Math.min(lanesDueNanos, lane.dueNanos());
    }
    spreading.addAll(stirred);
    stirred.clear();
    long nextNanos = Math.min(context.scheduler().turn(nowNanos), spread(nowNanos));
    nextNanos = Math.min(nextNanos, roundTrips.callIfDue(nowNanos));
    return isDutyMoving ? nowNanos : Math.min(nextNanos, Math.min(tickAtNanos, lanesDueNanos));
  }

  /** Whether every lane is level with the neighbours that can be reached. */
  public boolean isCaughtUp(long nowNanos) {
    return lanes.stream().filter(LaneRelay::isKept).allMatch(LaneRelay::isCaughtUp);
  }

  /** Where the neighbour that pulls a lane last said that its copy ends. */
  public Optional<LogId> pullersMark(LaneId lane) {
    return lane(lane).pullersMark();
  }

  public boolean isCaughtUp(LaneId lane) {
    return lane(lane).isCaughtUp();
  }

  /**
   * Whether a lane has had no sign of a working leader for some time, and no keeper has a way to
   * one.
   */
  public boolean isUnfed(LaneId lane, long nowNanos) {
    return lane(lane).localLane().unfedNanos(nowNanos) > CUT_OFF_NANOS && !lane(lane).isOnOffer();
  }

  /** Says whether gateways can take another home's lane. Until then it counts as not received. */
  public void setWithinReach(LaneId lane, boolean isWithinReach) {
    lane(lane).intake().setWithinReach(isWithinReach);
  }

  /** Says whether some column of this region keeps no lane of that lane's home. */
  public void setHiddenFromAColumn(LaneId lane, boolean isHidden) {
    lane(lane).intake().setHiddenFromAColumn(isHidden);
  }

  /** Stops copying a lane that is about to be deleted. False while this replica still pulls it. */
  public boolean tryToRelease(LaneId lane, long nowNanos) {
    return lane(lane).tryToRelease(nowNanos);
  }

  /**
   * Whether some lane of another home has no way here from a leader, however slow, or no room.
   *
   * @param refusesPublishes publishing has given that home up, so there is less need to be patient
   */
  public boolean isCutOff(Region otherHome, boolean refusesPublishes, long nowNanos) {
    long patienceNanos = refusesPublishes ? CONFIRMED_CUT_OFF_NANOS : CUT_OFF_NANOS;
    for (var lane : lanes) {
      var localLane = lane.localLane();
      if (localLane.id().home().equals(otherHome)
          && lane.isKept()
          && (localLane.unfedNanos(nowNanos) > patienceNanos
              || lane.isOutOfRoom(nowNanos)
              || lane.isMiscounted())) {
        return true;
      }
    }
    return false;
  }

  /** Whether a lane has stopped here for want of room, and goes on at a neighbour. */
  public boolean isOvertaken(LaneId lane, long nowNanos) {
    return byId.get(lane) instanceof LaneRelay relay && relay.isOvertaken(nowNanos);
  }

  /** See {@link lantern.replication.relay.repair.DeadEpoch}. */
  public boolean isInDeadEpoch(LaneId lane, long nowNanos) {
    return byId.get(lane) instanceof LaneRelay relay && relay.isInDeadEpoch(nowNanos);
  }

  public boolean isAnyInDeadEpoch(long nowNanos) {
    for (var lane : lanes) if (lane.isInDeadEpoch(nowNanos)) return true;
    return false;
  }

  /**
   * A fenced replica hears nobody, but is no side of a split, so it claims no lane. It also drops
   * what it was copying into its own.
   */
  public void setFenced(boolean isFenced) {
    this.isFenced = isFenced;
  }

  /** Starts handing this replica's pulling and serving to its neighbours. */
  public void drain(long nowNanos) {
    draining.note(true, nowNanos);
    lanes.forEach(LaneRelay::leave);
  }

  public boolean isDrained(long nowNanos) {
    return draining.hasLasted(MAX_DRAIN_NANOS, nowNanos)
        || (draining.holds() && lanes.stream().allMatch(lane -> lane.isHandedOver(nowNanos)));
  }

  public RelayReport report() {
    var feeds = new ArrayList<RelayReport.Feed>();
    byId.forEach(
        (id, lane) -> {
          var parent = lane.parent();
          if (parent != null && lane.pullsIn()) {
            feeds.add(new RelayReport.Feed(id, context.topology().regionOf(parent)));
          }
        });
    var totals = new LinkedHashMap<Region, RelayReport.Totals>();
    tallies.forEach((home, tally) -> totals.put(home, tally.totals()));
    return new RelayReport(
        feeds,
        totals,
        context.neighbourhood().silent(),
        context.routing().heard(),
        context.routing().bottlenecks());
  }

  Routing routing() {
    return context.routing();
  }

  LaneRelay lane(LaneId id) {
    return Objects.requireNonNull(byId.get(id));
  }

  private void receive(Link link, RelayMessage.Status status, long nowNanos) {
    context.neighbourhood().receive(link, status, nowNanos);
    for (var laneStatus : status.lanes()) {
      if (!(byId.get(laneStatus.lane()) instanceof LaneRelay lane)) continue;
      lane.bulletins().addAll(laneStatus.bulletins(), link::toLocalNanos);
      isDutyMoving |= lane.movesDuty(link.peer(), laneStatus);
    }
  }

  /** Sends to neighbours if it is time, and returns when to call again. */
  private long spread(long nowNanos) {
    if (nowNanos >= spreadAtNanos) {
      for (var lane : spreading) lane.outlets().pump(reached, nowNanos);
      spreadAtNanos = nowNanos + reached.size() * PACE_PER_PACKET_NANOS;
      reached.clear();
      spreading.removeIf(lane -> !lane.outlets().hasWork());
    }
    for (var lane : spreading) {
      if (!lane.outlets().hasWork()) continue;
      return spreadAtNanos > nowNanos ? spreadAtNanos : nowNanos + RelayTiming.RETRY_NANOS;
    }
    return Long.MAX_VALUE;
  }

  private void receive(Link link, RelayMessage.OfLane message, long nowNanos) {
    var lane = byId.get(message.lane());
    if (lane == null || !lane.mayGoTo(link.peer())) {
      // A neighbour's file may list more homes for a while, and its link carries publishes too.
      if (context.wan().isOfOtherRegion(link.peer())) link.close();
      return;
    }
    lane.receive(link, message, nowNanos);
    stirred.add(lane);
  }

  /** The first puller that is well and hears other regions speaks for this one in routing. */
  private @Nullable ReplicaId designated() {
    for (var lane : lanes) {
      if (!lane.localLane().isHome() && lane.fitPuller() != null) return lane.fitPuller();
    }
    return homeLanes.getFirst().puller();
  }

  private Map<LaneId, LaneFeed> feeds(long nowNanos) {
    var feeds = new LinkedHashMap<LaneId, LaneFeed>();
    for (var lane : lanes) {
      var feed = lane.feed(nowNanos);
      if (feed != null) feeds.put(lane.localLane().id(), feed);
    }
    return feeds;
  }

  private Set<Region> homesCatchingUp(long nowNanos) {
    var homes = new HashSet<Region>();
    for (var lane : lanes) {
      var copy = lane.localLane();
      if (lane.isKept() && copy.hasBacklog(nowNanos) && LocalLane.isFed(copy.unfedNanos(nowNanos)))
        homes.add(copy.id().home());
    }
    return homes;
  }

  private void tick(long nowNanos) {
    var neighbourhood = context.neighbourhood();
    if (nowNanos - tickAtNanos > PAUSE_NANOS) {
      neighbourhood.wake(nowNanos - tickAtNanos, nowNanos);
    }
    tickAtNanos = nowNanos + RelayTiming.TICK_NANOS;
    isDutyMoving = false;
    neighbourhood.tick(nowNanos);
    context.wan().setCatchingUp(homesCatchingUp(nowNanos));
    context.pace().setWaitingShare(neighbourhood.health().waitingShare());
    if (neighbourhood.hasLostAt(nowNanos)) for (var lane : lanes) lane.children().announce();
    for (var lane : lanes) lane.tick(isFenced, nowNanos);
    stirred.addAll(lanes);
    neighbourhood.health().setLanesPulled((int) lanes.stream().filter(LaneRelay::pullsIn).count());
    if (context.topology().regions().size() > 1)
      context.routing().tick(designated(), () -> feeds(nowNanos), nowNanos);
    for (var region : news.values()) region.tick(nowNanos);
    context.home().noteOwnRoom(new RegionRoom(neighbourhood.areMostDisksShort(), false));
    neighbourhood.sendStatusIfDue(
        () -> lanes.stream().filter(LaneRelay::isKept).map(lane -> lane.status(nowNanos)).toList(),
        () -> context.routing().clearDespitePlan(nowNanos),
        nowNanos);
  }
}
