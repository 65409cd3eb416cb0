package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.sim.Judge.require;
import static lantern.sim.Silences.LEASE_NANOS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.replication.relay.Inspection;
import lantern.replication.relay.Inspection.Slice;

/**
 * Follows every piece that crosses into a region, and judges a second copy by what became of the
 * first. That must have been lost, or in flight on a path that fell silent, or held by a replica
 * that failed or was cut off. No fault of a link excuses a piece that was held and then dropped.
 *
 * <p>The promise does not cover a home that has lost its history. Pieces of two histories cannot be
 * told apart until an entry fails its check, so they are dropped together. That is excused only
 * while a replica has yet to store any of the new epoch, or to get past a piece of a lost history
 * that really lay among the others.
 *
 * <p>A removed region may run on. What it sends to a replica that has removed it is no copy, since
 * that replica no longer listens to it. What reaches a replica that is barred from the home may not
 * be stored, so it may come again once the bar is lifted.
 */
final class Crossings {
  private static final long REORDER_NANOS = MILLISECONDS.toNanos(15);

  private record Place(Region region, int laneKey, long position, int entryBytes) {}

  private record LaneCopy(Machine machine, int laneKey) {}

  private sealed interface Fate {}

  /** Its process has yet to take it. */
  private record InFlight() implements Fate {}

  /** Its process was barred from the lane's home when it arrived. */
  private record Barred() implements Fate {}

  /**
   * @param cameInSilence its path had fallen silent by then, so another may have been asked for it
   */
  private record Held(Instance by, boolean cameInSilence) implements Fate {}

  private static final class Copy {
    final Slice slice;
    final Machine from;
    final Machine to;
    final long sentAtNanos;

    /** Later datagrams overtook it by so much that it had to be taken for lost. */
    final boolean wasLost;

    /** How far its receiver had stored the lane when it arrived. */
    long storedThrough;

    LogId storedLast = Entry.NONE.logId();
    long arrivedAtNanos;

    Fate fate = new InFlight();

    Copy(Slice slice, Machine from, Machine to, long sentAtNanos, boolean wasLost) {
      this.slice = slice;
      this.from = from;
      this.to = to;
      this.sentAtNanos = sentAtNanos;
      this.wasLost = wasLost;
    }

    @Override
    public String toString() {
      return "bytes from %d of %d in entry %d, sent by %s to %s at %d ms"
          .formatted(
              slice.from(),
              slice.entryBytes(),
              slice.position(),
              from,
              to,
              sentAtNanos / 1_000_000);
    }
  }

  private final World world;
  private final Silences silences;
  private final Map<Integer, LaneId> lanes = new HashMap<>();
  private final Map<Place, List<Copy>> copies = new HashMap<>();
  private final Map<LaneCopy, Long> droppedAtNanos = new HashMap<>();
  private final Map<Instance, List<Copy>> inFlight = new HashMap<>();

  /** By the numbers of the sender and the receiver. */
  private final long[][] newestSentAtNanos;

  private final Map<Region, Long> bytesCrossedAgain = new HashMap<>();
  private long secondCopies;

  Crossings(World world, Silences silences) {
    this.world = world;
    this.silences = silences;
    this.newestSentAtNanos = new long[world.hostNumbers()][world.hostNumbers()];
    world.topology.lanes().forEach(lane -> lanes.put(Inspection.keyOf(lane), lane));
  }

  long secondCopies() {
    return secondCopies;
  }

  long bytesCrossedAgain(Region region) {
    return bytesCrossedAgain.getOrDefault(region, 0L);
  }

  void noteDropped(Machine machine, LaneId lane) {
    droppedAtNanos.put(new LaneCopy(machine, Inspection.keyOf(lane)), world.time.nowNanos());
  }

  void arrived(Machine from, Instance process, byte[] datagram, long sentAtNanos) {
    var to = process.machine;
    long newestNanos = Math.max(newestSentAtNanos[from.number][to.number], sentAtNanos);
    newestSentAtNanos[from.number][to.number] = newestNanos;
    boolean wasLost = newestNanos - sentAtNanos > REORDER_NANOS;
    silences.heardLateOrder(from, to, datagram, sentAtNanos);
    Inspection.read(
        datagram,
        laneKey -> silences.heardPuller(from, to, laneKey),
        laneKey -> silences.heardSource(from, to, laneKey),
        id -> silences.heardOfLoss(world.machine(id), from, to, sentAtNanos),
        slice -> {
          if (!process.topology.has(from.region)) return;
          var copy = new Copy(slice, from, to, sentAtNanos, wasLost);
          var home = lanes.get(slice.laneKey()).home();
          if (!process.topology.residency().allows(to.region, home)) copy.fate = new Barred();
          requireOneCopy(copy);
          if (process.hasEnded() || !keeps(process, copy)) return;
          var log = process.lane(lanes.get(slice.laneKey())).log();
          copy.storedThrough = log.committedThrough();
          copy.storedLast = log.last().logId();
          copy.arrivedAtNanos = world.time.nowNanos();
          inFlight.computeIfAbsent(process, _ -> new ArrayList<>()).add(copy);
        });
  }

  /** Notes which of the pieces that have reached a process it has now taken. */
  void turned(Instance process) {
    var waiting = inFlight.get(process);
    if (waiting == null) return;
    waiting.removeIf(copy -> !keeps(process, copy));
    for (var copy : waiting) {
      if (holds(process, copy)) {
        copy.fate = new Held(process, wasOnSilentPath(copy));
      }
    }
    long longAgoNanos = world.time.nowNanos() - 3 * LEASE_NANOS;
    waiting.removeIf(copy -> copy.fate instanceof Held || copy.sentAtNanos < longAgoNanos);
    if (waiting.isEmpty()) inFlight.remove(process);
  }

  private void requireOneCopy(Copy second) {
    var slice = second.slice;
    var place = new Place(second.to.region, slice.laneKey(), slice.position(), slice.entryBytes());
    var earlier = copies.computeIfAbsent(place, _ -> new ArrayList<>(1));
    var same = earlier.stream().filter(it -> it.slice.repeats(slice)).toList();
    earlier.add(second);
    if (same.isEmpty()) return;
    bytesCrossedAgain.merge(second.to.region, bytesAmong(same, slice), Long::sum);
    if (world.settings.steadyClocks()) same.forEach(first -> judge(first, second));
    if (slice.entryBytes() == Entry.HEADER_BYTES) return;
    secondCopies++;
    world.count("pieces that reached a region again after a failure");
  }

  private static long bytesAmong(List<Copy> copies, Slice slice) {
    var bytes = new BitSet();
    for (var it : copies) bytes.set(it.slice.from(), it.slice.from() + it.slice.bytes().length);
    return bytes.get(slice.from(), slice.from() + slice.bytes().length).cardinality();
  }

  private void judge(Copy first, Copy second) {
    boolean wasDropped = first.fate instanceof Held held && wasDropped(first, held);
    if (!wasDropped && isExcused(first, second)) return;
    if (hasMetLostHistory(first)) return;
    world.trace(
        "%s: %s came again as %s".formatted(lanes.get(first.slice.laneKey()), first, second));
    require(!wasDropped, "a running replica that keeps its lane drops no piece of it");
    require(false, "no piece reaches a region twice without a failure to explain it");
  }

  private boolean hasMetLostHistory(Copy copy) {
    var lane = lanes.get(copy.slice.laneKey());
    return world.judge.isSuperseded(lane, copy.storedLast.epoch())
        || copies.values().stream().flatMap(List::stream).anyMatch(it -> spoils(it, copy));
  }

  /** One that came to a lane which was itself on a lost branch is dropped with that lane. */
  private boolean spoils(Copy stray, Copy copy) {
    var lane = lanes.get(copy.slice.laneKey());
    var stored = stray.storedLast;
    return stray.slice.laneKey() == copy.slice.laneKey()
        && stray.to.region.equals(copy.to.region)
        && stray.slice.position() > copy.storedThrough
        && world.judge.isLost(lane, stray.slice.position(), stray.slice::isOf)
        && !world.judge.isLost(lane, stored.position(), it -> it.logId().equals(stored));
  }

  /** An empty lane starts from a snapshot, and has no use for what its last process had ordered. */
  private boolean wasDropped(Copy copy, Held held) {
    var laneCopy = new LaneCopy(copy.to, copy.slice.laneKey());
    boolean keptLane =
        copy.storedThrough > 0 && droppedAtNanos.getOrDefault(laneCopy, -1L) < copy.arrivedAtNanos;
    return !held.by.hasEnded() && keptLane && !holds(held.by, copy);
  }

  private boolean isExcused(Copy first, Copy second) {
    boolean isFirstExcused =
        switch (first.fate) {
          case InFlight _ -> wasOnSilentPath(first);
          case Barred _ -> !(second.fate instanceof Barred);
          case Held held -> held.cameInSilence;
        };
    return first.wasLost
        || second.wasLost
        || isFirstExcused
        || wasOnSilentPath(second)
        || wasHeldApart(first, second.to)
        || wasHeldApart(second, first.to);
  }

  /** A no-op entry may have been waiting to share a datagram when its sender froze. */
  private boolean wasOnSilentPath(Copy copy) {
    boolean isNoOp = copy.slice.entryBytes() == Entry.HEADER_BYTES;
    return (isNoOp && silences.wasFrozenUntil(copy.sentAtNanos, copy.from))
        || silences.wasSilentSince(copy.sentAtNanos, copy.from, copy.to, copy.slice.laneKey());
  }

  /** Whether the replica that it was sent to has failed, or could not pass it to this neighbour. */
  private boolean wasHeldApart(Copy copy, Machine neighbour) {
    return silences.wasApartSince(askedAtNanos(copy), copy.to, neighbour);
  }

  private long askedAtNanos(Copy copy) {
    var back = world.wires.path(copy.to, copy.from);
    return copy.sentAtNanos - 2 * LEASE_NANOS - back.delayNanos - back.extraNanos;
  }

  private boolean keeps(Instance process, Copy copy) {
    var lane = lanes.get(copy.slice.laneKey());
    return process.topology.keeps(process.host.region, lane.home())
        && process.topology.lanes(lane.home()).contains(lane);
  }

  private boolean holds(Instance process, Copy copy) {
    return Inspection.holds(
        RelayJudge.relay(process.machine), lanes.get(copy.slice.laneKey()), copy.slice);
  }
}
