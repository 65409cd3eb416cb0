package lantern.disk;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import lantern.cluster.LaneId;
import lantern.cluster.Region;
import lantern.log.Room;

/**
 * All the lanes on one volume, and the four kinds of round that serve them. It has no threads: the
 * disk gives each kind its own, so that none waits behind another, and tests call them by hand.
 */
final class Store {
  /** Pulses alone are written on every so many rounds. */
  private static final int ROUNDS_PER_SWEEP = 10;

  /** A round that writes this much is followed by the next at once. */
  private static final int BUSY_ROUND_BYTES = 2 << 20;

  private static final String REVERTED = "its wall clock leapt, as when a machine is reverted";

  /** Ways to say that a thread has work. */
  record Wakes(Runnable core, Runnable journal, Runnable keeper, Runnable loader) {}

  private final Volume volume;
  private final Marker marker;
  private final Health health;
  private final Limits limits;
  private final Wakes wakes;
  private final Journal journal;
  private final Loader loader;
  private final Space space;
  private final Budget homeBudget;
  private final Budget remoteBudget;
  private final Map<LaneId, StoredLane> lanes = new LinkedHashMap<>();
  private final List<StoredLane> homeLanes = new ArrayList<>();
  private final List<StoredLane> remoteLanes = new ArrayList<>();
  private final Queue<SegmentName> retired = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean hasProgressed = new AtomicBoolean();
  private final AtomicBoolean hasCheckpointed = new AtomicBoolean();
  private long writerRounds;

  /** The journal syncs nothing until the core has acted on this. */
  private volatile boolean isReverted;

  /**
   * @param ids with the home's lanes in the order of their numbers
   */
  Store(
      Volume volume,
      Marker marker,
      Health health,
      Limits limits,
      Wakes wakes,
      RandomGenerator random,
      Region home,
      List<LaneId> ids)
      throws IOException {
    this.volume = volume;
    this.marker = marker;
    this.health = health;
    this.limits = limits;
    this.wakes = wakes;
    journal = new Journal(volume, marker, random, 2 * limits.checkpointBytes());
    loader = new Loader(limits.loadedBytes(), wakes.loader);
    space = new Space(volume, health, limits.reserveBytes());
    homeBudget = new Budget(limits);
    remoteBudget = new Budget(limits);
    health.attempt("measure the free space", space::check);
    health.attempt("write the journal", journal::settle);
    recover(home, ids);
    if (marker.noticesRevert()) suspect(REVERTED);
    else if (marker.token() != Marker.NO_TOKEN && !journal.isProven()) {
      suspect("its journal lacks what was last synced");
    }
    syncJournal();
  }

  StoredLane lane(LaneId id) {
    return Objects.requireNonNull(lanes.get(id));
  }

  Room room() {
    return space.room();
  }

  DiskReport report() {
    long usedBytes = lanes.values().stream().mapToLong(lane -> lane.archive().usedBytes()).sum();
    return health.report(usedBytes + journal.usedBytes(), space.freeBytes());
  }

  /** The home's lanes may lack entries that they acknowledged, so they must join again. */
  void suspect(String reason) {
    if (homeLanes.stream().anyMatch(lane -> lane.last().position() > 0)) {
      Health.LOG.log(WARNING, "This replica must catch up before it votes: {0}", reason);
    }
    for (StoredLane lane : homeLanes) lane.store(lane.ballot().suspect());
  }

  boolean areBallotsSynced() {
    return homeLanes.stream().allMatch(StoredLane::isBallotSynced);
  }

  /** The core's round. */
  void flush() {
    if (isReverted) {
      suspect(REVERTED);
      isReverted = false;
    }
    for (StoredLane lane : homeLanes) {
      if (lane.isChanged()) {
        wakes.journal.run();
        break;
      }
    }
    if (!hasProgressed.get() || !hasProgressed.getAndSet(false)) return;
    boolean wasSpent = isBudgetSpent();
    homeBudget.settle(homeLanes);
    remoteBudget.settle(remoteLanes);
    if (wasSpent && !isBudgetSpent()) wakes.core.run();
  }

  /** The journal's round: one fsync for all that the home's lanes changed. False if it failed. */
  boolean syncJournal() {
    if (hasCheckpointed.getAndSet(false)) journal.endLap();
    return health.attempt(
        "write the journal",
        () -> {
          if (marker.noticesRevert()) isReverted = true;
          if (isReverted || journal.sync(homeLanes)) wakes.core.run();
        });
  }

  /** The writer's round, which never syncs. Returns whether the next should follow at once. */
  boolean write() {
    Room before = room();
    if (writerRounds % 2 == 0) health.attempt("measure the free space", space::check);
    long bytes = write(writerRounds++ % ROUNDS_PER_SWEEP == 0 || health.isFailing());
    loader.age();
    if (room() != before) wakes.core.run();
    return bytes >= BUSY_ROUND_BYTES;
  }

  /** Writes all that can be written, as before a stop. */
  void drain() {
    syncJournal();
    write(true);
  }

  /** The keeper's round: the slow work of deleting, mending and syncing segments. */
  boolean keep() {
    // A seal vouches for all older files, so those that were given up unsynced must be gone first.
    return health.attempt("delete old segments", this::deleteRetired)
        && health.attempt("repair segments", this::mend)
        && health.attempt("sync segments", this::secure);
  }

  /** The loader's round. Returns whether the next should follow at once. */
  boolean load() {
    boolean hasNews = loader.load();
    if (hasNews) wakes.core.run();
    return hasNews;
  }

  private void recover(Region home, List<LaneId> ids) throws IOException {
    Map<String, List<SegmentName>> files =
        SegmentScan.list(volume).stream().collect(groupingBy(SegmentName::lane));
    Map<Integer, LaneChange> journaled = journal.takeFound();
    for (LaneId id : ids) {
      boolean isHome = id.home().equals(home);
      var shelf = new Archive.Shelf(volume, health, limits, SegmentName.of(id), isHome);
      FoundLane found =
          FoundLane.of(
              shelf,
              files.getOrDefault(shelf.lane(), List.of()),
              Optional.ofNullable(isHome ? journaled.get(id.number()) : null),
              journal.isProven());
      var helpers =
          new StoredLane.Helpers(isHome ? homeBudget : remoteBudget, loader, wakes.keeper);
      var lane = new StoredLane(id.number(), isHome, helpers, found);
      lanes.put(id, lane);
      (isHome ? homeLanes : remoteLanes).add(lane);
    }
  }

  private long write(boolean evenPulses) {
    long[] bytes = {0};
    health.attempt(
        "write segments", () -> forEachLane(it -> bytes[0] += it.write(evenPulses, retired)));
    if (!retired.isEmpty() || needsCheckpoint()) wakes.keeper.run();
    noteProgress();
    return bytes[0];
  }

  private void deleteRetired() throws IOException {
    for (StoredLane lane : lanes.values()) lane.retire(retired);
    for (SegmentName name = retired.peek(); name != null; name = retired.peek()) {
      Segment.delete(volume, name);

      retired.remove();
    }
  }

  private void mend() throws IOException {
    forEachLane(
        lane -> {
          if (lane.mend()) wakes.core.run();
        });
  }

  private void secure() throws IOException {
    if (needsCheckpoint()) {
      for (StoredLane lane : homeLanes) lane.secure();
      hasCheckpointed.set(true);
      noteProgress();
    }
    forEachLane(
        lane -> {
          if (lane.archive().needsSync()) lane.secure();
        });
  }

  private boolean needsCheckpoint() {
    long bytes = 0;
    for (StoredLane lane : homeLanes) bytes += lane.unsecuredBytes();
    return bytes >= limits.checkpointBytes();
  }

  private void noteProgress() {
    hasProgressed.set(true);
    if (isBudgetSpent()) wakes.core.run();
  }

  private boolean isBudgetSpent() {
    return homeBudget.isSpent() || remoteBudget.isSpent();
  }

  private interface LaneWork {
    void run(StoredLane lane) throws IOException;
  }

  /** One lane's failure must not keep the others from giving space back. */
  private void forEachLane(LaneWork work) throws IOException {
    IOException failure = null;
    for (StoredLane lane : lanes.values()) {
      try {
        work.run(lane);
      } catch (IOException each) {
        failure = each;
      }
    }
    if (failure != null) throw failure;
  }
}
