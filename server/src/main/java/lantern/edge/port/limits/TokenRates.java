package lantern.edge.port.limits;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import lantern.base.access.TokenLimits;

/**
 * Holds each user to the rates in its token. A publish takes its part of a second, and a user may
 * be up to one second ahead of the clock. So only those who published in the last second are
 * remembered. Safe on any thread.
 */
public final class TokenRates {
  private static final long BURST_NANOS = SECONDS.toNanos(1);

  /** When all that a user has published will have been paid for. */
  private record Paid(long eventsAtNanos, long bytesAtNanos) {}

  /** The one who published longest ago is first. */
  private final SequencedMap<String, Paid> byUser = new LinkedHashMap<>();

  /** Counts a request whole, or else counts none of it and says why. */
  public synchronized Optional<String> tryTake(
      TokenLimits limits, long events, long bytes, long nowNanos) {
    if (events > limits.eventsPerSecond()) return neverFits("events_per_s");
    if (bytes > limits.bytesPerSecond()) return neverFits("bytes_per_s");
    while (!byUser.isEmpty() && isOver(byUser.firstEntry().getValue(), nowNanos))
      byUser.pollFirstEntry();
    Paid before = byUser.getOrDefault(limits.user(), new Paid(nowNanos, nowNanos));
    long eventsAhead =
        Math.max(0, before.eventsAtNanos - nowNanos) + nanosFor(events, limits.eventsPerSecond());
    long bytesAhead =
        Math.max(0, before.bytesAtNanos - nowNanos) + nanosFor(bytes, limits.bytesPerSecond());
    if (eventsAhead > BURST_NANOS) return tooSoon("events_per_s");
    if (bytesAhead > BURST_NANOS) return tooSoon("bytes_per_s");
    byUser.putLast(limits.user(), new Paid(nowNanos + eventsAhead, nowNanos + bytesAhead));
    return Optional.empty();
  }

  synchronized int users() {
    return byUser.size();
  }

  private static long nanosFor(long amount, long perSecond) {
    return amount == 0 ? 0 : amount * BURST_NANOS / perSecond;
  }

  private static boolean isOver(Paid paid, long nowNanos) {
    return nowNanos - paid.eventsAtNanos >= 0 && nowNanos - paid.bytesAtNanos >= 0;
  }

  private static Optional<String> tooSoon(String limit) {
    return Optional.of(
        "not stored: this user is past the token's limits." + limit + "; retry later");
  }

  private static Optional<String> neverFits(String limit) {
    return Optional.of(
        "not stored: this request alone is more than the token's limits."
            + limit
            + " allows; send less at once");
  }
}
