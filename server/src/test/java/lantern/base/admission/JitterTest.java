package lantern.base.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Forty doors on hosts whose answers take a few hundred milliseconds at any load. The publishers
 * have pools of connections, so a door that refuses quickly is sent more than its share.
 */
final class JitterTest {
  /** 13.5 MB/s, as each of five regions is offered. */
  private static final int USUAL = 1350;

  private static final int BURST = 3400;
  private static final int CAPACITY = 12_000;

  @ParameterizedTest
  @CsvSource({"400, 100, 0", "600, 100, 0", "600, 300, 0", "900, 300, 0", "600, 100, 200"})
  void aBurstThatTheHomeCanCarryIsNotRefused(int busyMillis, int connections, int quietPerSecond) {
    var home = home(busyMillis, connections, quietPerSecond);
    var calm = home.run(USUAL, 50);

    var burst = home.run(BURST, 25);

    assertEquals(0, home.run(USUAL, 5).refused + calm.refused + burst.refused);
  }

  @Test
  void noDoorGoesOnRefusingAfterASlowStart() {
    startSlowly(250, 100);
    startSlowly(500, 100);
    startSlowly(500, 300);
  }

  private static void startSlowly(int busyMillis, int connections) {
    var home = home(2500, connections, 0);
    var cold = home.run(USUAL, 5);
    home.beBusy(busyMillis);
    home.run(USUAL, 10);

    var warm = home.run(USUAL, 15);

    assertTrue(cold.refused > 0);
    assertEquals(0, warm.refused);
  }

  @ParameterizedTest
  @CsvSource({"250, 0", "500, 0", "250, 200"})
  void aFloodIsRefusedInTimeAndOnlyWhileItLasts(int busyMillis, int quietPerSecond) {
    var home = home(busyMillis, 1000, quietPerSecond);
    home.run(USUAL, 20);

    var flood = home.run(2 * CAPACITY, 10);
    home.run(BURST, 5);
    var after = home.run(BURST, 10);

    assertTrue(flood.refused > 0);
    assertTrue(flood.slowestRefusalMillis < 1000, flood.slowestRefusalMillis + " ms");
    assertEquals(0, home.quiet.refused);
    assertEquals(0, after.refused);
  }

  /** The burst still counts as a flood, so it gives way to the quiet project in bad seconds. */
  @Test
  @KnownBug("known-overload")
  void alsoBesideAQuietProjectWhereAnswersTakeHalfASecond() {
    aFloodIsRefusedInTimeAndOnlyWhileItLasts(500, 200);
  }

  @Test
  void aFloodSlowsAQuietProjectByUnderHalf() {
    var home = home(250, 1000, 200);
    home.run(USUAL, 20);
    long calmMillis = home.quiet.medianMillis();
    home.run(2 * CAPACITY, 3);
    home.quiet = new ModelHome.Stretch();

    home.run(2 * CAPACITY, 7);

    long millis = home.quiet.medianMillis();
    assertTrue(millis < 1.5 * calmMillis, millis + " ms, against " + calmMillis + " when calm");
  }

  private static ModelHome home(int busyMillis, int connections, int quietPerSecond) {
    var home = new ModelHome(5, 0, 8, 40, CAPACITY);
    home.followerMillis = 60;
    home.quietPerSecond = quietPerSecond;
    home.usePool(connections);
    home.beBusy(busyMillis);
    return home;
  }
}
