package lantern.sim.slices;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lantern.base.admission.Outcome;
import lantern.edge.delivery.Frame;
import lantern.sim.GatewayHost;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Viewer;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A home, and a region of five with gateways. */
class GatewayTest {
  private final World world = World.running(Settings.of(1, 5), 1);
  private final Machine home = world.in(0).getFirst();
  private final GatewayHost gateway = world.addGateway(world.in(1).getFirst().region);
  private final Viewer viewer = world.view(world.topics.subList(0, 2), List.of(gateway));

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  void aDeadReplicaGoesUnnoticed() {
    losesItsReplica(Machine::kill);
  }

  @Test
  void soDoesOneThatLosesPower() {
    losesItsReplica(Machine::cutPower);
  }

  @Test
  void soDoesAFrozenOne() {
    losesItsReplica(machine -> machine.process.pause());
  }

  @Test
  void soDoesOneThatItsRegionCannotReach() {
    losesItsReplica(machine -> world.isolate(List.of(machine)));
  }

  @Test
  void aDrainingReplicaFailsNoPublish() {
    world.runFor(ofSeconds(3));
    var used = gateway.upstream();
    used.process.input(() -> used.process.replica.drain(used.nowNanos()));
    for (int i = 0; i < 300; i++) {
      var draft = world.author.draft(world.topics.getFirst());
      world.author.publish(gateway, List.of(draft), _ -> {});
      if (used.isUp() && used.process.replica.isDrained(used.nowNanos()))
        world.time.after(MILLISECONDS.toNanos(3), used::kill);
      world.runFor(ofMillis(10));
    }
    world.runFor(ofSeconds(5));

    assertNull(used.process);
    assertNull(world.counts.get("publishes of unknown outcome"));
    assertNull(world.counts.get("publishes refused"));
  }

  @Test
  void aPublishWhoseAnswerIsLostIsNotCalledRefused() {
    world.settle();
    world.cutOneWay(world.machines, List.of(gateway));

    assertEquals(new Outcome.Unknown(), world.publish(gateway, world.topics.getFirst()));
  }

  @Test
  void cutOffItSaysSoRefusesPublishesAndThenCatchesUp() {
    world.runFor(ofSeconds(3));
    var heal = world.cut(List.of(gateway), world.machines);
    world.publish(home, world.topics.getFirst());
    world.runFor(ofSeconds(2));

    assertEquals(Frame.State.CUT_OFF, viewer.statuses.get(home.region).state());
    assertEquals(Outcome.Refused.HOME_UNREACHABLE, world.publish(gateway, world.topics.getFirst()));
    heal.run();
    assertTrue(world.runUntil("it catches up", viewer::hasEverything).toMillis() < 2500);
    assertEquals(1, viewer.connections);
  }

  @Test
  void gatewaysSpreadEvenlyAndAgainAfterARestart() {
    for (int i = 0; i < 9; i++) world.addGateway(gateway.region);
    world.runUntil("each replica has two", this::isEven);
    var restarted = gateway.upstream().kill();
    world.runFor(ofSeconds(5));
    restarted.start();
    world.runUntil("each replica has two again", this::isEven);

    world.runFor(ofSeconds(10));
    long moves = moves().mapToLong(Long::longValue).sum();
    world.runFor(ofSeconds(20));
    assertEquals(moves, moves().mapToLong(Long::longValue).sum(), "an even spread stays put");
  }

  private void losesItsReplica(Consumer<Machine> fault) {
    world.runFor(ofSeconds(3));
    var used = gateway.upstream();
    fault.accept(used);
    world.publish(home, world.topics.getFirst());
    world.publish(home, world.topics.get(1));
    world.runUntil("the viewer has both", viewer::hasEverything);

    assertTrue(world.runUntil("it moves", () -> !used.equals(gateway.upstream())).toMillis() < 600);
    assertNotEquals(null, gateway.upstream());
    assertEquals(1, viewer.connections);
    assertEquals(List.of(), viewer.resets);
  }

  private Stream<Long> moves() {
    return world.gateways.stream().flatMap(one -> one.report().moves().values().stream());
  }

  private boolean isEven() {
    return world.in(1).stream()
        .allMatch(
            replica ->
                world.gateways.stream().filter(one -> replica.equals(one.upstream())).count() == 2);
  }
}
