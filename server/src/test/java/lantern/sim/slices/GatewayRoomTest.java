package lantern.sim.slices;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Start;
import lantern.sim.Settings;
import lantern.sim.Visitor;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A simulated replica has room to follow 1,000 new topics for its gateways. */
class GatewayRoomTest {
  @AutoClose private final World world = World.running(Settings.of(1), 1);

  @Test
  void oneProjectsTopicsLeaveRoomForAnothers() {
    var region = world.topology.regions().getFirst();
    for (int i = 0; i < 3; i++) world.addGateway(region);
    world.settle();
    for (var gateway : world.gateways.subList(0, 2)) {
      var topics = IntStream.range(0, 550).mapToObj(i -> topic("greedy/" + gateway + "/" + i));
      world.view(topics.toList(), List.of(gateway));
    }
    world.runFor(ofSeconds(3));

    var visitor = new Visitor(world.gateways.getLast()).ask(topic("quiet/a"), new Start.First());

    assertEquals("SUBSCRIBED", visitor.awaitAnswer().kind());
  }

  private static Topic topic(String path) {
    return Topic.parse("lisbon/" + path).orElseThrow();
  }
}
