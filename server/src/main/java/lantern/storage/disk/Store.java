package lantern.storage.disk;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import lantern.base.cluster.CopyOnWriteMap;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.log.Entry;
import lantern.base.log.Room;
import lantern.base.log.Scratch;

/**
 * All the lanes on one volume, and the six kinds of round that serve them. It has no threads: the
 * disk gives each kind its own, so that none waits behind another, and tests call them by hand.
 */
final class Store {
  /** No-op entries alone are written on every so many rounds. */
  private static final int ROUNDS_PER_SWEEP = 10;

  /** A round that writes this much is followed by the next at once. */
  private static final int BUSY_ROUND_BYTES = 2 << 20;

  private static final String REVERTED = "its clock leapt, as when a machine is reverted";

  /** Ways to say that a thread has work. */
  record Wakes(
      Runnable core,
      Runnable wal,
      Runnable homeMaintainer,
      Runnable remoteMaintainer,
      Runnable eraser,
      Runnable loader) {}

  private final Volume volume;
  private final Marker marker;
  private final RollbackGuard rollbackGuard;
  private final DiskHealth health;
  private final DiskLimits limits;
  private final Wakes wakes;
  private final Predicate<Entry> mendsLostFiles;
  private final WriteAheadLog wal;
  private final Loader loader;
  private final FreeSpace space;
  private final MemoryBudget homeBudget;
  private final MemoryBudget remoteBudget;
  private final Map<LaneId, DiskLog> lanes = new CopyOnWriteMap<>();
  private final List<DiskLog> homeLanes = new ArrayList<>();
  private final List<DiskLog> remoteLanes = new CopyOnWriteArrayList<>();
  private final Eraser eraser;
  private final Maintainer homeMaintainer;
  private final Maintainer remoteMaintainer;
  private final AtomicBoolean hasProgressed = new AtomicBoolean();
  private final AtomicBoolean hasCheckpointed = new AtomicBoolean();
  private final List<SegmentName> unlisted = new ArrayList<>();
  private final List<SegmentName> retired = new ArrayList<>();
  private long writerRounds;

  /** Set from time to time, so that a quiet home's events leave the write-ahead log too. */
  private volatile boolean isCheckpointOwed;

  /** With no room and no reserve since it was opened, the write-ahead log keeps none to spare. */
  private boolean isWalLean = true;

  /** The write-ahead log syncs nothing until the core has acted on this. */
  private volatile boolean isReverted;

  /**
   * @param ids with the home's lanes in the order of their numbers
   * @param isCopy see {@link Origin#isCopy}
   * @param mendsLostFiles see {@link OtherCopies#mendsLostFiles}
   */
  Store(
      Volume volume,
      Marker marker,
      RollbackGuard rollbackGuard,
      DiskHealth health,
      DiskLimits limits,
      Wakes wakes,
      RandomGenerator random,
      Region home,
      List<LaneId> ids,
      boolean isCopy,
      Predicate<Entry> mendsLostFiles)
      throws IOException {
    this.mendsLostFiles = mendsLostFiles;
    this.volume = volume;
    this.marker = marker;
    this.rollbackGuard = rollbackGuard;
    this.health = health;
    this.limits = limits;
    this.wakes = wakes;
    wal = new WriteAheadLog(volume, marker, random, 2 * limits.checkpointBytes());
    loader = new Loader(limits.loadedBytes(), wakes.loader);
    space = new FreeSpace(volume, health, limits.reserveBytes());
    homeBudget = new MemoryBudget(limits);
    remoteBudget = new MemoryBudget(limits);
    eraser = new Eraser(volume, wakes.eraser);
    var helpers = new Maintainer.Helpers(health, space, eraser, wakes.core);
    homeMaintainer = new Maintainer("the home's", homeLanes, helpers, this::checkpointIfDue);
    remoteMaintainer = new Maintainer("other homes'", remoteLanes, helpers, () -> {});
    health.attempt("measure the free space", space::check);
    health.attempt("write the write-ahead log", wal::settle);
    unlisted.addAll(SegmentScan.list(volume));
    recover(home, ids, wal.takeFound(), isCopy);
    if (marker.noticesRevert()) suspect(REVERTED);
    else if (wal.hasGoneBack() || isShortOfRollbackGuard()) {
      suspect("its write-ahead log lacks what was last synced");
    }
    // Otherwise a snapshot of the volume that this one has replaced would seem to be ahead of it.
    wal.startBeyond(rollbackGuard.furthestDistance());
    syncWal();
  }

  DiskLog lane(LaneId id) {
    return Objects.requireNonNull(lanes.get(id));
  }

  Room room() {
    return space.room();
  }

  void lendTo(Scratch scratch) {
    space.lendTo(scratch);
  }

  boolean isHalfFull() {
    return space.isHalfFull(usedBytes());
  }

  DiskReport report() {
    return health.report(usedBytes(), space.freeBytes(), rollbackGuard.state());
  }

  private long usedBytes() {
    return lanes.values().stream().mapToLong(it -> it.onDisk().usedBytes()).sum() + wal.usedBytes();
  }

  /** Before the core learns of a sync, so that a kill leaves no acknowledged entry out. */
  private void advanceRollbackGuard() {
    homeLanes.forEach(lane -> lane.advance(rollbackGuard, wal.distance()));
    rollbackGuard.awaitWrite();
  }

  private boolean isShortOfRollbackGuard() {
    return homeLanes.stream().anyMatch(lane -> lane.isShortOf(rollbackGuard, wal.distance()));
  }

  /** The home's lanes may lack entries that they acknowledged, so they must join again. */
  private void suspect(String reason) {
    if (homeLanes.stream().anyMatch(lane -> lane.last().position() > 0)) {
      DiskHealth.LOG.log(WARNING, "This replica must catch up before it votes: {0}", reason);
    }
    for (DiskLog lane : homeLanes) lane.store(lane.hardState().suspect());
  }

  /**
   * The signs of a copy must stay until the write-ahead log has recorded the verdict. They must be
   * gone before the replica votes, or its next start would take a sound folder for a copy again.
   */
  void suspectAsCopy(DiskHealth.Attempt removeSigns) {
    suspect("its folder is a copy");
    wal.beforeReporting(removeSigns);
    syncWal();
  }

  boolean areHardStatesSynced() {
    return homeLanes.stream().allMatch(DiskLog::isHardStateSynced);
  }

  /** The core's round. */
  void flush() {
    if (isReverted) {
      suspect(REVERTED);
      isReverted = false;
    }
    for (DiskLog lane : homeLanes) {
      if (lane.isChanged()) {
        wakes.wal.run();
        break;
      }
    }
    if (!hasProgressed.get() || !hasProgressed.getAndSet(false)) return;
    boolean wasSpent = isBudgetSpent();
    homeBudget.settle(homeLanes);
    remoteBudget.settle(remoteLanes);
    if (wasSpent && !isBudgetSpent()) wakes.core.run();
  }

  /**
   * The write-ahead log's round: one fsync for all that the home's lanes changed. False if it
   * failed.
   */
  boolean syncWal() {
    if (hasCheckpointed.getAndSet(false)) wal.rotateSoon();
    boolean hasWorked =
        health.attempt(
            "write the write-ahead log",
            () -> {
              if (marker.noticesRevert()) isReverted = true;
              if (isReverted) {
                wakes.core.run();
              } else if (wal.sync(homeLanes, this::advanceRollbackGuard)) {
                wakes.core.run();
              }
            });
    shrinkWalIfDue(hasWorked);
    return hasWorked;
  }

  /**
   * The write-ahead log's files work in place even if another program fills the disk, so they are
   * given up only when they are of no use, or when nothing else has room to give. Even in the first
   * case they keep room to record a trim, since no segment is deleted until they have.
   */
  private void shrinkWalIfDue(boolean hasWorked) {
    boolean isFull = !space.hasRoom(true, 0);
    isWalLean &= isFull && !space.hasAnyReserve();
    space.keepForWal(isWalLean ? wal.liveBytes() : 0);
    try {
      if (isWalLean || (isFull && !hasWorked) || (room() != Room.PLENTY && wal.isSwollen()))
        wal.shrink(isWalLean ? 0 : limits.reserveBytes() / 16);
    } catch (IOException failure) {
      // The next sync meets the same error, and reports it.
    }
  }

  private boolean hasRoom(boolean isHome) {
    return space.hasRoom(isHome, waitingBytes());
  }

  /** A home's entry may be in a segment and in both files of the write-ahead log at once. */
  private long waitingBytes() {
    return 3 * homeBudget.backlogBytes() + remoteBudget.backlogBytes();
  }

  /** The writer's round, which never syncs. Returns whether the next should follow at once. */
  boolean write() {
    Room before = room();
    if (writerRounds % 2 == 0) {
      health.attempt("measure the free space", space::check);
      space.limitLoan(waitingBytes());
    }
    boolean isSweep = writerRounds++ % ROUNDS_PER_SWEEP == 0;
    long bytes = write(isSweep || isBudgetSpent() || health.isFailing());
    loader.age();
    if (room() != before) wakes.core.run();
    return bytes >= BUSY_ROUND_BYTES;
  }

  /** Writes all that can be written, as before a stop. */
  void drain() {
    syncWal();
    write(true);
  }

  /** The round of the home's maintainer. False if it failed. */
  boolean maintainHome() {
    return homeMaintainer.round();
  }

  /** The same for the other homes' lanes. */
  boolean maintainRemote() {
    return remoteMaintainer.round();
  }

  /** The eraser's round. False if it failed. */
  boolean erase() {
    return health.attempt("delete old segments", eraser::eraseOldest);
  }

  boolean hasMoreToErase() {
    return eraser.hasWork();
  }

  /** Has the home's maintainer sync in its next round, and so rotate the write-ahead log. */
  void checkpointSoon() {
    isCheckpointOwed = true;
  }

  /** Has the eraser delete the segments of lanes that the config file no longer lists. */
  synchronized void retireUnlisted() {
    if (unlisted.isEmpty()) return;
    var lanes = unlisted.stream().map(SegmentName::lane).distinct().toList();
    DiskHealth.LOG.log(
        INFO, "Deleting the logs of lanes that the config file no longer has: {0}", lanes);
    eraser.add(unlisted);
    retired.addAll(unlisted);
    unlisted.clear();
  }

  /** The loader's round. Returns whether the next should follow at once. */
  boolean load() {
    boolean hasNews = loader.load();
    if (hasNews) wakes.core.run();
    return hasNews;
  }

  /** Opens those of these lanes of other homes that it lacks. Any thread may wait for it. */
  synchronized void add(Region home, List<LaneId> ids, boolean isCopy) throws IOException {
    var added = ids.stream().filter(id -> !lanes.containsKey(id)).toList();
    if (added.isEmpty()) return;
    var names = added.stream().map(SegmentName::of).toList();
    if (eraser.holdsAny(retired.stream().filter(it -> names.contains(it.lane())).toList())) {
      throw new IOException("the former logs of a region that it adds are still being deleted");
    }
    recover(home, added, Map.of(), isCopy);
  }

  private void recover(
      Region home, List<LaneId> ids, Map<Integer, WalRecord> logged, boolean isCopy)
      throws IOException {
    Map<String, List<SegmentName>> files = unlisted.stream().collect(groupingBy(SegmentName::lane));
    for (LaneId id : ids) {
      boolean isHome = id.home().equals(home);
      var context =
          new Segments.Context(volume, health, limits, SegmentName.of(id), isHome, mendsLostFiles);
      RecoveredLane found =
          RecoveredLane.of(
              context,
              files.getOrDefault(context.lane(), List.of()),
              Optional.ofNullable(isHome ? logged.get(id.number()) : null),
              wal.isProven() && !rollbackGuard.isSuperseded(),
              isCopy);
      var helpers =
          new DiskLog.Helpers(
              isHome ? homeBudget : remoteBudget,
              () -> hasRoom(isHome),
              loader,
              isHome ? wakes.homeMaintainer : wakes.remoteMaintainer);
      var lane = new DiskLog(id.number(), isHome, helpers, found);
      lanes.put(id, lane);
      (isHome ? homeLanes : remoteLanes).add(lane);
      unlisted.removeIf(name -> name.lane().equals(context.lane()));
    }
  }

  private long write(boolean evenNoOps) {
    long[] bytes = {0};
    LaneWork write =
        lane -> {
          var maintainer = lane.isHome() ? homeMaintainer : remoteMaintainer;
          bytes[0] += lane.write(evenNoOps, space, maintainer.retired());
        };
    health.attempt("write segments", () -> LaneWork.onEach(lanes.values(), write));
    if (!homeMaintainer.retired().isEmpty() || needsCheckpoint()) wakes.homeMaintainer.run();
    if (!remoteMaintainer.retired().isEmpty()) wakes.remoteMaintainer.run();
    noteProgress();
    return bytes[0];
  }

  private void checkpointIfDue() throws IOException {
    if (!needsCheckpoint()) return;
    for (DiskLog lane : homeLanes) lane.syncSegments();
    isCheckpointOwed = false;
    hasCheckpointed.set(true);
    noteProgress();
  }

  private boolean needsCheckpoint() {
    long bytes = 0;
    for (DiskLog lane : homeLanes) bytes += lane.unsyncedBytes();
    // What is unsynced counts against the backlog and the room, so it must not wait for more that
    // cannot come.
    return isCheckpointOwed
        || bytes >= Math.min(limits.checkpointBytes(), limits.backlogBytes() / 2)
        || (bytes > 0 && !hasRoom(true) && space.hasRoom(true, 0));
  }

  private void noteProgress() {
    hasProgressed.set(true);
    if (isBudgetSpent()) wakes.core.run();
  }

  private boolean isBudgetSpent() {
    return homeBudget.isSpent() || remoteBudget.isSpent();
  }
}
