package lantern.sim.relay;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import lantern.KnownBug;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

class SplitKeepersTest {
  private static final String SECOND_COPIES = "pieces that reached a region again after a failure";

  @Test
  @KnownBug("split-keepers-both-pull")
  void anEventEntersARegionOnceThoughALanesTwoKeepersCannotHearEachOther() {
    try (var world = World.running(Settings.of(1, 4).withLanes(2).inColumns(), 1)) {
      var lane = world.topics.getFirst().lane(world.topology);
      var far =
          world.in(1).stream().filter(it -> it.logs.get(lane).committedThrough() > 0).toList();
      world.cut(far.subList(0, 1), far.subList(1, 2));
      var before = world.runFor(ofSeconds(10)).counts.get(SECOND_COPIES);

      for (int i = 0; i < 20; i++) world.publish(world.in(0).getFirst(), world.topics.getFirst());

      assertEquals(before, world.runFor(ofSeconds(3)).counts.get(SECOND_COPIES));
    }
  }
}
