package lantern.publish;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import lantern.cluster.Region;
import lantern.fairness.Shares;
import lantern.meter.Usage;

/**
 * The bytes of publishes that await their answer in one process, by project. A share is large
 * enough to ride out an election. But a project that fills it is flooding, and a long queue would
 * only lengthen every collection, so until it lets up it gets just enough to keep its home busy.
 * Safe on any thread.
 */
public final class InFlight {
  /** Too little for another region's home, whose answers take a round trip. */
  private static final long FLOOD_BYTES_PER_CORE = 1 << 20;

  private static final long LET_UP_NANOS = SECONDS.toNanos(1);

  private final Shares<String> shares;
  private final long floodBytes;
  private final String ownProjects;
  private final LongSupplier clock;

  /** When each flood was last refused. Few projects can hold enough to get here. */
  private final Map<String, Long> floods = new HashMap<>();

  public InFlight(long maxBytes, int cores, Region own, LongSupplier nanoTime) {
    this.shares = new Shares<>(maxBytes);
    this.floodBytes = FLOOD_BYTES_PER_CORE * Math.max(2, cores);
    this.ownProjects = own.name() + "/";
    this.clock = nanoTime;
  }

  /**
   * False if no project would be refused, so that it is not worth finding out whose a request is.
   */
  public synchronized boolean isCrowded() {
    forgetOldFloods();
    return !floods.isEmpty() || !Shares.admits(shares.used(), shares.capacity() - shares.used());
  }

  /** Call it only for a publish that will be refused if this says so. */
  public synchronized boolean admits(String project) {
    return admits(project, 0);
  }

  public Usage usage() {
    return new Usage("publish_bytes", shares.used(), shares.capacity());
  }

  synchronized boolean tryTake(String project, long bytes) {
    return admits(project, bytes) && shares.tryTake(project, bytes);
  }

  void giveBack(String project, long bytes) {
    shares.giveBack(project, bytes);
  }

  private boolean admits(String project, long bytes) {
    boolean fits = shares.admits(project, bytes);
    if (shares.heldBy(project) < floodBytes || !project.startsWith(ownProjects)) return fits;
    forgetOldFloods();
    if (fits && !floods.containsKey(project)) return true;
    floods.put(project, clock.getAsLong());
    return false;
  }

  private void forgetOldFloods() {
    if (floods.isEmpty()) return;
    long nowNanos = clock.getAsLong();
    floods.values().removeIf(refusedAtNanos -> nowNanos - refusedAtNanos > LET_UP_NANOS);
  }
}
