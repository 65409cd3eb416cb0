package lantern.sim;

import java.util.List;
import lantern.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Whole worlds that have failed, and that take too long for CI. */
@EnabledIfSystemProperty(
    named = "knownBugs",
    matches = "fail",
    disabledReason = "each takes minutes, and may need a heap of 10 GB")
class HeavySeedsTest {
  @Test
  void aHomeOfFiveIsWellSoonAfterAnOverload() {
    // Each of these has failed on some build.
    for (long seed :
        List.of(14000020, 101, 115, 120, 128, 132, 155, 15115027, 15117036, 7200003, 58300007))
      Overload.run(seed);
  }

  @Test
  void anOverloadedHomeGoesOnStoringWhatItCan() {
    Overload.run(94100014);
  }

  @Test
  void andStoresAQuietProjectsEventsInTime() {
    Overload.run(94100006);
  }

  @Test
  void aHomeRefusesPromptlyInASpikeAndIsWellSoonAfterIt() {
    for (long seed = 1; seed <= 40; seed++) Spike.run(seed);
  }

  @Test
  void alsoOnSlowDisks() {
    var slowDisks = new Spike.Scene(250, 0, 8, 1, false, 1);
    for (long seed = 1; seed <= 24; seed++) Spike.run(slowDisks, seed);
  }

  @Test
  void aRegionThatWasCutOffIsLiveInTime() {
    Recovery.run(15114002, false);
  }

  @Test
  @KnownBug("lossy-reordering-second-copies")
  void aSenderRepeatsNothingOnALinkThatReorders() {
    SmallDisks.runWithLastingFaults(4503437);
  }

  @Test
  @KnownBug("slow-recovery")
  void itsBacklogEnds() {
    Recovery.run(15115023, false);
  }
}
