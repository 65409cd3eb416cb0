package lantern.sim.residency;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.config.Config;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.ResidencyJudge;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Oregon may not get Lisbon's events, though it and the listed Virginia both think so. */
class StaleListsTest {
  private static final Region HOME = new Region("lisbon");
  private static final Region LISTED = new Region("virginia");
  private static final Region UNLISTED = new Region("oregon");

  @AutoClose private final World world = new World(Settings.of(1, 1, 1), 1);
  private final ResidencyJudge judge = new ResidencyJudge(world);
  private final ConfigFiles files = new ConfigFiles(world);
  private final Config wide = files.listing(world.machines, ofMinutes(10));
  private final Config narrow = wide.with(new Residency(Map.of(HOME, Set.of(LISTED)), Set.of()));
  private final Machine home = world.in(HOME).getFirst();
  private final Machine abroad = world.in(UNLISTED).getFirst();
  private final List<Machine> stale = List.of(world.in(LISTED).getFirst(), abroad);

  @Test
  void replicasThatStartOnAnOldFileKeepTheNarrowerList() {
    startOn(narrow);
    stale.forEach(it -> files.start(it.kill(), wide));
    assertNoLeak();
    give(stale, narrow);
    assertEquals(narrow, files.inForce(abroad).config());
  }

  @Test
  void soDoThoseThatAreGivenOneWhileTheyRun() {
    startOn(narrow);
    give(List.of(home, abroad), wide);
    assertNoLeak();
    assertTrue(files.inForce(abroad).pending().getFirst().contains("lisbon widens"));
    give(world.machines, wide);
    assertNoLeak();
    files.apply(wide);
    // One review each proposes the order, reads it in the log, and hears of it abroad.
    world.runFor(ofSeconds(7));
    assertTrue(world.machines.stream().allMatch(this::isWide));
  }

  @Test
  void soDoThoseThatHearNoOtherFile() {
    startOn(narrow);
    var heal = world.isolate(stale);
    stale.forEach(it -> files.start(it.kill(), wide));
    world.runFor(ofSeconds(8));
    heal.run();
    assertNoLeak();
  }

  @Test
  void anOrderWidensAListThoughARegionIsSilent() {
    startOn(narrow);
    awaitSettings();
    stale.getFirst().kill();
    give(world.machines, wide);
    assertFalse(isWide(home));
    files.apply(wide);
    world.runUntil("it widens", () -> isWide(home) && isWide(abroad));
  }

  @Test
  void replicasThatWereDownCarryOutTheOrderAsTheyStart() {
    missTheOrder();
    files.start(abroad, wide);
    files.start(stale.getFirst(), narrow);
    assertNoLeak();
  }

  @Test
  void orOnceTheyHearOfIt() {
    missTheOrder();
    var heal = world.isolate(stale);
    stale.forEach(it -> files.start(it, wide));
    world.runFor(ofSeconds(8));
    heal.run();
    world.runFor(ofSeconds(3));
    assertNoLeak();
  }

  @Test
  @KnownBug("barred-replica-serves-its-copy")
  void andServeNothingUntilThen() {
    missTheOrder();
    world.isolate(stale);
    stale.forEach(it -> files.start(it, wide));
    var topic = world.topics.getFirst();

    var viewer = world.view(List.of(topic), List.of(abroad));
    world.runFor(ofSeconds(20));

    assertEquals(0, viewer.seq(topic), "events that the barred region served");
  }

  @Test
  void aReplicaThatMissedAWideningDeletesNoCopy() {
    startOn(wide);
    give(world.machines, narrow);
    files.apply(narrow);
    world.runFor(ofSeconds(3));
    var absent = stale.getFirst().kill();
    give(world.machines, wide);
    files.apply(wide);
    world.runFor(ofSeconds(3));
    files.start(absent, narrow);
    files.start(abroad.kill(), wide);
    world.runFor(ofSeconds(8));
    assertTrue(isWide(abroad));
  }

  private void missTheOrder() {
    startOn(wide);
    store();
    assertFalse(judge.filesOf(HOME, abroad).isEmpty());
    stale.forEach(Machine::kill);
    give(List.of(home), narrow);
    files.apply(narrow);
    world.runFor(ofSeconds(8));
  }

  private void assertNoLeak() {
    assertEquals(List.of(), world.machines.stream().filter(this::isWide).toList());
    store();
    judge.requireCleanDisks();
    assertEquals(List.of(), judge.filesOf(HOME, abroad));
  }

  private void store() {
    var topic = world.topics.getFirst();
    world.runUntil("it is stored", () -> world.publish(home, topic) instanceof Outcome.Stored);
    world.runFor(ofSeconds(8));
  }

  private void startOn(Config file) {
    world.machines.forEach(it -> files.start(it, file));
    world.runUntil("all are ready", () -> world.machines.stream().allMatch(world::isWell));
  }

  /** A region that died before the feature level rose would hold back every order. */
  private void awaitSettings() {
    world.runUntil("the home has settings", () -> files.logged(HOME).exist());
  }

  private void give(List<Machine> machines, Config file) {
    machines.forEach(it -> files.give(it, () -> file));
    world.runFor(ofSeconds(8));
  }

  private boolean isWide(Machine machine) {
    return files.inForce(machine).config().topology().keeps(UNLISTED, HOME);
  }
}
