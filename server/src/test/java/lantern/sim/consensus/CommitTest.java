package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

class CommitTest {
  @Test
  void followersOfALargeRegionHearOfACommitBeforeTheNextBatch() {
    var world = World.running(Settings.of(30).withLanes(1), 1);
    var lane = world.topology.lanes().getFirst();
    var leader = world.leaders(lane).getFirst();
    world.author.start(ofMillis(2).toNanos());
    world.runFor(ofMillis(200));

    for (int batch = 0; batch < 10; batch++) {
      var log = leader.process.lane(lane).log();
      long next = log.committedThrough() + 1;
      world.time.run(ofSeconds(1).toNanos(), () -> log.committedThrough() >= next);
      world.runFor(ofMillis(4));

      for (var machine : world.machines) {
        assertTrue(machine.process.lane(lane).log().committedThrough() >= next);
      }
    }
  }
}
