package lantern.sim;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Consecutive seeds of one kind of world, and how they ended. */
final class SeedRange {
  private static final int ENOUGH_FAILURES = Integer.getInteger("failures", 20);
  private static final int SLOWEST = 10;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  final String name;

  private final long first;
  private final int count;
  private final LongFunction<Map<String, Long>> world;
  private final Map<String, Long> totals = new ConcurrentSkipListMap<>();
  private final Map<Long, Long> nanosBySeed = new ConcurrentSkipListMap<>();
  private final AtomicInteger passed = new AtomicInteger();
  private final AtomicInteger failed = new AtomicInteger();

  SeedRange(String name, long first, int count, LongFunction<Map<String, Long>> world) {
    this.name = name;
    this.first = first;
    this.count = count;
    this.world = world;
  }

  void playOn(Executor pool) {
    LongStream.range(first, first + count).forEach(seed -> pool.execute(() -> play(seed)));
  }

  private void play(long seed) {
    if (failed.get() >= ENOUGH_FAILURES) return;
    long beganNanos = THREADS.getCurrentThreadCpuTime();
    try {
      world.apply(seed).forEach((what, times) -> totals.merge(what, times, Long::sum));
      if (passed.incrementAndGet() % 500 == 0) System.out.println(passed + " passed so far");
    } catch (AssertionError e) {
      String finding = String.valueOf(e.getMessage());
      fail(finding.startsWith("seed ") ? finding : "seed " + seed + ": " + finding);
      if (count == 1) e.getCause().printStackTrace(System.out);
    } catch (RuntimeException | Error e) {
      fail("seed " + seed + " did not finish: " + e);
    }
    nanosBySeed.put(seed, THREADS.getCurrentThreadCpuTime() - beganNanos);
  }

  private void fail(String finding) {
    failed.incrementAndGet();
    System.out.println(finding + "; in " + name);
  }

  void printTotals() {
    totals.forEach((what, times) -> System.out.printf("%,15d  %s%n", times, what));
  }

  /** In processor time, less the collector's and the compilers'. */
  void printSlowest() {
    nanosBySeed.entrySet().stream()
        .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
        .limit(SLOWEST)
        .forEach(
            it ->
                System.out.printf(
                    "  seed %d in %s (%.0f s)%n", it.getKey(), name, it.getValue() / 1e9));
  }

  String namedVerdict() {
    long seconds = nanosBySeed.values().stream().mapToLong(it -> it).sum() / 1_000_000_000;
    return verdict() + ": " + name + ", in " + seconds + " s of processor time";
  }

  String verdict() {
    return passed + " passed, " + failed + " failed";
  }

  boolean hasPassed() {
    return passed.get() == count;
  }
}
