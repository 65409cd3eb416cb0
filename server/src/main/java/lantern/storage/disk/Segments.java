package lantern.storage.disk;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;

/**
 * The segments of one generation of a lane. They hold only committed entries, so they are never
 * truncated. The writer thread appends, the maintainer thread syncs, repairs and trims, and any
 * thread reads.
 */
final class Segments {
  /**
   * What all the generations of a lane share.
   *
   * @param mendsLostFiles see {@link OtherCopies#mendsLostFiles}
   */
  record Context(
      Volume volume,
      DiskHealth health,
      DiskLimits limits,
      String lane,
      boolean isHome,
      Predicate<Entry> mendsLostFiles) {}

  private static final int MAX_OPEN_UNSEALED = 4;

  /**
   * A segment is synced in this many steps, as the write-ahead log's fsync may queue behind a whole
   * one.
   */
  private static final int SYNCS_PER_SEGMENT = 8;

  /** A segment is deleted whole, so its first event outlives its expiry by up to this much. */
  private static final long MAX_SEGMENT_MILLIS = 30_000;

  private final Context context;
  private final long generation;
  private final NavigableSet<Long> damaged = new ConcurrentSkipListSet<>();

  /** Those of the damaged positions whose bytes were never seen, since the read failed. */
  private final Set<Long> unread = ConcurrentHashMap.newKeySet();

  /** The last damaged position at which another replica's entry did not fit. */
  private volatile long misfitPosition;

  private volatile long cutShortOf;
  private final Object writeLock = new Object();
  private volatile List<Segment> segments;
  private final AtomicLong dirtyBytes = new AtomicLong();
  private volatile long firstHeld;
  private volatile long writtenThrough;
  private volatile long durableThrough;

  /** Whether an fsync may have failed since the unsynced entries were written. Maintainer only. */
  private boolean isSuspect;

  /** Whether a file may have been created since the folder was synced. Under the write lock. */
  private boolean hasNewFile;

  Segments(Context context, long generation, List<Segment> segments, long written, long durable) {
    this.context = context;
    this.generation = generation;
    this.segments = List.copyOf(segments);
    this.writtenThrough = written;
    this.durableThrough = durable;
    this.isSuspect = !segments.isEmpty();
  }

  /** The empty segments of the next generation, whose entries will follow a position. */
  Segments successor(long afterPosition) {
    return new Segments(context, generation + 1, List.of(), afterPosition, afterPosition);
  }

  long generation() {
    return generation;
  }

  /** Entries before here are of no more interest, and neither is damage to them. */
  void holdFrom(long position) {
    firstHeld = position;
  }

  long writtenThrough() {
    return writtenThrough;
  }

  /** Entries through here survive a power loss without the write-ahead log. */
  long durableThrough() {
    return durableThrough;
  }

  /** See {@link LaneLog#cutShortOf}. */
  long cutShortOf() {
    return cutShortOf;
  }

  void noteCutShortOf(long position) {
    cutShortOf = position;
  }

  /** See {@link LaneLog#afterGap}. */
  long afterGap(Entry configuration) {
    long position = damagedPosition().orElse(0);
    if (position == 0 || isUnread(position)) return 0;
    if (!context.mendsLostFiles.test(configuration)) return 0;
    for (Segment segment : segments) {
      if (segment.firstPosition() > position) return segment.firstPosition();
      if (segment.lastPosition() >= position) break;
    }
    return 0;
  }

  long usedBytes() {
    return segments.stream().mapToLong(Segment::sizeBytes).sum();
  }

  long reachedAsOf(long clockMillis) {
    for (Segment segment : segments.reversed()) {
      OptionalLong reached = segment.map().reachedAsOf(clockMillis);
      if (reached.isPresent()) return reached.getAsLong();
    }
    return 0;
  }

  /** Writes the next entries. */
  void append(List<Entry> entries, List<Entry> configurationBefore) throws IOException {
    long position = entries.getFirst().position();
    synchronized (writeLock) {
      if (segments.isEmpty() || !takes(segments.getLast(), entries.getFirst())) {
        // A file stays open until it is sealed, so that its fsync hears of every error. If the
        // maintainer is stuck, the home is held back by its backlog, but the rest must let files
        // go.
        if (!context.isHome && countUnsealed() >= MAX_OPEN_UNSEALED) release(segments.getLast());
        add(position, configurationBefore);
      }
      hasNewFile |= segments.getLast().firstPosition() == position;
      segments.getLast().append(entries);
      writtenThrough = entries.getLast().position();
      dirtyBytes.addAndGet(Envelope.sizeBytes(entries));
    }
  }

  /**
   * Gives up the segments that lie wholly before a position, and returns the unsealed among them.
   *
   * @param evenUnsealed otherwise it stops at the first that is not sealed
   */
  List<SegmentName> retireBefore(long position, boolean evenUnsealed, Queue<SegmentName> retired) {
    var unsealed = new ArrayList<SegmentName>();
    synchronized (writeLock) {
      while (segments.size() > 1 && segments.get(1).firstPosition() <= position) {
        if (!segments.getFirst().isSealed()) {
          if (!evenUnsealed) break;
          unsealed.add(segments.getFirst().name());
        }
        retireFirst(retired);
      }
    }
    return unsealed;
  }

  void retireAll(Queue<SegmentName> retired) {
    synchronized (writeLock) {
      while (!segments.isEmpty()) retireFirst(retired);
    }
  }

  boolean needsSync() {
    boolean isDirty = dirtyBytes.get() >= context.limits.segmentBytes() / SYNCS_PER_SEGMENT;
    return countUnsealed() > 0 || (isDirty && !context.isHome);
  }

  /**
   * Syncs what has been written, and seals the finished segments.
   *
   * @param unsynced the entries after {@link #durableThrough}, in case they must be written again
   */
  void syncSegments(Supplier<List<Entry>> unsynced) throws IOException {
    List<Segment> held;
    long through;
    boolean syncsNames;
    synchronized (writeLock) {
      held = segments;
      through = writtenThrough;
      dirtyBytes.set(0);
      if (isSuspect) rewrite(held, context.isHome ? unsynced.get() : List.of());
      syncsNames = isSuspect || hasNewFile;
      hasNewFile = false;
    }
    if (held.isEmpty()) return;
    List<Segment> unsealed =
        held.subList(0, held.size() - 1).stream().filter(segment -> !segment.isSealed()).toList();
    isSuspect = true; // Until all of the following has worked.
    for (Segment segment : unsealed) sync(segment);
    if (through > durableThrough) sync(held.getLast());
    if (syncsNames) context.volume.syncNames();
    isSuspect = false;
    durableThrough = through;
    for (Segment segment : unsealed) segment.seal();
  }

  /**
   * Written entries from a position on. Empty if the first cannot be had, which is then noted for
   * repair. So is an error of the device, since writing a bad sector again mends it.
   */
  List<Entry> read(long fromPosition, int maxBytes) {
    Segment segment = segmentOf(fromPosition).orElse(null);
    if (segment == null) return List.of();
    var why = ReadFailure.DAMAGE;
    try {
      List<Entry> entries = segment.read(fromPosition, maxBytes);
      if (!entries.isEmpty()) return entries;
    } catch (IOException failure) {
      why = ReadFailure.of(failure);
    }
    if (why != ReadFailure.ACCESS && !Thread.currentThread().isInterrupted()) {
      noteDamage(segment, fromPosition, why);
    }
    return List.of();
  }

  boolean readPart(long position, int offset, ByteBuffer into) {
    Optional<Segment> segment = segmentOf(position);
    return segment.isPresent() && segment.get().readPart(position, offset, into);
  }

  EntryParts map(long fromPosition, long throughPosition, Arena arena) {
    List<EntryParts> mapped =
        segments.stream()
            .flatMap(segment -> segment.mapped(fromPosition, throughPosition, arena).stream())
            .toList();
    return (position, offset, into) -> {
      for (EntryParts parts : mapped) if (parts.readPart(position, offset, into)) return true;
      return false;
    };
  }

  OptionalLong damagedPosition() {
    if (damaged.isEmpty()) return OptionalLong.empty();
    damaged.headSet(firstHeld).clear();
    unread.removeIf(position -> position < firstHeld);
    Long position = damaged.ceiling(firstHeld);
    return position == null ? OptionalLong.empty() : OptionalLong.of(position);
  }

  /** See {@link LaneLog#isUnread}. */
  boolean isUnread(long position) {
    return unread.contains(position);
  }

  /** See {@link LaneLog#isBeyondRepair}. */
  boolean isBeyondRepair() {
    return misfitPosition >= firstHeld && damaged.contains(misfitPosition);
  }

  /** Writes each entry whose own copy is damaged, if it joins up with its whole neighbours. */
  void repair(List<Entry> entries) throws IOException {
    long repairedThrough = 0;
    for (Entry entry : entries) {
      if (entry.position() < firstHeld || entry.position() > writtenThrough) continue;
      if (tryRead(entry.position(), 0).isEmpty()) {
        if (!applyRepair(entry)) {
          if (damagedPosition().orElse(0) == entry.position()) misfitPosition = entry.position();
          continue;
        }
        repairedThrough = entry.position();
      }
      unread.remove(entry.position());
      if (damaged.remove(entry.position())) context.health.countRepair();
    }
    if (repairedThrough == 0) return;
    // The damage may go on past what was sent.
    if (repairedThrough < writtenThrough) read(repairedThrough + 1, 0);
    // Any other segment has lost its seal, and is synced when it is sealed again.
    List<Segment> held = segments;
    if (!held.isEmpty() && repairedThrough >= held.getLast().firstPosition()) sync(held.getLast());
  }

  /** Repair starts where the damage does, unless that was trimmed and nobody has it any more. */
  private void noteDamage(Segment segment, long unreadable, ReadFailure why) {
    long start = Math.min(unreadable, segment.lastPosition() + 1);
    long position = start < firstHeld ? unreadable : start;
    if (position < firstHeld) return;
    if (why == ReadFailure.DAMAGE) unread.remove(position);
    else unread.add(position);
    if (!damaged.add(position)) return;
    context.health.countDamage();
    if (damaged.size() == 1) {
      String state = why == ReadFailure.DAMAGE ? " is damaged" : " cannot be read";
      DiskHealth.LOG.log(WARNING, "Lane " + context.lane + state + " at position " + position);
    }
  }

  private boolean applyRepair(Entry entry) throws IOException {
    synchronized (writeLock) {
      Segment segment = segmentOf(entry.position()).orElse(null);
      if (segment == null || !belongs(entry)) return false;
      long end = segment.lastPosition() + 1;
      if (entry.position() <= end) return applyRepair(segment, entry);
      if (end >= firstHeld) return false;
      // Its place is lost behind damage that nobody can repair, so the rest gets a new file.
      add(entry.position(), segment.map().configurationBefore(entry.position()))
          .append(List.of(entry));
      return true;
    }
  }

  private boolean applyRepair(Segment segment, Entry entry) throws IOException {
    if (!segment.applyRepair(entry)) return false;
    if (!tryRead(entry.position(), 0).isEmpty()) return true;
    // The file was deleted or replaced while it was open, so reads and writes reach different ones.
    isSuspect = true;
    release(segment);
    return segment.applyRepair(entry);
  }

  private Segment add(long position, List<Entry> configurationBefore) {
    var name = new SegmentName(context.lane, generation, position);
    var added = Segment.create(context.volume, name, configurationBefore);
    segments =
        Stream.concat(segments.stream(), Stream.of(added))
            .sorted(Comparator.comparingLong(Segment::firstPosition))
            .toList();
    hasNewFile = true;
    return added;
  }

  private boolean belongs(Entry entry) {
    List<Entry> before = tryRead(entry.position() - 1, 0);
    List<Entry> after = tryRead(entry.position() + 1, 0);
    return before.stream().allMatch(entry::follows)
        && after.stream().allMatch(next -> next.follows(entry));
  }

  private long countUnsealed() {
    List<Segment> held = segments;
    return held.stream().filter(it -> !it.isSealed() && it != held.getLast()).count();
  }

  private boolean takes(Segment last, Entry next) {
    if (last.firstPosition() == next.position()) return true;
    return !last.isSealed()
        && last.lastPosition() + 1 == next.position()
        && last.map().ageMillisAt(next.clockMillis()) < MAX_SEGMENT_MILLIS
        && last.sizeBytes() < context.limits.segmentBytes()
        && last.firstPosition() >= firstHeld;
  }

  private List<Entry> tryRead(long fromPosition, int maxBytes) {
    Optional<Segment> segment = segmentOf(fromPosition);
    try {
      return segment.isPresent() ? segment.get().read(fromPosition, maxBytes) : List.of();
    } catch (IOException unreadable) {
      return List.of();
    }
  }

  private Optional<Segment> segmentOf(long position) {
    List<Segment> held = segments;
    int count = BinarySearch.count(held.size(), i -> held.get(i).firstPosition() <= position);
    return count == 0 ? Optional.empty() : Optional.of(held.get(count - 1));
  }

  /** Under the write lock. */
  private void retireFirst(Queue<SegmentName> retired) {
    SegmentName name = segments.getFirst().name();
    segments = List.copyOf(segments.subList(1, segments.size()));
    retired.add(name);
  }

  private void release(Segment segment) throws IOException {
    context.volume.release(segment.name().logFile());
  }

  private void sync(Segment segment) throws IOException {
    try {
      context.volume.sync(segment.name().logFile());
    } catch (IOException failure) {
      isSuspect = true;
      throw failure;
    }
  }

  /** The home has its entries in memory. For the rest, the page cache is the best there is. */
  private void rewrite(List<Segment> held, List<Entry> unsynced) throws IOException {
    for (Segment segment : held) {
      if (segment.isSealed()) continue;
      if (context.isHome) segment.rewrite(unsynced);
      else segment.rewriteFromCache();
    }
  }
}
