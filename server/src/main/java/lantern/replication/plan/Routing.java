package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Levels;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Residency;
import lantern.base.cluster.Topology;
import lantern.base.peer.Channel;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;
import lantern.replication.plan.RoutePlan.Bottleneck;
import lantern.replication.plan.RoutePlan.Route;
import lantern.replication.wan.Priority;
import lantern.replication.wan.Wan;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/**
 * Carries surveys to the planner, and its plan back to the pullers.
 *
 * <p>Each region has a designated replica, as a network has in OSPF. It adds up its neighbours'
 * surveys and sends the sum to every other region, through a third where a link is down or full. Of
 * the regions that hear each other, the first by name plans for them all.
 */
public final class Routing implements Endpoint, Wan.Listener {
  /** How often a survey goes while a link is congested, and a plan is made. */
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(95);

  /** The same while all is calm. */
  private static final long CALM_ROUND_NANOS = 3 * ROUND_NANOS;

  /** What is older than this is unknown. */
  private static final long STALE_NANOS = SECONDS.toNanos(2);

  /** Feeds fit what they take no more than this part of. */
  private static final double FITTING_SHARE = 0.85;

  private record Dated(Survey survey, long atNanos) {}

  private final ReplicaId self;
  private final Region region;
  private final Topology topology;
  private final Levels levels;
  private final Channel neighbours;
  private final Meter meter;
  private final Wan wan;
  private final PlanCodec codec;
  private final Prober prober;
  private final Map<ReplicaId, Dated> surveys = new LinkedHashMap<>();
  private final Map<Region, LinkState> states = new LinkedHashMap<>();
  private final Map<LaneId, Route> routes = new HashMap<>();
  private final Map<LaneId, Split> splits = new HashMap<>();

  private @Nullable ReplicaId designated;
  private @Nullable Planner planner;
  private RoutePlan plan = RoutePlan.NONE;
  private List<Region> heard = List.of();
  private List<Region> regions = List.of();
  private Residency residency = Residency.ANYWHERE;
  private boolean hasPlan;
  private long planAtNanos;
  private long surveyedAtNanos;
  private long floodedAtNanos;
  private long floodedAllAtNanos;
  private long toldAtNanos;

  public Routing(
      ReplicaId self,
      Topology topology,
      Levels levels,
      Wan wan,
      Channel neighbours,
      long nowNanos) {
    this.self = self;
    this.region = topology.regionOf(self);
    this.topology = topology;
    this.levels = levels;
    this.neighbours = neighbours;
    this.meter = new Meter(region, topology, wan, nowNanos);
    this.wan = wan;
    this.codec = new PlanCodec(topology);
    this.prober = new Prober(codec);
    this.planAtNanos =
        surveyedAtNanos = floodedAtNanos = floodedAllAtNanos = toldAtNanos = nowNanos;
    wan.listen(Wan.User.PLAN, this);
    neighbours.deliverTo(this);
    topology.follow(this::relist);
  }

  /** A new planner starts from the last plan, so the routes among the regions that stay do too. */
  private void relist() {
    if (regions.equals(topology.regions()) && residency.equals(topology.residency())) return;
    residency = topology.residency();
    regions = topology.regions();
    planner = null;
    plan = plan.among(regions);
    surveys.replaceAll((_, it) -> new Dated(it.survey.among(regions), it.atNanos));
    states.keySet().retainAll(regions);
    states.replaceAll((_, it) -> it.among(regions));
  }

  /** Counts some of a lane's bytes, which have come from another region. */
  public void received(WanLink link, int bytes) {
    meter.count(link, bytes);
  }

  /** Where this region should pull a lane. With no advice, that is its home. */
  public Route route(LaneId lane) {
    var route = routes.get(lane);
    return route != null ? route : new Route(lane, region, lane.home(), lane.home());
  }

  /** Null if this region should take all of the lane from its parent. */
  public @Nullable Split split(LaneId lane) {
    return splits.get(lane);
  }

  /**
   * Whether the way here from a region would have room to spare with so many more bytes a second.
   */
  public boolean hasRoom(Region from, long rate) {
    for (var it : plan.bottlenecks()) {
      boolean isOnTheWay = it.from().equals(from) && leadsHere(it);
      if (isOnTheWay && it.load() + rate > TreeSearch.FREE_SHARE * it.capacity()) return false;
    }
    return true;
  }

  /** Whether there is a plan, and it finds nothing full on the way here from a region. */
  public boolean isKnownClear(Region from) {
    return hasPlan && !isFoundFull(from);
  }

  /** The regions from which nothing queues on its way here, though the plan finds that way full. */
  public List<Region> clearDespitePlan(long nowNanos) {
    return topology.regions().stream()
        .filter(from -> isFoundFull(from) && meter.isClear(from, nowNanos))
        .toList();
  }

  private boolean isFoundFull(Region from) {
    return plan.bottlenecks().stream()
        .anyMatch(it -> it.full() && it.from().equals(from) && leadsHere(it));
  }

  public boolean isPlanner() {
    return planner != null;
  }

  /** The other regions that this replica hears straight. Only a puller listens to them all. */
  public List<Region> heard() {
    return heard;
  }

  public List<Bottleneck> bottlenecks() {
    return plan.bottlenecks();
  }

  /**
   * Call it several times in each round.
   *
   * @param designated the replica that speaks for this region, if any can
   * @param feeds the lanes that this replica is the puller of
   */
  public void tick(
      @Nullable ReplicaId designated, Supplier<Map<LaneId, LaneFeed>> feeds, long nowNanos) {
    this.designated = designated;
    if (nowNanos - planAtNanos > 2 * STALE_NANOS) {
      adopt(RoutePlan.NONE, nowNanos);
      hasPlan = false;
    }
    if (nowNanos - surveyedAtNanos >= ROUND_NANOS) survey(feeds, nowNanos);
    if (!self.equals(designated)) planner = null;
    else if (nowNanos - floodedAtNanos >= ROUND_NANOS && !lacksOwnSurvey()) speak(nowNanos);
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    switch (codec.read(in)) {
      case PlanCodec.OfReplica(var survey) -> surveys.put(link.peer(), new Dated(survey, nowNanos));
      case PlanCodec.OfRegion(var state) ->
          take(state.at(link.toLocalNanos(state.atNanos())), nowNanos);
      case PlanCodec.Advice(var advice) -> adopt(advice, nowNanos);
      case PlanCodec.Padding _, PlanCodec.Echo _ -> {}
    }
  }

  @Override
  public void receive(WanLink link, WireReader in, boolean late, long nowNanos) {
    switch (codec.read(in)) {
      case PlanCodec.OfRegion(var state) ->
          passOn(state.at(link.toLocalNanos(state.atNanos())), nowNanos);
      case PlanCodec.Padding padding -> prober.receive(link, padding, nowNanos);
      case PlanCodec.Echo echo -> prober.receive(echo);
      case PlanCodec.OfReplica _, PlanCodec.Advice _ -> {}
    }
  }

  /** Whoever hears a link state passes it to its own region's designated replica. */
  private void passOn(LinkState state, long nowNanos) {
    // The codec cannot name a region that this replica does not list.
    if (!topology.has(state.region())) return;
    if (self.equals(designated)) take(state, nowNanos);
    else if (designated != null)
      neighbours.send(designated, codec.write(new PlanCodec.OfRegion(state)), nowNanos);
  }

  @Override
  public long turn(long nowNanos) {
    return Long.MAX_VALUE;
  }

  private void survey(Supplier<Map<LaneId, LaneFeed>> feeds, long nowNanos) {
    var pulled = feeds.get();
    long shedRate = wan.egress().isShedding() ? Survey.homeRate(pulled) : 0;
    var survey =
        new Survey(meter.read(nowNanos), pulled, shedRate, prober.delayMicros()).among(regions);
    heard = List.copyOf(survey.inflows().keySet());
    if (!isDue(lacksOwnSurvey() || survey.isCongested(), surveyedAtNanos, nowNanos)) return;
    surveyedAtNanos = nowNanos;
    meter.restart(nowNanos);
    if (self.equals(designated)) surveys.put(self, new Dated(survey, nowNanos));
    else if (designated != null)
      neighbours.send(designated, codec.write(new PlanCodec.OfReplica(survey)), nowNanos);
  }

  /** A new speaker hears the congested first, and must not take them for the whole region. */
  private boolean lacksOwnSurvey() {
    return self.equals(designated)
        && !surveys.containsKey(self)
        && surveys.values().stream().anyMatch(it -> it.survey.isCongested());
  }

  private static boolean isDue(boolean isCongested, long lastNanos, long nowNanos) {
    return isCongested || nowNanos - lastNanos >= CALM_ROUND_NANOS;
  }

  private void speak(long nowNanos) {
    surveys.values().removeIf(dated -> nowNanos - dated.atNanos > 2 * CALM_ROUND_NANOS);
    states.values().removeIf(state -> nowNanos - state.atNanos() > STALE_NANOS);
    var own = Survey.sum(surveys.values().stream().map(Dated::survey).toList());
    var planners = plannersState();
    boolean plans = planners == null;
    boolean isCongested =
        own.isCongested() || states.values().stream().anyMatch(it -> it.survey().isCongested());
    if (!isDue(isCongested && !isOnlyLinkThin(), floodedAtNanos, nowNanos)) return;
    floodedAtNanos = nowNanos;

    if (plans) {
      if (planner == null) planner = new Planner(topology, plan, nowNanos);
      var all = new LinkedHashMap<>(Map.of(region, own));
      states.forEach((other, state) -> all.put(other, state.survey()));
      follow(planner.plan(all, levels.allows(FeatureLevel.RELEASE_0_8), nowNanos), nowNanos);
    } else {
      planner = null;
    }
    var known = List.copyOf(states.keySet());
    flood(
        new LinkState(region, nowNanos, own, known, plans ? plan : null),
        planners == null ? region : planners.region(),
        nowNanos);
  }

  /** Quick plans would then take the feeds' room, and could find no other way. */
  private boolean isOnlyLinkThin() {
    return regions.size() == 2
        && plan.bottlenecks().stream().anyMatch(it -> it.capacity() < Outbound.CONTROL_RATE / 4);
  }

  /** That of the first region by name which hears this one, unless this one comes first. */
  private @Nullable LinkState plannersState() {
    return states.values().stream()
        .filter(state -> state.known().contains(region))
        .filter(state -> state.region().name().compareTo(region.name()) < 0)
        .min(Comparator.comparing(state -> state.region().name()))
        .orElse(null);
  }

  private void take(LinkState state, long nowNanos) {
    var old = states.get(state.region());
    if (state.region().equals(region) || !topology.has(state.region())) return;
    if (old != null && old.atNanos() >= state.atNanos()) return;
    if (nowNanos - state.atNanos() > STALE_NANOS) return;
    states.put(state.region(), state);
    var advice = state.plan();
    if (advice != null && state.equals(plannersState())) follow(advice, nowNanos);
  }

  /**
   * Sends this region's state, and others' to those that may not have them first-hand. Between two
   * regions that do not plan they go seldom, only so that either could take over.
   */
  private void flood(LinkState own, Region planning, long nowNanos) {
    boolean isAllDue = nowNanos - floodedAllAtNanos >= STALE_NANOS / 4;
    if (isAllDue) floodedAllAtNanos = nowNanos;
    var all = new ArrayList<>(states.values());
    all.addFirst(own);
    for (var to : topology.regions()) {
      if (to.equals(region)) continue;
      var link = meter.freshestLink(to, nowNanos);
      var theirs = states.get(to);
      for (var state : all) {
        var of = state.region();
        boolean isDue = isAllDue || to.equals(planning) || of.equals(planning);
        boolean isHeard = of.equals(to) || (theirs != null && theirs.survey().hearsWell(of));
        if (!isDue || (isHeard && !of.equals(region))) continue;
        byte[] message = codec.write(new PlanCodec.OfRegion(state));
        link.send(Wan.User.PLAN, Priority.CONTROL, message, nowNanos);
      }
    }
  }

  /** Adopts a plan, and gives the neighbours this region's part of it. */
  private void follow(RoutePlan next, long nowNanos) {
    var before = Map.copyOf(routes);
    var splitBefore = Map.copyOf(splits);
    adopt(next, nowNanos);
    var probes = next.probes().stream().filter(it -> it.from().equals(region)).toList();
    prober.send(probes, to -> meter.freshestLink(to, nowNanos), nowNanos);
    if (routes.equals(before)
        && splits.equals(splitBefore)
        && nowNanos - toldAtNanos < STALE_NANOS / 2) return;
    toldAtNanos = nowNanos;
    var part =
        new RoutePlan(
            next.routes().stream().filter(routes::containsValue).toList(),
            next.bottlenecks(),
            List.of(),
            next.splits().stream().filter(splits::containsValue).toList());
    byte[] message = codec.write(new PlanCodec.Advice(part));
    for (var id : topology.neighbours(self)) neighbours.send(id, message, nowNanos);
  }

  /** Lanes that come back to a mended link must not meet the rates that it was left with. */
  private void liftLimits(RoutePlan next, long nowNanos) {
    for (var old : plan.bottlenecks()) {
      boolean stands =
          next.bottlenecks().stream()
              .filter(it -> it.from().equals(old.from()) && Objects.equals(it.to(), old.to()))
              .anyMatch(it -> it.full() || it.capacity() < 2 * old.capacity());
      if (stands || !leadsHere(old)) continue;
      for (var link : meter.links(old.from())) link.forgetLimit(nowNanos);
    }
  }

  /** A sender learns of its own direction from its grants, but not that answers cannot get back. */
  private Set<Region> crowdedRegions() {
    return plan.bottlenecks().stream()
        .filter(it -> region.equals(it.to()) && it.capacity() - it.load() <= Outbound.CONTROL_RATE)
        .map(Bottleneck::from)
        .collect(Collectors.toSet());
  }

  /** Those whose egress has a known limit, which fits its feeds, as does the link here. */
  private Set<Region> fittingRegions() {
    var fitting = new HashSet<Region>();
    for (var it : plan.bottlenecks()) if (it.to() == null) fitting.add(it.from());
    for (var it : plan.bottlenecks()) {
      if (leadsHere(it) && it.load() > FITTING_SHARE * it.capacity()) fitting.remove(it.from());
    }
    return fitting;
  }

  private double egressRoom() {
    for (var it : plan.bottlenecks())
      if (it.to() == null && it.from().equals(region))
        return (double) it.capacity() / (double) Math.max(1, it.load());
    return Double.POSITIVE_INFINITY;
  }

  private boolean leadsHere(Bottleneck bottleneck) {
    return bottleneck.to() == null || region.equals(bottleneck.to());
  }

  private void adopt(RoutePlan next, long nowNanos) {
    if (nowNanos - planAtNanos < STALE_NANOS) liftLimits(next, nowNanos);
    plan = next;
    hasPlan = true;
    wan.setCrowded(crowdedRegions());
    wan.setFitting(fittingRegions());
    wan.setAnyEgressTight(next.bottlenecks().stream().anyMatch(it -> it.to() == null));
    wan.setEgressRoom(egressRoom(), nowNanos);
    planAtNanos = nowNanos;
    routes.clear();
    for (var route : next.routes())
      if (route.region().equals(region)) routes.put(route.lane(), route);
    splits.clear();
    for (var split : next.splits())
      if (split.region().equals(region)) splits.put(split.lane(), split);
  }
}
