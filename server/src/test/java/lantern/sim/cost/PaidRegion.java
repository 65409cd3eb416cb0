package lantern.sim.cost;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.config.HeapPlan;
import lantern.sim.Auditor;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import lantern.storage.index.IndexLimits;

/** A region whose hosts pay for their work, with its clients. The other homes' work is free. */
final class PaidRegion {
  private static final int LANES = 4;
  private static final int SLICE_WINDOW_BYTES = 2 << 20;
  private static final int PAGE_BYTES = 8 << 20;

  /** Either gives a lane about as many batches as it has in a large home at the full load. */
  private static final long REQUEST_GAP_NANOS = MILLISECONDS.toNanos(10);

  private static final long FAR_REQUEST_GAP_NANOS = MILLISECONDS.toNanos(24);
  private static final long BOARD_GAP_NANOS = MILLISECONDS.toNanos(500);

  /** The judge of slices looks at each of these after every turn, so it cannot have them all. */
  private static final int CLOSELY_JUDGED_VIEWERS = 4;

  final World world;
  final List<Machine> hosts;
  final Scoreboard scores;

  final RegionShape shape;
  final int scale;

  /** Leaders are spaced evenly, and each four have one host of each speed, as in every seed. */
  final List<Machine> inFours = new ArrayList<>();

  FrontBalancer balancer;

  private final List<Backends> backends = new ArrayList<>();
  private final List<Onlooker> audience = new ArrayList<>();

  PaidRegion(RegionShape shape, int scale, long seed) {
    this.shape = shape;
    this.scale = scale;
    world =
        new World(Settings.of(shape.replicas(), 1, 1).withLanes(LANES).with(shape.layout()), seed);
    world.heapBytes = shape.heapBytes();
    hosts = world.in(0);
    scores = new Scoreboard(world.time);
    var plan = HeapPlan.ofReplica(world.heapBytes, shape.cores());
    long tapBytes = plan.bytes(HeapPlan.Budget.TAPS) / plan.shards();
    world.indexLimits = new IndexLimits(1 << 24, 1 << 24, 1 << 20, tapBytes / scale, 1);
    world.windowBytes = List.of(SLICE_WINDOW_BYTES / scale);
    world.machines.forEach(machine -> machine.disk.useRealSizes());
    hosts.forEach(this::equip);
    for (var one : world.machines) {
      for (var other : world.machines) {
        long apartMillis = Math.abs(distanceMillis(one.region) - distanceMillis(other.region));
        if (apartMillis > 0)
          world.wires.path(one, other).delayNanos = MILLISECONDS.toNanos(apartMillis);
      }
    }
  }

  /** Returns on a whole second, with the load on. Work costs time only from then. */
  void start() {
    world.settle();
    balancer = new FrontBalancer(world, hosts, scores);
    var catalogue = new Catalogue(world, shape.topics() / scale, shape.boardShare());
    for (int i = 0; i < shape.viewers() / scale; i++)
      audience.add(new Onlooker(world, catalogue.drawPage(), balancer, scores));
    audience.stream().limit(CLOSELY_JUDGED_VIEWERS).forEach(it -> world.viewers.add(it.viewer));
    world.runFor(ofSeconds(scores.second() + 3).minusNanos(world.time.nowNanos()));
    world.topology.regions().forEach(home -> startPublishing(home, catalogue));
    backends.getLast().repeat(BOARD_GAP_NANOS, () -> List.of(catalogue.board));
    dealSpeeds();
    for (var host : hosts) {
      host.processor.isFree = false;
      keepRuntimeBusy(host.processor, host.processor.newThread("runtime"));
    }
  }

  /** Ends the load, and requires every viewer to get every event. */
  void finish() {
    backends.forEach(Backends::stop);
    world.runUntil("every publish has ended", () -> backends.stream().allMatch(Backends::isIdle));
    world.settle();
    for (var onlooker : audience)
      world.runUntil("every subscriber has every event", onlooker.viewer::hasEverything);
    Auditor.readEverything(world);
  }

  private void dealSpeeds() {
    var lanes = world.topology.lanes(hosts.getFirst().region);
    var leaders = lanes.stream().flatMap(it -> world.leaders(it).stream()).distinct().toList();
    hosts.stream().filter(it -> !leaders.contains(it)).forEach(inFours::add);
    Collections.shuffle(inFours, world.random);
    for (int i = 0; i < leaders.size(); i++) inFours.add(hosts.size() / LANES * i, leaders.get(i));
    var left = new ArrayList<Double>();
    for (var host : inFours) {
      if (left.isEmpty()) left.addAll(shape.slownesses());
      host.processor.slowness = left.remove(world.random.nextInt(left.size()));
    }
  }

  private void equip(Machine host) {
    host.processor = new Processor(world.time, shape.cores(), scale);
    host.processor.isFree = true;
    host.sliceRoom =
        new Host.SliceRoom(shape.topics(), shape.topics(), PAGE_BYTES / scale, shape.topics());
    host.syncNanos = MICROSECONDS.toNanos(1500);
  }

  private int distanceMillis(Region region) {
    return shape.oneWayMillis().get(world.topology.regions().indexOf(region));
  }

  private void startPublishing(Region home, Catalogue catalogue) {
    boolean isOwn = home.equals(hosts.getFirst().region);
    long gapNanos = isOwn ? REQUEST_GAP_NANOS : FAR_REQUEST_GAP_NANOS;
    double perSecond = (double) shape.eventsPerSecond() / scale / world.topology.regions().size();
    double perRequest = perSecond * gapNanos / SECONDS.toNanos(1);
    backends.add(
        isOwn
            ? Backends.throughDoors(this)
            : Backends.straightTo(world.in(home).getFirst(), scores));
    backends.getLast().repeat(gapNanos, () -> catalogue.drawEvents(home, perRequest));
  }

  private void keepRuntimeBusy(Processor processor, PaidThread thread) {
    thread.post(() -> processor.charge(Price.RUNTIME_FOR_10_MS, shape.runtimeShare()));
    world.time.after(
        world.random.nextLong(MILLISECONDS.toNanos(20)), () -> keepRuntimeBusy(processor, thread));
  }
}
