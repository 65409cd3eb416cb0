package lantern.sim;

import java.time.Duration;
import java.util.List;

/**
 * What one host pays for the bytes that it sends and receives. They cost nothing until a scenario
 * says otherwise.
 */
public final class HostCosts {
  private static final Duration QUEUE = Duration.ofMillis(200);

  private final Host host;
  private SharedCap network;
  private long unpaidBytes;
  private long bytes;

  HostCosts(Host host) {
    this.host = host;
  }

  /** All that it has sent and received. */
  public long bytes() {
    return bytes;
  }

  /** From now on, its bytes pass one queue in both directions, as they do in a tunnel. */
  public void limitNetwork(long bytesPerSecond) {
    network = new SharedCap(host.world, List.of(), List.of(), bytesPerSecond, QUEUE);
  }

  /** From now on, each turn keeps the core thread for as long as the last one's bytes take. */
  public void limitProcessor(long bytesPerSecond) {
    unpaidBytes = 0;
    host.turnNanos =
        () -> {
          long nanos = unpaidBytes * 1_000_000_000 / bytesPerSecond;
          unpaidBytes = 0;
          return nanos;
        };
  }

  /** Runs the next step once a frame has passed this host. */
  void passFrame(int size, Runnable next) {
    bytes += size;
    unpaidBytes += size;
    if (network == null) next.run();
    else host.world.time.after(network.enqueue(size), next);
  }

  /** The same for a datagram, unless the queue has no room for it. */
  void passDatagram(int size, Runnable next) {
    if (network == null || network.admits(size)) passFrame(size, next);
  }
}
