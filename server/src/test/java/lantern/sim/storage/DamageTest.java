package lantern.sim.storage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import lantern.base.admission.Outcome;
import lantern.base.log.Room;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.sim.Auditor;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import lantern.storage.index.IndexLimits;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Files that are damaged or lost. The auditor fails a test if an event cannot be read back. */
class DamageTest {
  private World world;
  private Topic topic;

  private void begin(Settings settings) {
    world = World.running(settings.withLanes(1), 1);
    topic = world.topics.getFirst();
  }

  @AfterEach
  void end() {
    world.close();
  }

  @Test
  void aLogThatIsDeletedUnderAReplicaComesBackAtTheSpeedOfTheDisks() {
    begin(Settings.of(3));
    world.author.fields = 2_000;
    for (int i = 0; i < 1_500; i++) {
      store();
      world.runFor(ofMillis(10));
    }
    var victim = world.runFor(ofSeconds(5)).machines.getLast();
    var segments = segments(victim);
    long megabytes =
        segments.stream().mapToLong(it -> victim.disk.volume.bytesOf(it).length).sum() >> 20;
    segments.forEach(victim.disk.volume::unlink);

    long startNanos = world.time.nowNanos();
    Auditor.readEverything(world);

    var took = Duration.ofNanos(world.time.nowNanos() - startNanos);
    assertTrue(megabytes >= 10 && took.toMillis() < 1_000, megabytes + " MB took " + took);
  }

  /** The first region in the config file is cut off, and each try of its replicas times out. */
  @Test
  void aDonorThatHasHelpedIsAskedFirstForTheNextStretch() {
    begin(Settings.of(5, 1, 1));
    world.author.fields = 2_000;
    var cursors = new ArrayList<Cursor>();
    for (int i = 0; i < 60; i++) cursors.add(store());
    var victim = world.runFor(ofSeconds(5)).machines.getLast();
    world.cut(List.of(victim), world.in(0));

    var oldest = segments(victim).subList(0, 3);
    for (String file : oldest) {
      victim.disk.volume.replace(file, new byte[0]);
      var took =
          world.runUntil(
              "the damage is repaired",
              () ->
                  cursors.stream().allMatch(it -> read(victim, it) instanceof Topics.Page.Events));
      long limitMillis = file.equals(oldest.getFirst()) ? 4_500 : 2_000;
      assertTrue(took.toMillis() < limitMillis, file + " took " + took);
      world.runFor(ofSeconds(5));
    }
  }

  @Test
  void entriesThatANewEpochKeptAreRepaired() {
    begin(Settings.of(1, 2));
    var home = world.machines.getFirst();
    var before = store();
    world.runFor(ofSeconds(1)).judge.excuseLoss(home.region);
    home.restore(home.kill().snapshot());
    world.settle();
    assertNotEquals(before.epoch(), store().epoch());

    var victim = world.runFor(ofSeconds(5)).machines.getLast();
    segments(victim).forEach(file -> victim.disk.volume.replace(file, new byte[0]));

    Auditor.readEverything(world);
  }

  @Test
  void badSectorsAreRepairedAndDoNotKeepADiskFailing() {
    begin(Settings.of(1, 2));
    for (int i = 0; i < 20; i++) store();
    var victim = world.runFor(ofSeconds(5)).machines.getLast();
    for (String file : segments(victim)) {
      victim.disk.volume.spoilSector(file, victim.disk.volume.bytesOf(file).length / 2);
    }
    victim.disk.volume.syncFailureRate = 1;
    world.author.fields = 2_000;
    for (int i = 0; i < 5; i++) store();
    world.runFor(ofSeconds(2));
    world.runUntil("its disk fails", () -> victim.process.disk.room() == Room.FULL);

    victim.disk.volume.syncFailureRate = 0;

    world.runUntil("its disk works", () -> victim.process.disk.room() == Room.PLENTY);
    Auditor.readEverything(world.settle());
  }

  @Test
  void aNewFolderWhoseFirstSyncFailedIsNotRefusedAfterAPowerCut() {
    for (long seed = 1; seed <= 10; seed++) {
      world = new World(Settings.of(1).withLanes(1), seed);
      var machine = world.machines.getFirst();
      machine.disk.volume.syncFailureRate = 1;
      for (int tries = 0; tries < 3; tries++) machine.start().kill();
      machine.disk.volume.syncFailureRate = 0;
      world.settle();

      assertTrue(machine.cutPower().start().isUp());
    }
  }

  /** The next process finds a checkpoint whose name is not yet on disk, and deletes by its word. */
  @Test
  void aKillInACheckpointAndThenAPowerCutLoseNoHeads() {
    world = new World(Settings.of(3).withLanes(1).withRetention(ofSeconds(2), ofMinutes(30)), 1);
    world.indexLimits = new IndexLimits(1 << 20, 2, 1 << 20, 1 << 20, 1);
    var victim = world.settle().machines.getLast();
    world.author.start(ofMillis(100).toNanos());
    world.runFor(ofSeconds(40));
    Supplier<Long> checkpoint = () -> victim.disk.volume.births().get("index/lisbon.0/newer.heads");
    for (int round = 0; round < 240; round++) {
      var last = checkpoint.get();
      assertTrue(world.time.run(ofSeconds(10).toNanos(), () -> !last.equals(checkpoint.get())));

      victim.kill().start();
      world.runFor(Duration.ofNanos(round % 60 * 200_000L));
      victim.cutPower().start();

      assertFalse(victim.logs.get(world.topology.lanes().getFirst()).wasDropped);
      world.runFor(ofSeconds(1));
    }
  }

  @Test
  void aHomesOnlyCopyKeepsWhatIsLeftWhenItsOldestEventsAreLost() {
    begin(Settings.of(1).withRetention(ofSeconds(60), ofMinutes(30)));
    world.author.fields = 2_000;
    var machine = world.machines.getFirst();
    var cursors = storeUntilACheckpoint(machine);
    var segments = segments(machine.kill());
    segments.subList(0, segments.size() - 4).forEach(machine.disk.volume::unlink);
    world.settle();

    var lost = cursors.get(cursors.size() - 50);
    assertFalse(world.judge.hasExpired(topic, lost.seq()));
    assertInstanceOf(Topics.Page.Expired.class, read(machine, lost));
    assertInstanceOf(Topics.Page.Events.class, read(machine, cursors.get(cursors.size() - 2)));
    assertEquals(lost.epoch(), store().epoch());
  }

  @Test
  void andIfThatReachesBackToNoCheckpointItGivesNoCursorTwice() {
    begin(Settings.of(1).withRetention(ofSeconds(60), ofMinutes(30)));
    world.author.fields = 2_000;
    var machine = world.machines.getFirst();
    storeUntilACheckpoint(machine);
    for (int i = 0; i < 200; i++) store();
    var last = store();
    var segments = segments(machine.kill());
    segments.subList(0, segments.size() - 1).forEach(machine.disk.volume::unlink);
    world.judge.excuseLoss(machine.region);
    world.settle();

    assertNotEquals(last.epoch(), store().epoch());
  }

  /** Topics' numbers survive only if the segments that are left reach back to a checkpoint. */
  private List<Cursor> storeUntilACheckpoint(Machine machine) {
    var cursors = new ArrayList<Cursor>();
    Supplier<Long> checkpoint =
        () -> machine.disk.volume.births().get("index/lisbon.0/newer.heads");
    for (Long last = null; cursors.size() < 80 || Objects.equals(last, checkpoint.get()); ) {
      assertTrue(cursors.size() < 200, "a checkpoint comes");
      last = checkpoint.get();
      cursors.add(store());
      world.runFor(ofSeconds(1));
    }
    return cursors;
  }

  private Cursor store() {
    var outcome = world.publish(world.machines.getFirst(), topic);
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor();
  }

  private Topics.Page read(Machine machine, Cursor after) {
    var pages = new ArrayList<Topics.Page>();
    machine.process.topics.read(new Topics.Read(topic, after, 1, 1, false), pages::add);
    world.time.run(ofSeconds(10).toNanos(), () -> !pages.isEmpty());
    return pages.getFirst();
  }

  /** The first lane's, oldest first. */
  private static List<String> segments(Machine machine) {
    return machine.disk.volume.paths().stream()
        .filter(file -> file.startsWith("lanes/lisbon.0.") && file.endsWith(".log"))
        .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
        .toList();
  }
}
