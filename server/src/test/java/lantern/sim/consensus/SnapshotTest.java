package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.topic.Cursor;
import lantern.sim.Auditor;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** A voter that was away for longer than retention catches up by snapshot, and has lost nothing. */
class SnapshotTest {
  private World world;
  private LaneId lane;
  private Machine absent;
  private Machine other;
  private Machine keeper;
  private Cursor acknowledged;

  /** Runs until the others have trimmed the entries that the absent one needs next. */
  private void beginWithOneAway(Consumer<Machine> leave) {
    beginWithOneAway(leave, 1);
  }

  private void beginWithOneAway(Consumer<Machine> leave, int lanes) {
    var settings = Settings.of(3).withLanes(lanes).withRetention(ofSeconds(2), ofMinutes(30));
    world = World.running(settings, 1);
    lane = world.topology.lanes().getFirst();
    absent = world.machines.getFirst();
    other = world.machines.get(1);
    keeper = world.machines.getLast();
    // Its own log no longer starts at 1 either, so it cannot rebuild heads that it loses.
    world.runFor(ofSeconds(40));
    leave.accept(absent);
    world.runFor(ofSeconds(45));
    assertTrue(keeper.logs.get(lane).firstPosition() > absent.logs.get(lane).last().position() + 1);
    acknowledged = store();
  }

  private Cursor store() {
    var outcome = world.publish(keeper, world.topics.getFirst());
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor();
  }

  @Test
  void itKeepsItsVoteSoAMajorityIsEnough() {
    beginWithOneAway(Machine::kill);
    other.kill();
    world.runFor(ofSeconds(1));

    absent.start();

    world.runFor(ofSeconds(2));
    assertEquals(new Cursor(acknowledged.epoch(), acknowledged.seq() + 1), store());
    world.close();
  }

  @Test
  void oneLostDiskBesideItKeepsTheEpoch() {
    for (var leave : List.<Consumer<Machine>>of(Machine::kill, Machine::cutPower)) {
      beginWithOneAway(leave);
      other.wipe();
      world.runFor(ofSeconds(1));

      absent.start();

      world.runFor(ofSeconds(5));
      assertEpochIsKept();
    }
  }

  /**
   * From when its old heads are deleted, each fsync takes about 20 ms, and a crash follows each.
   */
  @Test
  void alsoIfItCrashesAtAnyPointOfTheInstall() {
    for (int millis = 0; millis < 80; millis += 10) {
      beginWithOneAway(Machine::kill);
      other.wipe();
      absent.syncNanos = ofMillis(20).toNanos();
      var volume = absent.start().disk.volume;
      assertTrue(
          world.time.run(
              ofSeconds(5).toNanos(),
              () -> !volume.paths().contains("index/lisbon.0/newer.heads")));
      world.runFor(ofMillis(millis));

      (millis % 20 == 0 ? absent.kill() : absent.cutPower()).start();
      assertFalse(
          world.time.run(
              ofSeconds(2).toNanos(), () -> absent.logs.get(lane).hardState().isSuspect()),
          "it takes itself for a lost disk");

      assertEpochIsKept();
    }
  }

  private void assertEpochIsKept() {
    Auditor.readEverything(world.settle());
    assertEquals(acknowledged.epoch(), store().epoch());
    world.close();
  }

  /** A restart forgets the last commit, and heads that are ahead of that cannot be given out. */
  @Test
  void theLastCopyGivesOneThoughItDiedJustAfterACheckpoint() {
    beginWithOneAway(Machine::kill);
    world.judge.excuseLoss(lane.home());
    Supplier<Long> checkpoint = () -> keeper.disk.volume.births().get("index/lisbon.0/newer.heads");
    for (int round = 0; round < 5; round++) {
      world.author.start(ofMillis(20).toNanos());
      var last = checkpoint.get();
      assertTrue(world.time.run(ofSeconds(10).toNanos(), () -> !last.equals(checkpoint.get())));
      world.author.stop();

      // The older checkpoint is of no use either once its files of idle topics have been merged.
      keeper.kill().disk.volume.unlink("index/lisbon.0/older.heads");
      List.of(absent, other).forEach(Machine::wipe);

      world.settle();
    }
    Auditor.readEverything(world);
    world.close();
  }

  @Test
  void aLeaderThatHasJustInstalledOneFeedsAnEmptyFollower() {
    beginWithOneAway(Machine::kill, 2); // With one, its return would even no load.
    other.wipe();
    world.runFor(ofSeconds(1));
    absent.start();
    world.runUntil("it leads", () -> world.leaders(lane).contains(absent));

    // While its disk hangs it installs no snapshot, so the leader finds it empty.
    Runnable mend = other.start().hangDisk();
    world.runFor(ofSeconds(2));
    mend.run();

    assertEpochIsKept();
  }
}
