package lantern.base.meter;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.base.meter.Refusals.Refused;
import org.junit.jupiter.api.Test;

class RefusalsTest {
  private final Refusals refusals = new Refusals();

  @Test
  void theWorstProjectIsNamedAmongThousandsThatAreRefusedOnce() {
    for (int i = 0; i < 5000; i++) {
      refusals.add("lisbon/p" + i, "topics", 1, 0);
      if (i >= 1000 && i % 4 == 0) refusals.add("lisbon/greedy", "keys", 1, 0);
    }

    assertEquals(Refusals.KEPT_MAX, refusals.recent(0).size());
    assertEquals(new Refused("lisbon/greedy", "keys", 1000), refusals.recent(0).getFirst());
  }

  @Test
  void aProjectIsForgottenAMinuteAfterItsLastRefusal() {
    refusals.add("lisbon/old", "keys", 9, 0);
    refusals.add("lisbon/new", "keys", 2, SECONDS.toNanos(30));

    assertEquals(
        List.of(new Refused("lisbon/new", "keys", 2)), refusals.recent(SECONDS.toNanos(61)));
  }
}
