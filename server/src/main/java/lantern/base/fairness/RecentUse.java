package lantern.base.fairness;

import java.util.HashMap;
import java.util.Map;

/**
 * Who has lately used most of something that is never given back, such as keys, which lapse by
 * themselves. It counts only the heavy users (Misra and Gries's summary), so its memory is bounded,
 * and it may count a party too low but never too high. It belongs to one thread at a time.
 */
public final class RecentUse<P> {
  private static final int MAX_PARTIES = 256;

  private final long halfLifeNanos;
  private final Map<P, long[]> counts = new HashMap<>();
  private long halvedAtNanos;

  public RecentUse(long halfLifeNanos, long nowNanos) {
    this.halfLifeNanos = halfLifeNanos;
    this.halvedAtNanos = nowNanos;
  }

  public void advanceTo(long nowNanos) {
    long halvings = (nowNanos - halvedAtNanos) / halfLifeNanos;
    if (halvings <= 0) return;
    halvedAtNanos += halvings * halfLifeNanos;
    counts.values().removeIf(count -> (count[0] >>= Math.min(halvings, Long.SIZE - 1)) == 0);
  }

  public void add(P party, long amount) {
    counts.computeIfAbsent(party, _ -> new long[1])[0] += amount;
    if (counts.size() < MAX_PARTIES) return;
    long[] sorted = counts.values().stream().mapToLong(count -> count[0]).sorted().toArray();
    long median = sorted[MAX_PARTIES / 2];
    counts.values().removeIf(count -> (count[0] -= median) <= 0);
  }

  public long of(P party) {
    return counts.get(party) instanceof long[] count ? count[0] : 0;
  }

  /** Looks at every party. */
  public long most() {
    long most = 0;
    for (long[] count : counts.values()) most = Math.max(most, count[0]);
    return most;
  }

  /** What all would have used, if none could use more than that. Looks at every party. */
  public long totalIfHeldTo(long each) {
    long total = 0;
    for (long[] count : counts.values()) total += Math.min(each, count[0]);
    return total;
  }
}
