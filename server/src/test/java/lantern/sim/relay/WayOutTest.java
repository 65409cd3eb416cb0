package lantern.sim.relay;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Comparator;
import java.util.List;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region is fed over any path that there is, whichever of the replicas it runs through. */
class WayOutTest {
  @AutoClose private World world;

  @Test
  void aDetourWorksThoughOneReplicaOnItIsOutOfReach() {
    var feeds = new Feeds(Settings.of(1, 3, 1).withLanes(4), LISBON, VIRGINIA, SYDNEY);
    world = feeds.world;
    feeds.cut(0, 2);
    world.cut(world.in(1).subList(0, 1), world.in(2));

    assertEveryLaneReaches(feeds, world.machines.getLast());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void itOutlivesThePullerAndThenReturnsToIt(long seed) {
    var feeds = Feeds.settled(Settings.of(1, 3, 1).withLanes(4), seed, LISBON, VIRGINIA, SYDNEY);
    world = feeds.world;
    feeds.load(100_000).cut(0, 2);
    var mend = world.cut(world.in(1).subList(0, 1), world.in(2));
    feeds.run(5);

    for (var machine : world.in(1)) {
      machine.kill();
      feeds.run(5);
      assertTrue(feeds.worstLagMillis(world.in(2), 1) < 1000, "live without " + machine);
      machine.start();
      feeds.run(5);
    }
    mend.run();

    assertTrue(feeds.worstLagMillis(world.in(2), 5) < 2000, "live as it is mended");
  }

  @Test
  void theLastFourOfTwelveFeedTheirRegion() {
    var feeds = new Feeds(Settings.of(1, 12).withLanes(8));
    world = feeds.world;
    var byName = world.in(1).stream().sorted(Comparator.comparing(Machine::toString)).toList();
    world.cut(world.in(0), byName.subList(0, 8));

    assertEveryLaneReaches(feeds, byName.getLast());
  }

  private void assertEveryLaneReaches(Feeds feeds, Machine machine) {
    var topics = world.topics.stream().filter(it -> it.home().equals(feeds.home)).toList();
    topics.forEach(topic -> world.publish(world.machines.getFirst(), topic));
    var viewer = world.view(topics, List.of(machine));
    world.runUntil("every event arrives", viewer::hasEverything);
  }
}
