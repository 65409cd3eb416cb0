package lantern.replication.relay.message;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import lantern.replication.plan.Split;
import lantern.replication.relay.message.Ranges.Range;

/**
 * The entries that a parent has promised not to send, so that another region can be asked for them
 * before they are written. Like a fence, it is set only by the parent, and never taken back.
 *
 * @param untilPositions for each {@linkplain Split stripe}, the first position that is not left
 */
public record LeftAhead(List<Long> untilPositions) {
  public static final LeftAhead NONE = new LeftAhead(Collections.nCopies(Split.STRIPES, 0L));

  /** How far past its cursor a parent may promise. */
  private static final int MAX_ENTRIES = 1024;

  public boolean has(long position) {
    return position < untilPositions.get(Split.stripeOf(position));
  }

  /**
   * @param stripes a bit for each stripe that is to be left until that position
   */
  public static LeftAhead of(int stripes, long untilPosition) {
    return stripes == 0 ? NONE : of(stripe -> ((stripes >> stripe) & 1) * untilPosition);
  }

  /** Both promises, as far as they matter to a cursor at this offset. */
  public LeftAhead and(LeftAhead other, long next) {
    if (equals(NONE) && other.equals(NONE)) return NONE;
    long position = Offsets.position(next);
    return of(
        stripe -> {
          long until = Math.max(untilPositions.get(stripe), other.untilPositions.get(stripe));
          return until <= position ? 0 : Math.min(until, position + MAX_ENTRIES);
        });
  }

  /** The parts of a range that are not left, in order. */
  public List<Range> owed(long from, long until) {
    var parts = new ArrayList<Range>(1);
    long end = Math.min(until, Offsets.startOf(Collections.max(untilPositions)));
    long start = from;
    for (long position = Offsets.position(from); Offsets.startOf(position) < end; position++) {
      if (!has(position)) continue;
      if (start < Offsets.startOf(position)) parts.add(new Range(start, Offsets.startOf(position)));
      start = Offsets.startOf(position + 1);
    }
    if (start < until) parts.add(new Range(start, until));
    return parts;
  }

  private static LeftAhead of(IntToLongFunction untilPosition) {
    return new LeftAhead(
        IntStream.range(0, Split.STRIPES).mapToLong(untilPosition).boxed().toList());
  }
}
