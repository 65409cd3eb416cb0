package lantern.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import lantern.base.log.Entry;

/**
 * Finds what a lane's segment files hold, reading only those that were never sealed.
 *
 * <p>Up to a trusted position the entries are known to have been synced, so whatever is missing
 * there is damage, and is left as a hole to be repaired. Past it, the log ends at the first flaw. A
 * read that fails is neither, and refuses the folder.
 */
final class SegmentScan {
  private final Volume volume;
  private final List<Segment> segments = new ArrayList<>();
  private final List<Long> holes = new ArrayList<>();
  private long trustedThrough;
  private Optional<Entry> lastScanned = Optional.empty();

  /**
   * Deletes all that lies past the end, so that none of it can rejoin the log later.
   *
   * @param found of one generation, oldest first
   * @param logged what the write-ahead log says of that generation
   * @param isCopy the files may have been copied over those of a later time
   */
  SegmentScan(Volume volume, List<SegmentName> found, Optional<WalRecord> logged, boolean isCopy)
      throws IOException {
    this.volume = volume;
    long durableThrough = logged.map(change -> change.fromPosition() - 1).orElse(0L);
    Optional<Entry> firstLogged = logged.flatMap(change -> change.entries().stream().findFirst());
    List<SegmentName> names = found;
    var maps = storedIndexes(names);
    load(names, maps, durableThrough);
    if (mayBeSpliced(firstLogged, isCopy)) {
      names = keepOneHistory(names, firstLogged);
      maps = storedIndexes(names);
      load(names, maps, durableThrough);
      if (isCopy && logged.isPresent() && Origin.isOverlaid(volume)) {
        load(names.subList(0, countBeforeGap(names)), maps, durableThrough);
      }
      checkJoins();
    }
    // The last entry has to be in memory, so the log is cut back until it can be read.
    while (!segments.isEmpty() && lastPosition() > durableThrough && last().isEmpty()) {
      Segment last = segments.getLast();
      int index = names.indexOf(last.name());
      volume.delete(last.name().mapFile());
      maps.subList(index, maps.size()).clear();
      if (last.isSealed()) maps.add(Optional.empty());
      load(names.subList(0, maps.size()), maps, durableThrough);
    }

    for (SegmentName name : names.reversed()) {
      if (segments.stream().noneMatch(kept -> kept.name().equals(name))) {
        Segment.delete(volume, name);
      }
    }
    if (!segments.isEmpty() && !segments.getLast().isSealed()) {
      volume.truncate(segments.getLast().name().logFile(), segments.getLast().sizeBytes());
    }
  }

  /** The segments of all lanes. Deletes any map whose segment is gone. */
  static List<SegmentName> list(Volume volume) throws IOException {
    Set<String> files = Set.copyOf(volume.list());
    var names = new ArrayList<SegmentName>();
    for (String file : files.stream().sorted().toList()) {
      Optional<SegmentName> name = SegmentName.parse(file);
      if (name.isEmpty()) continue;
      if (file.equals(name.get().logFile())) names.add(name.get());
      else if (!files.contains(name.get().logFile())) volume.delete(file);
    }
    return names;
  }

  List<Segment> segments() {
    return segments;
  }

  /** Where each stretch of damage starts. Sealed segments may hide more. */
  List<Long> holes() {
    return holes;
  }

  long firstPosition() {
    return segments.isEmpty() ? 1 : segments.getFirst().firstPosition();
  }

  long lastPosition() {
    return segments.isEmpty() ? 0 : segments.getLast().lastPosition();
  }

  Optional<Entry> last() throws IOException {
    return segments.isEmpty() ? Optional.empty() : segments.getLast().entryAt(lastPosition());
  }

  /** A hole in a copy may be where the copy ends, and what it was written over begins. */
  private boolean mayBeSpliced(Optional<Entry> firstLogged, boolean isCopy) throws IOException {
    if (!checkJoins()) return true;
    return firstLogged.isPresent()
        && (Joins.rulesOut(segments, firstLogged.get()) || (isCopy && !holes.isEmpty()));
  }

  /** A backup's last segment replaces its longer self, and every replica then has that gap. */
  private int countBeforeGap(List<SegmentName> names) {
    for (int i = 1; i < segments.size(); i++) {
      Segment next = segments.get(i);
      if (next.firstPosition() > segments.get(i - 1).lastPosition() + 1) {
        return names.indexOf(next.name());
      }
    }
    return names.size();
  }

  /** False if one is broken. One that cannot be checked is a hole, whose repair will tell. */
  private boolean checkJoins() throws IOException {
    for (int i = 1; i < segments.size(); i++) {
      long start = segments.get(i).firstPosition();
      var join = Joins.of(segments.get(i - 1), segments.get(i));
      if (join == Joins.Join.BROKEN) return false;
      if (join == Joins.Join.UNKNOWN) holes.addAll(List.of(start - 1, start));
    }
    return true;
  }

  /** Deletes the other segments, and any offset index that describes another file of its name. */
  private List<SegmentName> keepOneHistory(List<SegmentName> names, Optional<Entry> firstLogged)
      throws IOException {
    var all = new ArrayList<Segment>();
    for (SegmentName name : names) {
      var sealed = storedIndex(name).map(map -> new Segment(volume, name, map, true)).orElse(null);
      if (sealed != null && sealed.sizeBytes() == volume.size(name.logFile())) {
        all.add(sealed);
      } else {
        lastScanned = Optional.empty();
        all.add(new Segment(volume, name, scan(name, Long.MAX_VALUE), false));
      }
    }
    List<Segment> kept = Joins.oneHistory(all, firstLogged);
    if (kept.size() < all.size()) {
      DiskHealth.LOG.log(
          System.Logger.Level.WARNING,
          "The segments of lane {0} are not one log; keeping {1} of {2}",
          names.getFirst().lane(),
          kept.size(),
          all.size());
    }
    for (Segment segment : all.reversed()) {
      if (!kept.contains(segment)) Segment.delete(volume, segment.name());
      else if (!segment.isSealed()) volume.delete(segment.name().mapFile());
    }
    return kept.stream().map(Segment::name).toList();
  }

  private void load(List<SegmentName> names, List<Optional<OffsetIndex>> maps, long durableThrough)
      throws IOException {
    segments.clear();
    holes.clear();
    lastScanned = Optional.empty();
    trustedThrough = durableThrough;
    // Segments are sealed in order, so one offset index shows that all files before it were synced.
    for (Optional<OffsetIndex> map : maps) {
      map.ifPresent(it -> trustedThrough = Math.max(trustedThrough, it.lastPosition()));
    }
    for (int i = 0; i < names.size(); i++) {
      SegmentName name = names.get(i);
      if (!segments.isEmpty() && name.firstPosition() > lastPosition() + 1) {
        if (name.firstPosition() > trustedThrough + 1) return;
        holes.add(lastPosition() + 1);
      }
      long endPosition = i + 1 < names.size() ? names.get(i + 1).firstPosition() : Long.MAX_VALUE;
      OffsetIndex map = maps.get(i).isPresent() ? maps.get(i).get() : scan(name, endPosition);
      if (map.lastPosition() >= name.firstPosition() || name.firstPosition() <= trustedThrough) {
        segments.add(new Segment(volume, name, map, maps.get(i).isPresent()));
      }
    }
  }

  private List<Optional<OffsetIndex>> storedIndexes(List<SegmentName> names) throws IOException {
    var maps = new ArrayList<Optional<OffsetIndex>>();
    for (SegmentName name : names) maps.add(storedIndex(name));
    return maps;
  }

  private Optional<OffsetIndex> storedIndex(SegmentName name) throws IOException {
    Optional<OffsetIndex> map =
        Envelope.open(read(name.mapFile()))
            .map(OffsetIndex::decode)
            .filter(stored -> stored.firstPosition() == name.firstPosition());
    // If a torn offset index were overwritten, a second tear could make it whole, and out of date.
    if (map.isEmpty()) volume.delete(name.mapFile());
    return map;
  }

  private OffsetIndex scan(SegmentName name, long endPosition) throws IOException {
    ByteBuffer in = read(name.logFile());
    long position = name.firstPosition();
    int claimed = in.remaining() < Segment.CONFIGURATION_OFFSET ? 0 : in.getInt();
    List<Entry> configuration =
        Entry.read(in.duplicate()).filter(it -> it.position() < name.firstPosition()).stream()
            .toList();
    boolean isHeaderWhole = claimed == Envelope.sizeBytes(configuration);
    boolean isClaimUsable = configuration.isEmpty() && claimed > 0 && claimed <= Entry.MAX_BYTES;
    int configurationBytes = isClaimUsable ? claimed : Envelope.sizeBytes(configuration);
    var map =
        new OffsetIndex(position, Segment.CONFIGURATION_OFFSET + configurationBytes, configuration);
    if (!isHeaderWhole && position > trustedThrough) return map;

    in.position(Math.min(map.offsetOf(position), in.limit()));
    // A damaged entry's length is believed only if it leads to a whole entry.
    var skippedSizes = new ArrayList<Integer>();
    for (; position < endPosition; position++) {
      int offset = in.position();
      Optional<Entry> entry = Segment.take(in, position).filter(this::continuesScan);
      if (entry.isPresent()) {
        for (long hole = map.lastPosition() + 1; hole < position; hole++) holes.add(hole);
        skippedSizes.forEach(map::addUnread);
        skippedSizes.clear();
        map.add(entry.get());
        lastScanned = entry;
      } else {
        int left = in.limit() - offset;
        int size = left < Entry.HEADER_BYTES ? 0 : in.getInt(offset);
        if (position > trustedThrough || size < Entry.HEADER_BYTES || size > left) break;
        skippedSizes.add(size);
        in.position(offset + size);
      }
    }
    return map;
  }

  private boolean continuesScan(Entry entry) {
    return lastScanned.stream()
        .allMatch(last -> last.position() + 1 != entry.position() || entry.follows(last));
  }

  private ByteBuffer read(String file) throws IOException {
    try {
      return volume.readAll(file);
    } catch (IOException failure) {
      throw new ReadFailure.Unreadable(volume, file, failure);
    }
  }
}
