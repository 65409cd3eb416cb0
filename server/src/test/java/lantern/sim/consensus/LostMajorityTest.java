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

/** Of a home's five replicas, one freezes and two die. */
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
}
