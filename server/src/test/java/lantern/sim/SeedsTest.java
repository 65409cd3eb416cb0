package lantern.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeedsTest {
  @Test
  void randomFaultsBreakNoPromise() {
    long stored =
        LongStream.rangeClosed(1, 20)
            .parallel()
            .map(seed -> Seeds.run(seed, false).get("publishes stored"))
            .sum();
    assertTrue(stored > 2_000, "the worlds did real work");
  }

  @Test
  void norDoTheyInARegionOfForty() {
    assertTrue(Seeds.run(1, true).get("publishes stored") > 0);
  }

  @Test
  void norWhereSmallRegionsStandInColumns() {
    long delivered =
        LongStream.rangeClosed(1, 8)
            .parallel()
            .map(seed -> Seeds.run(seed, Settings::drawInColumns).get("events delivered"))
            .sum();
    assertTrue(delivered > 1_000, "the worlds did real work");
  }

  @Test
  void norBesideFoldersThatRanApart() {
    long strays =
        LongStream.rangeClosed(1, 10)
            .parallel()
            .map(seed -> Seeds.runWithStrays(seed).getOrDefault("folders that ran apart", 0L))
            .sum();
    assertTrue(strays > 10, "the fault was dealt");
  }

  @Test
  void norBesideFailedReadsAndSplicedFolders() {
    long spliced =
        LongStream.rangeClosed(1, 10)
            .parallel()
            .map(seed -> Seeds.runWithFileFaults(seed).getOrDefault("folders spliced", 0L))
            .sum();
    assertTrue(spliced > 5, "the fault was dealt");
  }

  @Test
  void norWhenEveryMachineGoesBackAndOnlyClientsCanTell() {
    long ended =
        LongStream.rangeClosed(1, 10)
            .parallel()
            .map(seed -> Rollbacks.run(seed).getOrDefault("epochs ended by a witness", 0L))
            .sum();
    assertTrue(ended > 10, "the fault was dealt");
  }

  @Test
  void aSeedRepeatsExactly() {
    assertEquals(Seeds.run(3, false), Seeds.run(3, false));
  }
}
