package lantern.sim.people;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.OptionalLong;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The lag that a region of one reports after it has restarted in a cut. */
class CopyAgesTest {
  @AutoClose private final World world = World.running(Settings.of(1, 1), 1);
  private final Machine far = world.runFor(ofSeconds(5)).in(1).getFirst();

  @Test
  void itCountsFromTheCutThroughEachRestart() {
    world.isolate(world.in(1));
    for (int cutSeconds = 30; cutSeconds <= 60; cutSeconds += 30) {
      far.kill();
      world.runFor(ofSeconds(20));
      far.start();
      world.runFor(ofSeconds(10));
      long seconds = NANOSECONDS.toSeconds(far.nowNanos() - asOfNanos().orElseThrow());
      assertTrue(seconds >= cutSeconds && seconds <= cutSeconds + 3, seconds + " s");
    }
  }

  @Test
  void aCopyThatHasLostEntriesHasNone() {
    var backup = far.snapshot();
    world.runFor(ofSeconds(20)).isolate(world.in(1));
    world.judge.excuseLoss(far.region);
    far.kill().disk.volume.revert(backup.files(), backup.births());
    far.wasHarmed = true;
    far.start();
    world.runFor(ofSeconds(10));
    assertEquals(OptionalLong.empty(), asOfNanos());
  }

  private OptionalLong asOfNanos() {
    return far.process.replica.standing(world.in(0).getFirst().region, far.nowNanos()).asOfNanos();
  }
}
