package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import lantern.OutsideFaultModel;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.node.replica.Controls.Change;
import lantern.replication.relay.Inspection;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** No replica here runs with {@code --form}, so a region forms only where a test orders it. */
class FormationTest {
  @AutoClose private World world;
  private List<Machine> home;
  private Machine first;
  private List<Machine> rest;
  private Topic topic;

  private void create(Settings settings) {
    if (world != null) world.close();
    world = new World(settings.withLanes(2), 1);
    world.orders.areWaived = false;
    home = world.in(0);
    first = home.getFirst();
    rest = home.subList(1, home.size());
    topic = world.topicsOf(lane(1)).getLast();
  }

  private LaneId lane(int number) {
    return world.topology.lanes(first.region).get(number);
  }

  /** Repeats the order for 5 s, as the command does. Gives the refusals. */
  private Set<String> order(boolean acceptsLoss) {
    var refusals = new HashSet<String>();
    for (int round = 0; round < 20; round++) {
      refusals.addAll(world.orders.give(acceptsLoss, world.machines));
      world.runFor(ofMillis(250));
    }
    return refusals;
  }

  private void form() {
    world.machines.forEach(Machine::start);
    assertEquals(Set.of(), order(false));
    world.settle();
  }

  private void formAlone(Machine machine) {
    machine.listing(List.of(machine)).start();
    world.orders.giveWithItsOwnFile(machine);
  }

  private Cursor store(Machine via) {
    var stored = new Outcome[1];
    world.runUntil(
        "a publish is stored",
        () -> (stored[0] = world.publish(via, topic)) instanceof Outcome.Stored);
    return assertInstanceOf(Outcome.Stored.class, stored[0]).cursor();
  }

  private void assertRefusesFor(Duration duration, Machine machine) {
    long endNanos = world.time.nowNanos() + duration.toNanos();
    while (world.time.nowNanos() < endNanos) {
      assertInstanceOf(Outcome.Refused.class, world.publish(machine, topic));
      world.runFor(ofMillis(50));
    }
  }

  private static void assertSays(String words, String text) {
    assertTrue(String.valueOf(text).contains(words), text);
  }

  @Test
  void anEmptyRegionWaitsForItsOrderAndSaysSo() {
    create(Settings.of(3));
    home.forEach(Machine::start);

    assertRefusesFor(ofSeconds(10), first);
    home.forEach(it -> assertSays("run `lantern form", it.process.report().notReady()));

    form();
  }

  @Test
  void anOrderLapses() {
    create(Settings.of(3));
    rest.forEach(Machine::start);
    order(true);

    world.runFor(ofSeconds(40));

    assertRefusesFor(ofSeconds(10), first.start());
  }

  @Test
  void aMachineThatListsOnlyItselfAcknowledgesNothingBeforeItHasMetANeighbour() {
    create(Settings.of(3));
    form();
    world.isolate(List.of(first));

    assertRefusesFor(ofSeconds(10), first.wipe().listing(List.of(first)).start());
    first.kill().ownFile = null;
    assertRefusesFor(ofSeconds(10), first.start());
  }

  @Test
  void norDoesItTakeItsRegionsOrder() {
    create(Settings.of(3));
    first.listing(List.of(first)).start();

    assertSays("was started with another config file", order(true).toString());

    assertRefusesFor(ofSeconds(2), first);
  }

  @Test
  void norAnOrderOfItsOwnWhileItsRegionCanCallIt() {
    create(Settings.of(3));
    form();
    first.wipe();
    world.runFor(ofSeconds(2));

    formAlone(first);

    assertRefusesFor(ofSeconds(10), first);
  }

  /** The delays cover a whole round of the roll call, so in most the order comes first. */
  @Test
  void norDoesItStartAHistoryJustBeforeTheCall() {
    for (int offMillis = 2000; offMillis < 2500; offMillis += 125) {
      create(Settings.of(3));
      form();
      first.wipe();
      world.runFor(ofMillis(offMillis));

      formAlone(first);

      assertRefusesFor(ofSeconds(3), first);
      assertEquals(0, first.logs.get(lane(0)).last().position());
    }
  }

  /** The manual leaves this to the operator: such a machine is a region of one that may grow. */
  @Test
  void butOneThatIsOrderedToFormOutOfReachAcknowledgesUntilItHasItsRegionsFile() {
    create(Settings.of(3));
    form();
    world.judge.historyIsLost = true;
    var kept = store(rest.getFirst());
    Runnable mend = world.isolate(List.of(first));

    formAlone(first.wipe());
    assertNotEquals(kept.epoch(), store(first).epoch());
    first.kill().ownFile = null;
    assertRefusesFor(ofSeconds(2), first.start());
    mend.run();
    world.runFor(ofSeconds(5));

    assertSays("start it on an empty one", first.process.report().notReady());
    assertEquals(new Cursor(kept.epoch(), kept.seq() + 1), store(rest.getFirst()));
  }

  @Test
  void aMachineThatIsFormedAloneAcknowledgesNothingThatItsRegionLacks() {
    create(Settings.of(3));
    form();
    world.judge.historyIsLost = true;
    world.isolate(List.of(first));
    formAlone(first.wipe());
    world.runFor(ofSeconds(5));

    first.kill().ownFile = null;

    assertRefusesFor(ofSeconds(10), first.start());
    assertSays("has heard none of the other replicas", world.group(first, lane(0)).trouble());
  }

  @Test
  void norDoesItOnceItHasReadTheRightFileWithNoRestart() {
    create(Settings.of(3));
    form();
    world.judge.historyIsLost = true;
    world.isolate(List.of(first));
    formAlone(first.wipe());
    store(first);

    first.takeNewFile();
    world.runFor(ofMillis(50));

    assertRefusesFor(ofSeconds(10), first);
    assertSays("has heard none of the other replicas", world.group(first, lane(0)).trouble());
  }

  @Test
  void aSoleVoterWhoseNeighboursAreVouchedGoneOutlastsTheOrder() {
    create(Settings.of(3));
    formAlone(first);
    store(first);
    first.takeNewFile();
    world.runFor(ofSeconds(1));

    first.process.change(new Change.Vouch(rest.stream().map(it -> it.id).toList(), false));
    world.runFor(ofSeconds(40));

    assertInstanceOf(Outcome.Stored.class, world.publish(first, topic));
  }

  @Test
  void whatAnUnformedMachineReceivesEndsNoHold() {
    create(Settings.of(3, 1).withRetention(ofSeconds(2), ofMinutes(30)));
    form();
    var far = world.machines.getLast();
    var board = world.topicsOf(world.topology.lanes().getLast()).getLast();
    var viewer = world.view(List.of(board), rest);
    world.runFor(ofSeconds(1)).cut(List.of(first), rest);
    first.wipe().listing(List.of(first)).start();
    var heal = world.runFor(ofSeconds(5)).cut(List.of(far), rest);

    assertFalse(Inspection.claimsAMajority(RelayJudge.relay(first)));
    StrayTest.assertHoldOutlastsRetention(world, board, heal, viewer);
  }

  @Test
  void emptyFoldersRefillWithNoOrderAndAnOrderCostsThemNothing() {
    create(Settings.of(3));
    form();
    var acknowledged = store(first);
    world.runFor(ofSeconds(1)).judge.excuseLoss(first.region);
    first.kill();
    rest.forEach(it -> it.wipe().start());

    assertEquals(Set.of(), order(true));
    rest.forEach(Machine::kill);
    world.settle();

    assertEquals(acknowledged.seq() + 1, store(first).seq());
  }

  @Test
  void aHomeThatAnotherRegionHoldsFormsAgainOnlyIfTheLossIsAccepted() {
    create(Settings.of(3, 1));
    form();
    var lost = store(first);
    world.runFor(ofSeconds(1)).judge.excuseLoss(first.region);
    home.forEach(it -> it.wipe().start());

    assertSays("--accept-loss", order(false).toString());
    assertRefusesFor(ofSeconds(2), first);

    order(true);
    assertNotEquals(lost.epoch(), store(first).epoch());
  }

  @Test
  void aStrayCopyWinsNoLaneThatItsRegionHasYetToFormAndHoldsNoneUp() {
    var drilled = startAStrayInAPartlyFormedRegion(Machine::restore);

    store(rest.getFirst());
    world.settle();
    home.forEach(it -> assertNotEquals(drilled, it.logs.get(lane(1)).last().epoch()));
  }

  @Test
  void norDoesAStrayThatLooksRebooted() {
    startAStrayInAPartlyFormedRegion(Machine::restoreBlocks);

    rest.forEach(it -> assertEquals(0, it.logs.get(lane(1)).last().position()));
    assertSays(
        "differs from that of [" + first.id, world.group(rest.getFirst(), lane(1)).trouble());
    first.wipe();
    world.settle();
  }

  /** Its links come up in any order, and it says what it holds only on the one for control. */
  @Test
  void aStrayIsStillTakenForOneWhileItsControlLinkIsDown() {
    startAStrayInAPartlyFormedRegion(Machine::restoreBlocks);

    first.kill();
    world.runFor(ofSeconds(1));

    assertTrue(Inspection.isRival(RelayJudge.relay(rest.getFirst()), lane(0), first.id));
  }

  /** Returns the epoch of the stray's second lane. */
  private Epoch startAStrayInAPartlyFormedRegion(BiConsumer<Machine, Machine.Snapshot> restore) {
    create(Settings.of(3));
    world.judge.historyIsLost = true;
    Machine.Snapshot drilled;
    Epoch epoch;
    try (var apart = new World(world.settings, 2)) {
      var stray = apart.runFor(ofMinutes(60)).settle().machine(first.id);
      epoch = stray.logs.get(lane(1)).last().epoch();
      drilled = stray.kill().snapshot();
    }
    home.forEach(Machine::start);
    world.runFor(ofSeconds(2)).orders.give(false, home);
    world.time.run(
        ofSeconds(10).toNanos(),
        () -> rest.stream().allMatch(it -> it.logs.get(lane(0)).syncedThrough() > 0));
    home.forEach(Machine::cutPower);
    restore.accept(first, drilled);

    home.forEach(Machine::start);
    world.runFor(ofSeconds(10));
    return epoch;
  }

  @Test
  void aHomeOfTwoRecoversFromBackupsOfTwoFormations() {
    create(Settings.of(2));
    form();
    world.judge.historyIsLost = true;
    var second = home.getLast();
    var earlier = second.kill().snapshot();
    home.forEach(it -> it.wipe().start());
    world.runFor(ofSeconds(2)).orders.give(true, home);
    world.time.run(ofSeconds(10).toNanos(), () -> first.logs.get(lane(0)).syncedThrough() > 0);

    first.restore(first.kill().snapshot());
    second.restore(earlier);
    home.forEach(Machine::start);

    world.runUntil("the first lane has a leader", () -> !world.leaders(lane(0)).isEmpty());
    store(first);
  }

  @Test
  void aCopyOfAnEarlierFormationGoesThoughANeighbourWasOutOfReach() {
    create(Settings.of(3));
    form();
    world.judge.historyIsLost = true;
    var earlier = home.stream().map(it -> it.kill().snapshot()).toList();
    home.forEach(it -> it.wipe().start());
    world.runFor(ofSeconds(2)).orders.give(true, home);
    world.time.run(ofSeconds(10).toNanos(), () -> !world.leaders(lane(0)).isEmpty());
    var leader = world.leaders(lane(0)).getFirst();
    var others = home.stream().filter(it -> !it.equals(leader)).toList();
    var copy = others.getFirst();

    Runnable mend = world.cut(List.of(copy), List.of(others.getLast()));
    copy.restore(earlier.get(home.indexOf(copy))).start();
    world.runFor(ofSeconds(10));
    assertEquals(0, leader.logs.get(lane(1)).last().position());
    mend.run();

    world.runUntil("the second lane has a leader", () -> !world.leaders(lane(1)).isEmpty());
    store(copy);
  }

  /** The delays cover a whole round of the roll call, whose earlier dial may still be ringing. */
  @Test
  void anImageFromBeforeItsRegionGrewAcknowledgesNothing() {
    for (int offMillis = 1000; offMillis < 4500; offMillis += 500) {
      var image = growAndPowerOff();
      world.runFor(ofMillis(offMillis));

      first.restoreBlocks(image).listing(List.of(first)).start();

      assertRefusesFor(ofSeconds(5), first);
    }
  }

  /** The manual leaves this to the operator: it looks like a region of one that has rebooted. */
  @Test
  void unlessNoRollCallReachesItAndThenOnlyUntilOneDoes() {
    var image = growAndPowerOff();
    var kept = store(rest.getFirst());
    Runnable mend = world.isolate(List.of(first));

    store(first.restoreBlocks(image).listing(List.of(first)).start());
    mend.run();
    world.runFor(ofSeconds(5));

    assertRefusesFor(ofSeconds(2), first);
    assertEquals(new Cursor(kept.epoch(), kept.seq() + 1), store(rest.getFirst()));
  }

  @Test
  @OutsideFaultModel("old-image-loses-publishes")
  void anImageThatNoRollCallReachesAcknowledgesNothing() {
    var image = growAndPowerOff();
    world.isolate(List.of(first));

    first.restoreBlocks(image).listing(List.of(first)).start();

    assertRefusesFor(ofSeconds(10), first);
  }

  /** Gives the first machine's image, from when it was the whole region. */
  private Machine.Snapshot growAndPowerOff() {
    create(Settings.of(3));
    world.judge.historyIsLost = true;
    formAlone(first);
    store(first);
    var image = first.kill().snapshot();
    first.ownFile = null;
    world.settle();
    for (var newcomer : rest) {
      world.runUntil(
          "it is a voter",
          () -> {
            home.forEach(it -> it.process.change(new Change.Add(newcomer.id)));
            return newcomer.process.report().groups().stream().allMatch(it -> it.confirmed());
          });
    }
    world.runFor(ofSeconds(1));
    first.cutPower();
    store(rest.getLast());
    return image;
  }
}
