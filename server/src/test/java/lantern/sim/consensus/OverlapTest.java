package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.log.LaneIndex;
import lantern.base.topic.Topic;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A leader writes a batch before the last has committed. The judge holds each answer. */
class OverlapTest {
  @AutoClose
  private final World world = World.running(Settings.of(3).withLanes(1).overlapping(), 1);

  private final Topic topic = world.topics.getFirst();
  private final LaneId lane = topic.lane(world.topology);
  private final Machine leader = world.runFor(ofSeconds(5)).leaders(lane).getFirst();
  private final List<Machine> followers =
      world.machines.stream().filter(it -> it != leader).toList();
  private final long head = world.judge.head(topic);
  private final List<Outcome> outcomes = new ArrayList<>();

  @Test
  void batchesInFlightShareTheirNumbersAndKeys() {
    slowSyncs(150);
    publish(world.author.draft(topic, "a", OptionalLong.empty()));
    publish(world.author.draft(topic, "b", OptionalLong.of(head + 2)));
    publish(world.author.draft(topic, "a", OptionalLong.empty()));
    assertTrue(inFlight() >= 3);
    publish(world.author.draft(topic, "c", OptionalLong.of(head + 2)));
    world.runFor(ofSeconds(2));

    var answers = outcomes.subList(0, 3).stream().map(Outcome.Stored.class::cast).toList();
    assertEquals(
        List.of(1L, 2L, 1L), answers.stream().map(it -> it.cursor().seq() - head).toList());
    assertTrue(answers.getLast().duplicate());
    assertEquals(new Outcome.WrongSeq(head + 2), outcomes.getLast());
  }

  @Test
  void aBatchThatFollowsACommittedOneIsLostWithItsLeader() {
    slowSyncs(60);
    world.publish(leader, topic);
    publish(world.author.draft(topic));
    Runnable heal = world.cutOneWay(List.of(leader), followers);
    publish(world.author.draft(topic));
    assertEquals(2, inFlight());
    world.runUntil(
        "another leads", () -> world.leaders(lane).stream().anyMatch(followers::contains));
    heal.run();
    world.runUntil("both are answered", () -> outcomes.size() == 2);

    assertInstanceOf(Outcome.Stored.class, outcomes.getFirst());
    assertInstanceOf(Outcome.Unknown.class, outcomes.getLast());
    assertEquals(head + 2, world.judge.head(topic));
    world.settle();
  }

  @Test
  void onlyAFewAreInFlight() {
    followers.forEach(Machine::hangDisk);
    for (int i = 0; i < 20; i++) publish(world.author.draft(topic));
    assertEquals(LaneIndex.MAX_UNAPPLIED_BATCHES, inFlight());
  }

  @Test
  void aRebootedVoterJoinsThoughABatchIsAlwaysInFlight() {
    slowSyncs(40);
    var rebooted = followers.getFirst().cutPower();
    for (int i = 0; i < 20; i++) publish(world.author.draft(topic));
    rebooted.start();
    for (int i = 0; i < 300; i++) publish(world.author.draft(topic));
    assertTrue(world.group(rebooted, lane).confirmed());
  }

  @Test
  void aHandoverFailsNone() {
    slowSyncs(40);
    for (int i = 0; i < 100; i++) {
      if (i == 30) leader.process.replica.drain(leader.nowNanos());
      world.author.publish(
          followers.getFirst(), List.of(world.author.draft(topic)), outcomes::addAll);
      world.runFor(ofMillis(10));
    }
    assertTrue(followers.containsAll(world.leaders(lane)));
    world.runFor(ofSeconds(1));
    assertEquals(100, outcomes.stream().filter(Outcome.Stored.class::isInstance).count());
  }

  private void slowSyncs(int millis) {
    world.machines.forEach(it -> it.syncNanos = MILLISECONDS.toNanos(millis));
  }

  private void publish(Draft draft) {
    world.author.publish(leader, List.of(draft), outcomes::addAll);
    world.runFor(ofMillis(10));
  }

  private long inFlight() {
    var log = leader.process.lane(lane).log();
    return log.last().position() - log.committedThrough();
  }
}
