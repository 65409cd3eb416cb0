package lantern.sim.storage;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.sim.Feeds;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import org.junit.jupiter.api.Test;

/** A snapshot starts at its donor's oldest entry, which is always the next to be trimmed. */
class SlowRefillTest {
  private static final int FEED_BYTES = 100_000;

  @Test
  void oneSnapshotIsEnoughThoughATrimFallsDueJustAfterIt() {
    var feeds = new Feeds(Settings.of(3).withLanes(1).withRetention(ofSeconds(10), ofMinutes(30)));
    try (var world = feeds.load(FEED_BYTES).run(60).world) {
      var lane = world.topology.lanes().getFirst();
      var leader = world.leaders(lane).getFirst();
      var empty = world.machines.stream().filter(it -> it != leader).findFirst().orElseThrow();
      var donors = world.machines.stream().filter(it -> it != empty).toList();
      SharedCap.cap(world, donors, List.of(empty.wipe()), 3 * FEED_BYTES);
      long first = leader.logs.get(lane).firstPosition();
      world.runUntil("a trim", () -> leader.logs.get(lane).firstPosition() > first);

      world.runFor(ofSeconds(12));
      empty.start();
      world.runFor(ofSeconds(40)).runUntil("it is level", () -> world.isWell(empty));

      assertEquals(1, world.counts.get("lanes copied whole, past trimmed entries"));
    }
  }
}
