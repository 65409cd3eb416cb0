package lantern.sim.storage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.sim.Auditor;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import lantern.storage.index.IndexLimits;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Reads that fail on sound files. The judge fails a test if a lane is dropped or an epoch ends. */
class ReadErrorTest {
  private final IOException device = new IOException("Input/output error");
  private final IOException denied = new AccessDeniedException("a file");

  private World world;
  private LaneId lane;

  /** The logs are trimmed, and heads have gone to disk. */
  private void begin(Integer... replicas) {
    var settings = Settings.of(replicas).withLanes(1).withRetention(ofSeconds(20), ofMinutes(30));
    world = new World(settings, 1);
    world.indexLimits = new IndexLimits(1 << 20, 2, 1 << 20, 1 << 20, 1);
    lane = world.topology.lanes().getFirst();
    world.settle().author.fields = 300;
    world.author.start(ofMillis(200).toNanos());
    world.runFor(ofSeconds(80)).author.stop();
    world.runFor(ofSeconds(2));
    assertTrue(world.machines.getFirst().logs.get(lane).firstPosition() > 1);
  }

  @AfterEach
  void end() {
    world.close();
  }

  @Test
  void atAStartCostNoFile() {
    begin(1);
    var machine = world.machines.getFirst();
    for (String kind : List.of(".heads", ".idle", ".run", ".map", ".log")) {
      for (var error : List.of(device, denied)) {
        var before = filesOf(machine.kill(), kind);
        fail(machine, kind, error);

        assertFalse(machine.start().isUp(), kind);

        assertEquals(before, filesOf(machine, kind));
        mend(machine);
        Auditor.readEverything(world.settle());
      }
    }
  }

  @Test
  void whicheverReadOfAStartFailsFirst() {
    begin(1);
    var machine = world.machines.getFirst();
    for (int[] soundReads = {0}; ; soundReads[0]++) {
      int[] reads = {0};
      machine.kill().disk.volume.readError = _ -> reads[0]++ < soundReads[0] ? null : device;
      machine.start().kill();
      mend(machine);
      if (reads[0] <= soundReads[0]) break;
      machine.start();
    }
    Auditor.readEverything(world.settle());
  }

  @Test
  void ofIdleHeadsDoNotCostTheOnlyCopy() {
    begin(1);
    failIdleHeadsOfAllForAWhile();
  }

  @Test
  void norAnyCopyIfAllReplicasHaveThem() {
    begin(3);
    failIdleHeadsOfAllForAWhile();
  }

  @Test
  void norThatOfTheOneWhoseErrorEndsLast() {
    begin(3);
    world.machines.forEach(machine -> fail(machine, ".idle", device));
    world.machines.forEach(this::askForHeads);
    world.runFor(ofSeconds(30));
    var last = world.machines.stream().filter(it -> !world.leaders(lane).contains(it)).findAny();

    world.machines.stream().filter(it -> !it.equals(last.get())).forEach(ReadErrorTest::mend);
    world.runFor(ofSeconds(3));
    mend(last.get());

    Auditor.readEverything(world.settle());
  }

  @Test
  void butOneVoterWhoseErrorLastsFetchesTheLaneAgain() {
    begin(3);
    spoilIdleHeads(world.leaders(lane).getFirst());
  }

  @Test
  void andSoDoesAnotherRegion() {
    begin(1, 1);
    spoilIdleHeads(world.machines.getLast());
  }

  /** No majority is left without it, so nothing shows that its copy can be spared. */
  @Test
  void aHomeOfTwoKeepsSuchALaneUntilAnOperatorEmptiesTheFolder() {
    begin(2);
    var victim = world.machines.getLast();
    filesOf(victim, ".idle").forEach(file -> victim.disk.volume.spoilSector(file, 0));
    victim.wasHarmed = true;
    askForHeads(victim);
    assertTrue(world.runFor(ofSeconds(30)).machines.getLast().process.lane(lane).isStuck());
    assertFalse(victim.logs.get(lane).wasInstalled);

    victim.wipe();

    Auditor.readEverything(world.settle());
  }

  private void spoilIdleHeads(Machine victim) {
    for (String file : filesOf(victim, ".idle")) {
      if (file.contains("lisbon")) victim.disk.volume.spoilSector(file, 0);
    }
    victim.wasHarmed = true;
    askForHeads(victim);

    world.runUntil("it has a new copy", () -> victim.logs.get(lane).wasInstalled);

    Auditor.readEverything(world.settle());
  }

  private void failIdleHeadsOfAllForAWhile() {
    for (var machine : world.machines) {
      fail(machine, ".idle", device);
      askForHeads(machine);
    }
    world.runFor(ofSeconds(30));
    assertTrue(world.machines.stream().allMatch(it -> it.process.lane(lane).isStuck()));

    world.machines.forEach(ReadErrorTest::mend);

    Auditor.readEverything(world.settle());
  }

  private void askForHeads(Machine machine) {
    world.topics.forEach(topic -> machine.process.topics.fetch(topic, () -> {}));
  }

  private static List<String> filesOf(Machine machine, String kind) {
    return machine.disk.volume.paths().stream().filter(file -> file.endsWith(kind)).toList();
  }

  private static void fail(Machine machine, String kind, IOException error) {
    machine.disk.volume.readError = file -> file.endsWith(kind) ? error : null;
  }

  private static void mend(Machine machine) {
    machine.disk.volume.readError = _ -> null;
  }
}
