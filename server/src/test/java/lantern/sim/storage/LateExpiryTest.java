package lantern.sim.storage;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.replication.consensus.Retention;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Events must not be kept for longer than promised, since disks are sized by that promise. */
class LateExpiryTest {
  private static final Duration RETENTION = ofSeconds(2);
  private static final Duration MAX_HOLD = ofSeconds(5);
  private static final Duration LEEWAY = ofSeconds(5);

  @AutoClose private World world;

  @Test
  void aRegionThatFallsEverFurtherBehindHoldsEventsOnlyForMaxHold() {
    var feeds = twoRegions().load(400_000);
    SharedCap.cap(world, world.in(0), world.in(1), 120_000);
    feeds.run(10);

    assertANewEventExpiresWithin(MAX_HOLD.plus(RETENTION).plus(LEEWAY));
  }

  @Test
  void soDoesOneThatIsHeardButHearsNothing() {
    twoRegions();
    world.cutOneWay(world.in(0), world.in(1));

    assertANewEventExpiresWithin(MAX_HOLD.plus(RETENTION).plus(LEEWAY));
  }

  @Test
  @KnownBug("downtime-stops-expiry")
  void anEventAgesWhileItsWholeHomeIsDown() {
    world = World.running(Settings.of(3).withRetention(ofSeconds(40), ofMinutes(30)), 1);
    long seq = store();
    world.machines.forEach(Machine::kill);

    world.runFor(ofSeconds(60)).settle().runFor(LEEWAY);

    assertTrue(world.judge.hasExpired(world.topics.getFirst(), seq), "it has expired");
  }

  /** The clock gains 0.045%, which is within the 0.05% allowed. */
  @Test
  void aClockThatRunsFastExpiresNothingEarly() {
    var policy = new Retention.Policy(ofMinutes(150), ofMinutes(150));
    world = World.running(new Settings(List.of(1), 1, policy, false, false, false), 1);
    long seq = store();

    for (int minute = 1; minute < policy.retention().toMinutes(); minute++) {
      var machine = world.machines.getFirst();
      long dueNanos = machine.nowNanos() + ofMinutes(1).plusMillis(27).toNanos();
      world.runFor(ofMinutes(1));
      machine.jumpClock(dueNanos - machine.nowNanos());
    }
    world.runFor(ofMinutes(1).minusMillis(100));

    assertFalse(world.judge.hasExpired(world.topics.getFirst(), seq), "too early");
  }

  @Test
  void aLongRetentionEndsAsSoonAsItsAllowanceForDriftDoes() {
    var policy = new Retention.Policy(ofDays(7), ofDays(7));
    world = World.running(new Settings(List.of(1), 1, policy, false, false, false), 1);
    long seq = store();
    var aWhile = ofMinutes(3);
    var kept = policy.retention().plus(policy.retention().dividedBy(2000));

    world.runFor(aWhile);
    world.machines.getFirst().jumpClock(kept.minus(aWhile).minus(LEEWAY).toNanos());
    assertFalse(world.runFor(LEEWAY).judge.hasExpired(world.topics.getFirst(), seq), "too early");

    assertTrue(
        world.runFor(LEEWAY).judge.hasExpired(world.topics.getFirst(), seq), "it has expired");
  }

  private Feeds twoRegions() {
    var feeds = new Feeds(Settings.of(1, 1).withRetention(RETENTION, MAX_HOLD));
    world = feeds.world;
    return feeds;
  }

  private void assertANewEventExpiresWithin(Duration time) {
    long seq = store();
    assertTrue(world.runFor(time).judge.hasExpired(world.topics.getFirst(), seq), "it has expired");
  }

  private long store() {
    var outcome = world.publish(world.machines.getFirst(), world.topics.getFirst());
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor().seq();
  }
}
