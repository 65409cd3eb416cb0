package lantern.client;

import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * Says when each request may arrive, on the replicas' clock. A network or a proxy can hold a
 * request long after its sender has left, and only the replica can then keep it from being stored.
 */
final class ArrivalWindows {
  /** How far a replica's clock may be behind the one that a window was set by. */
  private static final long SKEW_MILLIS = 2_000;

  /** A home writes a publish within 3 s of its arrival, or never. The rest is slack. */
  private static final long WRITE_MILLIS = 4_000;

  private static final String ASKS_THE_TIME = "0-0";

  /** A failure cannot wait for a clock that is further behind than this. */
  private static final long LONGEST_SKEW_MILLIS = 60_000;

  /** From the steady clock to an address's. A load balancer's has several. */
  private record Offsets(long lastMillis, long slowestMillis) {
    Offsets then(Offsets next) {
      long slowest =
          LongStream.of(lastMillis, slowestMillis)
              .filter(millis -> millis >= next.lastMillis - LONGEST_SKEW_MILLIS)
              .reduce(next.lastMillis, Math::min);
      return new Offsets(next.lastMillis, slowest);
    }
  }

  /** Any wall clock may be wrong, and this one may step. */
  private final Map<URI, Offsets> offsets = new ConcurrentHashMap<>();

  /** The Lantern-Window of a request that leaves now. Its start catches a guess that is fast. */
  String header(URI replica, long forMillis) {
    var known = offsets.get(replica);
    if (known == null) return ASKS_THE_TIME;
    long nowMillis = Math.max(SKEW_MILLIS, Moment.now().steadyMillis() + known.lastMillis);
    return (nowMillis - SKEW_MILLIS) + "-" + (nowMillis + forMillis);
  }

  /** A replica that refuses a window says what time it is. */
  void correct(URI replica, long replicaClockMillis) {
    long millis = replicaClockMillis - Moment.now().steadyMillis();
    offsets.merge(replica, new Offsets(millis, millis), Offsets::then);
  }

  /** How long after it left a request with such a window may still take a place in its topic. */
  long landsWithinMillis(URI replica, long forMillis) {
    var known = offsets.getOrDefault(replica, new Offsets(0, 0));
    return forMillis + (known.lastMillis - known.slowestMillis) + SKEW_MILLIS + WRITE_MILLIS;
  }
}
