package lantern.sim.storage;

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
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A region that is cut off gets all of {@code max_hold}, whatever came before the cut. */
class WholeHoldTest {
  private static final Duration MAX_HOLD = ofSeconds(80);

  @AutoClose
  private final World world =
      World.running(Settings.of(3, 1).withLanes(8).withRetention(ofSeconds(5), MAX_HOLD), 1);

  private final List<Machine> home = world.in(0);
  private final List<Machine> majority = home.subList(1, 3);

  @Test
  void thoughItsDiskHasLongBeenNearlyFull() {
    var disk = world.machines.getLast().disk;
    disk.volume.claimedFree = _ -> 900L << 20;
    world.runFor(MAX_HOLD.plusSeconds(10));
    assertEquals(Room.FULL, world.machines.getLast().process.disk.room());

    assertACutGetsTheWholeHold();
  }

  @Test
  void thoughTheHomeHadNoMajorityForLongerThanThat() {
    majority.forEach(Machine::kill);
    world.runFor(MAX_HOLD.plusSeconds(10));

    assertACutGetsTheWholeHold();
  }

  @Test
  void orForHalfAsLong() {
    world.runFor(ofSeconds(10));
    majority.forEach(Machine::kill);
    world.runFor(MAX_HOLD.dividedBy(2));

    assertACutGetsTheWholeHold();
  }

  @Test
  void thoughAnEarlierCutEndedWhileTheHomeHadNoMajority() {
    healACutDuringAnOutage();

    assertACutGetsTheWholeHold();
  }

  @Test
  void evenIfTheReplicaThatSawItEndCannotLead() {
    healACutDuringAnOutage();

    world.time.after(ofSeconds(15).toNanos(), world.cut(home.subList(0, 1), majority));

    assertACutGetsTheWholeHold();
  }

  @Test
  void orHasRestartedSince() {
    healACutDuringAnOutage();

    home.getFirst().kill();

    assertACutGetsTheWholeHold();
  }

  private void healACutDuringAnOutage() {
    Runnable mend = world.runFor(ofSeconds(10)).isolate(home);
    world.runFor(MAX_HOLD.dividedBy(2));
    majority.forEach(Machine::kill);
    mend.run();
    world.runFor(MAX_HOLD);
  }

  @Test
  void alsoForAnEventFromBeforeTheCutWasNoticed() {
    var topic = world.topics.getFirst();
    world.runFor(ofSeconds(10)).isolate(home);
    assertInstanceOf(Outcome.Stored.class, world.publish(home.getFirst(), topic));

    world.runFor(MAX_HOLD.minusSeconds(2));

    assertFalse(hasExpired(topic));
  }

  @Test
  void butALinkThatFlapsHoldsNothingThatHasLongCrossedIt() {
    var topic = world.topics.getFirst();
    world.runFor(ofSeconds(10));
    for (int spell = 0; spell < 6; spell++) {
      Runnable mend = world.isolate(home);
      if (spell == 0) assertInstanceOf(Outcome.Stored.class, world.publish(home.getFirst(), topic));
      world.runFor(ofSeconds(7));
      mend.run();
      world.runFor(Duration.ofMillis(1700));
    }

    assertTrue(hasExpired(topic));
  }

  private void assertACutGetsTheWholeHold() {
    long endNanos = world.time.nowNanos() + MAX_HOLD.toNanos();
    world.isolate(home);
    world.runFor(ofSeconds(6)).in(0).forEach(Machine::start);
    world.runUntil("the home works", () -> home.stream().allMatch(world::isWell));
    var region = home.getFirst().region;
    var topics = world.topics.stream().filter(it -> it.home().equals(region)).toList();
    for (var topic : topics) {
      assertInstanceOf(Outcome.Stored.class, world.publish(home.getFirst(), topic));
    }

    world.runFor(Duration.ofNanos(endNanos - world.time.nowNanos()).minusSeconds(2));
    topics.forEach(topic -> assertFalse(hasExpired(topic), topic + " has expired"));
    world.runFor(ofSeconds(20));
    topics.forEach(topic -> assertTrue(hasExpired(topic), topic + " is still held"));
  }

  private boolean hasExpired(Topic topic) {
    return world.judge.hasExpired(topic, world.judge.head(topic));
  }
}
