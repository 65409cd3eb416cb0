package lantern.slices.serve;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.ArrayDeque;

/**
 * The neighbours that have lately left this keeper for some fault of its own. They still count as
 * its consumers: otherwise a slow keeper would look idle, and others would come to even out the
 * load.
 */
final class Desertions {
  private static final long COUNT_FOR_NANOS = MINUTES.toNanos(2);
  private static final int MAX_COUNT = 8;

  /** The oldest first. */
  private final ArrayDeque<Long> times = new ArrayDeque<>();

  void add(long nowNanos) {
    if (times.size() == MAX_COUNT) times.removeFirst();
    times.addLast(nowNanos);
  }

  int recent(long nowNanos) {
    times.removeIf(atNanos -> nowNanos - atNanos > COUNT_FOR_NANOS);
    return times.size();
  }
}
