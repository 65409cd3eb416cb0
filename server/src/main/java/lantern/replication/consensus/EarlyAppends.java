package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import lantern.replication.consensus.RaftMessage.Append;
import org.jspecify.annotations.Nullable;

/**
 * Appends that have overtaken earlier ones, because their leader changed the way that it sends to
 * this follower. To refuse them would have it send again what is still on its way.
 */
final class EarlyAppends {
  private static final long WAIT_NANOS = MILLISECONDS.toNanos(400);
  private static final int MAX_BYTES = 2 * FollowerStream.QUEUED_MAX_BYTES;

  /** By the position that each follows. */
  private final List<Append> appends = new ArrayList<>();

  private long sinceNanos;

  /** False, with all of them dropped, if the gap has lasted too long to be waited for. */
  boolean keep(Append append, long nowNanos) {
    if (appends.isEmpty()) sinceNanos = nowNanos;
    appends.add(append);
    appends.sort(Comparator.comparingLong(Append::previousPosition));
    long bytes = 0;
    for (var each : appends) for (var entry : each.entries()) bytes += entry.sizeBytes();
    if (bytes > MAX_BYTES || nowNanos - sinceNanos > WAIT_NANOS) clear();
    return !appends.isEmpty();
  }

  /** The first, if the log has now reached it. */
  @Nullable Append takeIfDue(long matchedThrough, long nowNanos) {
    if (appends.isEmpty() || appends.getFirst().previousPosition() > matchedThrough) return null;
    sinceNanos = nowNanos;
    return appends.removeFirst();
  }

  void clear() {
    appends.clear();
  }
}
