package lantern.base.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The window's law, for commits of any length, near and far, behind one door and many. */
final class StabilityTest {
  private static final int CAPACITY = 2000;

  @ParameterizedTest
  @CsvSource({
    "2, 0, 8, 1", "60, 0, 8, 1", "150, 0, 8, 1", "220, 0, 8, 1", "300, 0, 8, 3", "500, 0, 8, 3",
    "2, 0, 1, 3", "220, 0, 1, 3", "500, 0, 1, 1", "2, 200, 8, 3", "220, 30, 8, 1", "220, 200, 1, 3",
    "2, 0, 8, 40", "220, 0, 8, 40", "220, 200, 1, 40"
  })
  void aFloodIsStoredAtTheUsualRateAtLeastAndEndsWithItsCause(
      int syncMillis, int oneWayMillis, int lanes, int doors) {
    var home = new ModelHome(syncMillis, oneWayMillis, lanes, doors, CAPACITY);
    home.tries = 3;
    double usual = usualLoad(syncMillis);
    rampUp(home, usual);

    var flood = home.run(3 * CAPACITY, 20);
    home.run(usual, home.tries + 3 + syncMillis / 100.0);
    var after = home.run(usual, 20);

    assertTrue(flood.storedMillis.size() > 20 * usual, flood.storedMillis.size() + " stored");
    assertTrue(flood.slowestRefusalMillis < 1000, flood.slowestRefusalMillis + " ms");
    assertEquals(0, after.refused);
  }

  @Test
  void aHomeWhoseDisksSlowDownInAFloodIsMeasuredAnew() {
    for (int syncMillis : List.of(20, 50, 100, 220, 400)) {
      for (int doors : List.of(1, 3, 40)) slowDownInAFlood(syncMillis, doors);
    }
  }

  private static void slowDownInAFlood(int syncMillis, int doors) {
    var home = new ModelHome(2, 0, 8, doors, CAPACITY);
    home.run(3 * CAPACITY, 5);
    home.syncMillis = syncMillis;
    home.run(3 * CAPACITY, 5 + syncMillis / 10.0);

    var flood = home.run(3 * CAPACITY, 10);
    home.run(3 * CAPACITY, 5);

    int stored = flood.storedMillis.size();
    assertTrue(stored > 10 * usualLoad(syncMillis), stored + " stored at " + syncMillis + " ms");
  }

  /** Each could take the others' queue for the base, and add its own slack to that. */
  @Test
  void manyDoorsKeepAnswersUnderASecondInALongFlood() {
    for (int lanes : List.of(8, 1)) {
      for (int doors : List.of(3, 10)) floodForLong(lanes, doors);
    }
  }

  private static void floodForLong(int lanes, int doors) {
    var home = new ModelHome(2, 0, lanes, doors, CAPACITY);
    home.run(3 * CAPACITY, 60);

    long millis = home.run(3 * CAPACITY, 30).medianMillis();

    assertTrue(millis < 1000, millis + " ms");
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void aQueueDoesNotCreepUpUnderALoadJustPastTheCapacity(int doors) {
    var home = new ModelHome(2, 0, 8, doors, CAPACITY);
    home.run(1.05 * CAPACITY, 90);

    long millis = home.run(1.05 * CAPACITY, 30).medianMillis();

    assertTrue(millis < 1000, millis + " ms");
  }

  @Test
  void aFloodKeepsUnderHalfTheSlackQueuedAheadOfAQuietProject() {
    var home = new ModelHome(2, 0, 8, 1, 4 * CAPACITY);
    home.quietPerSecond = 50;
    home.run(16 * CAPACITY, 5);
    home.quiet = new ModelHome.Stretch();

    int stored = home.run(16 * CAPACITY, 10).storedMillis.size();

    long millis = home.quiet.medianMillis();
    assertTrue(millis * 1_000_000 < AdmissionWindow.SLACK_NANOS / 2, millis + " ms");
    assertEquals(0, home.quiet.refused);
    assertTrue(stored > 0.9 * 10 * 4 * CAPACITY, stored + " stored");
  }

  /** Thirteen of forty replicas lead about three of eight lanes. */
  @Test
  void lanesThatElectNewLeadersRefuseNothing() {
    for (int syncMillis : List.of(2, 220)) {
      for (int lanes : List.of(3, 8)) {
        for (int doors : List.of(1, 27)) elect(syncMillis, lanes, doors);
      }
    }
  }

  private static void elect(int syncMillis, int lanes, int doors) {
    var home = new ModelHome(syncMillis, 0, 8, doors, CAPACITY);
    double usual = usualLoad(syncMillis);
    rampUp(home, usual);

    home.stopLanes(lanes, 1500);

    assertEquals(0, home.run(usual, 10).refused);
  }

  @ParameterizedTest
  @CsvSource({"2, 0, 1", "2, 0, 40", "2, 200, 1", "2, 200, 40", "100, 0, 1", "100, 200, 3"})
  void aBurstThatTheHomeCanStoreRefusesNothing(int syncMillis, int oneWayMillis, int doors) {
    var home = new ModelHome(syncMillis, oneWayMillis, 8, doors, CAPACITY);
    rampUp(home, 0.3 * CAPACITY);

    assertEquals(0, home.run(2.5 * 0.3 * CAPACITY, 10).refused);
  }

  /** About half of what the home stores before its answers take twice as long. */
  private static double usualLoad(int syncMillis) {
    return Math.min(0.5 * CAPACITY, 110_000.0 / syncMillis);
  }

  private static void rampUp(ModelHome home, double load) {
    for (int tenth = 1; tenth <= 20; tenth++)
      assertEquals(0, home.run(load * Math.min(1, tenth / 10.0), 1).refused);
  }
}
