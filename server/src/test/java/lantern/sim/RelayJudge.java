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

/**
 * Holds the relay tree to its rules: no cycle of parents, and one copy into each region. A piece
 * may arrive twice only if one copy was lost or on a path that fell silent, or the replica that got
 * the first has failed or was cut off from the one that gets the second.
 */
final class RelayJudge implements Watcher {
  /** As often as the shortest fault lasts. */
  private static final long SURVEY_NANOS = MILLISECONDS.toNanos(10);

  /** A path is silent after this long if nothing else comes from its sender's region either. */
  private static final long REGION_SILENCE_NANOS = MILLISECONDS.toNanos(110);

  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(300);

  private static final long REORDER_NANOS = MILLISECONDS.toNanos(15);

  /** A sender that cannot be told to stop goes on for this long, and a trip's time. */
  private static final long LEASE_NANOS = SECONDS.toNanos(1);

  /** Pullers that were apart have this long to agree which of them stays. */
  private static final long REUNION_NANOS = SECONDS.toNanos(6);

  private static final long CENSUS_NANOS = MILLISECONDS.toNanos(330);

  private record Delivery(Region to, int laneKey, long position, int entryBytes) {}

  /**
   * @param wasLost later datagrams overtook it by so much that it had to be taken for lost
   */
  private record Copy(Slice slice, Machine from, Machine to, long sentAtNanos, boolean wasLost) {}

  private final World world;
  private final List<Region> regions;
  private final Map<Delivery, List<Copy>> copies = new HashMap<>();
  private final List<Map<LaneId, ReplicaId>> parents = new ArrayList<>();
  private final int[] regionOf;
  private final Instance[] processes;

  // By the numbers of machines, the sender's first, and of regions.
  private final long[][] heardAtNanos;
  private final long[][] newestSentAtNanos;
  private final long[][] regionHeardAtNanos;
  private final long[][] faultUntilNanos;
  private final long[][] silentUntilNanos;
  private final long[] failedAtNanos;
  private final long[] diedAtNanos;
  private final long[] troubledAtNanos;

  private long secondCopies;

  RelayJudge(World world) {
    int machines = world.machines.size();
    this.world = world;
    this.regions = world.topology.regions();
    this.regionOf = world.machines.stream().mapToInt(it -> regions.indexOf(it.region)).toArray();
    this.processes = new Instance[machines];
    this.heardAtNanos = new long[machines][machines];
    this.newestSentAtNanos = new long[machines][machines];
    this.regionHeardAtNanos = new long[regions.size()][machines];
    this.faultUntilNanos = new long[machines][machines];
    this.silentUntilNanos = new long[machines][machines];
    this.failedAtNanos = new long[machines];
    this.diedAtNanos = new long[machines];
    this.troubledAtNanos = new long[regions.size()];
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
  void noteLoss(Machine machine) {
    failedAtNanos[machine.number] = world.time.nowNanos();
    troubledAtNanos[regionOf[machine.number]] = world.time.nowNanos();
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

  @Override
  public void received(Machine from, Machine to, Service service, byte[] frame) {
    if (service == Service.BULK) heardAtNanos[from.number][to.number] = world.time.nowNanos();
  }

  /** A datagram has crossed a link, whether or not its process will ever read it. */
  void arrived(Machine from, Machine to, byte[] datagram, long sentAtNanos) {
    long nowNanos = world.time.nowNanos();
    noteSilence(from, to);
    heardAtNanos[from.number][to.number] = nowNanos;
    regionHeardAtNanos[regionOf[from.number]][to.number] = nowNanos;
    long newestNanos = Math.max(newestSentAtNanos[from.number][to.number], sentAtNanos);
    newestSentAtNanos[from.number][to.number] = newestNanos;
    boolean wasLost = newestNanos - sentAtNanos > REORDER_NANOS;
    Inspection.forEachSlice(
        datagram, slice -> requireOneCopy(new Copy(slice, from, to, sentAtNanos, wasLost)));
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

  private void requireOneCopy(Copy copy) {
    var slice = copy.slice;
    var key = new Delivery(copy.to.region, slice.laneKey(), slice.position(), slice.entryBytes());
    var earlier = copies.computeIfAbsent(key, _ -> new ArrayList<>(1));
    var same = earlier.stream().filter(it -> it.slice.repeats(slice)).toList();
    earlier.add(copy);
    if (same.isEmpty()) return;
    for (var first : same) {
      if (isExcused(first, copy) || !world.settings.steadyClocks()) continue;
      world.trace(first + " came again as " + copy);
      require(false, "no piece reaches a region twice without a failure to explain it");
    }
    if (slice.entryBytes() == Entry.HEADER_BYTES) return;
    secondCopies++;
    world.count("pieces that reached a region again after a failure");
  }

  private boolean isExcused(Copy first, Copy second) {
    return first.wasLost
        || second.wasLost
        || wasOnSilentPath(first)
        || wasOnSilentPath(second)
        || wasHeldApart(first, second.to)
        || wasHeldApart(second, first.to);
  }

  /** A path is silent too if orders cannot cross it, or if its sender has died. */
  private boolean wasOnSilentPath(Copy copy) {
    return diedAtNanos[copy.from.number] >= copy.sentAtNanos
        || silentUntilNanos[copy.from.number][copy.to.number] >= copy.sentAtNanos
        || silentUntilNanos[copy.to.number][copy.from.number] >= copy.sentAtNanos;
  }

  /** Whether the replica that it was sent to has failed, or could not pass it to this neighbour. */
  private boolean wasHeldApart(Copy copy, Machine neighbour) {
    var back = world.wires.path(copy.to, copy.from);
    long askedAtNanos = copy.sentAtNanos - 2 * LEASE_NANOS - back.delayNanos - back.extraNanos;
    return failedAtNanos[copy.to.number] >= askedAtNanos
        || silentUntilNanos[copy.to.number][neighbour.number] >= askedAtNanos;
  }

  private void requireOnePuller() {
    if (regions.size() == 1 || !world.settings.steadyClocks()) return;
    for (var region : regions) {
      if (troubledAtNanos[regions.indexOf(region)] >= world.time.nowNanos() - REUNION_NANOS)
        continue;
      for (var lane : world.topology.lanes()) {
        var pullers =
            world.in(region).stream()
                .filter(it -> it.isUp() && Inspection.isPuller(relay(it), lane, it.nowNanos()));
        require(pullers.count() <= 1, "a region with no failure has one puller for each lane");
      }
    }
    world.time.after(CENSUS_NANOS, this::requireOnePuller);
  }

  private static boolean isFull(Bottleneck cap) {
    return cap != null && cap.wasFullWithin(SURVEY_NANOS);
  }

  private static boolean isDamaged(Instance process) {
    return process.lanes.stream().anyMatch(lane -> lane.log().damagedPosition().isPresent());
  }

  private void survey() {
    long nowNanos = world.time.nowNanos();
    for (var from : world.machines) {
      var process = from.process;
      boolean isSame = process != null && process == processes[from.number];
      boolean isAway = !isSame || process.isPaused();
      boolean isFrozen = isAway && (!isSame || nowNanos - process.disturbedAtNanos > SILENCE_NANOS);
      if (isFrozen || from.isDiskAiling() || isDamaged(process)) noteLoss(from);
      if (!isSame) diedAtNanos[from.number] = nowNanos;
      processes[from.number] = process;
      for (var to : world.machines) {
        var path = world.wires.path(from, to);
        boolean isFaulty =
            path.cuts > 0
                || path.loss > 0
                || path.extraNanos > 0
                || isFull(path.bottleneck)
                || isFull(path.egress);
        if (from.region.equals(to.region)) {
          if (isFaulty || isAway) troubledAtNanos[regionOf[from.number]] = nowNanos;
        } else if (isFaulty) {
          faultUntilNanos[from.number][to.number] = nowNanos + path.delayNanos + SILENCE_NANOS;
        }
        noteSilence(from, to);
      }
    }
    world.time.after(SURVEY_NANOS, this::survey);
  }

  /**
   * Between regions only the network's silence counts, so a sender's pause excuses nothing. Within
   * one, a neighbour that is not heard is cut off, whatever the cause.
   */
  private void noteSilence(Machine from, Machine to) {
    long nowNanos = world.time.nowNanos();
    boolean isSilent = nowNanos - heardAtNanos[from.number][to.number] > SILENCE_NANOS;
    if (from.region.equals(to.region)) {
      boolean isTroubled = nowNanos - troubledAtNanos[regionOf[to.number]] < REUNION_NANOS;
      if (isSilent && isTroubled && !from.equals(to))
        silentUntilNanos[from.number][to.number] = nowNanos;
      return;
    }
    isSilent |=
        nowNanos - regionHeardAtNanos[regionOf[from.number]][to.number] > REGION_SILENCE_NANOS;
    if (isSilent && nowNanos < faultUntilNanos[from.number][to.number]) {
      var back = world.wires.path(to, from);
      silentUntilNanos[from.number][to.number] =
          nowNanos + LEASE_NANOS + back.delayNanos + back.extraNanos;
    }
  }
}
