package lantern.slices.consume;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * Holds back a process's first clients until it has a source for each column, so that they are not
 * turned away. It waits only briefly, and only once: a lost column must not take the rest with it.
 */
public final class FirstSearch {
  private static final long MAX_NANOS = SECONDS.toNanos(2);

  private final Upstream upstream;
  private OptionalLong beganNanos = OptionalLong.empty();
  private volatile boolean isOver;

  public FirstSearch(Upstream upstream) {
    this.upstream = upstream;
  }

  /** Call it, on any thread, while nothing else keeps the process from being ready. */
  public Optional<String> notReady(long nowNanos) {
    if (isOver || review(nowNanos)) return Optional.empty();
    return Optional.of("looking for a keeper of each column");
  }

  private synchronized boolean review(long nowNanos) {
    if (beganNanos.isEmpty()) beganNanos = OptionalLong.of(nowNanos);
    if (upstream.hasEverySource() || nowNanos - beganNanos.getAsLong() >= MAX_NANOS) isOver = true;
    return isOver;
  }
}
