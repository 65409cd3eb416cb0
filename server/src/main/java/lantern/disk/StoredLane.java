package lantern.disk;

import static lantern.cluster.Invariants.check;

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
import lantern.log.Ballot;
import lantern.log.Entry;
import lantern.log.LaneLog;

/**
 * A lane's log. The core changes only its memory, and the disk threads come and fetch what their
 * files lack. An entry stays in memory until it is in a segment and, in the home, synced there.
 *
 * <p>The lock is never held across I/O, so the core never waits for a disk.
 */
final class StoredLane implements LaneLog {
  /** By the lane's clock. Long enough for leaders and relays to stream without reading files. */
  private static final long RECENT_MILLIS = 2_000;

  private static final int WRITE_MAX_BYTES = 512 << 10;

  /** What a lane needs from its store. */
  record Helpers(Budget budget, Loader loader, Runnable wakeKeeper) {}

  private final int number;
  private final boolean isHome;
  private final Helpers helpers;
  private final Tail tail = new Tail();
  private final SyncState journal = new SyncState();
  private final NavigableMap<Long, Entry> rosters = new TreeMap<>();
  private final List<Archive> dropped = new ArrayList<>();
  private Archive archive;
  private long firstPosition;
  private long committedThrough;
  private Ballot ballot;
  private List<Entry> repairs = List.of();
  private volatile boolean isChanged = true;

  StoredLane(int number, boolean isHome, Helpers helpers, FoundLane found) {
    this.number = number;
    this.isHome = isHome;
    this.helpers = helpers;
    archive = found.archive();
    firstPosition = found.firstPosition();
    archive.holdFrom(firstPosition);
    committedThrough = found.committedThrough();
    ballot = found.ballot();
    found.rosters().forEach(this::addIfRoster);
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
    return journal.syncedThrough();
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
        .or(() -> helpers.loader.read(archive, fromPosition, maxBytes).map(Read.Entries::new))
        .orElseGet(Read.Pending::new);
  }

  /** As {@link #read}, but waits for the disk, so it is not for the core. */
  Read readWaiting(long fromPosition, int maxBytes) {
    while (true) {
      Archive source;
      synchronized (this) {
        Optional<Read> answer = readMemory(fromPosition, maxBytes);
        if (answer.isPresent()) return answer.get();
        source = archive;
      }
      List<Entry> entries = source.read(fromPosition, maxBytes);
      synchronized (this) {
        if (source != archive || fromPosition < firstPosition) continue;
        return entries.isEmpty() ? new Read.Pending() : new Read.Entries(entries);
      }
    }
  }

  /** See {@link EntryParts#readPart}. */
  boolean readPart(long position, int offset, ByteBuffer into) {
    Archive source;
    synchronized (this) {
      if (position < firstPosition || position > committedThrough) return false;
      Optional<Entry> held = tail.at(position);
      if (held.isPresent()) {
        if (into.remaining() > held.get().sizeBytes() - offset) return false;
        into.put(held.get().bytes(), offset, into.remaining());
        return true;
      }
      source = archive;
    }
    return source.readPart(position, offset, into);
  }

  @Override
  public synchronized Optional<Entry> rosterAt(long position) {
    return Optional.ofNullable(rosters.floorEntry(position)).map(Map.Entry::getValue);
  }

  @Override
  public synchronized long reachedAsOf(long clockMillis) {
    return tail.at(tail.positionAsOf(clockMillis))
        .map(Entry::reachedThrough)
        .orElseGet(() -> archive.reachedAsOf(clockMillis));
  }

  @Override
  public boolean canAppend() {
    return !helpers.budget.isSpent();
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
    archive.holdFrom(position);
    isChanged = true;
  }

  @Override
  public synchronized void clear() {
    startGeneration(1);
  }

  @Override
  public synchronized void startAt(Entry first, Entry roster) {
    check(tail.last().position() == 0, "only an empty log starts anew");
    startGeneration(first.position());
    addIfRoster(roster);
    add(first);
    committedThrough = first.position();
  }

  @Override
  public synchronized Ballot ballot() {
    return ballot;
  }

  @Override
  public synchronized void store(Ballot ballot) {
    this.ballot = ballot;
    journal.dropBallot();
    isChanged = true;
  }

  @Override
  public synchronized boolean isBallotSynced() {
    return journal.isBallotSynced();
  }

  @Override
  public synchronized OptionalLong damagedPosition() {
    return archive.damagedPosition();
  }

  @Override
  public synchronized void repair(List<Entry> entries) {
    repairs = List.copyOf(entries);
    helpers.wakeKeeper.run();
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

  /** The weight of what is in segments, but still needs the journal. */
  synchronized long unsecuredBytes() {
    return tail.weight(archive.securedThrough() + 1, archive.writtenThrough());
  }

  synchronized Archive archive() {
    return archive;
  }

  boolean isChanged() {
    return isChanged;
  }

  /** For the journal: what changed since it last asked or, for a new lap, all that it must hold. */
  synchronized Optional<LaneChange> takeChange(boolean startsLap) {
    if (!startsLap && !isChanged) return Optional.empty();
    boolean standsAlone = startsLap || !journal.hasTaken(archive.generation());
    long from = standsAlone ? pinnedFrom() : journal.takenThrough() + 1;
    var change =
        new LaneChange(
            number,
            archive.generation(),
            ballot,
            firstPosition,
            committedThrough,
            from,
            standsAlone ? List.copyOf(rosters.headMap(from).values()) : List.of(),
            tail.slice(from, tail.last().position(), Integer.MAX_VALUE));
    journal.take(change);
    isChanged = false;
    return Optional.of(change);
  }

  synchronized void synced(LaneChange change) {
    journal.sync(change);
  }

  /**
   * For the writer: brings the segments up to date, and returns the bytes written. In the home they
   * follow the journal and never run ahead of it, which keeps all changes in order.
   *
   * @param evenPulses whether a write is worth making for pulses alone
   */
  long write(boolean evenPulses, Queue<SegmentName> retired) throws IOException {
    Archive target;
    long first;
    long through;
    List<Archive> old;
    synchronized (this) {
      if (isHome && !journal.hasSynced(archive.generation())) return 0;
      target = archive;
      first = isHome ? journal.syncedFirst() : firstPosition;
      through = isHome ? Math.min(committedThrough, syncedThrough()) : committedThrough;
      old = List.copyOf(dropped);
      dropped.clear();
    }
    old.forEach(each -> each.retireAll(retired));

    long bytes = 0;
    while (target.writtenThrough() < through) {
      List<Entry> entries;
      List<Entry> rosterBefore;
      synchronized (this) {
        if (target != archive) break;
        entries = tail.slice(target.writtenThrough() + 1, through, WRITE_MAX_BYTES);
        rosterBefore = rosterAt(target.writtenThrough()).stream().toList();
      }
      boolean isIdle = entries.stream().allMatch(entry -> entry.kind() == Entry.Kind.PULSE);
      if (isIdle && !evenPulses && entries.getLast().position() == through) break;
      target.append(entries, rosterBefore);
      bytes += Envelope.sizeBytes(entries);
    }
    forgetRosters(target, Math.min(first, target.writtenThrough()));
    return bytes;
  }

  /** For the keeper: gives up the segments that have been trimmed. */
  void retire(Queue<SegmentName> retired) {
    Archive target;
    long first;
    synchronized (this) {
      if (isHome && !journal.hasSynced(archive.generation())) return;
      target = archive;
      first = isHome ? journal.syncedFirst() : firstPosition;
    }
    target.retireBefore(first, retired);
  }

  /** For the keeper: makes the segments durable. */
  void secure() throws IOException {
    Archive target = archive();
    target.secure(() -> unsecured(target));
  }

  /** For the keeper: carries out a waiting repair. Returns whether there was one. */
  boolean mend() throws IOException {
    Archive target;
    List<Entry> entries;
    synchronized (this) {
      target = archive;
      entries = repairs;
      repairs = List.of();
    }
    if (entries.isEmpty()) return false;
    target.repair(entries, last());
    return true;
  }

  private synchronized List<Entry> unsecured(Archive of) {
    if (of != archive) return List.of();
    return tail.slice(of.securedThrough() + 1, of.writtenThrough(), Integer.MAX_VALUE);
  }

  private synchronized void forgetRosters(Archive of, long beforePosition) {
    Long inForce = rosters.floorKey(beforePosition);
    if (of == archive && inForce != null) rosters.headMap(inForce).clear();
  }

  private Optional<Read> readMemory(long fromPosition, int maxBytes) {
    if (fromPosition < firstPosition) return Optional.of(new Read.Trimmed());
    if (fromPosition < tail.firstPosition()) return Optional.empty();
    return Optional.of(new Read.Entries(tail.slice(fromPosition, committedThrough, maxBytes)));
  }

  private long safeThrough() {
    return isHome ? archive.securedThrough() : archive.writtenThrough();
  }

  private long pinnedFrom() {
    return Math.min(safeThrough() + 1, Math.max(1, committedThrough));
  }

  private void add(Entry entry) {
    tail.add(entry);
    addIfRoster(entry);
    isChanged = true;
  }

  private void addIfRoster(Entry entry) {
    if (entry.kind() == Entry.Kind.ROSTER) rosters.put(entry.position(), entry);
  }

  private void dropAfter(long position) {
    tail.dropAfter(position);
    rosters.tailMap(position, false).clear();
    journal.dropAfter(position);
    isChanged = true;
  }

  private void startGeneration(long first) {
    dropAfter(0);
    dropped.add(archive);
    archive = archive.successor(first - 1);
    firstPosition = first;
    committedThrough = 0;
    repairs = List.of();
  }
}
