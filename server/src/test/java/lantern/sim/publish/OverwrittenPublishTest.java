package lantern.sim.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.ArrayList;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverwrittenPublishTest {
  @Test
  void aPublishIsNotAcknowledgedForAnotherEntryThatCommitsInItsPlace() {
    var world = World.running(Settings.of(3).withLanes(1), 1);
    var topic = world.topics.getFirst();
    var lane = topic.lane(world.topology);
    var leader = world.leaders(lane).getFirst();
    var outcomes = new ArrayList<Outcome>();

    Runnable heal = world.isolate(List.of(leader));
    world.author.publish(leader, List.of(world.author.draft(topic)), outcomes::addAll);
    world.runUntil(
        "another leads", () -> world.leaders(lane).stream().anyMatch(it -> it != leader));
    heal.run();

    // The judge holds the answer against the log.
    world.runUntil("it is answered", () -> !outcomes.isEmpty());
    world.settle();
  }

  /**
   * A backup of the old leader may hold it, and nothing there tells it from an event that was
   * acknowledged a moment later. The cuts end between its deadline and the time for its answer.
   */
  @ParameterizedTest
  @ValueSource(ints = {3100, 3400, 3700})
  void aPublishThatWasWrittenToALogIsNeverRefused(int cutMillis) {
    var world = World.running(Settings.of(3), 1);
    var topic = world.topics.getFirst();
    var leader = world.leaders(topic.lane(world.topology)).getFirst();
    var outcomes = new ArrayList<Outcome>();

    Runnable heal = world.isolate(List.of(leader));
    world.author.publish(leader, List.of(world.author.draft(topic)), outcomes::addAll);
    world.runFor(ofMillis(cutMillis));
    heal.run();
    world.runFor(ofSeconds(3));

    assertEquals(1, outcomes.size());
    assertInstanceOf(Outcome.Unknown.class, outcomes.getFirst());
  }
}
