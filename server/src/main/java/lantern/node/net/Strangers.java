package lantern.node.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.node.net.NetworkReport.Stranger;

/** The processes of other clusters that have lately called, or answered. Safe on any thread. */
final class Strangers {
  private static final System.Logger LOG = System.getLogger(Strangers.class.getName());
  private static final long REMEMBER_NANOS = SECONDS.toNanos(30);
  private static final int REMEMBERED_MAX = 16;

  private final Map<Stranger, Long> metAtNanos = new LinkedHashMap<>();

  /** Logs each one once, for as long as it keeps coming. */
  void refused(Stranger stranger) {
    if (remember(stranger)) LOG.log(System.Logger.Level.WARNING, stranger.advice());
  }

  synchronized List<Stranger> recent() {
    forgetOld();
    return List.copyOf(metAtNanos.keySet());
  }

  private synchronized boolean remember(Stranger stranger) {
    forgetOld();
    boolean hasRoom = metAtNanos.size() < REMEMBERED_MAX || metAtNanos.containsKey(stranger);
    return hasRoom && metAtNanos.put(stranger, System.nanoTime()) == null;
  }

  private void forgetOld() {
    metAtNanos.values().removeIf(atNanos -> System.nanoTime() - atNanos > REMEMBER_NANOS);
  }
}
