package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.cluster.Topology;
import lantern.sim.Machine;
import lantern.sim.Orders;
import lantern.sim.Replacement;
import lantern.sim.Settings;
import lantern.sim.StandbySite;
import lantern.sim.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a raised life may begin, and what one that was never meant to does to the real home. */
class NewLifeTest extends LostHome {
  @Test
  void anOrderUnderTheOldNumberIsRefusedWithTheLineToAdd() {
    create(3, 1);
    emptyTheHome();

    assertOrderIsRefused("`lives: {lisbon: 2}`");
    world.raiseLife(home);
    world.machines.forEach(Machine::takeNewFile);

    world.runUntil(
        "it has formed",
        () ->
            world.orders.give(Orders.Kind.ACCEPTING_LOSS, old).isEmpty()
                && old.getFirst().hasCommittedItsHome());
    assertUndisturbedFor(ofSeconds(2));
  }

  @Test
  void soIsOneUnderANumberThatHasBeenUsed() {
    create(3, 1);
    loseAndReplace(true);
    emptyTheHome();

    assertOrderIsRefused("`lives: {lisbon: 3}`");
  }

  @Test
  void bothHoldForAHomeThatNoOtherRegionCopies() {
    world = new World(Settings.of(3, 1), 1);
    home = world.topology.regions().getFirst();
    world.restrict(new Residency(Map.of(home, Set.of(home)), Set.of())).settle();
    emptyTheHome();
    assertOrderIsRefused("`lives: {lisbon: 2}`");

    world.in(home).forEach(Machine::cutPower);
    new Replacement(world, home, true).carryOut();
    world.settle().runFor(PROMISED);
    emptyTheHome();

    assertOrderIsRefused("`lives: {lisbon: 3}`");
  }

  /** Those may have formed out of reach since, and would pass for the home. */
  @Test
  void orUnderOneThatOtherMachinesWereConfirmedIn() {
    create(3, 1);
    old.forEach(Machine::cutPower);
    var first = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    first.fresh.forEach(Machine::start);
    world.runFor(PROMISED);
    first.fresh.forEach(Machine::cutPower);

    var second = new StandbySite(world, home).machines;
    second.forEach(it -> it.takeFile(world.topology.copy(), second));
    far.forEach(it -> it.takeFile(world.topology.copy(), second));
    second.forEach(Machine::start);
    world.runFor(PROMISED);

    var refusal = world.orders.giveWithItsOwnFile(second.getFirst(), Orders.Kind.ACCEPTING_LOSS);
    assertTrue(refusal.orElse("").contains("`lives: {lisbon: 3}`"), refusal.toString());
  }

  private void emptyTheHome() {
    world.judge.excuseLoss(home);
    world.orders.areWaived = false;
    world.in(home).forEach(Machine::wipe);
    world.in(home).forEach(Machine::start);
  }

  private void assertOrderIsRefused(String advice) {
    var refusals = Set.<String>of();
    for (int i = 0; i < 20; i++) {
      refusals =
          world.runFor(ofMillis(500)).orders.give(Orders.Kind.ACCEPTING_LOSS, world.in(home));
    }

    assertFalse(refusals.isEmpty());
    refusals.forEach(it -> assertTrue(it.contains(advice), it));
    assertTrue(world.in(home).stream().noneMatch(Machine::hasCommittedItsHome));
  }

  @Test
  void aNewLifeWaitsWhileEveryOtherRegionIsDown() {
    create(3, 1);
    world.machines.forEach(Machine::cutPower);
    var replacement = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    replacement.fresh.forEach(Machine::start);

    replacement.order();
    world.runFor(ofSeconds(20));

    assertFalse(replacement.hasFormed());
    assertWaitsForConfirmation(replacement.fresh);
    store(far.getFirst().start());
  }

  private static void assertWaitsForConfirmation(List<Machine> machines) {
    for (var machine : machines) {
      String why = String.valueOf(machine.process.report().notReady());
      assertTrue(why.contains("waits for another region to confirm"), machine + ": " + why);
    }
  }

  @Test
  void aClusterOfOneRegionNeedsNoConfirmation() {
    world = World.running(Settings.of(3), 1);
    world.machines.forEach(Machine::cutPower);

    new Replacement(world, world.topology.regions().getFirst(), true).carryOut();

    world.settle();
  }

  @Test
  void serveFormWaitsForConfirmationToo() {
    create(3, 1);
    world.judge.excuseLoss(home);
    world.raiseLife(home);
    old.forEach(it -> it.wipe().takeNewFile());
    old.forEach(Machine::start);
    world.runFor(ofSeconds(20));
    assertWaitsForConfirmation(old);

    far.forEach(Machine::takeNewFile);

    world.settle();
  }

  /** The real home has an outage, and then a rolling restart, while the other machines call. */
  @ParameterizedTest
  @CsvSource({
    "ACCEPTING_LOSS, false",
    "ACCEPTING_LOSS, true",
    "UNCONFIRMED, false",
    "UNCONFIRMED, true"
  })
  void machinesThatOnlyTheirOwnFileListsTakeNoPublishAndFenceNobody(
      Orders.Kind order, boolean wasReplacedBefore) {
    create(3, 3);
    if (wasReplacedBefore) loseAndReplace(true);
    var real = world.in(home);
    var viewer = world.view(List.of(topic), far);
    var last = store(far.getFirst());
    var site = rehearse(order);
    assertEquals(order == Orders.Kind.UNCONFIRMED, site.hasFormed());

    real.forEach(Machine::kill);
    assertNothingIsStoredThrough(far.getFirst());
    real.forEach(Machine::start);
    assertEquals(after(last), store(far.getFirst()));
    for (var machine : real) {
      machine.kill();
      store(far.getLast());
      world.runFor(ofSeconds(3));
      machine.start();
      world.settle();
    }

    assertEquals(last.epoch(), store(far.getFirst()).epoch());
    assertEquals(List.of(), viewer.resets);
  }

  private StandbySite rehearse(Orders.Kind order) {
    world.wires.answersCallers = true;
    var site = new StandbySite(world, home);
    site.machines.forEach(Machine::start);
    site.keepOrdering(order);
    world.runFor(ofSeconds(10));
    return site;
  }

  @Test
  void aDrillFencesNobodyThoughTheRealHomeIsDown() {
    create(3, 1);
    var before = store(far.getFirst());
    rehearse(Orders.Kind.UNCONFIRMED);

    old.forEach(Machine::kill);
    assertNothingIsStoredThrough(far.getFirst());
    old.forEach(Machine::start);

    assertEquals(after(before), store(far.getFirst()));
  }

  @Test
  void norDoesADrillOfARestoreInAFirstLife() {
    drillUnderTheRealNumber(true, false);
  }

  @Test
  void norOneThatFormsThereUnconfirmed() {
    drillUnderTheRealNumber(false, false);
  }

  /** The region never hears both, so nothing stops the drill. */
  @Test
  void norOneThatBeginsWhileTheRealHomeIsDown() {
    drillUnderTheRealNumber(true, true);
  }

  private void drillUnderTheRealNumber(boolean restores, boolean isHomeDown) {
    create(3, 1);
    world.wires.answersCallers = true;
    world.judge.historyIsLost = true;
    var site = new StandbySite(world, home);
    site.machines.forEach(it -> it.ownFile = world.topology.copy());
    if (restores) site.machines.getFirst().restore(old.getFirst().snapshot()).mark();
    else site.keepOrdering(Orders.Kind.UNCONFIRMED);
    if (isHomeDown) old.forEach(Machine::kill);
    site.machines.forEach(Machine::start);
    world.runFor(ofSeconds(10));

    old.forEach(Machine::kill);

    assertNothingIsStoredThrough(far.getFirst());
  }

  @Test
  void aReplacementThatWasGivenUpAcknowledgesNothing() {
    create(3, 1);
    old.forEach(Machine::kill);
    var site = rehearse(Orders.Kind.ACCEPTING_LOSS);

    old.forEach(Machine::start);

    assertNothingIsStoredThrough(site.machines.getFirst());
    assertWaitsForConfirmation(site.machines);
  }

  @Test
  void norDoesItOnceOtherMachinesAreListedUnderItsNumber() {
    create(3, 1);
    var site = rehearse(Orders.Kind.ACCEPTING_LOSS);

    loseAndReplace(true);

    assertEquals(2, world.topology.life(home));
    assertUndisturbedFor(ofSeconds(10));
    world.in(home).forEach(Machine::kill);
    assertNothingIsStoredThrough(far.getFirst());
    assertFalse(site.hasFormed());
  }

  @Test
  void norDoesOneThatBeganUnconfirmed() {
    create(3, 1);
    var site = rehearse(Orders.Kind.UNCONFIRMED);
    world.judge.historyIsLost = true;

    assertNothingIsStoredThrough(site.machines.getFirst());
  }

  @Test
  void evenOnceTheRealHomeIsDownAndItRestartsOutOfReach() {
    create(3, 1);
    var site = rehearse(Orders.Kind.UNCONFIRMED);

    old.forEach(Machine::kill);
    world.isolate(site.machines);
    site.machines.forEach(it -> it.cutPower().start());

    assertFencedInTime(site.machines);
  }

  @Test
  void orWhileAReplacementThatIsListedIsDown() {
    create(3, 1);
    loseAndReplace(true).fresh.forEach(Machine::kill);

    assertFencedInTime(rehearse(Orders.Kind.UNCONFIRMED).machines);
  }

  @Test
  void oneThatBeganUnconfirmedGoesOnBesideAStaleFileWhileTheFirstHomeIsSilent() {
    create(3, 1);
    old.forEach(Machine::cutPower);
    var fresh = new Replacement(world, home, true).unconfirmed().form().fresh;
    var before = store(fresh.getFirst());

    world.runFor(ofSeconds(15));

    assertEquals(after(before), store(fresh.getFirst()));
  }

  @Test
  void oneThatBeganUnconfirmedStopsOnceOtherMachinesHaveItsNumber() {
    create(3, 1);
    var site = new StandbySite(world, home);
    var mend = world.isolate(site.machines);
    loseAndReplace(true);
    site.machines.forEach(Machine::start);
    site.keepOrdering(Orders.Kind.UNCONFIRMED);
    world.runUntil("it has formed", site::hasFormed);

    mend.run();

    assertFencedInTime(site.machines);
    assertUndisturbedFor(PROMISED);
  }

  /** Its session comes up, while the link that would stop it is yet to be dialled. */
  @Test
  void anUnconfirmedHomeIsPassedNoPublishUnderTheListedNumber() {
    create(3, 1);
    world.wires.answersCallers = true;
    var site = new StandbySite(world, home);
    site.machines.forEach(it -> world.wires.path(it, far.getFirst()).hasStaleName = true);
    loseAndReplace(true).fresh.forEach(Machine::kill);

    site.machines.forEach(Machine::start);
    site.keepOrdering(Orders.Kind.UNCONFIRMED);
    world.runUntil("it has formed", site::hasFormed);

    assertNothingIsStoredThrough(far.getFirst());
  }

  @Test
  void aStandbySiteOfTwoRegionsDoesNotConfirmItself() {
    create(3, 1);
    var other = far.getFirst().region;
    var sites = List.of(new StandbySite(world, home), new StandbySite(world, other));
    var all = sites.stream().flatMap(it -> it.machines.stream()).toList();
    var file = world.topology.withLife(home, 2).withLife(other, 2);
    all.forEach(it -> it.takeFile(file, all));

    all.forEach(Machine::start);
    sites.forEach(it -> it.keepOrdering(Orders.Kind.ACCEPTING_LOSS));
    world.runFor(ofSeconds(20));

    sites.forEach(it -> assertFalse(it.hasFormed()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "the other region restarts", "it looks restored"})
  void anUnconfirmedHomeThatWasGivenUpIsFencedByTheNextNumber(String meanwhile) {
    create(3, 1);
    var abandoned = abandonOneAndLoseTheNext();
    switch (meanwhile) {
      case "the other region restarts" -> far.forEach(it -> it.kill().start());
      case "it looks restored" ->
          abandoned.machines.forEach(it -> it.revert(it.snapshot()).start());
      default -> {}
    }
    world.runFor(ofSeconds(3));

    abandoned.mend.run();

    assertFencedForGood(abandoned.machines);
    world.in(home).forEach(Machine::start);
    assertUndisturbedFor(PROMISED);
  }

  @Test
  void aListedHomeThatFormsAgainOutOfReachGoesOnBeforeItIsDialled() {
    create(3, 1);
    var second = loseAndReplace(true).fresh;
    var mend = world.cut(second, far);
    second.forEach(Machine::wipe);
    world.orders.keepGiving();
    second.forEach(Machine::start);
    store(second.getFirst());
    world.runFor(ofSeconds(15));
    var dials = second.stream().map(it -> world.wires.path(far.getFirst(), it)).toList();
    dials.forEach(it -> it.hasStaleName = true);

    mend.run();
    world.runFor(ofMillis(1500));
    dials.forEach(it -> it.hasStaleName = false);

    assertUndisturbedFor(PROMISED);
  }

  /** The third region has been told of the new life, but still lists the first machines. */
  @Test
  void oneThatIsEmptiedWaitsWhileOnlyAStaleRegionIsInReach() {
    create(3, 1, 1);
    old.forEach(Machine::cutPower);
    var replacement = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    var fresh = replacement.form().fresh;
    store(far.getFirst());
    world.runFor(PROMISED).cut(fresh, far);

    fresh.forEach(Machine::wipe);
    fresh.forEach(Machine::start);
    world.runFor(ofSeconds(20));

    assertWaitsForConfirmation(fresh);
    world.in(2).forEach(Machine::takeNewFile);
    store(fresh.getFirst());
  }

  /** Its session comes up, while the link that would fence it is yet to be dialled. */
  @Test
  void anAbandonedReplacementIsPassedNoPublishAndResetsNoViewer() {
    create(3, 1);
    var abandoned = abandonOneAndLoseTheNext();
    var viewer = world.view(List.of(topic), far);
    world.runFor(ofSeconds(3));
    abandoned.machines.forEach(it -> world.wires.path(it, far.getFirst()).hasStaleName = true);

    abandoned.mend.run();

    assertNothingIsStoredThrough(far.getFirst());
    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void norByARegionThatOnlyHeardOfTheRightOne() {
    create(3, 1, 1);
    var third = world.in(2);
    third.forEach(Machine::kill);
    var abandoned = abandonOneAndLoseTheNext();
    third.forEach(Machine::start);
    world.runFor(ofSeconds(5));
    world.cut(abandoned.machines, far);

    abandoned.mend.run();

    assertNothingIsStoredThrough(third.getFirst());
    abandoned.machines.forEach(it -> assertTrue(isFenced(it)));
  }

  /** Only datagrams pass between the other two regions, so the third is told nothing. */
  @Test
  void norThroughARegionThatStillTakesItForTheHome() {
    create(3, 1, 1);
    world.wires.answersCallers = true;
    var second = loseAndReplace(true).fresh;
    var third = world.in(2).getFirst().kill();
    var mend = world.isolate(second);
    var next = new Replacement(world, home, true);
    world.cut(second, Stream.concat(far.stream(), next.fresh.stream()).toList());
    far.forEach(Machine::takeNewFile);
    next.form();
    store(far.getFirst());
    next.fresh.forEach(Machine::kill);
    world.wires.path(third, far.getFirst()).hasStaleName = true;
    world.wires.path(far.getFirst(), third).hasStaleName = true;

    mend.run();
    store(third.start());

    assertNothingIsStoredThrough(far.getFirst());
  }

  private record Abandoned(List<Machine> machines, Runnable mend) {}

  /**
   * The first replacement works out of reach. The second is confirmed, and its machines then stop.
   */
  private Abandoned abandonOneAndLoseTheNext() {
    world.wires.answersCallers = true;
    old.forEach(Machine::cutPower);
    var unseen = new Replacement(world, home, true).unconfirmed();
    var mend = world.isolate(unseen.fresh);
    unseen.carryOut();
    replace(true).fresh.forEach(Machine::kill);
    return new Abandoned(unseen.fresh, mend);
  }

  @Test
  void aFolderFromADrillFencesNobody() {
    var stray = startOnAFolderFromADrill(3, Machine::restoreBlocks);

    assertUndisturbedFor(ofSeconds(20));
    stray.wipe();
    old.forEach(it -> it.kill().start());
    world.settle();
  }

  @Test
  void andACopyOfOneJoinsItsRegion() {
    startOnAFolderFromADrill(3, Machine::restore);

    assertUndisturbedFor(ofSeconds(10));
    world.settle();
  }

  @Test
  void norDoTwoInARegionOfFive() {
    create(3, 5);
    putFoldersFromADrill(Settings.of(3, 5), far.subList(3, 5), Machine::restoreBlocks);

    assertTheHomeStaysUnfenced();
  }

  @Test
  void norDoesARegionOfOneIfTheDrillRanAtOtherAddresses() {
    create(3, 1);
    putFoldersFromADrill(Settings.of(1, 1), far, Machine::restoreBlocks);

    assertTheHomeStaysUnfenced();
  }

  private void assertTheHomeStaysUnfenced() {
    var before = store(old.getFirst());
    world.runFor(ofSeconds(20));
    assertEquals(after(before), store(old.getFirst()));
  }

  @Test
  void aRegionThatIsRestoredFromOneWorksWithTheRealHome() {
    var restored = startOnAFolderFromADrill(1, Machine::restore);

    store(restored);
  }

  /** The guide is practised far away, on a backup of the other region too. */
  private Machine startOnAFolderFromADrill(
      int replicas, BiFunction<Machine, Machine.Snapshot, Machine> put) {
    create(3, replicas);
    putFoldersFromADrill(Settings.of(3, replicas), List.of(far.getLast()), put);
    return far.getLast();
  }

  private void putFoldersFromADrill(
      Settings settings, List<Machine> onto, BiFunction<Machine, Machine.Snapshot, Machine> put) {
    try (var drill = World.running(settings, 1)) {
      drill.in(0).forEach(Machine::cutPower);
      new Replacement(drill, home, true).carryOut();
      drill.runFor(PROMISED);
      world.judge.historyIsLost = true;
      for (var machine : onto) {
        var folder = drill.in(1).get(far.indexOf(machine)).kill().snapshot();
        put.apply(machine.cutPower(), folder).start();
      }
    }
  }

  @Test
  void oneMachineOnAWronglyRaisedFileStopsNoHome() {
    startOneOnARaisedFile(1, false);
  }

  /** Every other replica dials this one. */
  @Test
  void norDoesARegionOfOne() {
    startOneOnARaisedFile(2, false);
  }

  @Test
  void norDoesOneOfThatHome() {
    startOneOnARaisedFile(0, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void norOneOnAnEmptyFolder(int region) {
    startOneOnARaisedFile(region, true);
  }

  private void startOneOnARaisedFile(int region, boolean isEmpty) {
    create(3, 3, 1);
    var before = store(far.getFirst());
    var machine = world.in(region).getLast();
    world.judge.excuseLoss(world.in(2).getFirst().region);
    (isEmpty ? machine.wipe() : machine.kill()).takeFile(world.topology.withLife(home, 2), old);

    machine.start();
    world.runFor(ofSeconds(20));

    assertEquals(after(before), store(far.getFirst()));
    assertEquals(after(after(before)), store(old.getFirst()));
    (isEmpty ? machine.wipe() : machine.kill()).takeNewFile();
    world.settle();
  }

  @Test
  void norDoesItBesideAMachineThatItHasYetToList() {
    create(3, 1);
    var before = store(far.getFirst());
    var newcomer = new StandbySite(world, home).machines.getLast();
    old.getLast().kill();
    newcomer.takeFile(world.topology.copy(), List.of(old.get(0), old.get(1), newcomer));
    far.getFirst().kill().takeFile(world.topology.withLife(home, 2), old);

    far.getFirst().start();
    newcomer.start();
    world.runFor(ofSeconds(10));

    assertFalse(isFenced(newcomer));
    assertEquals(after(before), store(old.getFirst()));
  }

  @Test
  void aRunningReplicaKeepsTheLifeOfARegionThatIsRemoved() {
    create(3, 1);
    loseAndReplace(true);
    var regions = world.topology.byRegion();
    regions.remove(home);
    var without = new Topology(regions, world.topology.laneCounts(), world.topology.layout());
    var process = far.getFirst().process;
    var fence = process.replica.fence();

    assertTrue(fence.objectionTo(without, process.nowNanos()).orElseThrow().contains("lisbon: 2"));
    assertEquals(
        Optional.empty(), fence.objectionTo(without.withLife(home, 2), process.nowNanos()));
    var misspelt = world.topology.withLife(new Region("lisbn"), 2);
    assertTrue(fence.objectionTo(misspelt, process.nowNanos()).isPresent());
  }

  @Test
  void aHomeThatFormsAgainUnderItsNumberFencesNobody() {
    create(3, 1);
    world.judge.excuseLoss(home);

    old.forEach(Machine::wipe);

    world.settle().runFor(PROMISED);
    assertEquals(List.of(), far.getFirst().process.report().oldMachines());
  }

  @Test
  void aMachineThatIsFormedAloneWithTheOrderFencesNobody() {
    create(3, 1);
    world.judge.historyIsLost = true;
    var lone = old.getFirst();
    var rest = old.subList(1, 3);
    world.cut(List.of(lone), rest);
    var mend = world.cut(rest, far);
    world.orders.areWaived = false;
    lone.wipe().listing(List.of(lone)).start();
    world.orders.giveWithItsOwnFile(lone, Orders.Kind.UNCONFIRMED);
    store(lone);
    world.runFor(ofSeconds(20));

    mend.run();

    store(rest.getFirst());
    world.runFor(PROMISED);
    rest.forEach(it -> assertFalse(isFenced(it)));
  }
}
