package lantern.sim.storage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import lantern.base.admission.Outcome;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** A home on slow disks goes on storing while it deletes hundreds of segments. */
class HousekeepingTest {
  private static final int RESERVE_BYTES = 256 << 10;
  private static final int EVENT_BYTES = 8 << 10;

  @Test
  void whenAHoldEnds() {
    var settings = Settings.of(3, 1).withLanes(1).withRetention(ofSeconds(2), ofSeconds(60));
    try (var world = withSmallBacklogs(settings)) {
      var home = world.in(0).getFirst();
      world.isolate(world.in(1));
      publishFor(world, ofSeconds(55), 8);
      assertTrue(segments(home).count() > 200);

      world.in(0).forEach(machine -> machine.syncNanos = ofMillis(60).toNanos());
      publishFor(world, ofSeconds(70), 1);

      assertTrue(segments(home).count() < 40, segments(home).count() + " are left");
    }
  }

  /** At a sync for each of these files, the last would outlive the promised five minutes. */
  @Test
  void whenRegionsWereRemoved() {
    try (var world = withSmallBacklogs(Settings.of(1).withLanes(1))) {
      var home = world.machines.getFirst().kill();
      for (int i = 0; i < 8 * 200; i++) {
        String path = "lanes/atlantis.%d.1.%d.log".formatted(i % 8, 1 + i / 8);
        home.disk.volume.replace(path, new byte[1]);
      }
      home.start().syncNanos = ofMillis(60).toNanos();
      world.runFor(ofMinutes(4).minusSeconds(1));

      publishFor(world, ofSeconds(60), 1);

      assertEquals(0, segments(home).filter(path -> path.contains("atlantis")).count());
    }
  }

  private static World withSmallBacklogs(Settings settings) {
    var world = new World(settings, 1);
    world.machines.forEach(machine -> machine.disk.staySmall(1L << 40, RESERVE_BYTES));
    return world.settle();
  }

  private static void publishFor(World world, Duration time, int atOnce) {
    var topic = world.topics.getFirst();
    List<Machine> home = world.in(0);
    for (long end = world.time.nowNanos() + time.toNanos(); world.time.nowNanos() < end; ) {
      var drafts = Stream.generate(() -> world.author.noise(topic, EVENT_BYTES)).limit(atOnce);
      for (var outcome : world.publish(world.any(home), drafts.toList())) {
        assertInstanceOf(Outcome.Stored.class, outcome);
      }
      home.forEach(machine -> assertNull(machine.process.report().notReady()));
      world.runFor(ofMillis(100));
    }
  }

  private static Stream<String> segments(Machine machine) {
    return machine.disk.volume.paths().stream().filter(path -> path.endsWith(".log"));
  }
}
