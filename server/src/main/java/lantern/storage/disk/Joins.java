package lantern.storage.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lantern.base.log.Entry;

/**
 * Whether a lane's files are of one history. A folder can hold two, after a backup was copied over
 * it or was kept across a change of epoch, and their names do not tell them apart. For opening.
 */
final class Joins {
  /** How an entry stands to a segment that should hold the one before it. */
  enum Join {
    SOUND,
    /** They are of different histories. */
    BROKEN,
    /** One of the two entries is missing or damaged. */
    UNKNOWN
  }

  private Joins() {}

  static Join of(Segment earlier, Segment later) throws IOException {
    Optional<Entry> first = later.entryAt(later.firstPosition());
    return first.isEmpty() ? Join.UNKNOWN : of(earlier, first.get());
  }

  /** The segment may also start with the entry itself. */
  static Join of(Segment segment, Entry entry) throws IOException {
    boolean startsWithIt = segment.firstPosition() == entry.position();
    return segment
        .entryAt(startsWithIt ? entry.position() : entry.position() - 1)
        .map(held -> startsWithIt ? held.chain() == entry.chain() : entry.follows(held))
        .map(fits -> fits ? Join.SOUND : Join.BROKEN)
        .orElse(Join.UNKNOWN);
  }

  /** Whether the segment that would be read for the entry before this one shows another history. */
  static boolean rulesOut(List<Segment> segments, Entry entry) throws IOException {
    for (Segment segment : segments.reversed()) {
      if (segment.firstPosition() < Math.max(2, entry.position())) {
        return of(segment, entry) == Join.BROKEN;
      }
    }
    return false;
  }

  /**
   * The segments of one history: that of the write-ahead log's first entry, or failing that the
   * last segment's. Later ones must be proven to follow, since a hole that every restored replica
   * has could never be filled.
   *
   * @param segments oldest first, and not empty
   */
  static List<Segment> oneHistory(List<Segment> segments, Optional<Entry> logged)
      throws IOException {
    Segment anchor = leadingTo(logged, segments).orElse(segments.getLast());
    var kept = new ArrayList<Segment>();
    for (var next = Optional.of(anchor); next.isPresent(); ) {
      Segment oldest = next.get();
      kept.addFirst(oldest);
      var earlier = segments.subList(0, segments.indexOf(oldest));
      next = leadingTo(oldest.entryAt(oldest.firstPosition()), earlier);
    }
    for (Segment later : segments.subList(segments.indexOf(anchor) + 1, segments.size())) {
      if (of(kept.getLast(), later) == Join.SOUND) kept.addLast(later);
    }
    return kept;
  }

  /**
   * The newest segment that leads to an entry. If none is known to, and none is known not to, what
   * lies between is taken for damage.
   */
  private static Optional<Segment> leadingTo(Optional<Entry> entry, List<Segment> segments)
      throws IOException {
    Optional<Segment> nearest = Optional.empty();
    boolean isAnyBroken = false;
    for (Segment segment : segments.reversed()) {
      if (entry.isPresent() && segment.firstPosition() > entry.get().position()) continue;
      Join join = entry.isPresent() ? of(segment, entry.get()) : Join.UNKNOWN;
      if (join == Join.SOUND) return Optional.of(segment);
      isAnyBroken |= join == Join.BROKEN;
      if (nearest.isEmpty()) nearest = Optional.of(segment);
    }
    return isAnyBroken ? Optional.empty() : nearest;
  }
}
