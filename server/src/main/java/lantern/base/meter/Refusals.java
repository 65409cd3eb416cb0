package lantern.base.meter;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which projects have been refused in the last minute, and by which limit. Clients choose project
 * names, so only a few are kept: a newcomer replaces the least refused, and the worst always stay.
 */
public final class Refusals {
  /** The limit that publishes meet when their home is offered more than it can store. */
  public static final String CAPACITY = "capacity";

  static final int KEPT_MAX = 16;

  private static final long FORGET_AFTER_NANOS = MINUTES.toNanos(1);

  /**
   * @param count since the project was last left alone for a minute
   */
  public record Refused(String project, String limit, long count) {}

  private record Key(String project, String limit) {}

  /**
   * @param inherited the weight of the one replaced, so that a steady newcomer works its way up
   */
  private record Count(long own, long inherited, long lastAtNanos) {
    long weight() {
      return own + inherited;
    }
  }

  private final Map<Key, Count> counts = new HashMap<>();

  /**
   * @param project a topic's first two segments
   * @param limit as in {@link Usage#limit}
   */
  public synchronized void add(String project, String limit, long count, long nowNanos) {
    var key = new Key(project, limit);
    var before = counts.containsKey(key) ? counts.get(key) : makeRoom(nowNanos);
    counts.put(key, new Count(before.own + count, before.inherited, nowNanos));
  }

  /** The most refused come first. */
  public synchronized List<Refused> recent(long nowNanos) {
    forgetOld(nowNanos);
    return counts.entrySet().stream()
        .map(it -> new Refused(it.getKey().project, it.getKey().limit, it.getValue().own))
        .sorted(Comparator.comparingLong(Refused::count).reversed())
        .toList();
  }

  private Count makeRoom(long nowNanos) {
    forgetOld(nowNanos);
    if (counts.size() < KEPT_MAX) return new Count(0, 0, nowNanos);
    var least =
        counts.entrySet().stream()
            .min(Comparator.comparingLong(it -> it.getValue().weight()))
            .orElseThrow();
    counts.remove(least.getKey());
    return new Count(0, least.getValue().weight(), nowNanos);
  }

  private void forgetOld(long nowNanos) {
    counts.values().removeIf(count -> nowNanos - count.lastAtNanos > FORGET_AFTER_NANOS);
  }
}
