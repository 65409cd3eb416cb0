package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.OptionalLong;
import lantern.base.admission.Dismissals;
import lantern.base.admission.Dismissals.LineLimit;
import org.junit.jupiter.api.Test;

class SheddingTest {
  private static final LineLimit AT_FIRST = new LineLimit(MILLISECONDS.toNanos(1300), 15_000);

  private final Shedding shedding = new Shedding(0);

  @Test
  void viewersGoInProportionToTheirLagAndStayOnceItHasAnswered() {
    assertEquals(new Dismissals(1000, false, true, AT_FIRST), whenLate(1100, 10_000, 15_000));
    assertEquals(2000, whenLate(1200, 8000, 15_000).viewersPerSecond());
    assertEquals(0, whenLate(0, 7000, 15_000).viewersPerSecond());
  }

  @Test
  void theyStayThroughTheFirstSecondOverTheLimit() {
    assertEquals(new Dismissals(0, true, true, AT_FIRST), whenLate(1000, 10_000, 15_000));
  }

  @Test
  void noFasterThanTheNeighboursHaveTimeFor() {
    assertEquals(1500, whenLate(5000, 10_000, 1500).viewersPerSecond());
    assertEquals(50, whenLate(5000, 10_000, 0).viewersPerSecond());
  }

  @Test
  void aLongLineSendsViewersAwayThoughTheNeighboursLagAsMuch() {
    var asked = whenLate(0, 10_000, 1500);

    assertEquals(0, withLine(asked, 1300).viewersPerSecond());
    assertEquals(1000, withLine(asked, 1800).viewersPerSecond());
    assertFalse(withLine(asked, 1500).onlyMovable());
    assertEquals(1500, withLine(asked, 5000).viewersPerSecond());
  }

  @Test
  void aShorterOneDoesOnceTheHostHasBeenSlowForTenSecondsOnEnd() {
    for (int second = 0; second < 10; second++)
      assertEquals(0, withLine(whenSlow(second), 900).viewersPerSecond());
    assertEquals(1000, withLine(whenSlow(11), 900).viewersPerSecond());
    assertEquals(0, withLine(whenSlow(11), 400).viewersPerSecond());

    assertEquals(0, withLine(whenWell(OptionalLong.empty(), 12), 5000).viewersPerSecond());
    assertEquals(0, withLine(whenSlow(13), 900).viewersPerSecond());
  }

  @Test
  void aLineNeverSlowsTheSheddingForLag() {
    assertEquals(5000, withLine(whenLate(1500, 10_000, 15_000), 1500).viewersPerSecond());
  }

  @Test
  void aWellReplicaSendsOnlyMovableOnesAndNoneWhileAnyReplicaIsInTrouble() {
    for (int second = 0; second < 60; second++)
      assertEquals(0, whenWell(OptionalLong.empty(), second).viewersPerSecond());
    for (int second = 60; second < 69; second++)
      assertEquals(0, whenWell(OptionalLong.of(200), second).viewersPerSecond());

    assertEquals(
        new Dismissals(10, true, false, LineLimit.NONE), whenWell(OptionalLong.of(200), 69));
    assertEquals(0, whenWell(OptionalLong.empty(), 69).viewersPerSecond());
  }

  private static Dismissals withLine(Dismissals asked, long millis) {
    return asked.withLine(MILLISECONDS.toNanos(millis), 10_000);
  }

  private Dismissals whenLate(long millis, long viewers, int arrivals) {
    var trouble = new Shedding.Trouble(MILLISECONDS.toNanos(millis), false, true);
    return shedding.decide(trouble, viewers, OptionalLong.empty(), 40, arrivals, 0);
  }

  private Dismissals whenSlow(int second) {
    var slow = new Shedding.Trouble(0, false, true);
    return shedding.decide(slow, 10_000, OptionalLong.empty(), 40, 1500, SECONDS.toNanos(second));
  }

  private Dismissals whenWell(OptionalLong mean, int second) {
    var none = new Shedding.Trouble(0, false, false);
    return shedding.decide(none, 300, mean, 3, 1000, SECONDS.toNanos(second));
  }
}
