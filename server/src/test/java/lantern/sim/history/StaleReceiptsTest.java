package lantern.sim.history;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Optional;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.topic.Topic;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How far a region had a lost history says nothing of the one that replaces it. */
class StaleReceiptsTest {
  private static final Duration RETENTION = ofSeconds(10);

  private World world;
  private LaneId lane;
  private Topic topic;

  /** The first history grows longer than the next will in the rest of the test. */
  private void begin(Integer... replicas) {
    var settings =
        Settings.of(replicas)
            .withLanes(replicas[0] == 1 ? 1 : 8)
            .withRetention(RETENTION, ofMinutes(30));
    world = World.running(settings, 1).runFor(ofSeconds(90));
    lane = world.topology.lanes().getFirst();
    topic = world.topics.getFirst();
    world.judge.excuseLoss(lane.home());
  }

  @AfterEach
  void end() {
    world.close();
  }

  @Test
  void oneOldBackupExpiresNoYoungEvent() {
    begin(3);
    var leader = world.leaders(lane).getFirst();
    var backup = leader.snapshot();
    world.machines.forEach(Machine::wipe);
    world.settle();

    leader.restore(backup).start();
    world.runUntil("it leads again", () -> laneLedBy(leader).isPresent());
    topic = world.topicsOf(laneLedBy(leader).orElseThrow()).getFirst();

    for (int i = 0; i < 30; i++) assertFalse(expiresWithin(ofSeconds(1), publish()));
  }

  @Test
  void norDoesALaneThatStartsOverInARunningReplica() {
    begin(1);
    startOver();

    long seq = publish();

    assertFalse(expiresWithin(RETENTION, seq));
    assertTrue(expiresWithin(ofSeconds(3), seq));
  }

  @Test
  void aCutOffRegionHoldsTheNewHistoryFromItsStart() {
    begin(1, 1);
    world.isolate(world.in(1));
    startOver();

    assertFalse(expiresWithin(RETENTION.multipliedBy(3), publish()));
  }

  private Optional<LaneId> laneLedBy(Machine machine) {
    return world.topology.lanes().stream()
        .filter(it -> world.leaders(it).contains(machine))
        .findFirst();
  }

  private void startOver() {
    var home = world.machines.getFirst();
    home.wasHarmed = true;
    home.process.input(home.process.lane(lane)::yieldToOtherHistory);
    world.runFor(ofSeconds(1)).runUntil("it has a new history", () -> world.isWell(home));
  }

  private long publish() {
    var outcome = world.publish(world.machines.getFirst(), topic);
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor().seq();
  }

  private boolean expiresWithin(Duration time, long seq) {
    return world.runFor(time).judge.hasExpired(topic, seq);
  }
}
