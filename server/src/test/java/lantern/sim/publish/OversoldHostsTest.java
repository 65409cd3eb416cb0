package lantern.sim.publish;

import static java.time.Duration.ofMillis;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.sim.Feeds;
import lantern.sim.Settings;
import lantern.sim.SlowHost;
import org.junit.jupiter.api.Test;

/** Every process runs for a quarter of the time, and its threads wait up to 150 ms for that. */
class OversoldHostsTest {
  @Test
  void aHomeGoesOnStoringMostOfASmallLoad() {
    var feeds = new Feeds(Settings.of(3, 3, 3).withLanes(4), LISBON, VIRGINIA, SYDNEY);
    try (var world = feeds.loadUnevenly(300_000).world) {
      var home = world.in(LISBON);
      var topics = world.topics.stream().filter(it -> it.home().equals(feeds.home)).toList();
      world.machines.forEach(it -> SlowHost.begin(it, ofMillis(150)));
      feeds.run(8);

      var outcomes = new ArrayList<Outcome>();
      for (int i = 0; i < 100; i++) {
        var draft = world.author.draft(world.any(topics));
        world.author.publish(world.any(home), List.of(draft), outcomes::addAll);
        world.runFor(ofMillis(100));
      }
      feeds.run(5);

      long stored = outcomes.stream().filter(Outcome.Stored.class::isInstance).count();
      assertTrue(stored > 50, stored + " of 100 were stored");
    }
  }
}
