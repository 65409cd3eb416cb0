package lantern.sim.history;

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
import lantern.base.topic.Cursor;
import lantern.sim.Auditor;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.WatchedLog;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A home's only voter loses its oldest segment, while the config file also lists a newcomer. */
class OnlyVoterTest {
  private static final Duration MAX_HOLD = ofSeconds(100);

  @AutoClose private World world;
  private Machine voter;
  private Machine newcomer;
  private Cursor last;

  @Test
  void itFetchesTheSegmentFromAnotherRegionThoughTheNewcomerHasNeverRun() {
    begin(Settings.of(2, 1));

    restartWithoutTheOldestSegment();

    assertNothingIsLost();
  }

  @Test
  void orFromANewcomerThatHasCopiedItAndIsAway() {
    begin(Settings.of(2));
    world.settle().runFor(ofSeconds(1));
    newcomer.kill();

    restartWithoutTheOldestSegment();

    assertNothingIsLost();
  }

  /** The delays cover the recovery, during which the two are in different epochs for a moment. */
  @Test
  void soDoesACopyOfItsFolder() {
    for (int delayMillis : List.of(0, 40, 150)) {
      begin(Settings.of(2));
      world.settle().runFor(ofSeconds(1)).judge.excuseLoss(voter.region);
      world.wires.path(voter, newcomer).extraNanos = ofMillis(delayMillis).toNanos();
      voter.restore(voter.kill().snapshot());

      restartWithoutTheOldestSegment();

      Auditor.readEverything(world.settle());
      assertFalse(log().wasDropped);
      assertEquals(1, log().firstPosition());
    }
  }

  @Test
  void withNobodyToFetchItFromItKeepsTheRestOfTheLane() {
    begin(Settings.of(2));

    restartWithoutTheOldestSegment();
    world.runFor(MAX_HOLD.minusSeconds(30));

    assertFalse(log().wasDropped);
  }

  @Test
  void butWaitsForASilentNewcomerNoLongerThanMaxHold() {
    begin(Settings.of(2));
    world.judge.excuseLoss(voter.region);

    restartWithoutTheOldestSegment();
    world.runFor(MAX_HOLD);

    assertTrue(log().damagedPosition().isEmpty());
  }

  /** Fills three segments, and then lists the newcomer without starting it. */
  private void begin(Settings settings) {
    if (world != null) world.close();
    world = new World(settings.withRetention(ofMinutes(10), MAX_HOLD), 1);
    voter = world.in(0).getFirst();
    newcomer = world.in(0).getLast();
    var formerFile = voter.listing(List.of(voter)).ownFile;
    var running = world.machines.stream().filter(it -> !it.equals(newcomer)).toList();
    running.forEach(it -> it.ownFile = formerFile);
    running.forEach(Machine::start);
    world.runUntil("it has formed", () -> world.isWell(voter));
    world.author.fields = 2_000;
    for (int i = 0; i < 80; i++) {
      last = store();
      world.runFor(ofSeconds(1));
    }
    running.forEach(it -> it.ownFile = null);
    running.forEach(Machine::relist);
  }

  private void restartWithoutTheOldestSegment() {
    voter.kill().disk.volume.unlink(LostStartTest.segmentsOn(voter).getFirst());
    voter.wasHarmed = true;
    voter.start();
    world.runFor(ofSeconds(20));
  }

  private void assertNothingIsLost() {
    Auditor.readEverything(world.settle());
    assertEquals(last.epoch(), store().epoch());
    assertEquals(1, log().firstPosition());
  }

  private WatchedLog log() {
    return voter.logs.get(world.topology.lanes().getFirst());
  }

  private Cursor store() {
    var outcome = world.publish(voter, world.topics.getFirst());
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor();
  }
}
