package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.replication.plan.RoutePlan.Bottleneck;
import lantern.replication.plan.TreeSearch.Limit;
import org.jspecify.annotations.Nullable;

/**
 * Turns the regions' surveys into a plan for all homes. It starts from the parents that the pullers
 * report and from the last plan's bottlenecks, so any replica can take over.
 */
final class Planner {
  /** What passing through a region adds to a lane's delay. */
  private static final double HOP_MILLIS = 20;

  /** Lanes leave a full resource at once if their feeds need more than this part of it. */
  private static final double SHORT_SHARE = 0.9;

  /** While a lane is behind everywhere, lanes may leave whatever carries more than this part. */
  private static final double RETURN_SHARE = 0.7;

  /** A lane that moves brings a round trip of backlog. The detour clears that in this time. */
  private static final long MOVE_GAP_NANOS = Capacity.MEMORY_NANOS;

  /** A part of a lane leaves its backlog behind, so a link that now has room stays full a while. */
  private static final long DRAIN_NANOS = 6 * MOVE_GAP_NANOS;

  /** After this long over capacity, with no link come back, more moves would only chase noise. */
  private static final long HOPE_NANOS = SECONDS.toNanos(20);

  /** Searching one lane takes about the cube of the regions. This is all 40 lanes of five. */
  private static final int SEARCH_BUDGET = 5000;

  private final List<Region> regions;
  private final LaneCounts laneCounts;
  private final List<Outbound> outbound = new ArrayList<>();
  private final List<LaneTree> trees = new ArrayList<>();
  private long hopefulAtNanos;
  private int nextTurn;

  Planner(Topology topology, RoutePlan last, long nowNanos) {
    this.regions = topology.regions();
    this.laneCounts = topology.laneCounts();
    this.hopefulAtNanos = nowNanos;
    regions.forEach(_ -> outbound.add(new Outbound(regions.size(), nowNanos)));
    topology.lanes().forEach(lane -> trees.add(new LaneTree(lane, topology, outbound, nowNanos)));
    last.routes().forEach(route -> trees.forEach(tree -> tree.assume(route)));
    last.splits().forEach(split -> trees.forEach(tree -> tree.assume(split)));
    for (var known : last.bottlenecks()) {
      var to = known.to() == null ? known.from() : known.to();
      capacity(regions.indexOf(known.from()), regions.indexOf(to))
          .assume((double) known.capacity());
    }
  }

  /**
   * @param heard the surveys of the regions that are heard
   * @param maySplit every replica can send and take stripes
   */
  RoutePlan plan(Map<Region, Survey> heard, boolean maySplit, long nowNanos) {
    var surveys = regions.stream().map(heard::get).toArray(Survey[]::new);
    for (int from = 0; from < regions.size(); from++) readLinks(from, surveys, nowNanos);
    trees.forEach(tree -> tree.read(surveys, nowNanos));
    var demands = trees.stream().map(LaneTree::demand).toList();
    int first = 0;
    for (var home : regions) {
      int end = first + laneCounts.of(home);
      LaneDemand.followBurst(demands.subList(first, end));
      first = end;
    }

    // Lanes leave a full egress together, and so whole.
    boolean splits = maySplit && !isAnyEgressFull(nowNanos);
    var parts = parts(LaneDemand.meanUrgency(demands), splits, nowNanos);
    var better =
        Arrays.asList(newSearch(nowNanos).improve(parts.stream().flatMap(List::stream).toList()))
            .iterator();
    for (int i = 0; i < trees.size(); i++) {
      var allowed = new ArrayList<int[]>();
      for (var part : parts.get(i)) {
        int[] tree = better.next();
        allowed.add(
            mayMoveNow(part.tree(), tree, parts.get(i).size() > 1, nowNanos) ? tree : part.tree());
      }
      trees.get(i).advise(allowed, nowNanos);
    }
    var bottlenecks = bottlenecks(nowNanos);
    if (bottlenecks.stream().noneMatch(it -> it.load() > it.capacity())) hopefulAtNanos = nowNanos;
    return new RoutePlan(
        trees.stream().flatMap(LaneTree::routes).toList(),
        bottlenecks,
        probes(surveys, nowNanos),
        trees.stream().flatMap(LaneTree::splits).toList());
  }

  private boolean isAnyEgressFull(long nowNanos) {
    return outbound.stream().anyMatch(it -> it.egress().isFull(nowNanos));
  }

  private List<LinkProbe> probes(@Nullable Survey[] surveys, long nowNanos) {
    double allFeeds = trees.stream().mapToDouble(tree -> tree.demand().rate()).sum();
    var probes = new ArrayList<LinkProbe>();
    for (int from = 0; from < regions.size(); from++) {
      if (!(surveys[from] instanceof Survey survey)) continue;
      var out = outbound.get(from);
      if (out.reviewProbes(survey.probeMicros(), allFeeds, nowNanos)) {
        trees.forEach(tree -> tree.forgive(nowNanos));
      }
      if (out.probe(regions.get(from), regions, nowNanos) instanceof LinkProbe it) probes.add(it);
    }
    return probes;
  }

  /**
   * Repairs already carry what a full link cannot. So its lanes leave one at a time, and each shows
   * whether the detour has room before the next goes. A full egress leaves no such time.
   */
  private boolean mayMoveNow(int[] tree, int[] better, boolean isPart, long nowNanos) {
    if (isAnyEgressFull(nowNanos)) return true;
    var left =
        IntStream.range(0, tree.length)
            .filter(to -> better[to] != tree[to])
            .mapToObj(to -> outbound.get(tree[to]).link(to))
            .filter(link -> link.capacity.isFull(nowNanos))
            .toList();
    for (var link : left) {
      boolean isDraining = isPart && link.capacity.fits(SHORT_SHARE);
      if (nowNanos - link.leftAtNanos < (isDraining ? DRAIN_NANOS : MOVE_GAP_NANOS)) return false;
    }
    left.forEach(link -> link.leftAtNanos = nowNanos);
    return true;
  }

  /**
   * Each lane, whole or in stripes. Among many regions the lanes take turns, so that a round stays
   * short.
   */
  private List<List<TreeSearch.Lane>> parts(double meanUrgency, boolean maySplit, long nowNanos) {
    int turns =
        Math.max(laneCounts.most(regions), (int) (SEARCH_BUDGET / Math.pow(regions.size(), 3)));
    boolean isHopeless = nowNanos - hopefulAtNanos > HOPE_NANOS;
    var lanes = new ArrayList<List<TreeSearch.Lane>>();
    for (int i = 0; i < trees.size(); i++) {
      boolean hasTurn = Math.floorMod(i - nextTurn, trees.size()) < turns;
      if (isHopeless && trees.get(i).hasMovedLately(nowNanos)) hasTurn = false;
      lanes.add(trees.get(i).toSearch(meanUrgency, hasTurn, maySplit, nowNanos));
    }
    nextTurn = (nextTurn + turns) % trees.size();
    return lanes;
  }

  private void readLinks(int from, @Nullable Survey[] surveys, long nowNanos) {
    var inflows = new @Nullable LinkSample[regions.size()];
    for (int to = 0; to < regions.size(); to++) {
      inflows[to] = inflow(surveys[to], from);
      // Orders and requests go the other way.
      boolean isUp = inflows[to] != null && inflow(surveys[from], to) != null;
      boolean endsAreHeard = surveys[from] != null && surveys[to] != null;
      var flaps = outbound.get(from).link(to).flaps;
      if (isUp && !flaps.isUp()) hopefulAtNanos = nowNanos;
      flaps.observe(isUp, endsAreHeard, nowNanos);
    }
    boolean isShedding = surveys[from] instanceof Survey own && own.isShedding();
    outbound.get(from).learn(inflows, isShedding, nowNanos);
  }

  private @Nullable LinkSample inflow(@Nullable Survey survey, int from) {
    return survey == null ? null : survey.inflows().get(regions.get(from));
  }

  private TreeSearch newSearch(long nowNanos) {
    double[][] delayMillis = new double[regions.size()][regions.size()];
    var limits = new Limit[regions.size()][regions.size()];
    boolean isAnyReturning = trees.stream().anyMatch(it -> it.demand().isBehindEverywhere());
    for (int from = 0; from < regions.size(); from++) {
      for (int to = 0; to < regions.size(); to++) {
        var link = outbound.get(from).link(to);
        delayMillis[from][to] = link.delayMillis + HOP_MILLIS;
        limits[from][to] = limit(capacity(from, to), isAnyReturning, nowNanos);
      }
    }
    guessEgresses(limits);
    return new TreeSearch(delayMillis, limits);
  }

  /**
   * Once two egresses are known, the others are guessed to be alike. Otherwise each round would
   * fill the next one in line.
   */
  private void guessEgresses(Limit[][] limits) {
    var egresses = outbound.stream().map(Outbound::egress).toList();
    double[] known =
        egresses.stream().mapToDouble(Capacity::rate).filter(Double::isFinite).toArray();
    if (known.length < 2) return;
    double largest = Arrays.stream(known).max().orElseThrow();
    for (int from = 0; from < regions.size(); from++) {
      if (Double.isFinite(limits[from][from].capacity())) continue;
      double guess = Math.max(largest, 2 * egresses.get(from).peak());
      limits[from][from] = new Limit(guess, Double.POSITIVE_INFINITY);
    }
  }

  /** A resource with room may be full for a moment, as for one large event. That moves nothing. */
  private static Limit limit(Capacity capacity, boolean isAnyReturning, long nowNanos) {
    if (isAnyReturning) return new Limit(capacity.rate(), RETURN_SHARE);
    if (!capacity.isFull(nowNanos)) return new Limit(capacity.rate(), Double.POSITIVE_INFINITY);
    return new Limit(capacity.rate(), capacity.hasLongBeenFull() ? 0 : SHORT_SHARE);
  }

  private List<Bottleneck> bottlenecks(long nowNanos) {
    double[][] loads = new double[regions.size()][regions.size()];
    trees.forEach(tree -> tree.addLoads(loads));
    var bottlenecks = new ArrayList<Bottleneck>();
    for (int from = 0; from < regions.size(); from++) {
      for (int to = 0; to < regions.size(); to++) {
        var capacity = capacity(from, to);
        capacity.carry(loads[from][to]);
        if (Double.isInfinite(capacity.rate())) continue;
        bottlenecks.add(
            new Bottleneck(
                regions.get(from),
                from == to ? null : regions.get(to),
                (long) capacity.rate(),
                (long) loads[from][to],
                capacity.isFull(nowNanos)));
      }
    }
    return bottlenecks;
  }

  /** Of a link, or of the egress if both regions are the same. */
  private Capacity capacity(int from, int to) {
    return from == to ? outbound.get(from).egress() : outbound.get(from).link(to).capacity;
  }
}
