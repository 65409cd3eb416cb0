package lantern.sim.history;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.Set;
import lantern.base.admission.Outcome;
import lantern.sim.Machine;
import lantern.sim.Orders;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who votes in a lane that starts while the config file is changing. */
class FirstVotersTest {
  @AutoClose private final World world = new World(Settings.of(3).withLanes(8), 1);
  private final List<Machine> home = world.machines;
  private final Machine first = home.getFirst();

  @BeforeEach
  void needOrders() {
    world.orders.areWaived = false;
  }

  @Test
  void replicasThatTheFileGainedBeforeTheOrderVoteInEveryLane() {
    list(List.of(first), List.of(first));
    list(home, home);

    assertEquals(Set.of(), world.orders.give(Orders.Kind.PLAIN, List.of(first)));

    assertVotersBecome(home);
    world.isolate(List.of(first));
    assertNothingIsAcknowledged();
  }

  @Test
  void oneThatItLostIsNotWaitedFor() {
    var two = home.subList(0, 2);
    list(home, two);
    list(two, two);

    two.forEach(world.orders::giveWithItsOwnFile);

    assertVotersBecome(two);
  }

  @Test
  void anOrderForThreeFormsNoRegionOfOne() {
    list(home, List.of(first));
    assertEquals(Set.of(), world.orders.give(Orders.Kind.PLAIN, home));

    list(List.of(first), List.of(first));

    assertNothingIsAcknowledged();
  }

  @Test
  void norDoesAReplicaThatWasStartedToFormOneOfThree() {
    world.orders.areWaived = true;
    list(home, List.of(first));

    list(List.of(first), List.of(first));

    assertNothingIsAcknowledged();
  }

  @Test
  void aLaneThatStartsOverTakesTheVotersOfTheOthers() {
    list(List.of(first), List.of(first));
    world.orders.giveWithItsOwnFile(first);
    assertVotersBecome(List.of(first));
    list(home, List.of(first));
    world.judge.excuseLoss(first.region);

    first.process.lanes.getLast().yieldToOtherHistory();
    list(home, home);

    assertVotersBecome(List.of(first));
  }

  /** Gives the running replicas a file that lists these, and starts those that are down. */
  private void list(List<Machine> listed, List<Machine> running) {
    for (var machine : running) {
      if (machine.listing(listed).isUp()) machine.relist();
      else machine.start();
    }
    world.runFor(ofSeconds(10));
  }

  private void assertVotersBecome(List<Machine> voters) {
    world.runUntil("it has formed", () -> voters.stream().allMatch(world::isWell));
    var ids = voters.stream().map(it -> it.id).toList();
    for (var lane : world.topology.lanes()) assertEquals(ids, world.group(first, lane).voters());
  }

  private void assertNothingIsAcknowledged() {
    for (var topic : world.topics) {
      assertFalse(world.publish(first, topic) instanceof Outcome.Stored);
    }
  }
}
