package lantern.sim.upgrade;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import lantern.KnownBug;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** A home that is rebuilt on empty folders can do all that it could before. */
class RebuiltLevelTest {
  @Test
  void itTakesTheFeatureLevelFromAnotherRegion() {
    assertItRegainsItsLevel(true);
  }

  @Test
  @KnownBug("rebuilt-home-falls-to-level-one")
  void andHasItWhileTheOtherRegionsAreDown() {
    assertItRegainsItsLevel(false);
  }

  private static void assertItRegainsItsLevel(boolean isOtherRegionUp) {
    try (var world = World.running(Settings.of(1, 1), 1).runFor(ofSeconds(10))) {
      var home = world.machines.getFirst();
      var before = home.process.replica.levels().inForce();
      if (!isOtherRegionUp) world.machines.getLast().kill();
      world.judge.excuseLoss(home.region);

      home.wipe().start();
      world.runUntil("it has formed", () -> world.isWell(home));
      world.runFor(ofSeconds(60));

      assertEquals(before, home.process.replica.levels().inForce());
    }
  }
}
