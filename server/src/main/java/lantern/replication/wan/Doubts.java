package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The datagrams of a session that are missing, and may only be late. What they held would come
 * twice if it were asked for again. So each is doubted until its path would count as silent, unless
 * something says that it was lost: a queue, a cut, or other losses that have a known cause.
 */
final class Doubts {
  private static final long MAX_NANOS = MILLISECONDS.toNanos(300);

  /** So many that go missing during a silence were swallowed by a cut. */
  private static final int CUT_DATAGRAMS = 3;

  /** Datagrams take this much more or less than the one before for no reason. */
  private static final long JITTER_NANOS = MILLISECONDS.toNanos(10);

  private static final int MAX_GAPS = 1024;

  /**
   * @param until the number after its last
   * @param dueAtNanos when it would have come, had it been as slow as the one before it
   * @param isExplained it is not waited for past that
   * @param lostAtNanos when its loss is certain
   */
  private record Gap(long until, long dueAtNanos, boolean isExplained, long lostAtNanos) {}

  private final StrayLoss strayLoss;
  private final TreeMap<Long, Gap> gaps = new TreeMap<>();

  // Of the datagram with the highest number so far. Its transit includes the clocks' offset.
  private long highest;
  private long highestAtNanos;
  private long highestTransitNanos;

  private long overtakenNanos;

  Doubts(long firstNumber, StrayLoss strayLoss) {
    this.highest = firstNumber - 1;
    this.strayLoss = strayLoss;
  }

  /**
   * @param hasQueued it waited in a queue, which would drop others
   */
  void arrived(long number, long sentAtNanos, boolean hasQueued, long nowNanos) {
    expire(nowNanos);
    overtakenNanos = 0;
    if (number <= highest) {
      overtakenNanos = Math.max(0, highestAtNanos - highestTransitNanos - sentAtNanos);
      if (take(number) != null) strayLoss.noteOvertaken();
      return;
    }
    long transitNanos = nowNanos - sentAtNanos;
    boolean endsCut =
        number - highest > CUT_DATAGRAMS && nowNanos - highestAtNanos > Gauge.WINDOW_NANOS / 2;
    if (number > highest + 1 && !endsCut && gaps.size() < MAX_GAPS) {
      // When a path grows shorter, what went before is still on its way.
      long quickerNanos = Math.clamp(highestTransitNanos - transitNanos, 0, MAX_NANOS);
      long dueAtNanos = nowNanos + (quickerNanos > JITTER_NANOS ? quickerNanos + JITTER_NANOS : 0);
      gaps.put(highest + 1, new Gap(number, dueAtNanos, hasQueued, nowNanos + MAX_NANOS));
    }
    highest = number;
    highestAtNanos = nowNanos;
    highestTransitNanos = transitNanos;
  }

  long overtakenNanos() {
    return overtakenNanos;
  }

  /** Nothing waits for it any more, but whether it comes still shows what the link does. */
  void rebuilt(long number) {
    if (take(number) instanceof Gap gap)
      gaps.put(number, new Gap(number + 1, Long.MIN_VALUE, true, gap.lostAtNanos));
  }

  /**
   * @param isStrained something is known to drop datagrams. Otherwise losses say nothing of the
   *     next gap
   */
  boolean hasAny(boolean isFull, boolean isStrained, long nowNanos) {
    expire(nowNanos);
    boolean drops = isFull || (isStrained && strayLoss.drops(nowNanos));
    for (var gap : gaps.values()) {
      if (nowNanos < gap.dueAtNanos || !(drops || gap.isExplained)) return true;
    }
    return false;
  }

  private void expire(long nowNanos) {
    while (!gaps.isEmpty() && gaps.firstEntry().getValue().lostAtNanos <= nowNanos) {
      strayLoss.noteDropped(gaps.pollFirstEntry().getValue().lostAtNanos);
    }
  }

  /** Removes one number, and gives the gap that it was in. */
  private @Nullable Gap take(long number) {
    var entry = gaps.floorEntry(number);
    if (entry == null || number >= entry.getValue().until) return null;
    var gap = entry.getValue();
    gaps.remove(entry.getKey());
    if (number > entry.getKey())
      gaps.put(entry.getKey(), new Gap(number, gap.dueAtNanos, gap.isExplained, gap.lostAtNanos));
    if (number + 1 < gap.until) gaps.put(number + 1, gap);
    return gap;
  }
}
