package lantern.sim;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;

import java.util.Comparator;
import java.util.List;
import lantern.KnownBug;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A region is fed over any path that there is, whichever of the replicas it runs through. */
class WayOutTest {
  @AutoClose private World world;

  @Test
  @KnownBug("detour-needs-the-puller")
  void aDetourWorksThoughOneReplicaOnItIsOutOfReach() {
    var feeds = new Feeds(Settings.of(1, 3, 1).withLanes(4), LISBON, VIRGINIA, SYDNEY);
    world = feeds.world;
    feeds.cut(0, 2);
    world.cut(world.in(1).subList(0, 1), world.in(2));

    assertEveryLaneReaches(feeds, world.machines.getLast());
  }

  @Test
  @KnownBug("search-never-reaches-a-way-out")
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
