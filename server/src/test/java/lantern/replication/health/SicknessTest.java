package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import lantern.replication.health.HealthBeat.State;
import org.junit.jupiter.api.Test;

/** One replica of 40, whose neighbours each have one duty and wait 2 ms. */
class SicknessTest {
  private final List<HealthBeat> neighbours =
      new ArrayList<>(
          Collections.nCopies(39, new HealthBeat(false, State.WELL, 1, 0, waits(2), 0)));

  @Test
  void anHeirWithTwoDutiesMayWaitFourTimesAsLong() {
    assertEquals(Stall.PROCESSOR, afterWaiting(50, 1));
    assertEquals(Stall.NONE, afterWaiting(50, 2));
    assertEquals(Stall.PROCESSOR, afterWaiting(100, 2));
  }

  @Test
  void onceAQuarterAreSickOnlyAFarSlowerOneJoinsThem() {
    var sick = new HealthBeat(false, State.SICK, 0, MILLISECONDS.toNanos(100), waits(0), 0);
    Collections.fill(neighbours.subList(0, 9), sick);
    assertEquals(Stall.PROCESSOR, afterWaiting(100, 1));

    neighbours.set(9, sick);

    assertEquals(Stall.NONE, afterWaiting(100, 1));
    assertEquals(Stall.PROCESSOR, afterWaiting(400, 1));
  }

  private Stall afterWaiting(long millis, int duties) {
    var sickness = new Sickness(0);
    var usual = Usual.of(neighbours, neighbours.size());
    for (int second = 0; second < 10; second++) {
      sickness.judge(waits(millis), duties, usual, Stall.NONE, SECONDS.toNanos(second));
    }
    return sickness.cause();
  }

  private static Waits waits(long processorMillis) {
    return new Waits(MILLISECONDS.toNanos(processorMillis), 0, Map.of());
  }
}
