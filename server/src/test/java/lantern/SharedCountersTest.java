package lantern;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import lantern.base.fairness.Shares;
import lantern.base.meter.Histogram;
import lantern.base.meter.Refusals;
import org.junit.jupiter.api.Test;

/** The small objects that every thread may change, on real threads. */
final class SharedCountersTest {
  private static final int TIMES = 20_000;

  @Test
  void sharesAreNeverOverdrawnAndAllComeBack() {
    var shares = new Shares<Thread>(2);
    var holders = new AtomicLong();
    repeatOnFourThreads(
        () -> {
          if (!shares.tryTake(Thread.currentThread(), 1)) return;
          assertTrue(holders.incrementAndGet() <= 2);
          holders.decrementAndGet();
          shares.giveBack(Thread.currentThread(), 1);
        });
    assertEquals(0, shares.used());
    assertTrue(shares.largest().isEmpty());
  }

  @Test
  void metersLoseNoCount() {
    var refusals = new Refusals();
    var histogram = new Histogram();
    repeatOnFourThreads(
        () -> {
          refusals.add("home/acme", "keys", 1, 0);
          histogram.add(1_000, 1);
        });
    assertEquals(List.of(new Refusals.Refused("home/acme", "keys", 4 * TIMES)), refusals.recent(0));
    assertEquals(4 * TIMES, histogram.snapshot().sumMicros());
  }

  private static void repeatOnFourThreads(Runnable step) {
    Race.Task task =
        () -> {
          for (int i = 0; i < TIMES; i++) step.run();
        };
    Race.run(task, task, task, task);
  }
}
