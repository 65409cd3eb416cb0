package lantern.edge.port;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Says when a viewer that is cut off should try another process, while this one finds no majority
 * in its own region.
 *
 * <p>The others may be down, or may be going on without this one. It cannot tell which, so it stays
 * ready. But in the second case its viewers' cursors age, and only a move saves them. So each stays
 * for a small part of retention, and is served again if it comes back.
 */
final class Stranded {
  private static final int TRIES_IN_RETENTION = 8;
  private static final long MIN_STAY_NANOS = SECONDS.toNanos(4);
  private static final long MAX_STAY_NANOS = SECONDS.toNanos(60);

  private final Supplier<Duration> retention;
  private OptionalLong sinceNanos = OptionalLong.empty();
  private long stayNanos;

  Stranded(Supplier<Duration> retention) {
    this.retention = retention;
  }

  /** Returns whether any viewer may be due. */
  boolean review(boolean lacksMajority, long nowNanos) {
    if (!lacksMajority) {
      sinceNanos = OptionalLong.empty();
      return false;
    }
    if (sinceNanos.isEmpty()) sinceNanos = OptionalLong.of(nowNanos);
    long shareNanos = retention.get().toNanos() / TRIES_IN_RETENTION;
    stayNanos = Math.clamp(shareNanos, MIN_STAY_NANOS, MAX_STAY_NANOS);
    return nowNanos - sinceNanos.getAsLong() >= stayNanos / 2;
  }

  /**
   * @param lot from 0 to 1, and the viewer's for good. It spreads them over the stay's second half
   */
  boolean isDue(long openedNanos, double lot, long nowNanos) {
    long strandedNanos = Math.min(nowNanos - openedNanos, nowNanos - sinceNanos.orElse(nowNanos));
    return strandedNanos >= stayNanos * (1 + lot) / 2;
  }
}
