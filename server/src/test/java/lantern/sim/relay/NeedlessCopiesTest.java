package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;

import lantern.KnownBug;
import lantern.sim.Feeds;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** No link fails and nothing is lost, so each event must enter a region once. */
class NeedlessCopiesTest {
  @Test
  void thoughANewReplicasNeighboursLackItsFileForLong() {
    try (var world = new World(Settings.of(1, 4).withLanes(2), 1)) {
      NewcomerPullTest.start(world);
      world.runFor(ofSeconds(20));

      for (int i = 0; i < 20; i++) world.publish(world.in(0).getFirst(), world.topics.getFirst());

      assertEquals(0, world.runFor(ofSeconds(3)).relayJudge.secondCopies());
    }
  }

  @Test
  @KnownBug("stalled-region-looks-cut")
  void thoughAllOfARegionStandsStillForAQuarterOfASecond() {
    var feeds = new Feeds(Settings.of(3, 3, 3).withLanes(4), LISBON, VIRGINIA, SYDNEY);
    try (var world = feeds.loadUnevenly(300_000).world) {
      var heal = feeds.cut(0, 2);
      feeds.run(3);
      heal.run();
      long before = feeds.run(2).world.relayJudge.secondCopies();

      world.in(VIRGINIA).forEach(it -> it.process.pause());
      world.runFor(ofMillis(250));
      world.in(VIRGINIA).forEach(it -> it.process.resume());
      feeds.run(3);

      assertEquals(0, world.relayJudge.secondCopies() - before);
    }
  }
}
