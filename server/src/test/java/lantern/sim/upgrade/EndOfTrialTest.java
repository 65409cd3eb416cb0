package lantern.sim.upgrade;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Levels;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A replica is killed shortly before an upgrade's trial ends, and goes back to the old release. */
class EndOfTrialTest {
  private static final Duration TRIAL = ofSeconds(12);

  @AutoClose private final World world = new World(Settings.of(3).withLanes(1), 1);

  @Test
  void itIsTakenBackIfFiveSecondsWereLeft() {
    assertTakenBack(ofSeconds(5));
  }

  @Test
  void orIfOneWas() {
    assertTakenBack(ofSeconds(1));
  }

  private void assertTakenBack(Duration left) {
    world.machines.forEach(it -> restart(it, FeatureLevel.OLDEST));
    world.settle().machines.forEach(it -> restart(it, FeatureLevel.NEWEST));
    restart(world.runFor(TRIAL.dividedBy(2)).machines.getFirst(), FeatureLevel.NEWEST);
    var killed = world.runFor(TRIAL.minus(left)).machines.getLast().kill();
    var levels = world.runFor(TRIAL).machines.getFirst().process.replica.levels();
    assertFalse(levels.allows(FeatureLevel.NEWEST));

    restart(killed, FeatureLevel.OLDEST);
    assertTrue(world.runFor(ofSeconds(20)).isWell(killed), "its neighbours let it back in");
  }

  private static void restart(Machine machine, FeatureLevel newest) {
    machine.kill().release = new Levels.Release(newest, TRIAL);
    machine.start();
  }
}
