package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.sim.Feeds;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Paths that work in one direction only, for a few replicas only, or very slowly. */
class OddPathsTest {
  @AutoClose private World world;

  @Test
  void twoSecondsAfterAOneWayCutPublishesAreRefusedAtOnce() {
    world = new Feeds(Settings.of(3, 3), LISBON, SYDNEY).world;
    var gateway = world.addGateway(world.topology.regions().getLast());
    world.settle().runFor(ofSeconds(2));
    world.cutOneWay(world.in(1), world.in(0));
    for (int i = 0; i < 40; i++) {
      world.author.publish(gateway, List.of(world.author.draft(world.topics.getFirst())), _ -> {});
      world.runFor(ofMillis(50));
    }

    var outcomes = new ArrayList<Outcome>();
    world.author.publish(
        gateway, List.of(world.author.draft(world.topics.getFirst())), outcomes::addAll);
    world.runFor(ofMillis(200));

    assertEquals(List.of(Outcome.Refused.HOME_UNREACHABLE), outcomes);
  }

  @Test
  void theSmallSideOfASplitRegionSaysThatItIsCutOffAndCatchesUpOnHealing() {
    world = World.running(Settings.of(1, 3), 1);
    var alone = world.in(1).subList(0, 1);
    var most = world.in(1).subList(1, 3);
    var topic = world.topics.getFirst();
    var heal = world.cut(alone, most);
    var unfed = world.runFor(ofSeconds(5)).view(List.of(topic), alone);
    var fed = world.view(List.of(topic), most);

    world.publish(world.machines.getFirst(), topic);

    world.runUntil("the majority has the event", fed::hasEverything);
    assertTrue(alone.getFirst().process.standing(topic.home()).cutOff());
    heal.run();
    world.runUntil("the other side has it too", unfed::hasEverything);
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  @KnownBug("distant-home-refused")
  void aHomeThatIsNearlyTwoSecondsAwayTakesPublishes() {
    world = World.running(Settings.of(1, 1), 1);
    var home = world.machines.getFirst();
    var far = world.machines.getLast();
    world.wires.path(home, far).delayNanos = ofMillis(1800).toNanos();
    world.wires.path(far, home).delayNanos = ofMillis(1800).toNanos();
    far.kill().start();
    world.runFor(ofSeconds(60));

    assertInstanceOf(Outcome.Stored.class, world.publish(far, world.topics.getFirst()));
  }
}
