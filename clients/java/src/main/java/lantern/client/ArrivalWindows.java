package lantern.client;

import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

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

  /**
   * From the steady clock to each address's. Any wall clock may be wrong, and this one may step.
   */
  private final Map<URI, Long> offsetsMillis = new ConcurrentHashMap<>();

  /** The Lantern-Window of a request that leaves now. Its start catches a guess that is fast. */
  String header(URI replica, long forMillis) {
    var offsetMillis = offsetsMillis.get(replica);
    if (offsetMillis == null) return ASKS_THE_TIME;
    long nowMillis = Math.max(SKEW_MILLIS, Moment.now().steadyMillis() + offsetMillis);
    return (nowMillis - SKEW_MILLIS) + "-" + (nowMillis + forMillis);
  }

  /** A replica that refuses a window says what time it is. */
  void correct(URI replica, long replicaClockMillis) {
    offsetsMillis.put(replica, replicaClockMillis - Moment.now().steadyMillis());
  }

  /** How long after it left a request with such a window may still take a place in its topic. */
  static long landsWithinMillis(long forMillis) {
    return forMillis + SKEW_MILLIS + WRITE_MILLIS;
  }
}
