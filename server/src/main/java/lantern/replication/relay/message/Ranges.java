package lantern.replication.relay.message;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A set of offsets. */
public final class Ranges {
  /** From one offset up to, and not including, another. */
  public record Range(long from, long until) {}

  /** Each range's end, by its start. No two touch. */
  private final TreeMap<Long, Long> ends = new TreeMap<>();

  public static Ranges of(List<Range> ranges) {
    var all = new Ranges();
    for (var range : ranges) all.add(range.from, range.until);
    return all;
  }

  /** How many ranges it has. */
  public int count() {
    return ends.size();
  }

  public boolean contains(long offset) {
    var before = ends.floorEntry(offset);
    return before != null && before.getValue() > offset;
  }

  public void removeFirst() {
    ends.pollFirstEntry();
  }

  /** Adds the gap between them. There must be two. */
  public void joinFirstTwo() {
    long from = ends.pollFirstEntry().getKey();
    ends.put(from, ends.pollFirstEntry().getValue());
  }

  public @Nullable Range first() {
    var first = ends.firstEntry();
    return first == null ? null : new Range(first.getKey(), first.getValue());
  }

  public @Nullable Range last() {
    var last = ends.lastEntry();
    return last == null ? null : new Range(last.getKey(), last.getValue());
  }

  public void add(long from, long until) {
    if (from >= until) return;
    var before = ends.floorEntry(from);
    long start = before != null && before.getValue() >= from ? before.getKey() : from;
    long end = until;
    for (var next = ends.ceilingEntry(start);
        next != null && next.getKey() <= until;
        next = ends.higherEntry(next.getKey())) {
      end = Math.max(end, next.getValue());
      if (next.getKey() != start) ends.remove(next.getKey());
    }
    ends.put(start, end);
  }

  public void remove(long from, long until) {
    if (from >= until) return;
    for (var last = ends.lowerEntry(until);
        last != null && last.getValue() > from;
        last = ends.lowerEntry(last.getKey())) {
      if (last.getValue() > until) ends.put(until, last.getValue());
      if (last.getKey() < from) ends.put(last.getKey(), from);
      else ends.remove(last.getKey());
    }
  }

  /** The parts of a range that are not in the set, in order. */
  public List<Range> gaps(long from, long until) {
    var gaps = new ArrayList<Range>(0);
    var before = ends.floorEntry(from);
    long at = before == null ? from : Math.max(from, before.getValue());
    while (at < until) {
      var next = ends.higherEntry(at);
      gaps.add(new Range(at, next == null ? until : Math.min(until, next.getKey())));
      at = next == null ? until : next.getValue();
    }
    return gaps;
  }

  /** The parts of a range that are in the set, in order. */
  public List<Range> within(long from, long until) {
    var parts = new ArrayList<Range>(1);
    long at = from;
    for (var gap : gaps(from, until)) {
      if (gap.from() > at) parts.add(new Range(at, gap.from()));
      at = gap.until();
    }
    if (at < until) parts.add(new Range(at, until));
    return parts;
  }

  public void clear() {
    ends.clear();
  }
}
