package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.TreeMap;
import java.util.function.Consumer;
import lantern.sim.Auditor;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backups that are copied over other files. The auditor reads every event back from all. */
class SplicedFolderTest {
  private static final Settings SETTINGS = Settings.of(3, 1).withLanes(1);

  @Test
  void oneOfADeadEpochOverALiveFolder() {
    try (var world = World.running(SETTINGS, 1)) {
      var victim = world.machines.getFirst();
      var dead = work(world, ofSeconds(20), victim);
      rebuildHome(world);
      var live = work(world, ofSeconds(40), victim);

      victim.restore(dead.over(live));

      Auditor.readEverything(world.settle());
    }
  }

  @Test
  void oneThatHasGatheredTheFilesOfTwoEpochs() {
    try (var world = World.running(SETTINGS, 1)) {
      var victim = world.machines.getFirst();
      var dead = work(world, ofSeconds(30), victim);
      rebuildHome(world);
      var live = work(world, ofSeconds(25), victim);

      victim.restore(live.over(dead));

      Auditor.readEverything(world.settle());
    }
  }

  @Test
  void allOfAClustersOverTheirOwnFolders() {
    try (var world = World.running(SETTINGS, 1)) {
      work(world, ofSeconds(5), world.machines.getFirst());
      var backups = world.machines.stream().map(Machine::snapshot).toList();
      work(world, ofSeconds(30), world.machines.getFirst());

      world.topology.regions().forEach(world.judge::excuseLoss);
      for (var machine : world.machines) {
        machine.restore(backups.get(machine.number).over(machine.kill().snapshot()));
      }

      Auditor.readEverything(world.settle());
    }
  }

  /**
   * A slow copy of a running replica reads its segments before a checkpoint, and the rest after.
   */
  @Test
  void allOfAClustersThatWereMadeWhileItRan() {
    try (var world = World.running(SETTINGS, 1)) {
      work(world, ofSeconds(5), world.machines.getFirst());
      var early = world.machines.stream().map(Machine::snapshot).toList();
      work(world, ofSeconds(40), world.machines.getFirst());

      world.topology.regions().forEach(world.judge::excuseLoss);
      world.machines.forEach(it -> restoreWithLaterJournals(it, early.get(it.number)));

      Auditor.readEverything(world.settle());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "3, false"})
  void whatLiesInTheGapOfSuchBackupsComesFromAnotherRegion(int replicas, boolean isItRunning) {
    fillTheGap(replicas, isItRunning, _ -> {});
  }

  @Test
  void thoughTheHomesDiskIsFullForAWhile() {
    fillTheGap(
        1,
        true,
        world -> {
          var disk = world.machines.getFirst().disk;
          disk.volume.capacityBytes = 0;
          world.runFor(ofSeconds(90));
          disk.volume.capacityBytes = disk.sizeBytes();
        });
  }

  private static void fillTheGap(int replicas, boolean isItRunning, Consumer<World> onceStarted) {
    try (var world = World.running(Settings.of(replicas, 2).withLanes(1), 1)) {
      var home = world.in(0);
      var topic = world.topics.getFirst();
      work(world, ofSeconds(5), home.getFirst());
      var early = home.stream().map(Machine::snapshot).toList();
      work(world, ofSeconds(40), home.getFirst());
      long head = world.judge.newest(topic).head(topic);
      world.runFor(ofSeconds(2));

      world.judge.excuseLoss(topic.home());
      if (!isItRunning) world.in(1).forEach(Machine::cutPower);
      home.forEach(it -> restoreWithLaterJournals(it, early.get(it.number)));
      home.forEach(Machine::start);
      onceStarted.accept(world);
      world.runUntil("the home is well", () -> home.stream().allMatch(world::isWell));

      assertEquals(isItRunning, world.judge.newest(topic).head(topic) >= head);
      Auditor.readEverything(world.settle());
    }
  }

  private static void restoreWithLaterJournals(Machine machine, Machine.Snapshot before) {
    var journals = new TreeMap<>(machine.kill().snapshot().files());
    journals.keySet().removeIf(file -> !file.startsWith("lanes/journal-"));
    machine.restore(
        new Machine.Snapshot(journals, before.births(), before.markedToken()).over(before));
  }

  /** The last release's backups can lack one file of the write-ahead log, so the later one wins. */
  @Test
  void allOfAClustersOverLaterWriteAheadLogs() {
    try (var world = World.running(SETTINGS, 1)) {
      work(world, ofSeconds(5), world.machines.getFirst());
      var backups = world.machines.stream().map(Machine::snapshot).toList();
      work(world, ofSeconds(40), world.machines.getFirst());

      world.topology.regions().forEach(world.judge::excuseLoss);
      for (var machine : world.machines) {
        var backup = backups.get(machine.number);
        var files = new TreeMap<>(backup.files());
        files.keySet().removeIf(file -> file.startsWith("lanes/journal-"));
        machine.restore(
            new Machine.Snapshot(files, backup.births(), backup.markedToken())
                .over(machine.kill().snapshot()));
      }

      Auditor.readEverything(world.settle());
    }
  }

  /** Returns a backup from the end of it. */
  private static Machine.Snapshot work(World world, Duration time, Machine machine) {
    world.author.fields = 600;
    world.author.start(ofMillis(100).toNanos());
    world.runFor(time).author.stop();
    return world.runFor(ofSeconds(1)).machines.get(machine.number).snapshot();
  }

  private static void rebuildHome(World world) {
    world.judge.excuseLoss(world.machines.getFirst().region);
    world.in(0).forEach(Machine::wipe);
    world.settle();
  }
}
