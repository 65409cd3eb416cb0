package lantern.sim.history;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Start;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Visitor;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What lets a page tell a stale snapshot of an earlier epoch from a quiet board's. */
class EditedInEpochTest {
  @AutoClose
  private final World world = World.running(Settings.of(3, 4).withLanes(2).inColumns(), 1);

  private final List<Machine> home = world.in(0);

  // The world's own checks publish to none of these.
  private final Topic quiet = Topic.parse("lisbon/quiet").orElseThrow();
  private final Topic edited = Topic.parse("lisbon/edited").orElseThrow();

  @Test
  void everyReplicaAndGatewaySaysInWhichEpochATopicWasLastEdited() {
    world.topology.regions().forEach(world::addGateway);
    world.runFor(ofSeconds(3));
    var quietFirst = store(quiet);
    var first = store(edited);
    // This gateway watches both throughout, and the other asks afresh each time.
    world.view(List.of(quiet, edited), List.of(world.gateways.getLast()));
    assertEveryHostSays(quiet, Epoch.NONE);

    restore();
    assertEveryHostSays(edited, first);

    var second = store(edited);
    assertEveryHostSays(edited, Epoch.NONE);
    assertEveryHostSays(quiet, quietFirst);

    restore();
    assertEveryHostSays(edited, second);

    world.runFor(ofMinutes(2));
    home.getLast().kill().wipe();
    world.settle();
    world.machines.forEach(Machine::cutPower);
    world.settle();
    assertEveryHostSays(edited, second);
    assertEveryHostSays(quiet, quietFirst);
  }

  private void restore() {
    world.judge.excuseLoss(quiet.home());
    home.forEach(Machine::kill);
    home.forEach(it -> it.restore(it.snapshot()));
    world.settle();
  }

  private Epoch store(Topic topic) {
    var outcome = world.publish(home.getFirst(), topic);
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor().epoch();
  }

  private void assertEveryHostSays(Topic topic, Epoch quietSince) {
    world.runFor(ofSeconds(5));
    for (var host : world.hosts()) {
      var visitor = new Visitor(host).ask(topic, new Start.Latest());
      assertEquals("SUBSCRIBED", visitor.awaitAnswer().kind());
      assertEquals(quietSince, visitor.quietSince, topic + " on " + host);
    }
  }
}
