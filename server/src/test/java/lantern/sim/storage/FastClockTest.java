package lantern.sim.storage;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** The judge times each entry's expiry by the true clock. */
class FastClockTest {
  private static final Duration RETENTION = ofMinutes(10);
  private static final double RATE = 1.0005;

  @Test
  void aLeaderWhoseClockRunsFastExpiresNothingEarly() {
    try (var world = World.running(Settings.of(1).withRetention(RETENTION, ofMinutes(30)), 1)) {
      var leader = world.machines.getFirst();
      var topic = world.topics.getLast();
      long startNanos = world.time.nowNanos();
      long shownAtStartNanos = leader.nowNanos();
      for (long second = 0; second < RETENTION.toSeconds() + 5; second++) {
        world.publish(leader, topic);
        long fastNanos = (long) (RATE * (world.time.nowNanos() - startNanos));
        leader.jumpClock(shownAtStartNanos + fastNanos - leader.nowNanos());
        world.runFor(ofSeconds(1));
      }

      assertTrue(world.judge.hasExpired(topic, 1));
      assertFalse(world.judge.hasExpired(topic, 60));
    }
  }
}
