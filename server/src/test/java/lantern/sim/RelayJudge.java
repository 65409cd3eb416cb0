package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.sim.Judge.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.cluster.LaneId;
import lantern.cluster.Region;
import lantern.cluster.ReplicaId;
import lantern.log.Entry;
import lantern.peer.Service;
import lantern.relay.Inspection;
import lantern.relay.Inspection.Slice;
import lantern.relay.Relay;

/** Holds the relay tree to its rules: no cycle of parents, and one copy into each region. */
final class RelayJudge implements Watcher {
  /** As often as the shortest fault lasts. */
  private static final long SURVEY_NANOS = MILLISECONDS.toNanos(10);

  /** A connection that was cut may stay silent for this long after the cut has healed. */
  private static final long AFTERMATH_NANOS = SECONDS.toNanos(6);

  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(125);

  private static final long CENSUS_NANOS = MILLISECONDS.toNanos(330);

  private record Delivery(Region to, int laneKey, long position, int entryBytes) {}

  private record Copy(Slice slice, Region from, long atNanos) {}

  private final World world;
  private final List<Region> regions;
  private final Map<Delivery, List<Copy>> copies = new HashMap<>();
  private final List<Map<LaneId, ReplicaId>> parents = new ArrayList<>();
  private final int[] regionOf;
  private final Instance[] processes;

  /** When something last failed between two regions, or inside one. */
  private final long[][] failedAtNanos;

  private final long[][] arrivedAtNanos;
  private long secondCopies;

  RelayJudge(World world) {
    this.world = world;
    this.regions = world.topology.regions();
    this.regionOf = world.machines.stream().mapToInt(it -> regions.indexOf(it.region)).toArray();
    this.processes = new Instance[world.machines.size()];
    this.failedAtNanos = new long[regions.size()][regions.size()];
    this.arrivedAtNanos = new long[world.machines.size()][world.machines.size()];
    world.machines.forEach(_ -> parents.add(new HashMap<>()));
    if (regions.size() > 1) survey();
    world.time.after(CENSUS_NANOS, this::requireOnePuller);
  }

  static Relay relay(Machine machine) {
    return (Relay) machine.process.replica.endpoint(Service.RELAY);
  }

  /** How many pieces of batches have reached a region again, with a failure to explain it. */
  long secondCopies() {
    return secondCopies;
  }

  /** A replica has dropped a lane, and its region may have to fetch that again. */
  void noteLoss(Region region) {
    failedAtNanos[regions.indexOf(region)][regions.indexOf(region)] = world.time.nowNanos();
  }

  /** A cycle can close only at the moment that a replica gains a parent. */
  @Override
  public void turned(Instance process) {
    var machine = process.machine;
    for (var lane : process.lanes) {
      var parent = Inspection.parent(relay(machine), lane.id());
      if (parent == null) parents.get(machine.number).remove(lane.id());
      else if (!parent.equals(parents.get(machine.number).put(lane.id(), parent))) {
        boolean isHome = world.machine(parent).region.equals(lane.id().home());
        world.count(isHome ? "pulls from a home" : "pulls through another region");
        requireNoCycle(machine, lane.id());
      }
    }
  }

  /** A datagram has crossed a link, whether or not its process will ever read it. */
  void arrived(Machine from, Machine to, byte[] datagram) {
    arrivedAtNanos[from.number][to.number] = world.time.nowNanos();
    Inspection.forEachSlice(datagram, slice -> requireOneCopy(from.region, to.region, slice));
  }

  private void requireNoCycle(Machine start, LaneId lane) {
    var child = start;
    for (int hops = 0; hops < world.machines.size(); hops++) {
      var id = Inspection.parent(relay(child), lane);
      var parent = id == null ? null : world.machine(id);
      if (parent == null || !parent.isUp()) return;
      if (!Inspection.children(relay(parent), lane).contains(child.id)) return;
      require(!parent.equals(start), "parents form no cycle");
      child = parent;
    }
  }

  private void requireOneCopy(Region from, Region to, Slice slice) {
    var delivery = new Delivery(to, slice.laneKey(), slice.position(), slice.entryBytes());
    var earlier = copies.computeIfAbsent(delivery, _ -> new ArrayList<>(1));
    Copy first = null;
    for (var copy : earlier) {
      if (copy.slice.repeats(slice)) first = copy;
    }
    earlier.add(new Copy(slice, from, world.time.nowNanos()));
    if (first == null) return;
    // A parent behind a failed link may not know yet that it was left, and send the later copy.
    long failedAt =
        Math.max(
            Math.max(failedAtNanos(first.from, first.from), failedAtNanos(to, to)),
            Math.max(failedAtNanos(first.from, to), failedAtNanos(from, to)));
    require(
        failedAt >= first.atNanos - AFTERMATH_NANOS || !world.settings.steadyClocks(),
        "no piece reaches a region twice without a failure to explain it");
    if (slice.entryBytes() == Entry.HEADER_BYTES) return;
    secondCopies++;
    world.count("pieces that reached a region again after a failure");
  }

  private void requireOnePuller() {
    if (regions.size() == 1 || !world.settings.steadyClocks()) return;
    for (var region : regions) {
      if (failedAtNanos(region, region) >= world.time.nowNanos() - AFTERMATH_NANOS) continue;
      for (var lane : world.topology.lanes()) {
        var pullers =
            world.in(region).stream()
                .filter(it -> it.isUp() && Inspection.isPuller(relay(it), lane, it.nowNanos()));
        require(pullers.count() <= 1, "a region with no failure has one puller for each lane");
      }
    }
    world.time.after(CENSUS_NANOS, this::requireOnePuller);
  }

  private long failedAtNanos(Region from, Region to) {
    int sender = regions.indexOf(from);
    int receiver = regions.indexOf(to);
    return Math.max(failedAtNanos[sender][receiver], failedAtNanos[receiver][sender]);
  }

  private static boolean isDamaged(Instance process) {
    return process.lanes.stream().anyMatch(lane -> lane.log().damagedPosition().isPresent());
  }

  private void survey() {
    long nowNanos = world.time.nowNanos();
    for (var from : world.machines) {
      int region = regionOf[from.number];
      var process = from.process;
      if (process == null
          || process != processes[from.number]
          || process.isPaused()
          || from.isDiskAiling()
          || isDamaged(process)) {
        failedAtNanos[region][region] = nowNanos;
      }
      processes[from.number] = process;
      for (var to : world.machines) {
        var path = world.wires.path(from, to);
        // A full link has failed only if it leaves one machine hearing nothing of another.
        boolean isChoked =
            nowNanos - arrivedAtNanos[from.number][to.number] > SILENCE_NANOS
                && java.util.stream.Stream.of(path.bottleneck, path.egress)
                    .anyMatch(
                        it -> it != null && it.wasFullWithin(path.delayNanos + SILENCE_NANOS));
        if (path.cuts > 0 || path.loss > 0 || path.extraNanos > 0 || isChoked) {
          failedAtNanos[region][regionOf[to.number]] = nowNanos;
        }
      }
    }
    world.time.after(SURVEY_NANOS, this::survey);
  }
}
