package lantern.edge.port;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import lantern.edge.port.limits.ClientAdmission;

/**
 * One shard's sockets that have no share of the limit, and are closed when the port has too many.
 * Those that have shown no token go first, oldest first. Then go those that only read history,
 * which can safely ask again.
 */
final class Evictions {
  /** Time to show a token, or to read an answer. */
  private static final long GRACE_NANOS = SECONDS.toNanos(1);

  /** Each with the time at which it joined. */
  private final SequencedMap<Client, Long> strangers = new LinkedHashMap<>();

  private final SequencedMap<Client, Long> readers = new LinkedHashMap<>();
  private final ClientAdmission admission;

  Evictions(ClientAdmission admission) {
    this.admission = admission;
  }

  void addStranger(Client client) {
    strangers.put(client, System.nanoTime());
    admission.strangers.increment();
  }

  void addReader(Client client) {
    remove(client);
    readers.put(client, System.nanoTime());
  }

  void remove(Client client) {
    if (strangers.remove(client) != null) admission.strangers.decrement();
    else readers.remove(client);
  }

  void makeRoom(long nowNanos) {
    evictFrom(strangers, nowNanos);
    if (admission.strangers.sum() < readers.size()) evictFrom(readers, nowNanos);
  }

  private void evictFrom(SequencedMap<Client, Long> line, long nowNanos) {
    while (admission.sockets.areTooMany()
        && !line.isEmpty()
        && nowNanos - line.firstEntry().getValue() > GRACE_NANOS) {
      Client oldest = line.firstEntry().getKey();
      remove(oldest);
      admission.count(ClientAdmission.Reason.EVICTED);
      oldest.evict();
    }
  }
}
