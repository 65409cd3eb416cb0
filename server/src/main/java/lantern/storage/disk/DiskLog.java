package lantern.storage.disk;

import static lantern.base.cluster.Invariants.check;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import lantern.base.log.Entry;
import lantern.base.log.HardState;
import lantern.base.log.LaneLog;
import lantern.base.topic.Epoch;

/**
 * A lane's log. The core changes only its memory, and the disk threads come and fetch what their
 * files lack. An entry stays in memory until it is in a segment and, in the home, synced there.
 *
 * <p>The lock is never held across I/O, so the core never waits for a disk.
 */
final class DiskLog implements LaneLog {
  /** By the lane's clock. Long enough for leaders and relays to stream without reading files. */
  private static final long RECENT_MILLIS = 2_000;

  private static final int WRITE_MAX_BYTES = 512 << 10;

  /** What a lane needs from its store. */
  record Helpers(
      MemoryBudget budget, BooleanSupplier hasRoom, Loader loader, Runnable wakeMaintainer) {}

  private final int number;
  private final boolean isHome;
  private final Helpers helpers;
  private final Tail tail = new Tail();
  private final WalProgress wal = new WalProgress();
  private final NavigableMap<Long, Entry> configurations = new TreeMap<>();
  private final List<Segments> dropped = new ArrayList<>();
  private Segments onDisk;
  private long firstPosition;
  private long committedThrough;
  private HardState hardState;
  private List<Entry> repairs = List.of();
  private volatile boolean isChanged = true;
  private Map<Epoch, Long> epochEnds = Map.of();

  /** The last entry when the rollback guard was last advanced. */
  private Entry guarded = Entry.NONE;

  DiskLog(int number, boolean isHome, Helpers helpers, RecoveredLane found) {
    this.number = number;
    this.isHome = isHome;
    this.helpers = helpers;
    onDisk = found.onDisk();
    firstPosition = found.firstPosition();
    onDisk.holdFrom(firstPosition);
    committedThrough = found.committedThrough();
    hardState = found.hardState();
    found.configurations().forEach(this::addIfConfiguration);
    found.tail().forEach(this::add);
  }

  @Override
  public synchronized long firstPosition() {
    return firstPosition;
  }

  @Override
  public synchronized Entry last() {
    return tail.last();
  }

  @Override
  public synchronized long committedThrough() {
    return committedThrough;
  }

  @Override
  public synchronized long syncedThrough() {
    return wal.syncedThrough();
  }

  @Override
  public synchronized Optional<Entry> recent(long position) {
    // Callers walk on from what they find, so position 0 is here only while position 1 is.
    if (position == 0 && firstPosition == 1 && tail.firstPosition() == 1) {
      return Optional.of(Entry.NONE);
    }
    return position < firstPosition ? Optional.empty() : tail.at(position);
  }

  @Override
  public synchronized Read read(long fromPosition, int maxBytes) {
    return readMemory(fromPosition, maxBytes)
        .or(() -> helpers.loader.read(onDisk, fromPosition, maxBytes).map(Read.Entries::new))
        .orElseGet(Read.Pending::new);
  }

  /** As {@link #read}, but waits for the disk, so it is not for the core. */
  Read readWaiting(long fromPosition, int maxBytes) {
    while (true) {
      Segments source;
      synchronized (this) {
        Optional<Read> answer = readMemory(fromPosition, maxBytes);
        if (answer.isPresent()) return answer.get();
        source = onDisk;
      }
      List<Entry> entries = source.read(fromPosition, maxBytes);
      synchronized (this) {
        if (source != onDisk || fromPosition < firstPosition) continue;
        return entries.isEmpty() ? new Read.Pending() : new Read.Entries(entries);
      }
    }
  }

  /** See {@link LaneReader#readMemory}. */
  synchronized List<Entry> inMemory(long fromPosition, int maxBytes) {
    var read = readMemory(fromPosition, maxBytes).orElse(null);
    return read instanceof Read.Entries(var entries) ? entries : List.of();
  }

  /** See {@link EntryParts#readPart}. */
  boolean readPart(long position, int offset, ByteBuffer into) {
    Segments source;
    synchronized (this) {
      if (position < firstPosition || position > committedThrough) return false;
      Optional<Entry> held = tail.at(position);
      if (held.isPresent()) {
        if (into.remaining() > held.get().sizeBytes() - offset) return false;
        into.put(held.get().bytes(), offset, into.remaining());
        return true;
      }
      source = onDisk;
    }
    return source.readPart(position, offset, into);
  }

  @Override
  public synchronized Optional<Entry> configurationAt(long position) {
    return Optional.ofNullable(configurations.floorEntry(position)).map(Map.Entry::getValue);
  }

  @Override
  public synchronized long reachedAsOf(long clockMillis) {
    return tail.at(tail.positionAsOf(clockMillis))
        .map(Entry::reachedThrough)
        .orElseGet(() -> onDisk.reachedAsOf(clockMillis));
  }

  @Override
  public boolean canAppend() {
    return !helpers.budget.isSpent();
  }

  @Override
  public boolean hasRoom() {
    return helpers.hasRoom.getAsBoolean();
  }

  @Override
  public synchronized void append(Entry entry) {
    check(entry.follows(tail.last()), "an entry follows the last");
    add(entry);
    helpers.budget.spend(Tail.weight(entry));
  }

  @Override
  public synchronized void truncateAfter(long position) {
    check(position >= committedThrough, "committed entries stay");
    if (position < tail.last().position()) dropAfter(position);
  }

  @Override
  public synchronized void commit(long throughPosition) {
    check(throughPosition <= tail.last().position(), "only stored entries commit");
    committedThrough = Math.max(committedThrough, throughPosition);
  }

  @Override
  public synchronized void trimBefore(long position) {
    check(position <= committedThrough, "the committed entry stays");
    if (position <= firstPosition) return;
    firstPosition = position;
    onDisk.holdFrom(position);
    isChanged = true;
  }

  @Override
  public synchronized void clear() {
    startGeneration(1);
  }

  @Override
  public synchronized void startAt(Entry first, Entry configuration) {
    check(tail.last().position() == 0, "only an empty log starts anew");
    startGeneration(first.position());
    addIfConfiguration(configuration);
    add(first);
    committedThrough = first.position();
  }

  @Override
  public synchronized HardState hardState() {
    return hardState;
  }

  @Override
  public synchronized void store(HardState hardState) {
    this.hardState = hardState;
    wal.dropHardState();
    isChanged = true;
  }

  @Override
  public synchronized boolean isHardStateSynced() {
    return wal.isHardStateSynced();
  }

  @Override
  public synchronized long cutShortOf() {
    return onDisk.cutShortOf();
  }

  @Override
  public synchronized long afterGap() {
    return configurationAt(Long.MAX_VALUE).map(onDisk::afterGap).orElse(0L);
  }

  @Override
  public synchronized OptionalLong damagedPosition() {
    return onDisk.damagedPosition();
  }

  @Override
  public boolean isUnread(long position) {
    return onDisk().isUnread(position);
  }

  @Override
  public boolean isBeyondRepair() {
    return onDisk().isBeyondRepair();
  }

  @Override
  public synchronized void repair(Epoch history, List<Entry> entries) {
    if (tail.at(committedThrough).filter(it -> it.epoch().equals(history)).isEmpty()) return;
    repairs = List.copyOf(entries);
    helpers.wakeMaintainer.run();
  }

  /** Lets go of old entries that the segments hold. Returns the weight of what is left. */
  synchronized long evict(long maxWeight) {
    long recentFrom = tail.positionAsOf(tail.last().clockMillis() - RECENT_MILLIS);
    long wantedFrom = Math.max(recentFrom, tail.positionWithin(maxWeight));
    tail.dropBefore(Math.min(wantedFrom, pinnedFrom()));
    return tail.weight(0, tail.last().position());
  }

  /**
   * The weight of what waits for the disk. Entries that wait only to commit are left out: it may
   * take a new entry to commit them.
   */
  synchronized long backlogBytes() {
    long syncingFrom = Math.max(committedThrough, syncedThrough()) + 1;
    return tail.weight(safeThrough() + 1, committedThrough)
        + (isHome ? tail.weight(syncingFrom, tail.last().position()) : 0);
  }

  /** The weight of what is in segments, but still needs the write-ahead log. */
  synchronized long unsyncedBytes() {
    return tail.weight(onDisk.durableThrough() + 1, onDisk.writtenThrough());
  }

  synchronized Segments onDisk() {
    return onDisk;
  }

  boolean isHome() {
    return isHome;
  }

  boolean isChanged() {
    return isChanged;
  }

  /**
   * For the write-ahead log: what changed since it last asked or, at a rotation, all it must hold.
   */
  synchronized Optional<WalRecord> takeRecord(boolean rotates) {
    if (!rotates && !isChanged) return Optional.empty();
    boolean standsAlone = rotates || !wal.hasTaken(onDisk.generation());
    long from = standsAlone ? pinnedFrom() : wal.takenThrough() + 1;
    // Segments are deleted only after this record, so it must not need room for what is trimmed.
    if (standsAlone && !hasRoom()) from = Math.max(from, firstPosition);
    var change =
        new WalRecord(
            number,
            onDisk.generation(),
            hardState,
            firstPosition,
            committedThrough,
            from,
            standsAlone ? List.copyOf(configurations.headMap(from).values()) : List.of(),
            tail.slice(from, tail.last().position(), Integer.MAX_VALUE));
    wal.take(change);
    isChanged = false;
    return Optional.of(change);
  }

  synchronized void synced(WalRecord change) {
    wal.sync(change);
  }

  /** A suspect log acknowledges nothing, and must not lower the reading that it is short of. */
  synchronized void advance(RollbackGuard rollbackGuard, long walDistance) {
    var reading = new RollbackGuard.Reading(wal.takenThrough(), hardState.term(), walDistance);
    if (reading.position() == 0 || hardState.isSuspect()) return;
    epochEnds.forEach(
        (epoch, end) -> {
          if (end < reading.position()) rollbackGuard.end(historyOf(epoch), end, reading);
        });
    // This folder may have held more of its last epoch than the next one started from.
    if (guarded.position() > 0 && !guarded.epoch().equals(tail.last().epoch()))
      rollbackGuard.end(historyOf(guarded.epoch()), guarded.position(), reading);
    guarded = tail.last();
    rollbackGuard.set(historyOf(guarded.epoch()), reading);
  }

  @Override
  public synchronized void noteEpochEnds(Map<Epoch, Long> lastPositions) {
    epochEnds = lastPositions;
  }

  /** Whether it lacks entries that it once held, and does not know that yet. */
  synchronized boolean isShortOf(RollbackGuard rollbackGuard, long walDistance) {
    var reading = new RollbackGuard.Reading(tail.last().position(), hardState.term(), walDistance);
    return !hardState.isSuspect()
        && reading.isBehind(rollbackGuard.reading(historyOf(tail.last().epoch())));
  }

  private RollbackGuard.History historyOf(Epoch epoch) {
    return new RollbackGuard.History(number, epoch);
  }

  /**
   * For the writer: brings the segments up to date, and returns the bytes written. In the home they
   * follow the write-ahead log and never run ahead of it, which keeps all changes in order.
   *
   * @param evenNoOps whether a write is worth making for no-op entries alone
   */
  long write(boolean evenNoOps, FreeSpace space, Queue<SegmentName> retired) throws IOException {
    Segments target;
    long first;
    long through;
    List<Segments> old;
    synchronized (this) {
      if (isHome && !wal.hasSynced(onDisk.generation())) return 0;
      target = onDisk;
      first = isHome ? wal.syncedFirst() : firstPosition;
      through = isHome ? Math.min(committedThrough, syncedThrough()) : committedThrough;
      old = List.copyOf(dropped);
      dropped.clear();
    }
    old.forEach(each -> each.retireAll(retired));

    long bytes = 0;
    while (target.writtenThrough() < through) {
      List<Entry> entries;
      List<Entry> configurationBefore;
      synchronized (this) {
        if (target != onDisk) break;
        entries = tail.slice(target.writtenThrough() + 1, through, WRITE_MAX_BYTES);
        configurationBefore = configurationAt(target.writtenThrough()).stream().toList();
      }
      boolean isIdle = entries.stream().allMatch(entry -> entry.kind() == Entry.Kind.NO_OP);
      if (isIdle && !evenNoOps && entries.getLast().position() == through) break;
      space.spend(Envelope.sizeBytes(entries));
      target.append(entries, configurationBefore);
      bytes += Envelope.sizeBytes(entries);
    }
    forgetConfigurations(target, Math.min(first, target.writtenThrough()));
    return bytes;
  }

  /** For the maintainer: see {@link Segments#retireBefore}. */
  List<SegmentName> retire(boolean evenUnsealed, Queue<SegmentName> retired) {
    Segments target;
    long first;
    synchronized (this) {
      if (isHome && !wal.hasSynced(onDisk.generation())) return List.of();
      target = onDisk;
      first = isHome ? wal.syncedFirst() : firstPosition;
    }
    return target.retireBefore(first, evenUnsealed, retired);
  }

  /** For the maintainer: makes the segments durable. */
  void syncSegments() throws IOException {
    Segments target = onDisk();
    target.syncSegments(() -> unsynced(target));
  }

  /** For the maintainer: carries out a waiting repair. Returns whether there was one. */
  boolean applyRepair() throws IOException {
    Segments target;
    List<Entry> entries;
    synchronized (this) {
      target = onDisk;
      entries = repairs;
      repairs = List.of();
    }
    if (entries.isEmpty()) return false;
    target.repair(entries);
    return true;
  }

  private synchronized List<Entry> unsynced(Segments of) {
    if (of != onDisk) return List.of();
    return tail.slice(of.durableThrough() + 1, of.writtenThrough(), Integer.MAX_VALUE);
  }

  private synchronized void forgetConfigurations(Segments of, long beforePosition) {
    Long inForce = configurations.floorKey(beforePosition);
    if (of == onDisk && inForce != null) configurations.headMap(inForce).clear();
  }

  private Optional<Read> readMemory(long fromPosition, int maxBytes) {
    if (fromPosition < firstPosition) return Optional.of(new Read.Trimmed());
    if (fromPosition < tail.firstPosition()) return Optional.empty();
    return Optional.of(new Read.Entries(tail.slice(fromPosition, committedThrough, maxBytes)));
  }

  private long safeThrough() {
    return isHome ? onDisk.durableThrough() : onDisk.writtenThrough();
  }

  private long pinnedFrom() {
    return Math.min(safeThrough() + 1, Math.max(1, committedThrough));
  }

  private void add(Entry entry) {
    tail.add(entry);
    addIfConfiguration(entry);
    isChanged = true;
  }

  private void addIfConfiguration(Entry entry) {
    if (entry.kind() == Entry.Kind.CONFIGURATION) configurations.put(entry.position(), entry);
  }

  private void dropAfter(long position) {
    tail.dropAfter(position);
    configurations.tailMap(position, false).clear();
    wal.dropAfter(position);
    isChanged = true;
  }

  private void startGeneration(long first) {
    dropAfter(0);
    dropped.add(onDisk);
    onDisk = onDisk.successor(first - 1);
    firstPosition = first;
    committedThrough = 0;
    repairs = List.of();
  }
}
