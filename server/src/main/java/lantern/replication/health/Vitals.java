package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import lantern.base.log.Lane;

/** Measures this replica's own {@link Waits}. It judges nothing but a disk that hangs. */
final class Vitals {
  /** A longer pause counts as this long, so that it is soon forgotten once it is over. */
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(500);

  private static final long CALM_NANOS = MILLISECONDS.toNanos(5);
  private static final long SLOW_SYNC_NANOS = MILLISECONDS.toNanos(200);
  private static final long HUNG_NANOS = MILLISECONDS.toNanos(1500);
  private static final long STAYS_HUNG_NANOS = SECONDS.toNanos(2);

  /** A slow disk is not hung while it may be doing fsyncs that no log shows, as in a rotation. */
  private static final int HUNG_SYNCS = 3;

  /** A lane's lag falls by more than this only while it clears a backlog. */
  private static final long GAIN_NANOS = MILLISECONDS.toNanos(200);

  private final List<Lane> lanes;

  /** For its column's lanes, of each home that is spread over columns. */
  private final boolean hasColumns;

  private final Map<Lane, String> columnKeys = new HashMap<>();

  private final List<Lane> homeLanes;
  private List<Lane> watched = List.of();
  private WorkerWatch workerWatch;
  private DiskWatch diskWatch;
  private final WaitMeter processor = new WaitMeter();
  private final WaitMeter disk = new WaitMeter();
  private final Map<String, WaitMeter> meanLags = new LinkedHashMap<>();
  private final Map<String, Long> lagNanos = new LinkedHashMap<>();
  private final Map<Lane, WaitMeter> peakLags = new HashMap<>();
  private final Set<String> gainsOn = new HashSet<>();
  private Supplier<OptionalLong> viewers = OptionalLong::empty;
  private long workersStillNanos;
  private long turnedAtNanos;
  private long tickedAtNanos;
  private long lagsAtNanos;
  private long hungUntilNanos;
  private boolean isSampleDue;

  Vitals(List<Lane> homeLanes, List<Lane> lanes, boolean hasColumns, long nowNanos) {
    this.hasColumns = hasColumns;
    this.lanes = lanes;
    this.homeLanes = homeLanes;
    this.turnedAtNanos = nowNanos;
    this.tickedAtNanos = nowNanos;
    this.lagsAtNanos = nowNanos;
    this.hungUntilNanos = nowNanos;
    watchLanes();
  }

  /** Call it whenever the list of lanes may have changed. */
  void relist() {
    if (!watched.equals(lanes)) watchLanes();
  }

  private void watchLanes() {
    watched = List.copyOf(lanes);
    columnKeys.clear();
    peakLags.keySet().retainAll(lanes);
    for (var ofHome : lanes.stream().collect(groupingBy(lane -> lane.id().home())).values()) {
      var own = ofHome.stream().filter(lane -> lane.keeping() == Lane.Keeping.OWN).toList();
      if (hasColumns && !homeLanes.containsAll(ofHome))
        own.forEach(lane -> columnKeys.put(lane, Waits.columnKey(own.getFirst().id())));
    }
    workerWatch = new WorkerWatch(watched);
    diskWatch = new DiskWatch(homeLanes, watched);
  }

  /**
   * Call it first in every turn.
   *
   * @param dueAtNanos when a timer should have brought this turn, at the latest
   */
  void turned(long dueAtNanos, long nowNanos) {
    long gapNanos = Math.min(nowNanos - turnedAtNanos, LONGEST_GAP_NANOS);
    long lateNanos = Math.clamp(nowNanos - dueAtNanos, 0, gapNanos);
    // Whatever the workers have now was handed to them in an earlier turn, and has waited since.
    if (isSampleDue) isSampleDue = !workerWatch.sample();
    long workersNanos = workerWatch.waitNanos(gapNanos);
    processor.noteAge(Math.max(lateNanos, workersNanos), gapNanos);
    // While the process stood still, its workers did too.
    long watchedNanos = Math.min(gapNanos, Pauses.USUAL_GAP_NANOS);
    workersStillNanos = workerWatch.isAwaiting() ? workersStillNanos + watchedNanos : 0;
    turnedAtNanos = nowNanos;
  }

  void watchViewers(Supplier<OptionalLong> servedAsOfNanos) {
    viewers = servedAsOfNanos;
  }

  void tick(long nowNanos) {
    // While the process stood still, the disk's threads did too.
    long elapsedNanos = Math.min(nowNanos - tickedAtNanos, Pauses.USUAL_GAP_NANOS);
    disk.note(diskWatch.waitNanos(elapsedNanos), elapsedNanos);
    long hungNanos =
        Math.clamp(HUNG_SYNCS * diskWatch.lastSyncNanos(), HUNG_NANOS, HUNG_SYNCS * HUNG_NANOS);
    if (diskWatch.stillNanos() > hungNanos) hungUntilNanos = nowNanos + STAYS_HUNG_NANOS;
    tickedAtNanos = nowNanos;
    isSampleDue = true;
  }

  void measureLags(long nowNanos) {
    lagNanos.clear();
    gainsOn.clear();
    for (var lane : lanes) {
      var asOfNanos = lane.asOfNanos();
      long nanos =
          asOfNanos.isEmpty() ? Waits.UNKNOWN : Math.max(0, nowNanos - asOfNanos.getAsLong());
      lagNanos.merge(lane.id().home().name(), nanos, Math::max);
      if (asOfNanos.isPresent() && gains(lane, nanos, nowNanos))
        gainsOn.add(lane.id().home().name());
      if (columnKeys.get(lane) instanceof String key) lagNanos.merge(key, nanos, Math::max);
    }
    lagNanos.values().removeIf(nanos -> nanos == Waits.UNKNOWN);
    viewers.get().ifPresent(asOf -> lagNanos.put(Waits.VIEWERS, Math.max(0, nowNanos - asOf)));
    meanLags.keySet().retainAll(lagNanos.keySet());
    lagNanos.forEach(
        (home, nanos) ->
            meanLags
                .computeIfAbsent(home, _ -> new WaitMeter())
                .note(nanos, nowNanos - lagsAtNanos));
    lagsAtNanos = nowNanos;
  }

  private boolean gains(Lane lane, long lagNanos, long nowNanos) {
    var peak = peakLags.computeIfAbsent(lane, _ -> new WaitMeter());
    peak.notePeak(lagNanos, nowNanos - lagsAtNanos);
    return lagNanos < peak.nanos() - GAIN_NANOS;
  }

  boolean isCalm() {
    return Math.max(processor.nanos(), disk.nanos()) < CALM_NANOS;
  }

  boolean isDiskHung() {
    return tickedAtNanos < hungUntilNanos;
  }

  /** Rounded up, so that it is seldom news, and never on a quick disk. */
  long diskStillNanos() {
    long stillNanos = diskWatch.stillNanos();
    return stillNanos > HUNG_NANOS
        ? Waits.UNKNOWN
        : (stillNanos / SLOW_SYNC_NANOS + 1) * SLOW_SYNC_NANOS;
  }

  /** To judge this replica by. Its lags are the latest, so that a catch-up shows at once. */
  HostJudge.OwnFigures own(boolean isServing, Allotment allotment) {
    var waits = isServing ? new Waits(processor.nanos(), disk.nanos(), lagNanos) : Waits.NONE;
    var given = isServing ? allotment : Allotment.UNTOLD;
    return new HostJudge.OwnFigures(waits, given, gainsOn, isDiskHung(), workersStillNanos);
  }

  /** For the neighbours. A disk that hangs sets no standard for theirs. */
  Waits toTell() {
    var means = new LinkedHashMap<String, Long>();
    meanLags.forEach((home, meter) -> means.put(home, meter.nanos()));
    // The average rises and falls with each slow fsync, and its trough is no standard either.
    long syncNanos = diskWatch.lastSyncNanos();
    long diskNanos = Math.max(disk.nanos(), syncNanos > SLOW_SYNC_NANOS ? syncNanos : 0);
    return new Waits(processor.nanos(), isDiskHung() ? 0 : diskNanos, means);
  }
}
