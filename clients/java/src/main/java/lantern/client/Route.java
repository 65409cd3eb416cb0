package lantern.client;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The way to one home: which replica takes its requests, and how large they may be. HTTP clients do
 * not show an upload's progress, so a slow link looks like a dead replica. Each timeout therefore
 * shrinks the next request, and an event that is larger still gets more time.
 */
final class Route {
  /** A replica answers within 5 s; the rest is for the way there and back. */
  private static final long TIMEOUT_MILLIS = 8_000;

  /** The last attempt must end before its keys do. */
  private static final long LONGEST_TIMEOUT_MILLIS = 60_000;

  private static final int SMALLEST_WINDOW_BYTES = 4_000;

  /** So that one wild Retry-After cannot stop a publisher for good. */
  private static final long LONGEST_PAUSE_MILLIS = 60_000;

  private record Pause(Failure refusal, long untilMillis) {}

  /** Guarded by the publisher's lock. */
  final RetryBudget budget = new RetryBudget();

  final RequestPace pace = new RequestPace();
  final HeldSeal seal;

  final List<URI> replicas;

  /** What the last token allowed. */
  volatile RequestLimit tokenLimit = RequestLimit.NONE;

  private @Nullable Pause pause;
  private int replica;
  private int windowBytes = PendingEvents.BATCH_MAX_BYTES;

  Route(String home, List<URI> replicas) {
    this.seal = new HeldSeal(home);
    this.replicas = replicas;
    this.replica = ThreadLocalRandom.current().nextInt(replicas.size());
  }

  synchronized int replica() {
    return replica;
  }

  synchronized RequestLimit requestLimit() {
    return tokenLimit.within(PendingEvents.BATCH_MAX_EVENTS, windowBytes);
  }

  /** How long the token's limits take to allow these. */
  double costMillis(List<Pending> events) {
    var limit = tokenLimit;
    boolean countsBytes = limit.bytes() < RequestLimit.NONE.bytes();
    double bytes =
        !countsBytes ? 0 : events.stream().mapToInt(event -> Wire.dataBytes(event.json)).sum();
    return 1000 * Math.max((double) events.size() / limit.events(), bytes / limit.bytes());
  }

  /** An overloaded home's Retry-After holds for later events too, or giving up would defeat it. */
  synchronized void pause(Failure refusal, long forMillis, long nowMillis) {
    pause = new Pause(refusal, nowMillis + Math.min(forMillis, LONGEST_PAUSE_MILLIS));
  }

  /** The answer that stands in for the home's while it is paused. */
  synchronized Optional<Reply> standingRefusal(long nowMillis) {
    if (pause == null || nowMillis >= pause.untilMillis()) return Optional.empty();
    var leftMillis = OptionalLong.of(pause.untilMillis() - nowMillis);
    return Optional.of(new Reply.Whole(pause.refusal(), leftMillis));
  }

  synchronized long timeoutMillis(int bytes) {
    return Math.clamp(TIMEOUT_MILLIS * bytes / windowBytes, TIMEOUT_MILLIS, LONGEST_TIMEOUT_MILLIS);
  }

  /** Moves on, unless an earlier failure of the same replica already has. */
  synchronized void failed(int tried) {
    if (tried == replica) replica = (replica + 1) % replicas.size();
  }

  synchronized void timedOut(int bytes) {
    windowBytes = Math.max(SMALLEST_WINDOW_BYTES, Math.min(windowBytes, bytes) / 8);
  }

  synchronized void answered(int bytes, long tookMillis) {
    long fitsInHalfTheTime = bytes * (TIMEOUT_MILLIS / 2) / Math.max(1, tookMillis);
    windowBytes = Math.clamp(fitsInHalfTheTime, windowBytes, PendingEvents.BATCH_MAX_BYTES);
  }
}
