package lantern.sim;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Consecutive seeds of one kind of world, and how they ended. */
final class SeedRange {
  private static final int ENOUGH_FAILURES = Integer.getInteger("failures", 20);

  final String name;

  private final long first;
  private final int count;
  private final LongFunction<Map<String, Long>> world;
  private final Map<String, Long> totals = new ConcurrentSkipListMap<>();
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
    try {
      world.apply(seed).forEach((what, times) -> totals.merge(what, times, Long::sum));
      if (passed.incrementAndGet() % 500 == 0) System.out.println(passed + " passed so far");
    } catch (AssertionError e) {
      fail(e.getMessage());
      if (count == 1) e.getCause().printStackTrace(System.out);
    } catch (RuntimeException | Error e) {
      fail("seed " + seed + " did not finish: " + e);
    }
  }

  private void fail(String finding) {
    failed.incrementAndGet();
    System.out.println(finding + "; in " + name);
  }

  void printTotals() {
    totals.forEach((what, times) -> System.out.printf("%,15d  %s%n", times, what));
  }

  String verdict() {
    return passed + " passed, " + failed + " failed";
  }

  boolean hasPassed() {
    return passed.get() == count;
  }
}
