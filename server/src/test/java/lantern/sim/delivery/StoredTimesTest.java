package lantern.sim.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics;
import lantern.sim.Host;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

class StoredTimesTest {
  @Test
  void everyReplicaAndGatewayShowsTheSameTimesWhateverOthersRead() {
    try (var world = new World(Settings.of(3, 4).inColumns(), 1)) {
      world.topology.regions().forEach(world::addGateway);
      var topic = publishThree(world);

      var shown = world.hosts().stream().map(host -> timesAt(host, topic)).distinct().toList();

      assertEquals(1, shown.size(), shown.toString());
      assertEquals(3, shown.getFirst().stream().filter(millis -> millis > 0).distinct().count());
    }
  }

  private static Topic publishThree(World world) {
    world.settle().runFor(Duration.ofSeconds(5));
    var topic = Topic.parse(world.machines.getFirst().region + "/timed").orElseThrow();
    for (int i = 0; i < 3; i++) {
      assertInstanceOf(Outcome.Stored.class, world.publish(world.machines.getFirst(), topic));
      world.runFor(Duration.ofSeconds(1));
    }
    return topic;
  }

  /** A read that wants no times goes just before, as a viewer's replay might. */
  private static List<Long> timesAt(Host host, Topic topic) {
    var topics = host.running().topics();
    host.world.runUntil(
        "it has the events",
        () ->
            topics.fetch(topic, () -> {})
                && topics.head(topic).filter(head -> head.seq() == 3).isPresent());
    var read =
        new Topics.Read(
            topic, new Cursor(topics.head(topic).orElseThrow().epoch(), 0), 3, 1 << 20, false);
    var page = new CompletableFuture<Topics.Page>();
    topics.read(read, _ -> {});
    topics.read(read.wantingTimes(), page::complete);
    host.world.runUntil("it answers", page::isDone);
    return assertInstanceOf(Topics.Page.Events.class, page.join()).events().stream()
        .map(TopicEvent::timeMillis)
        .toList();
  }
}
