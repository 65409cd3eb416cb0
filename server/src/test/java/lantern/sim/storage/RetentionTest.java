package lantern.sim.storage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.log.Room;
import lantern.base.topic.Topic;
import lantern.node.replica.Controls.Change;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import lantern.sim.consensus.FailoverTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When events expire. The judge fails a test as soon as one expires early. */
class RetentionTest {
  private static final Duration RETENTION = ofSeconds(10);

  /** How long a shortage of disk must last before it ends a hold. */
  private static final Duration LASTING = ofSeconds(5);

  private World world;
  private Topic topic;

  private void begin(Duration maxHold) {
    world = World.running(Settings.of(3, 3).withRetention(RETENTION, maxHold), 1);
    topic = world.topics.getFirst();
  }

  private long publish() {
    var outcome = world.publish(world.in(0).getLast(), topic);
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor().seq();
  }

  private boolean expiresWithin(Duration time, long seq) {
    return world.runFor(time).judge.hasExpired(topic, seq);
  }

  @Test
  void anEventExpiresSoonAfterItsRetention() {
    begin(ofMinutes(30));
    long seq = publish();
    assertFalse(expiresWithin(RETENTION, seq));
    assertTrue(expiresWithin(ofSeconds(3), seq));
  }

  @Test
  void restartingTheWholeHomeDoesNotStartTheWaitAgain() {
    begin(ofMinutes(30));
    long seq = publish();
    world.runFor(ofSeconds(8)).in(0).forEach(machine -> machine.kill().start());
    assertTrue(expiresWithin(ofSeconds(6), seq));
  }

  @Test
  void aCutOffRegionHoldsEventsUntilItHasHadThem() {
    begin(ofMinutes(30));
    var viewer = world.view(List.of(topic), world.in(1));
    Runnable mend = world.settle().isolate(world.in(1));
    long seq = publish();
    assertFalse(expiresWithin(ofSeconds(60), seq));
    mend.run();
    assertFalse(expiresWithin(RETENTION, seq));
    assertTrue(expiresWithin(ofSeconds(5), seq));
    assertEquals(List.of(seq, 0), List.of(viewer.seq(topic), viewer.resets.size()));
  }

  @Test
  void theHoldEndsAfterMaxHoldAndTheRegionIsThenReset() {
    begin(ofSeconds(20));
    var viewer = world.view(List.of(topic), world.in(1));
    Runnable mend = world.settle().isolate(world.in(1));
    long seq = publish();
    assertFalse(expiresWithin(ofSeconds(19), seq));
    assertTrue(expiresWithin(ofSeconds(3), seq));
    world.runFor(ofSeconds(40));
    mend.run();
    world.settle();
    assertEquals(1, viewer.resets.size());
  }

  @Test
  void theHoldEndsSoonerWhenDisksFill() {
    begin(ofMinutes(20));
    world.isolate(world.in(1));
    long seq = publish();
    assertFalse(expiresWithin(ofSeconds(20), seq));
    world.in(0).forEach(machine -> machine.room = Room.FULL);
    assertTrue(expiresWithin(LASTING.plusSeconds(1), seq));
  }

  @Test
  void butNotWhileTheyAreMerelyShort() {
    begin(ofMinutes(20));
    world.isolate(world.in(1));
    long seq = publish();
    world.in(0).forEach(machine -> machine.room = Room.SHORT);
    assertFalse(expiresWithin(ofSeconds(60), seq));
  }

  @Test
  void orWhenMostOfAThirdRegionsDisksDo() {
    world = World.running(Settings.of(3, 3, 3).withRetention(RETENTION, ofMinutes(20)), 1);
    topic = world.topics.getFirst();
    world.isolate(world.in(1));
    long seq = publish();
    world.in(2).get(0).kill();
    world.in(2).get(1).room = Room.FULL;
    assertFalse(expiresWithin(ofSeconds(20), seq));
    world.in(2).get(2).room = Room.FULL;
    assertTrue(expiresWithin(LASTING.plusSeconds(2), seq));
  }

  @Test
  void butNotIfTheShortagePassesAtOnce() {
    begin(ofMinutes(30));
    world.isolate(world.in(1));
    long seq = publish();
    world.runFor(ofSeconds(20));
    fill(world.in(0), ofSeconds(3));
    assertFalse(expiresWithin(ofSeconds(30), seq));
  }

  @Test
  void afterAShortageTheHoldGoesOnForWhatIsLeft() {
    begin(ofMinutes(30));
    world.isolate(world.in(1));
    long old = publish();
    world.runFor(ofSeconds(20));
    long young = publish();
    fill(world.in(0), LASTING.plusSeconds(2));
    assertTrue(world.judge.hasExpired(topic, old));
    assertFalse(expiresWithin(ofSeconds(40), young));
  }

  @Test
  void theOneDiskOfARegionOfOneEndsOnlyItsOwnHolds() {
    world = World.running(Settings.of(1, 1, 1).withRetention(RETENTION, ofMinutes(30)), 1);
    topic = world.topics.getFirst();
    world.isolate(world.in(1));
    long seq = publish();
    fill(world.in(2), ofSeconds(30));
    assertFalse(world.judge.hasExpired(topic, seq));
    fill(world.in(0), LASTING.plusSeconds(1));
    assertTrue(world.judge.hasExpired(topic, seq));
  }

  @ParameterizedTest
  @CsvSource({"5, 3, 2", "3, 1, 1"})
  void theHoldCountsTheRegionsDisksAndNotTheVoters(int replicas, int voters, int shortDisks) {
    var settings = Settings.of(replicas, 1).withRetention(RETENTION, ofMinutes(30));
    world = World.running(settings.changingVoters(), 1);
    topic = world.topics.getFirst();
    for (int left = replicas - 1; left >= voters; left--) {
      FailoverTest.order(world, new Change.Remove(world.in(0).get(left).id), left);
    }
    world.isolate(world.in(1));
    long seq = publish();
    fill(world.in(0).subList(0, shortDisks), ofSeconds(30));
    assertFalse(world.judge.hasExpired(topic, seq));
    fill(world.in(0), LASTING.plusSeconds(2));
    assertTrue(world.judge.hasExpired(topic, seq));
  }

  @Test
  void whatAFullRegionStillStoresAgesFromWhenItDid() {
    world = World.running(Settings.of(1, 1).withRetention(RETENTION, ofMinutes(30)), 1);
    topic = world.topics.getFirst();
    // Full, but with more than the room that it keeps from other homes' events.
    world.in(1).getFirst().disk.volume.claimedFree = _ -> 900L << 20;
    Runnable mend = world.runFor(ofMillis(1200)).isolate(world.in(1));
    long seq = publish();
    world.runFor(ofMillis(700));
    mend.run();
    assertFalse(expiresWithin(RETENTION, seq));
    assertTrue(expiresWithin(ofSeconds(3), seq));
  }

  /** The disks are full, but go on storing. */
  private void fill(List<Machine> machines, Duration time) {
    var usual = machines.stream().map(machine -> machine.disk.volume.claimedFree).toList();
    machines.forEach(machine -> machine.disk.volume.claimedFree = _ -> 900L << 20);
    world.runFor(time);
    for (int i = 0; i < usual.size(); i++) machines.get(i).disk.volume.claimedFree = usual.get(i);
  }

  @Test
  void oneFullDiskNeverEndsTheHold() {
    begin(ofMinutes(30));
    world.isolate(world.in(1));
    long seq = publish();
    world.runFor(ofSeconds(20));
    for (var machine : world.in(0)) {
      // Replicas that are still starting take no lane, so the full one goes on leading.
      for (var other : world.in(0)) if (!other.equals(machine)) other.kill().start();
      machine.room = Room.FULL;
      world.runFor(LASTING.plusSeconds(2));
      machine.room = Room.PLENTY;
      assertFalse(expiresWithin(ofSeconds(4), seq));
    }
  }

  @Test
  void restartsDoNotRenewTheHold() {
    begin(ofSeconds(40));
    world.isolate(world.in(1));
    long seq = publish();
    for (int restarts = 0; restarts < 2; restarts++) {
      assertFalse(expiresWithin(ofSeconds(14), seq));
      world.in(0).forEach(machine -> machine.kill().start());
    }
    assertFalse(expiresWithin(ofSeconds(11), seq));
    assertTrue(expiresWithin(ofSeconds(3), seq));
  }

  @Test
  void eachCutOffRegionHasItsOwnHoldThroughARestart() {
    world = World.running(Settings.of(3, 1, 1).withRetention(RETENTION, ofSeconds(40)), 1);
    topic = world.topics.getFirst();
    world.isolate(world.in(1));
    long lackedByOne = publish();
    world.runFor(ofSeconds(15)).isolate(world.in(2));
    long lackedByBoth = publish();
    world.runFor(ofSeconds(10)).in(0).forEach(machine -> machine.kill().start());
    assertFalse(expiresWithin(ofSeconds(13), lackedByOne));
    assertTrue(expiresWithin(ofSeconds(4), lackedByOne));
    assertFalse(expiresWithin(ofSeconds(11), lackedByBoth));
    assertTrue(expiresWithin(ofSeconds(4), lackedByBoth));
  }
}
