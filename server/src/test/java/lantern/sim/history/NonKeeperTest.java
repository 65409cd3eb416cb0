package lantern.sim.history;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.cluster.Residency;
import lantern.base.revoked.Revocation;
import lantern.node.replica.Controls.Change;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Whom a replica takes for a home of which it keeps no lane. */
class NonKeeperTest {
  enum Reason {
    OTHER_COLUMN,
    OFF_THE_LIST
  }

  private static final Revocation REVOCATION = Revocation.ofUser("ana", 200);

  @AutoClose private World world;
  private Revoker revoker;
  private List<Machine> home;
  private Machine first;
  private List<Machine> rest;

  private void forEachReason(Runnable scenario) {
    for (var reason : Reason.values()) {
      create(reason);
      scenario.run();
    }
  }

  private void create(Reason reason) {
    if (world != null) world.close();
    var settings = Settings.of(3, 2).withLanes(1).changingVoters();
    world = new World(reason == Reason.OTHER_COLUMN ? settings.inColumns() : settings, 1);
    world.judge.historyIsLost = true;
    revoker = new Revoker(world);
    home = world.in(0);
    first = home.getFirst();
    rest = home.subList(1, 3);
    if (reason == Reason.OFF_THE_LIST) {
      world.restrict(new Residency(Map.of(first.region, Set.of()), Set.of(first.region)));
    }
  }

  @Test
  void aMachineWithAnOldConfigFileIsNotTakenForItsHome() {
    forEachReason(this::runWithAnOldFile);
  }

  private void runWithAnOldFile() {
    world.settle();
    store();
    world.cut(List.of(first), rest);

    first.wipe().listing(List.of(first));

    assertTheFirstIsNotTakenForTheHome();
  }

  @Test
  void norIsOneThatRanAloneAndNowHasTheRightFile() {
    forEachReason(this::runAloneAndThenWithTheRightFile);
  }

  private void runAloneAndThenWithTheRightFile() {
    world.settle();
    store();
    world.cut(List.of(first), rest);
    Runnable mend = world.isolate(List.of(first));
    first.wipe().listing(List.of(first)).start();
    world.runFor(ofSeconds(5));

    vouchThatTheRestAreGone();
    first.listing(home).relist();
    mend.run();

    assertTheFirstIsNotTakenForTheHome();
  }

  @Test
  void aHomeOfOneIsBelievedWhileItsNewcomersHaveYetToStart() {
    forEachReason(this::listNewcomersThatDoNotStart);
  }

  private void listNewcomersThatDoNotStart() {
    var files = new ConfigFiles(world);
    var running = Stream.concat(Stream.of(first), world.in(1).stream()).toList();
    running.forEach(it -> files.start(it, files.listing(running, ofMinutes(10))));
    store();

    for (var machine : running.reversed()) {
      if (machine == first) vouchThatTheRestAreGone();
      files.give(machine, () -> files.listing(world.machines, ofMinutes(10)));
      assertIsBelievedThroughACut();
    }
  }

  @Test
  void evenByARegionThatRestartsMeanwhile() {
    create(Reason.OFF_THE_LIST);
    listNewcomersThatDoNotStart();

    // One alone would publish through its neighbour.
    world.in(1).forEach(it -> it.kill().ownFile = null);
    world.in(1).forEach(Machine::start);

    store();
  }

  @Test
  void andSoIsOneThatHasShrunkToOneBeforeTheFileDoes() {
    shrinkToOne(true);

    assertIsBelievedThroughACut();
  }

  @Test
  void evenIfNoTunnelOutlivesTheFormerVoters() {
    shrinkToOne(false);
    home.forEach(Machine::kill);
    first.start().process.change(new Change.Vouch(rest.stream().map(it -> it.id).toList(), false));

    assertIsBelievedThroughACut();
  }

  /** It sees just what it would if the first had run alone, and the others were cut off. */
  @Test
  @KnownBug("non-keeper-refuses-a-healthy-home")
  void orIfItShrankDuringACut() {
    create(Reason.OFF_THE_LIST);
    Runnable mend = world.settle().isolate(home);
    removeTheRest(true);

    mend.run();

    store();
  }

  /** A sole voter otherwise stops once its file lists neighbours that it has never heard. */
  private void vouchThatTheRestAreGone() {
    var ids = rest.stream().map(it -> it.id).toList();
    assertEquals(Optional.empty(), first.process.change(new Change.Vouch(ids, false)));
  }

  private void shrinkToOne(boolean stopsEachInTurn) {
    create(Reason.OFF_THE_LIST);
    world.settle();
    removeTheRest(stopsEachInTurn);
  }

  private void removeTheRest(boolean stopsEachInTurn) {
    var lane = world.topology.lanes().getFirst();

    for (var leaving : rest) {
      world.runUntil(
          "it is removed",
          () -> {
            home.stream()
                .filter(Machine::isUp)
                .forEach(it -> it.process.change(new Change.Remove(leaving.id)));
            return !world.group(first, lane).voters().contains(leaving.id);
          });
      world.runFor(ofSeconds(5));
      if (stopsEachInTurn) leaving.kill().world.runFor(ofSeconds(5));
    }
  }

  private void assertIsBelievedThroughACut() {
    world.runFor(ofSeconds(10));
    assertTrue(isAcknowledged());
    Runnable mend = world.isolate(home);
    world.runFor(ofSeconds(20));
    mend.run();
    store();
  }

  /** The other region hears only the first replica, before and after a restart of its own. */
  private void assertTheFirstIsNotTakenForTheHome() {
    Runnable mend = world.cut(world.in(1), rest);
    first.start();
    assertIsRefusedForAWhile();
    nonKeeper().kill().start();
    assertIsRefusedForAWhile();

    mend.run();

    store();
  }

  private void assertIsRefusedForAWhile() {
    assertTrue(world.runFor(ofSeconds(10)).isWell(first));
    for (int i = 0; i < 8; i++) assertFalse(isAcknowledged());
  }

  private Machine nonKeeper() {
    return world.in(1).stream().filter(it -> !keepsTheHome(it)).findFirst().orElseThrow();
  }

  private boolean keepsTheHome(Machine machine) {
    return machine.process.lanes.stream()
        .anyMatch(lane -> lane.isKept() && lane.id().home().equals(first.region));
  }

  /** A revocation is all that a region may send to a home whose list it is not on. */
  private boolean isAcknowledged() {
    var stored = revoker.revoke(nonKeeper(), REVOCATION, List.of(first.region));
    return world.time.run(ofSeconds(3).toNanos(), () -> !stored.isEmpty());
  }

  private void store() {
    world.runUntil("it is stored", this::isAcknowledged);
  }
}
