package lantern.sim.cost;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import lantern.sim.Timeline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessorTest {
  private final Timeline time = new Timeline();
  private final Processor processor = new Processor(time, 2, 1);
  private final LongSummaryStatistics waits = new LongSummaryStatistics();

  @Test
  void aThirdThreadWaitsForACoreAndNothingLeavesBeforeItIsPaidFor() {
    var leftAtMicros = new ArrayList<Long>();
    for (int i = 0; i < 3; i++) {
      processor
          .newThread("sender")
          .post(() -> processor.send(this, 0, () -> leftAtMicros.add(time.nowNanos() / 1000)));
    }

    time.run(SECONDS.toNanos(1), () -> false);

    long micros = (long) (Price.WAKE_UP.nanos(1) + Price.PEER_WRITE.nanos(1)) / 1000;
    assertEquals(List.of(micros, micros, 2 * micros), leftAtMicros);
  }

  /** The figures are Linux's, with three busy loops on each of two cores. */
  @ParameterizedTest
  @CsvSource({"20, 160, 0.04", "200, 710, 0.12", "1000, 2770, 0.21"})
  void aThreadAmongRivalsWaitsAsOnLinux(long workMicros, double waitMicros, double cores) {
    processor.setRivals(6);
    sleepAndWork(processor.newThread("napper"), MICROSECONDS.toNanos(workMicros));

    time.run(SECONDS.toNanos(10), () -> false);

    assertEquals(waitMicros, waits.getAverage() / 1000, 80 + waitMicros / 5);
    assertEquals(cores, processor.usedNanos() / 1e10, 0.02);
  }

  private void sleepAndWork(PaidThread thread, long workNanos) {
    long dueAtNanos = time.nowNanos() + MILLISECONDS.toNanos(1);
    Runnable work =
        () -> {
          waits.accept(time.nowNanos() - dueAtNanos);
          thread.owedNanos += workNanos;
          processor.afterPaying(() -> sleepAndWork(thread, workNanos));
        };
    time.after(MILLISECONDS.toNanos(1), () -> thread.post(work));
  }
}
