package lantern.node.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The peers that have lately been refused, as they called or answered. Safe on any thread. */
final class RecentRefusals<T> {
  private static final System.Logger LOG = System.getLogger(RecentRefusals.class.getName());
  private static final long REMEMBER_NANOS = SECONDS.toNanos(30);
  private static final int REMEMBERED_MAX = 16;

  private final Function<T, String> advice;
  private final Map<T, Long> metAtNanos = new LinkedHashMap<>();

  RecentRefusals(Function<T, String> advice) {
    this.advice = advice;
  }

  /** Logs each one once, for as long as it keeps coming. */
  void refused(T peer) {
    if (remember(peer)) LOG.log(System.Logger.Level.WARNING, advice.apply(peer));
  }

  synchronized List<T> recent() {
    forgetOld();
    return List.copyOf(metAtNanos.keySet());
  }

  private synchronized boolean remember(T peer) {
    forgetOld();
    boolean hasRoom = metAtNanos.size() < REMEMBERED_MAX || metAtNanos.containsKey(peer);
    return hasRoom && metAtNanos.put(peer, System.nanoTime()) == null;
  }

  private void forgetOld() {
    metAtNanos.values().removeIf(atNanos -> System.nanoTime() - atNanos > REMEMBER_NANOS);
  }
}
