package lantern.base.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An ordinary load on a home that is slow for seconds, in ways that no leader can tell from a
 * queue.
 */
final class SlowHomeTest {
  /** 7 MB/s, which 14 doors share as those of a full region of 40 do theirs. */
  private static final int USUAL = 700;

  private static final int CAPACITY = 8000;

  @ParameterizedTest
  @CsvSource({"14, 400", "14, 800", "14, 1200", "3, 400", "3, 1200", "1, 800"})
  void starvedFollowersRefuseNothing(int doors, int followerMillis) {
    var home = calmHome(doors);

    home.followerMillis = followerMillis;
    var slow = home.run(USUAL, 30);
    home.followerMillis = 0;

    assertEquals(0, home.run(USUAL, 5).refused + slow.refused);
  }

  /** The first answers are quick, since the first batches are small. */
  @Test
  void norDoesAColdStartAtFullLoad() {
    for (int doors : List.of(14, 9)) {
      for (double quickSeconds : List.of(0.0, 0.05, 0.3)) {
        var home = new ModelHome(10, 0, 8, doors, CAPACITY);
        var quick = home.run(USUAL, quickSeconds);
        home.followerMillis = 1200;
        var slow = home.run(USUAL, 8);
        home.followerMillis = 0;

        assertEquals(0, home.run(USUAL, 5).refused + quick.refused + slow.refused);
      }
    }
  }

  /** The doors that are left get the others' clients, who first send what they have saved up. */
  @Test
  void norDoesALostZone() {
    for (int doors : List.of(14, 3)) {
      for (int followerMillis : List.of(300, 700)) loseAZone(doors, followerMillis);
    }
  }

  private static void loseAZone(int doors, int followerMillis) {
    var home = calmHome(doors);

    home.stopLanes(3, 1500);
    home.followerMillis = followerMillis;
    var lost = home.run(USUAL, 1);
    var back = home.run(2.5 * USUAL, 1);
    var slow = home.run(1.5 * USUAL, 10);
    home.followerMillis = 0;

    assertEquals(0, home.run(USUAL, 5).refused + lost.refused + back.refused + slow.refused);
  }

  @ParameterizedTest
  @CsvSource({"14, 400", "14, 1000", "3, 1000"})
  void onlyAFloodIsRefusedMeanwhileAndNoLongerThanItLasts(int doors, int followerMillis) {
    var home = calmHome(doors);
    home.quietPerSecond = USUAL / 4.0;

    home.followerMillis = followerMillis;
    var flood = home.run(3 * CAPACITY, 10);
    home.run(USUAL / 2.0, 4);
    var after = home.run(USUAL / 2.0, 10);

    assertTrue(flood.refused > 0 && flood.slowestRefusalMillis < 1000);
    assertEquals(0, home.quiet.refused);
    assertEquals(0, after.refused);
  }

  private static ModelHome calmHome(int doors) {
    var home = new ModelHome(10, 0, 8, doors, CAPACITY);
    home.run(USUAL, 10);
    return home;
  }
}
