package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.sim.Judge.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;

/** Holds every replica against the fence's promise: old machines stop, and no other does. */
final class FenceJudge implements Watcher {
  private static final long PROMISED_NANOS = SECONDS.toNanos(5);
  private static final long SURVEY_NANOS = MILLISECONDS.toNanos(10);

  private record Reach(Instance process, Region region) {}

  private final World world;

  /** The old machines whose fence has reached their disks. */
  private final Set<Machine> fencedForGood = new HashSet<>();

  /** Each home's, in the order that they began. */
  private final Map<Region, SequencedSet<Long>> tenures = new HashMap<>();

  private Map<Reach, Long> reachesSinceNanos = Map.of();
  private boolean isSurveying;

  FenceJudge(World world) {
    this.world = world;
  }

  /** A machine has gone on to commit an entry. */
  void committed(Machine machine, LaneId lane) {
    if (!lane.home().equals(machine.region) || !machine.isUp()) return;
    require(!machine.process.replica.isFenced(), "no fenced folder commits again");
  }

  /** Whether the disks of most of some other region say that they have found a home's machines. */
  boolean isKnownElsewhere(Region home) {
    var shown =
        world.in(home).stream()
            .filter(Machine::isUp)
            .map(it -> it.process.replica.fence().shownTenure())
            .toList();
    return world.topology.regions().stream()
        .filter(region -> !region.equals(home))
        .map(world::in)
        .anyMatch(
            machines ->
                2 * machines.stream().filter(it -> hasFoundOneOf(shown, it)).count()
                    > machines.size());
  }

  private static boolean hasFoundOneOf(List<Long> tenures, Machine machine) {
    return machine.fenceOnDisk.found().stream().anyMatch(it -> tenures.contains(it.tenure()));
  }

  @Override
  public void turned(Instance process) {
    var machine = process.machine;
    boolean isFenced = process.replica.isFenced();
    long tenure = process.replica.fence().shownTenure();
    if (!machine.isOld) {
      var had = tenures.computeIfAbsent(machine.region, _ -> new LinkedHashSet<>());
      if (tenure != 0) had.add(tenure);
      // A backup of a replaced home waits to be taken back, and so do those who copy from it.
      require(
          !isFenced
              || (machine.isMissingFromFiles && !process.replica.fence().isReplaced(tenure))
              || (tenure != had.getLast()
                  && world.in(machine.region).stream().anyMatch(it -> it.wasRestored)),
          "a sound home is never fenced");
      return;
    }
    require(isFenced || !fencedForGood.contains(machine), "a fence outlasts restarts");
    require(!isFenced || !process.isReady(), "a fenced replica serves nobody");
    if (machine.fenceOnDisk.replaced().stream().anyMatch(it -> it.tenure() == tenure)
        && fencedForGood.add(machine)) world.count("old machines fenced");
    if (!isSurveying) survey();
  }

  private void survey() {
    isSurveying = true;
    long nowNanos = world.time.nowNanos();
    var reaches = new HashMap<Reach, Long>();
    for (var machine : world.oldMachines) {
      if (!isAwake(machine) || machine.process.replica.isFenced()) continue;
      for (var region : world.topology.regions()) {
        if (region.equals(machine.region) || !reachesOneThatKnows(machine, region)) continue;
        var reach = new Reach(machine.process, region);
        reaches.put(reach, reachesSinceNanos.getOrDefault(reach, nowNanos));
        require(
            nowNanos - reaches.get(reach) < PROMISED_NANOS || !world.settings.steadyClocks(),
            "an old machine is fenced within 5 s of reaching a region that knows of the new home");
      }
    }
    reachesSinceNanos = reaches;
    world.time.after(SURVEY_NANOS, this::survey);
  }

  /** It has sound paths to most of the replicas that its file lists there, and all those know. */
  private boolean reachesOneThatKnows(Machine old, Region region) {
    long tenure = old.process.replica.fence().shownTenure();
    var listed = old.process.topology.replicas(region).stream().map(old::find).toList();
    var running = listed.stream().filter(FenceJudge::isAwake).toList();
    return 2 * running.size() > listed.size()
        && running.stream()
            .allMatch(
                it ->
                    isSound(old, it)
                        && isSound(it, old)
                        && it.process.replica.fence().isReplaced(tenure));
  }

  private boolean isSound(Machine from, Machine to) {
    var path = world.wires.path(from, to);
    return path.cuts == 0 && path.extraNanos == 0 && path.bottleneck == null;
  }

  private static boolean isAwake(Machine machine) {
    return machine.isUp() && !machine.process.isPaused();
  }
}
