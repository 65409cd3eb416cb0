package lantern.node.server;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A nap that nothing ended would last a second here, and each test would take ten minutes. */
class PacedLoopTest {
  private static final int STEPS = 600;

  @AutoClose("stop")
  private final CoreThread core = new CoreThread("paced");

  @BeforeEach
  void slowDown() {
    core.execute(nowNanos -> core.loop().restUntil(nowNanos + DAYS.toNanos(1)));
  }

  @Test
  @Timeout(60)
  void anotherThreadsInputEndsANap() throws Exception {
    int[] count = {0};
    for (int step = 1; step <= STEPS; step++) assertEquals(step, core.ask(_ -> ++count[0]).get());
  }

  @Test
  void aTimerEndsANap() throws InterruptedException {
    var turns = new CountDownLatch(STEPS);
    core.start(
        nowNanos -> {
          turns.countDown();
          return nowNanos + MILLISECONDS.toNanos(1);
        });

    assertTrue(turns.await(60, SECONDS));
  }
}
