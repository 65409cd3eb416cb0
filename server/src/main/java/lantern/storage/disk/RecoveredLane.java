package lantern.storage.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import lantern.base.log.Entry;
import lantern.base.log.HardState;
import lantern.storage.disk.Segments.Context;

/**
 * A lane as it is found on opening: its segments, joined to what the write-ahead log says of it.
 *
 * @param tail the entries that must be in memory, through the last
 */
record RecoveredLane(
    Segments onDisk,
    HardState hardState,
    long firstPosition,
    long committedThrough,
    List<Entry> configurations,
    List<Entry> tail) {

  /**
   * Deletes the lane's files that are of no more use.
   *
   * @param logged empty for another home's lane, and if the write-ahead log is new or lost
   * @param isProven whether the write-ahead log holds all that it ever reported as synced
   * @param isCopy see {@link Origin#isCopy}
   */
  static RecoveredLane of(
      Context context,
      List<SegmentName> files,
      Optional<WalRecord> logged,
      boolean isProven,
      boolean isCopy)
      throws IOException {
    long generation = logged.map(WalRecord::generation).orElse(0L);
    for (SegmentName name : files) generation = Math.max(generation, name.generation());
    long newest = generation;
    Optional<WalRecord> current = logged.filter(change -> change.generation() == newest);

    List<SegmentName> names = keepWanted(context.volume(), files, newest, current);
    var scan = new SegmentScan(context.volume(), names, current, isCopy);
    if (context.isHome()) {
      // The next rotation relies on what was found, and on what was cut off staying gone.
      for (Segment segment : scan.segments()) {
        if (!segment.isSealed()) context.volume().sync(segment.name().logFile());
      }
    }
    boolean isCovered = current.isPresent() && covers(current.get(), scan);
    if (isCovered && !(isCopy && skips(current.get(), scan))) {
      return fromWal(context, scan, current.get(), isProven);
    }
    var found =
        fromSegments(
            context, scan, newest, logged.map(WalRecord::hardState).orElse(HardState.NONE));
    if (isCovered && found.committedThrough > 0) {
      found.onDisk.noteCutShortOf(current.get().lastPosition());
    }
    return found;
  }

  private static List<SegmentName> keepWanted(
      Volume volume, List<SegmentName> files, long generation, Optional<WalRecord> logged)
      throws IOException {
    long firstHeld = logged.map(WalRecord::firstPosition).orElse(0L);
    var wanted = new ArrayList<SegmentName>();
    var unwanted = new ArrayList<SegmentName>();
    for (SegmentName name :
        files.stream().sorted(Comparator.comparingLong(SegmentName::firstPosition)).toList()) {
      if (name.generation() != generation) unwanted.add(name);
      else wanted.add(name);
    }
    while (wanted.size() > 1 && wanted.get(1).firstPosition() <= firstHeld) {
      unwanted.add(wanted.removeFirst());
    }
    // The eraser may have left thousands. Once the newest generation's names are durable, the next
    // opening would reject whichever of them came back.
    if (!unwanted.isEmpty()) volume.syncNames();
    Segment.deleteInAnyOrder(volume, unwanted);
    return wanted;
  }

  /**
   * Entries reach a segment only after the write-ahead log, so one that is behind has lost frames.
   */
  private static boolean covers(WalRecord logged, SegmentScan scan) throws IOException {
    if (scan.lastPosition() > logged.lastPosition()) return false;
    if (scan.lastPosition() < logged.fromPosition()) {
      return logged.entries().isEmpty()
          || !Joins.rulesOut(scan.segments(), logged.entries().getFirst());
    }
    Entry same = logged.entries().get((int) (scan.lastPosition() - logged.fromPosition()));
    return scan.last().orElseThrow().chain() == same.chain();
  }

  /**
   * A copy of a running replica may have its segments from before a checkpoint, and its write-ahead
   * log from after. Copies that were made together share that hole, so nobody could fill it.
   */
  private static boolean skips(WalRecord logged, SegmentScan scan) {
    return !scan.segments().isEmpty()
        && Math.max(scan.lastPosition() + 1, logged.firstPosition()) < logged.fromPosition();
  }

  private static RecoveredLane fromWal(
      Context context, SegmentScan scan, WalRecord logged, boolean isProven) throws IOException {
    long durable = logged.fromPosition() - 1;
    List<Segment> segments = scan.segments();
    long needed = Math.max(logged.fromPosition(), logged.firstPosition());
    if (!segments.isEmpty() && segments.getFirst().firstPosition() > needed) {
      // An earlier file never reached the disk. The write-ahead log holds both, so all is written
      // anew.
      for (Segment segment : segments.reversed()) Segment.delete(context.volume(), segment.name());
      segments = List.of();
    }
    long written = segments.isEmpty() ? durable : Math.max(durable, scan.lastPosition());
    long oldest = segments.isEmpty() ? durable + 1 : segments.getFirst().firstPosition();
    boolean mends =
        logged.firstPosition() < oldest
            && logged.newestConfiguration().filter(context.mendsLostFiles()).isPresent();
    long first = Math.max(mends ? 0 : oldest, logged.firstPosition());
    if (first < oldest) segments = withEmptyStart(context, segments, logged);
    var onDisk = new Segments(context, logged.generation(), segments, written, durable);
    onDisk.holdFrom(first);
    var suspects = new ArrayList<>(scan.holes());
    suspects.add(scan.lastPosition() + 1);
    if (first < oldest) suspects.add(first);
    for (long position : suspects) {
      if (Math.max(position, first) <= written) onDisk.read(Math.max(position, first), 0);
    }
    boolean isWhole = first == logged.firstPosition() && onDisk.damagedPosition().isEmpty();

    List<Entry> tail = logged.entries();
    Entry last = tail.isEmpty() ? Entry.NONE : tail.getLast();
    long committed = Math.max(logged.committedThrough(), last.committedThrough());
    committed = Math.clamp(Math.max(committed, scan.lastPosition()), 0, last.position());
    HardState hardState =
        isProven && isWhole ? logged.hardState() : raised(logged.hardState(), last).unproven();
    return new RecoveredLane(onDisk, hardState, first, committed, logged.configurations(), tail);
  }

  /** Puts an empty segment where the oldest are missing, so that they are a hole to be repaired. */
  private static List<Segment> withEmptyStart(
      Context context, List<Segment> segments, WalRecord logged) {
    long first = logged.firstPosition();
    var inForce =
        logged.configurations().stream()
            .filter(configuration -> configuration.position() < first)
            .max(Comparator.comparingLong(Entry::position));
    var name = new SegmentName(context.lane(), logged.generation(), first);
    var all = new ArrayList<>(segments);
    all.addFirst(Segment.create(context.volume(), name, inForce.stream().toList()));
    return all;
  }

  /**
   * In the home this means that the write-ahead log has lost frames, or that there never were any.
   */
  private static RecoveredLane fromSegments(
      Context context, SegmentScan scan, long generation, HardState hardState) throws IOException {
    Optional<Entry> last = scan.last();
    var configurations = new ArrayList<Entry>();
    for (Segment segment : scan.segments()) configurations.addAll(segment.map().configurations());
    // No repair brings back a header's configuration. A vote needs one, as does a copy of a trimmed
    // log.
    if (last.isEmpty()
        || (configurations.isEmpty() && (context.isHome() || scan.firstPosition() > 1))) {
      for (Segment segment : scan.segments().reversed()) {
        Segment.delete(context.volume(), segment.name());
      }
      var onDisk = new Segments(context, generation + 1, List.of(), 0, 0);
      HardState kept = hardState.equals(HardState.NONE) ? hardState : hardState.suspect();
      return new RecoveredLane(onDisk, kept, 1, 0, List.of(), List.of());
    }
    if (context.isHome()) context.volume().syncNames();
    long through = last.get().position();
    var onDisk = new Segments(context, generation, scan.segments(), through, through);
    long oldestConfiguration = configurations.stream().mapToLong(Entry::position).min().orElse(1);
    long first = Math.max(scan.firstPosition(), oldestConfiguration);
    onDisk.holdFrom(first);
    for (long position : scan.holes()) onDisk.read(Math.max(position, first), 0);
    HardState kept = context.isHome() ? raised(hardState, last.get()).suspect() : HardState.NONE;
    return new RecoveredLane(onDisk, kept, first, through, configurations, List.of(last.get()));
  }

  private static HardState raised(HardState hardState, Entry last) {
    return new HardState(
        Math.max(hardState.term(), last.term()), hardState.incarnation(), hardState.joinToken());
  }
}
