package lantern.slices.serve;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import lantern.base.log.LogId;

/** Turns a position in a lane into a lag, by remembering how fresh the replica was there. */
final class Watermarks {
  /** Some 25 s of them. A gateway that is further behind keeps the last time that it was told. */
  private static final int MAX_MARKS = 512;

  private record Mark(LogId at, long asOfNanos) {}

  /** Of one epoch, and in order of position. */
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  /** Forgets the marks that this entry does not follow, and returns whether any are left. */
  boolean continueAt(LogId tip) {
    var last = marks.peekLast();
    if (last != null && !isAtOrBefore(last.at, tip)) marks.clear();
    return !marks.isEmpty();
  }

  /** Notes that all that the home acknowledged before that time lies at or before that entry. */
  void add(LogId at, long asOfNanos) {
    if (continueAt(at) && marks.getLast().at.equals(at)) marks.removeLast();
    if (marks.size() == MAX_MARKS) marks.removeFirst();
    marks.add(new Mark(at, asOfNanos));
  }

  OptionalLong asOfNanos(LogId position) {
    for (var mark : marks.reversed()) {
      if (isAtOrBefore(mark.at, position)) return OptionalLong.of(mark.asOfNanos);
    }
    return OptionalLong.empty();
  }

  private static boolean isAtOrBefore(LogId one, LogId other) {
    return one.epoch().equals(other.epoch()) && one.position() <= other.position();
  }
}
