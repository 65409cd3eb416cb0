package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import lantern.base.admission.Outcome.Refused;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Of a home's five replicas, three freeze or die. */
class LostMajorityTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReplicaAndGatewayRefusesAtOnceFromTwoSecondsOn(long seed) {
    try (var world = new World(Settings.of(5, 3, 3), seed)) {
      for (int region : List.of(0, 0, 0, 0, 1))
        world.addGateway(world.in(region).getFirst().region);
      world.settle().runFor(ofSeconds(5));
      var lost = new ArrayList<>(world.in(0));
      Collections.shuffle(lost, new Random(seed));
      lost.subList(3, 5).clear();
      lost.getFirst().process.pause();
      lost.subList(1, 3).forEach(Machine::kill);
      world.runFor(ofSeconds(2));

      assertEachRefusesAtOnce(world, lost);
    }
  }

  /** A busy leader steps down a second later, and a busy follower gives it up later again. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soDoesABusyFollowerThatStillBelievesInItsLeader(long seed) {
    try (var world = new World(Settings.of(5, 1).withLanes(1), seed)) {
      world.settle().runFor(ofSeconds(5));
      stutter(world, world.in(0), 8);
      var lost = new ArrayList<>(world.in(0));
      lost.removeAll(world.leaders(world.topology.lanes().getFirst()));
      lost.removeFirst();
      lost.forEach(Machine::kill);
      stutter(world, world.in(0).stream().filter(Machine::isUp).toList(), 8);

      assertEachRefusesAtOnce(world, lost);
    }
  }

  /** For a quarter of a second each time. */
  private static void stutter(World world, List<Machine> machines, int times) {
    for (int i = 0; i < times; i++) {
      machines.forEach(it -> it.process.pause());
      world.runFor(ofMillis(130));
      machines.forEach(it -> it.process.resume());
      world.runFor(ofMillis(120));
    }
  }

  private static void assertEachRefusesAtOnce(World world, List<Machine> lost) {
    var waiting = new ArrayList<String>();
    for (int round = 0; round < 20; round++) {
      for (var via : world.hosts()) {
        if (lost.contains(via)) continue;
        String call = via + " in round " + round;
        waiting.add(call);
        world.author.publish(
            via,
            List.of(world.author.draft(world.topics.getFirst())),
            outcomes -> {
              if (outcomes.equals(List.of(Refused.HOME_UNREACHABLE))) waiting.remove(call);
            });
      }
      world.runFor(ofMillis(100));
      assertEquals(List.of(), waiting);
    }
  }
}
