package lantern.base.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** Doors whose window is smaller or larger than the home calls for. */
final class SlowWindowTest {
  private static final int CAPACITY = 2000;

  @Test
  void aSlowHomeStoresWhatItCanFiveSecondsIntoItsFirstFlood() {
    var home = new ModelHome(900, 0, 8, 1, CAPACITY);
    home.run(3 * CAPACITY, 5);

    var early = home.run(3 * CAPACITY, 10);
    home.run(3 * CAPACITY, 75);
    var late = home.run(3 * CAPACITY, 10);
    home.run(3 * CAPACITY, 5);

    int stored = early.storedMillis.size();
    int possible = late.storedMillis.size();
    assertTrue(stored > possible / 2, "it stored " + stored + " in 10 s, and later " + possible);
  }

  @Test
  void refusalsEndWithinSixSecondsOfAFloodInWhichTheDisksSlowedDown() {
    var home = new ModelHome(2, 0, 8, 3, CAPACITY);
    home.run(3 * CAPACITY, 5);
    home.syncMillis = 300;
    home.run(3 * CAPACITY, 10);

    home.run(366, 6);
    var soon = home.run(366, 30);
    var later = home.run(366, 20);

    assertEquals(0, later.refused, "the load fits");
    assertEquals(0, soon.refused);
  }

  @Test
  void fortyDoorsKeepAnswersUnderASecondInALongFlood() {
    var home = new ModelHome(2, 0, 8, 40, CAPACITY);
    home.run(3 * CAPACITY, 60);

    long millis = home.run(3 * CAPACITY, 30).medianMillis();

    assertTrue(millis < 1000, millis + " ms");
  }

  @Test
  void aQuietProjectWaitsUnderTwiceAsLongBesideAFlood() {
    var home = new ModelHome(20, 0, 8, 40, 4 * CAPACITY);
    home.quietPerSecond = 50;
    home.run(CAPACITY, 10);
    long calmMillis = home.quiet.medianMillis();
    home.run(16 * CAPACITY, 5);
    home.quiet = new ModelHome.Stretch();

    home.run(16 * CAPACITY, 10);

    long millis = home.quiet.medianMillis();
    assertTrue(millis < 2 * calmMillis, millis + " ms, against " + calmMillis + " when calm");
  }

  @Test
  void leadersThatReportNothingGetAFixedWindow() {
    var home = new ModelHome(20, 0, 8, 3, CAPACITY);
    home.reportsQueues = false;
    assertEquals(0, home.run(0.8 * CAPACITY, 10).refused);
    home.run(3 * CAPACITY, 30);

    var flood = home.run(3 * CAPACITY, 10);

    assertTrue(flood.storedMillis.size() > 0.8 * 10 * CAPACITY, flood.storedMillis.size() + "");
    assertTrue(flood.medianMillis() < 600, flood.medianMillis() + " ms");
  }

  @Test
  void onlyTheFloodIsRefusedThoughCommitsAreSlow() {
    new SmallProjectsTest().onlyTheFloodIsRefusedOnceItHasLastedTwoSeconds(150, 300);
  }
}
