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
 * only lengthen every collection and every batch, so until it lets up it gets a short one. Safe on
 * any thread.
 */
public final class InFlight {
  /** Too little for another region's home, whose answers take a round trip. */
  private static final long BUSY_BYTES_PER_CORE = 1 << 20;

  /**
   * A flood may hold what this rate brings during the quickest commit. A fixed amount would leave a
   * busy project on slow disks too little to ever catch up.
   */
  private static final double FLOOD_BYTES_PER_CORE_NANO = 16e6 / 1e9;

  private static final long FLOOD_MIN_BYTES_PER_CORE = 128 << 10;

  /** The quickest commit is forgotten, by one part in this many of the time since. */
  private static final long FORGET = 32;

  private static final long LET_UP_NANOS = SECONDS.toNanos(1);

  /**
   * A flood ends after a second in which under a fifth of its requests were refused. If any refusal
   * kept it going, a busy project that filled its share in one outage would never get it back.
   */
  private static final class Flood {
    long sinceNanos;
    long refusedAtNanos;
    int admitted;
    int refused;

    Flood(long nowNanos) {
      sinceNanos = nowNanos;
    }

    void refuse(long nowNanos) {
      refused++;
      refusedAtNanos = nowNanos;
    }

    boolean hasEnded(long nowNanos) {
      if (nowNanos - sinceNanos <= LET_UP_NANOS) return false;
      if (4 * refused < admitted || nowNanos - refusedAtNanos > LET_UP_NANOS) return true;
      sinceNanos = nowNanos;
      admitted = 0;
      refused = 0;
      return false;
    }
  }

  private final Shares<String> shares;
  private final int cores;
  private final long busyBytes;
  private final String ownProjects;
  private final LongSupplier clock;

  /** Few projects can hold enough to get here. */
  private final Map<String, Flood> floods = new HashMap<>();

  private final Map<String, Long> postponed = new HashMap<>();

  /** A project that has this process to itself delays nobody, and keeps a longer queue. */
  private long sharedUntilNanos;

  private String lastProject = "";
  private long quickestNanos;
  private long quickestAtNanos;

  public InFlight(long maxBytes, int cores, Region own, LongSupplier nanoTime) {
    this.shares = new Shares<>(maxBytes);
    this.cores = Math.max(2, cores);
    this.busyBytes = BUSY_BYTES_PER_CORE * this.cores;
    this.quickestAtNanos = nanoTime.getAsLong();
    this.sharedUntilNanos = quickestAtNanos;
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

  /**
   * Whether a request should wait unparsed, since its project keeps a shared home busy. If so, its
   * bytes count until {@link #resume}. So a burst is only delayed, while a flood gives itself away
   * before the work of a whole share has been spent on it.
   */
  public synchronized boolean tryPostpone(String project, long bytes) {
    long parsed = shares.heldBy(project) - postponed.getOrDefault(project, 0L);
    if (parsed < busyBytes || !project.startsWith(ownProjects) || !isShared()) return false;
    if (!tryTake(project, bytes)) return false;
    postponed.merge(project, bytes, Long::sum);
    return true;
  }

  public synchronized void resume(String project, long bytes) {
    postponed.computeIfPresent(project, (_, held) -> held == bytes ? null : held - bytes);
    giveBack(project, bytes);
  }

  public Usage usage() {
    return new Usage("publish_bytes", shares.used(), shares.capacity());
  }

  synchronized boolean tryTake(String project, long bytes) {
    if (!admits(project, bytes) || !shares.tryTake(project, bytes)) return false;
    if (!project.equals(lastProject) && !lastProject.isEmpty())
      sharedUntilNanos = nowNanos() + LET_UP_NANOS;
    lastProject = project;
    if (floods.get(project) instanceof Flood flood) flood.admitted++;
    return true;
  }

  void giveBack(String project, long bytes) {
    shares.giveBack(project, bytes);
  }

  long nowNanos() {
    return clock.getAsLong();
  }

  /** A publish that was let in at that time has just been stored. */
  synchronized void stored(long sinceNanos) {
    long nowNanos = nowNanos();
    quickestNanos =
        Math.min(nowNanos - sinceNanos, quickestNanos + (nowNanos - quickestAtNanos) / FORGET);
    quickestAtNanos = nowNanos;
  }

  private boolean admits(String project, long bytes) {
    boolean fits = shares.admits(project, bytes);
    if (!project.startsWith(ownProjects)) return fits;
    forgetOldFloods();
    long held = shares.heldBy(project);
    boolean floodsNow =
        floods.containsKey(project) ? held >= floodBytes() : !fits && held >= busyBytes;
    if (floodsNow) floods.computeIfAbsent(project, _ -> new Flood(nowNanos())).refuse(nowNanos());
    return fits && !floodsNow;
  }

  private boolean isShared() {
    return nowNanos() - sharedUntilNanos < 0;
  }

  private long floodBytes() {
    if (!isShared()) return busyBytes;
    long perCore = (long) (FLOOD_BYTES_PER_CORE_NANO * quickestNanos);
    return cores * Math.clamp(perCore, FLOOD_MIN_BYTES_PER_CORE, BUSY_BYTES_PER_CORE);
  }

  private void forgetOldFloods() {
    if (floods.isEmpty()) return;
    long nowNanos = clock.getAsLong();
    floods.values().removeIf(flood -> flood.hasEnded(nowNanos));
  }
}
