package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.Region;
import lantern.replication.relay.Inspection;

/**
 * Knows which paths have fallen silent, and which replicas have failed. A path is silent when what
 * was due on it is 300 ms late, or 120 ms if its sender's whole region is quiet or a neighbour has
 * lost the sender. Between regions a pause by itself excuses nothing.
 */
final class Silences {
  /** A sender that cannot be told to stop goes on for this long, and a trip's time. */
  static final long LEASE_NANOS = SECONDS.toNanos(1);

  /** As often as the shortest fault lasts. */
  private static final long SURVEY_NANOS = MILLISECONDS.toNanos(10);

  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(300);
  private static final long WITNESSED_SILENCE_NANOS = MILLISECONDS.toNanos(120);

  /** A choked link may bring other lanes, and none of one lane's four adverts a second. */
  private static final long LANE_SILENCE_NANOS = MILLISECONDS.toNanos(3900);

  /** A loss is reported for 1 s, and a connection may be given up 1.5 s after it fell silent. */
  private static final long REPORTED_WITHIN_NANOS = SECONDS.toNanos(3);

  /** Pullers that were apart have this long to agree which of them stays. */
  private static final long REUNION_NANOS = SECONDS.toNanos(6);

  private record LanePath(Machine from, Machine to, int laneKey) {}

  private static final class Polling {
    long polledAtNanos = Long.MIN_VALUE / 2;
    long unansweredSinceNanos;
    long silentUntilNanos = -1;
  }

  private final World world;
  private final List<Region> regions;
  private final Instance[] processes;
  private final Map<LanePath, Polling> pollings = new HashMap<>();

  // By the numbers of machines, the sender's first, and of regions.
  private final Lateness[][] latenesses;
  private final long[][] heardAtNanos;
  private final long[][] regionHeardAtNanos;
  private final long[][] reportedGoneUntilNanos;
  private final long[][] faultUntilNanos;
  private final long[][] silentAtNanos;
  private final long[][] silentUntilNanos;
  private final long[][] givenUpUntilNanos;
  private final long[] failedAtNanos;
  private final long[] frozenAtNanos;
  private final long[] diedAtNanos;
  private final long[] troubledAtNanos;

  Silences(World world) {
    int machines = world.hostNumbers();
    this.world = world;
    this.regions = world.topology.regions();
    this.processes = new Instance[machines];
    this.latenesses = new Lateness[machines][machines];
    for (var row : latenesses) Arrays.setAll(row, _ -> new Lateness());
    this.heardAtNanos = new long[machines][machines];
    this.regionHeardAtNanos = new long[regions.size()][machines];
    this.reportedGoneUntilNanos = new long[machines][machines];
    this.faultUntilNanos = new long[machines][machines];
    this.silentAtNanos = new long[machines][machines];
    this.silentUntilNanos = new long[machines][machines];
    this.givenUpUntilNanos = new long[machines][machines];
    this.failedAtNanos = new long[machines];
    this.frozenAtNanos = new long[machines];
    this.diedAtNanos = new long[machines];
    this.troubledAtNanos = new long[regions.size()];
    if (regions.size() > 1) survey();
  }

  void noteFailure(Machine machine) {
    failedAtNanos[machine.number] = world.time.nowNanos();
    troubledAtNanos[regionOf(machine)] = world.time.nowNanos();
  }

  void heardNeighbour(Machine from, Machine to) {
    heardAtNanos[from.number][to.number] = world.time.nowNanos();
  }

  void sentDatagram(Machine from, Machine to) {
    latenesses[from.number][to.number].expect(world.time.nowNanos());
  }

  void heardDatagram(Machine from, Machine to, long leftAtNanos) {
    noteSilence(from, to);
    // This ends its region's quiet, which may have silenced a neighbour since the last survey.
    long quietSinceNanos = regionHeardAtNanos[regionOf(from)][to.number];
    if (world.time.nowNanos() - quietSinceNanos > WITNESSED_SILENCE_NANOS)
      world.in(regionOf(from)).forEach(neighbour -> noteSilence(neighbour, to));
    latenesses[from.number][to.number].heard(leftAtNanos, world.time.nowNanos());
    regionHeardAtNanos[regionOf(from)][to.number] = world.time.nowNanos();
  }

  /** A datagram has brought a puller's word on a lane to a source, which owes it adverts. */
  void heardPuller(Machine puller, Machine source, int laneKey) {
    long nowNanos = world.time.nowNanos();
    var polling = polling(source, puller, laneKey);
    if (nowNanos - polling.polledAtNanos > LANE_SILENCE_NANOS)
      polling.unansweredSinceNanos = nowNanos;
    polling.polledAtNanos = nowNanos;
  }

  /** An order from before a silence may outwait the lease in a queue, and is then still obeyed. */
  void heardLateOrder(Machine puller, Machine source, byte[] datagram, long sentAtNanos) {
    long nowNanos = world.time.nowNanos();
    if (sentAtNanos <= silentAtNanos[source.number][puller.number]
        && nowNanos > silentUntilNanos[source.number][puller.number]
        && Inspection.hasOrderToSend(datagram))
      silentUntilNanos[source.number][puller.number] = nowNanos + SURVEY_NANOS;
  }

  /** A datagram has brought a source's word on a lane to a puller. */
  void heardSource(Machine source, Machine puller, int laneKey) {
    long nowNanos = world.time.nowNanos();
    var polling = polling(source, puller, laneKey);
    if (nowNanos - polling.unansweredSinceNanos > LANE_SILENCE_NANOS && isFaulty(source, puller)) {
      polling.silentUntilNanos = toldAtNanos(source, puller);
    }
    polling.unansweredSinceNanos = nowNanos;
  }

  /**
   * An advert has told a puller that its sender has lost sight of a neighbour. That excuses nothing
   * unless the two really were apart.
   */
  void heardOfLoss(Machine lost, Machine witness, Machine puller, long sentAtNanos) {
    long sinceNanos = sentAtNanos - REPORTED_WITHIN_NANOS;
    if (!wasApartSince(sinceNanos, lost, witness) && !wasApartSince(sinceNanos, witness, lost))
      return;
    reportedGoneUntilNanos[lost.number][puller.number] = world.time.nowNanos() + LEASE_NANOS;
    noteSilence(lost, puller);
  }

  private Polling polling(Machine source, Machine puller, int laneKey) {
    return pollings.computeIfAbsent(new LanePath(source, puller, laneKey), _ -> new Polling());
  }

  /** A path is silent too if orders cannot cross it, or if its sender has died. */
  boolean wasSilentSince(long nanos, Machine from, Machine to, int laneKey) {
    return diedAtNanos[from.number] >= nanos
        || silentUntilNanos[from.number][to.number] >= nanos
        || silentUntilNanos[to.number][from.number] >= nanos
        || givenUpUntilNanos[from.number][to.number] >= nanos
        || polling(from, to, laneKey).silentUntilNanos >= nanos;
  }

  /** Whether a replica stood still, for over 300 ms, until this very moment. */
  boolean wasFrozenUntil(long nanos, Machine machine) {
    return Math.abs(nanos - frozenAtNanos[machine.number]) <= SURVEY_NANOS;
  }

  /** Whether a replica has failed, or could not be heard by this neighbour. */
  boolean wasApartSince(long nanos, Machine machine, Machine neighbour) {
    return failedAtNanos[machine.number] >= nanos
        || silentUntilNanos[machine.number][neighbour.number] >= nanos;
  }

  /** Whether anything has lately been wrong with a region's replicas, or the paths between them. */
  boolean isTroubled(Region region) {
    return world.time.nowNanos() - troubledAtNanos[regions.indexOf(region)] <= REUNION_NANOS;
  }

  private void survey() {
    long nowNanos = world.time.nowNanos();
    var machines = world.everyMachine();
    for (var from : machines) {
      var process = from.process;
      boolean isSame = process != null && process == processes[from.number];
      boolean isAway = !isSame || process.isPaused();
      boolean isFrozen = isAway && (!isSame || nowNanos - process.disturbedAtNanos > SILENCE_NANOS);
      if (isFrozen || from.isDiskAiling() || isDamaged(process)) noteFailure(from);
      if (isFrozen) frozenAtNanos[from.number] = nowNanos;
      if (!isSame) diedAtNanos[from.number] = nowNanos;
      processes[from.number] = process;
      for (var to : machines) {
        var path = world.wires.path(from, to);
        boolean isFaulty =
            path.cuts > 0
                || areAtOdds(from, to)
                || path.loss > 0
                || path.extraNanos > 0
                || isFull(path.bottleneck)
                || isFull(path.egress);
        if (from.region.equals(to.region)) {
          if (isFaulty || isAway) troubledAtNanos[regionOf(from)] = nowNanos;
        } else {
          if (isAway && process != null) sentDatagram(from, to);
          if (isFaulty)
            faultUntilNanos[from.number][to.number] = nowNanos + path.delayNanos + SILENCE_NANOS;
        }
        noteSilence(from, to);
      }
    }
    world.time.after(SURVEY_NANOS, this::survey);
  }

  /** Within a region, a neighbour that is not heard is cut off. One that is heard late is not. */
  private void noteSilence(Machine from, Machine to) {
    long nowNanos = world.time.nowNanos();
    if (from.region.equals(to.region)) {
      long quietNanos = nowNanos - heardAtNanos[from.number][to.number];
      if (quietNanos <= SILENCE_NANOS || from.equals(to) || !isTroubled(to.region)) return;
      silentUntilNanos[from.number][to.number] = nowNanos;
      return;
    }
    long lateNanos = latenesses[from.number][to.number].nanos(nowNanos);
    if (lateNanos <= WITNESSED_SILENCE_NANOS) return;
    long regionQuietNanos = nowNanos - regionHeardAtNanos[regionOf(from)][to.number];
    boolean isSilent = lateNanos > SILENCE_NANOS || regionQuietNanos > WITNESSED_SILENCE_NANOS;
    if (isSilent && isFaulty(from, to)) {
      silentAtNanos[from.number][to.number] = nowNanos;
      silentUntilNanos[from.number][to.number] = toldAtNanos(from, to);
    }
    boolean isReportedGone = nowNanos < reportedGoneUntilNanos[from.number][to.number];
    // A sender that froze knows it, and must send nothing, whatever its neighbours have said.
    boolean hasFrozen = nowNanos - frozenAtNanos[from.number] < LEASE_NANOS;
    if (isReportedGone && (isFaulty(from, to) || !hasFrozen))
      givenUpUntilNanos[from.number][to.number] = toldAtNanos(from, to);
  }

  private int regionOf(Machine machine) {
    return regions.indexOf(machine.region);
  }

  private boolean isFaulty(Machine from, Machine to) {
    return world.time.nowNanos() < faultUntilNanos[from.number][to.number];
  }

  /** By when a sender that is given up now has stopped. */
  private long toldAtNanos(Machine from, Machine to) {
    var back = world.wires.path(to, from);
    return world.time.nowNanos() + LEASE_NANOS + back.delayNanos + back.extraNanos;
  }

  /** Two listed machines have no link while a raised number has yet to reach them both. */
  private boolean areAtOdds(Machine one, Machine other) {
    if (!one.isUp() || !other.isUp() || one.isOld || other.isOld) return false;
    if (isInPresentLife(one.process) && isInPresentLife(other.process)) return false;
    return one.process.shuns(other.process) || other.process.shuns(one.process);
  }

  private boolean isInPresentLife(Instance process) {
    return process.topology.lives().equals(world.topology.lives())
        && process.life() == world.topology.life(process.host.region)
        && process.replica.fence().shown().isConfirmed();
  }

  private static boolean isFull(SharedCap cap) {
    return cap != null && cap.wasFullWithin(SURVEY_NANOS);
  }

  private static boolean isDamaged(Instance process) {
    return process.lanes.stream().anyMatch(lane -> lane.log().damagedPosition().isPresent());
  }
}
