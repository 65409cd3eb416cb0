package lantern.sim.health;

import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.KnownBug;
import lantern.sim.cost.Noise;
import org.junit.jupiter.api.Test;

/** Short, coarse plays of the scenes in which work costs time. Every judge watches them. */
class StarvedHostsTest {
  private static final int NOISE_SECONDS = 12;
  private static final int SCALE = 8;

  @Test
  void aRegionOfSixteenIsCalmAtAboutHalfOfItsCores() {
    var report = Noise.CALM.play(0, 40, 1);

    report.requireCalmAround();
    assertTrue(report.calmCoresInAll() > 0.5 && report.calmCoresInAll() < 1.3, report.toString());
  }

  @Test
  void starvedHostsBreakNoPromiseAndTheRegionIsCalmTenSecondsLater() {
    Noise.EIGHT_QUARTER.play(NOISE_SECONDS, SCALE, 1).requireCalmAround();
  }

  @Test
  @KnownBug("starved-hosts-delay-a-region")
  void starvedHostsHurtOnlyTheirOwnViewersAndOnlyALittle() {
    var report = Noise.EIGHT_QUARTER.play(NOISE_SECONDS, SCALE, 1);

    assertBelow(2000, report.worstP99Millis());
    assertBelow(750, report.wellP99Millis());
    assertEquals(0, report.refused());
  }
}
