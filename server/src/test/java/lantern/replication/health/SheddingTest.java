package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.OptionalLong;
import lantern.base.admission.Dismissals;
import org.junit.jupiter.api.Test;

class SheddingTest {
  private final Shedding shedding = new Shedding(0);

  @Test
  void viewersGoInProportionToTheirLagAndStayOnceItHasAnswered() {
    assertEquals(new Dismissals(1000, false, true), whenLate(1100, 10_000, 15_000));
    assertEquals(2000, whenLate(1200, 8000, 15_000).viewersPerSecond());
    assertEquals(0, whenLate(0, 7000, 15_000).viewersPerSecond());
  }

  @Test
  void theyStayThroughTheFirstSecondOverTheLimit() {
    assertEquals(new Dismissals(0, true, true), whenLate(1000, 10_000, 15_000));
  }

  @Test
  void noFasterThanTheNeighboursHaveTimeFor() {
    assertEquals(1500, whenLate(5000, 10_000, 1500).viewersPerSecond());
    assertEquals(50, whenLate(5000, 10_000, 0).viewersPerSecond());
  }

  @Test
  void aWellReplicaSendsOnlyMovableOnesAndNoneWhileAnyReplicaIsInTrouble() {
    for (int second = 0; second < 60; second++)
      assertEquals(0, whenWell(OptionalLong.empty(), second).viewersPerSecond());
    for (int second = 60; second < 69; second++)
      assertEquals(0, whenWell(OptionalLong.of(200), second).viewersPerSecond());

    assertEquals(new Dismissals(10, true, false), whenWell(OptionalLong.of(200), 69));
    assertEquals(0, whenWell(OptionalLong.empty(), 69).viewersPerSecond());
  }

  private Dismissals whenLate(long millis, long viewers, int arrivals) {
    var trouble = new Shedding.Trouble(MILLISECONDS.toNanos(millis), false, true);
    return shedding.decide(trouble, viewers, OptionalLong.empty(), 40, arrivals, 0);
  }

  private Dismissals whenWell(OptionalLong mean, int second) {
    var none = new Shedding.Trouble(0, false, false);
    return shedding.decide(none, 300, mean, 3, 1000, SECONDS.toNanos(second));
  }
}
