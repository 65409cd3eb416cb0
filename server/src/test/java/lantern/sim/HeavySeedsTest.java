package lantern.sim;

import lantern.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Worlds whose trouble outlasts its cause. Nobody has traced why. */
@EnabledIfSystemProperty(
    named = "knownBugs",
    matches = "fail",
    disabledReason = "each shows a known bug, in minutes and with 3.5 GB of heap")
class HeavySeedsTest {
  @Test
  @KnownBug("known-overload")
  void aHomeOfFiveIsWellSoonAfterAnOverload() {
    Overload.run(14000020);
  }

  @Test
  @KnownBug("slow-recovery")
  void aRegionThatWasCutOffIsLiveInTime() {
    Recovery.run(15114002, false);
  }

  @Test
  @KnownBug("slow-recovery")
  void itsBacklogEnds() {
    Recovery.run(15115023, false);
  }
}
