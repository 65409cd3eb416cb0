package lantern.sim.config;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import lantern.base.admission.Outcome;
import lantern.base.config.Config;
import lantern.base.config.ConfigRecord;
import lantern.base.topic.Topic;
import lantern.node.replica.Controls.Change;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import lantern.storage.disk.Disk;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Ten minutes are in force, and the config file says three seconds. */
class PendingRetentionTest {
  @AutoClose private World world;
  private ConfigFiles files;
  private Config typo;
  private Machine first;
  private List<Topic> topics;

  @Test
  void newcomersThatHeardNobodyAtTheirStartExpireNothingOnceTheOldReplicaStops() {
    plan(3);
    files.start(first, files.listing(List.of(first), ofMinutes(10)));
    storeWithKeys();
    give(List.of(first));
    var newcomers = world.machines.subList(1, 3);
    var heal = world.isolate(List.of(first));
    newcomers.forEach(it -> files.start(it, typo));
    heal.run();
    for (var it : newcomers) {
      world.runUntil(
          "it votes",
          () -> {
            world
                .runFor(ofSeconds(1))
                .machines
                .forEach(via -> via.process.change(new Change.Add(it.id)));
            return first.process.report().groups().stream()
                .allMatch(group -> !group.isChanging() && group.voters().contains(it.id));
          });
    }
    world.settle();

    first.kill();
    world.runFor(ofSeconds(15)).requireProgress(newcomers);
    assertEquals(List.of(), expired());
  }

  @Test
  void aReplacedDiskThatHeardNobodyAtItsStartStoresNoRetryTwice() {
    startWithTheTypoPending(3);
    assertAReplacedDiskStoresNoRetryTwice();
  }

  @Test
  void norDoesItIfItsLogHasNoSettings() {
    plan(3);
    files.dropProposals(true);
    world.machines.forEach(it -> files.start(it, files.listing(world.machines, ofMinutes(10))));
    storeWithKeys();
    give(world.machines);
    assertAReplacedDiskStoresNoRetryTwice();
  }

  private void assertAReplacedDiskStoresNoRetryTwice() {
    world.runFor(ofSeconds(15));
    var replaced = world.machines.getLast();
    var heal = world.isolate(List.of(replaced));
    files.startWithNoRecord(replaced.wipe(), typo);
    var answer = files.silence(replaced);
    heal.run();
    world.settle().runFor(ofSeconds(15));
    answer.run();
    world.runFor(ofSeconds(15));
    assertTrue(
        topics.stream().anyMatch(it -> world.leaders(it.lane(world.topology)).contains(replaced)));

    var heads = topics.stream().map(world.judge::head).toList();
    storeWithKeys();
    assertEquals(heads, topics.stream().map(world.judge::head).toList());
  }

  @Test
  void aHomeThatHasLostItsRecordExpiresNothingUntilAnOrder() {
    startWithTheTypoPending(1);
    loseTheRecord();
    assertEquals(List.of(), expiredAfterAWhile());

    files.apply(typo);
    assertEquals(topics, expiredAfterAWhile());
  }

  @Test
  void norDoesItBeforeItsLogHasSettings() {
    plan(1);
    files.dropProposals(true);
    files.start(first, files.listing(world.machines, ofMinutes(10)));
    storeWithKeys();
    loseTheRecord();
    assertEquals(List.of(), expiredAfterAWhile());
  }

  @Test
  void anotherRegionGivesItTheRecordBack() {
    startWithTheTypoPending(1, 1);
    var before = files.record(first);
    loseTheRecord();
    assertEquals(List.of(), expiredAfterAWhile());
    assertEquals(before, files.record(first));
  }

  @Test
  void aBackupFromBeforeTheOrderDoesNotTakeItBack() {
    startWithTheTypoPending(3);
    var restored = world.machines.getLast();
    var backup = restored.snapshot();
    var record = files.record(restored);
    files.apply(typo);
    world.runFor(ofSeconds(5));

    files.start(restored.restore(backup), typo, record);
    world.settle().runFor(ofSeconds(8));
    world.machines.forEach(it -> assertEquals(typo, files.inForce(it).config()));
  }

  @Test
  void aReplacedDiskThatHeardNobodyAtItsStartLearnsOfARegionThatItsFileLacks() {
    startWithTheTypoPending(3, 1);
    var replaced = world.in(0).getLast();
    var heal = world.isolate(List.of(replaced));
    files.startWithNoRecord(replaced.wipe(), files.listing(world.in(0), ofMinutes(10)));
    heal.run();
    world.runFor(ofSeconds(6)).settle();
    assertEquals(files.record(first), files.record(replaced));
  }

  @Test
  void anOldRecordBringsNoRemovedRegionBack() {
    startWithTheTypoPending(3, 1);
    var restored = world.in(0).getLast();
    var record = files.record(restored);
    var homeAlone = files.listing(world.in(0), ofMinutes(10));
    world.machines.getLast().kill();
    world.in(0).forEach(it -> files.give(it, () -> homeAlone));
    world.runFor(ofSeconds(8));
    files.apply(homeAlone);
    world.runFor(ofSeconds(5));

    files.start(restored.kill(), homeAlone, record);
    assertEquals(homeAlone, files.inForce(restored).config());
  }

  @Test
  void aCopiedFolderThatHadTheOrderInADrillGivesItToNobody() {
    assertADrillsOrderGoesToNobody(Machine::restore);
  }

  @Test
  void norDoesOneWhoseVolumeTakesTheRealOnesPlace() {
    assertADrillsOrderGoesToNobody(
        (stray, volume) -> {
          world.runFor(ofSeconds(2));
          return stray.kill().restoreDataVolume(volume);
        });
  }

  private void assertADrillsOrderGoesToNobody(
      BiFunction<Machine, Machine.Snapshot, Machine> bring) {
    startWithTheTypoPending(3);
    var stray = world.machines.getLast();
    var drilled = new ConfigRecord(typo, ConfigRecord.Basis.KNOWN, Integer.MAX_VALUE);
    files.start(bring.apply(stray, stray.snapshot()), typo, drilled);
    assertEquals(List.of(), expiredAfterAWhile());
    assertEquals(files.record(first), files.record(stray));
  }

  @Test
  void aLostRecordDeletesNoRegionThatTheFileLacks() {
    startWithTheTypoPending(1, 1);
    var other = world.machines.getLast().kill().region;
    var alone = files.listing(List.of(first), ofMinutes(10));
    files.start(first.kill(), alone, ConfigRecord.lost(alone, first.region, Set.of(other)));
    world.runFor(Disk.KEEP_UNLISTED.plusSeconds(10));
    assertTrue(first.disk.volume.paths().stream().anyMatch(it -> it.startsWith("lanes/" + other)));
  }

  @Test
  void aRemovalIsNotRepeatedOnTheWordOfAReplicaThatMissedTheRegionsReturn() {
    startWithTheTypoPending(3, 1);
    var other = world.machines.getLast().kill().region;
    var homeAlone = files.listing(world.in(0), ofMinutes(10));
    world.in(0).forEach(it -> files.give(it, () -> homeAlone));
    world.runFor(ofSeconds(8));
    files.apply(homeAlone);
    world.runFor(ofSeconds(5));
    give(List.of(first));

    files.start(first.kill(), homeAlone);
    assertTrue(files.inForce(first).config().topology().has(other));
  }

  private void plan(Integer... sizes) {
    world =
        new World(Settings.of(sizes).withLanes(8).withRetention(ofSeconds(3), ofMinutes(30)), 1);
    files = new ConfigFiles(world);
    typo = files.listing(world.machines, ofSeconds(3));
    first = world.machines.getFirst();
    topics = world.topics.stream().filter(it -> it.home().equals(first.region)).toList();
  }

  private void startWithTheTypoPending(Integer... sizes) {
    plan(sizes);
    world.machines.forEach(it -> files.start(it, files.listing(world.machines, ofMinutes(10))));
    storeWithKeys();
    give(world.machines);
  }

  private void give(List<Machine> machines) {
    machines.forEach(it -> files.give(it, () -> typo));
    world.runFor(ofSeconds(8));
  }

  private void loseTheRecord() {
    var onDisk = Set.copyOf(world.topology.regions());
    files.start(first.kill(), typo, ConfigRecord.lost(typo, first.region, onDisk));
  }

  private void storeWithKeys() {
    for (var topic : topics) {
      world.runUntil(
          "it is stored",
          () -> {
            var draft = world.author.draft(topic, "key of " + topic, OptionalLong.empty());
            return world.publish(first, List.of(draft)).getFirst() instanceof Outcome.Stored;
          });
    }
  }

  private List<Topic> expiredAfterAWhile() {
    world.runFor(ofSeconds(20));
    return expired();
  }

  private List<Topic> expired() {
    return topics.stream().filter(topic -> world.judge.hasExpired(topic, 1)).toList();
  }
}
