package lantern.sim.history;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import lantern.base.admission.Outcome;
import lantern.base.seal.SealDesk.Verdict;
import lantern.base.seal.SealedEntry;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Start;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.SealBearer;
import lantern.sim.SealTraffic;
import lantern.sim.Settings;
import lantern.sim.Visitor;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Every machine goes back at once, so only a client can show the home what it has lost. */
class SealTest {
  @AutoClose private World world;
  private List<Machine> home;
  private Topic topic;
  private SealBearer witness;

  private void begin(Integer... replicas) {
    var settings = Settings.of(replicas).withRetention(ofSeconds(20), ofMinutes(30));
    world = SealTraffic.takeSeals(new World(settings, 1)).settle();
    world.judge.historyIsLost = true;
    home = world.in(0);
    topic = world.topics.getFirst();
    witness = new SealBearer(world, topic.home()).exchangeAt(home.getFirst());
  }

  @Test
  void onePublishersSealResetsAViewerThatNeverSawTheLostEvent() {
    begin(3);
    var bystander = store();
    loseAnEventSeenAt(home.getFirst(), Machine::restoreBlocks);
    assertEquals(bystander.epoch(), store().epoch());

    witness.exchangeAt(home.getLast());

    var answer = new Visitor(home.getLast()).ask(topic, new Start.After(bystander)).awaitAnswer();
    assertEquals("UNKNOWN_CURSOR", answer.kind());
  }

  @Test
  void everyLanesEpochEndsOnceThoughTheSealIsShownEverywhereAgainAndAgain() {
    begin(3);
    loseAnEventSeenAt(home.getFirst(), Machine::restoreBlocks);
    var evidence = witness.seal;

    for (int i = 0; i < 2 * home.size(); i++) {
      witness.seal = evidence;
      witness.exchangeAt(home.get(i % home.size()));
    }

    assertEquals(world.topology.lanesPerHome(), world.counts.get("epochs ended by a witness"));
  }

  @Test
  void aViewerOnAnotherRegionsGatewayIsAWitness() {
    begin(3, 1);
    var gateway = world.addGateway(world.in(1).getFirst().region);
    var viewer = world.view(List.of(topic), List.of(gateway));
    var snapshots = snapshots();
    var lost = store();
    world.runFor(ofSeconds(30));
    gateway.kill(true);
    goBack(snapshots, Machine::restoreBlocks);
    assertEquals(lost, store());

    gateway.start();
    world.runFor(ofSeconds(5));

    assertNotEquals(lost.epoch(), store().epoch());
    assertEquals(store().epoch(), viewer.resets.getLast().at().epoch());
  }

  @Test
  void itKeepsItsSealIfItReturnsWhileTheHomeIsCutOff() {
    begin(1, 1);
    var far = world.in(1).getFirst();
    var gateway = world.addGateway(far.region);
    world.view(List.of(topic), List.of(gateway));
    var snapshots = snapshots();
    var lost = store();
    world.runFor(ofSeconds(30));
    gateway.kill(true);
    goBack(snapshots, Machine::restoreBlocks);
    new SealBearer(world, topic.home()).exchangeAt(far);
    Runnable mend = world.isolate(home);
    gateway.start();
    world.runFor(ofSeconds(15));

    gateway.kill(true).start();
    mend.run();
    world.runFor(ofSeconds(15));

    assertNotEquals(lost.epoch(), store().epoch());
  }

  @Test
  void soIsAPublisherOnAReplicaThatReachesTheHomeOnlyThroughANeighbour() {
    begin(1, 3);
    var remote = world.in(1).getLast();
    var lost = loseAnEventSeenAt(remote, Machine::restoreBlocks);
    world.cut(List.of(remote), home);

    world.runFor(ofSeconds(5));
    witness.exchangeAt(remote);

    assertNotEquals(lost.epoch(), store().epoch());
  }

  @Test
  void aSealStillCountsLongAfterItsEntriesHaveExpired() {
    begin(3);
    var lost = loseAnEventSeenAt(home.getFirst(), Machine::restoreBlocks);

    world.runFor(ofSeconds(90));
    witness.exchangeAt(home.getFirst());

    assertNotEquals(lost.epoch(), store().epoch());
  }

  @Test
  void aSealShowsARevertWithMemoryThatNoClockShows() {
    begin(3);
    var lost = loseAnEventSeenAt(home.getFirst(), SealTest::revertUnseen);

    witness.exchangeAt(home.getFirst());

    assertNotEquals(lost.epoch(), store().epoch());
  }

  @Test
  void evenOnceTheHomeHasPassedItInTheSameTerm() {
    begin(1);
    var snapshots = snapshots();
    home.getFirst().kill(); // So that the lost history enters the term that the revert will enter.
    world.settle();
    var lost = store();
    renewAt(home.getFirst());
    goBack(snapshots, SealTest::revertUnseen);
    world.runFor(ofSeconds(10));

    witness.exchangeAt(home.getFirst());

    assertNotEquals(lost.epoch(), store().epoch());
  }

  @Test
  void aSealOfTheNextEpochEndsOneThatASnapshotBroughtBack() {
    assertASealEndsAnEpochThatCameBackAfter(1);
  }

  @Test
  void soDoesOneFromThreeEpochsLater() {
    assertASealEndsAnEpochThatCameBackAfter(3);
  }

  private void assertASealEndsAnEpochThatCameBackAfter(int newEpochs) {
    begin(3);
    var snapshots = snapshots();
    var lost = store();
    world.runFor(ofSeconds(2));
    for (int i = 0; i < newEpochs; i++) {
      var before = store().epoch();
      goBack(snapshots(), Machine::restore);
      assertNotEquals(before, store().epoch());
    }
    renewAt(home.getFirst());
    goBack(snapshots, Machine::restoreBlocks);
    assertEquals(lost, store());

    witness.exchangeAt(home.getFirst());

    assertNotEquals(lost.epoch(), store().epoch());
  }

  /** The drill's machines are played by the home's own, which then get their folders back. */
  @Test
  void aSealFromADrillOnBackupsEndsNothing() {
    begin(3);
    var backups = snapshots();
    var epoch = store().epoch();
    world.runFor(ofSeconds(2)).machines.forEach(Machine::cutPower);
    var own = snapshots();
    goBack(backups, Machine::restore);
    renewAt(home.getFirst());
    goBack(own, Machine::restoreBlocks);

    witness.exchangeAt(home.getFirst());

    assertEquals(epoch, epochAfterAWhile());
  }

  @Test
  void aSoundSealEndsNothingAfterAPowerCutOrOnceItsEntriesAreTrimmed() {
    begin(3);
    var epoch = store().epoch();
    var old = witness.seal;
    world.author.fields = 2_000;

    for (int round = 0; round < 3; round++) {
      home.forEach(Machine::cutPower);
      world.settle();
      witness.seal = old;
      witness.exchangeAt(home.get(round));
      for (int i = 0; i < 40; i++) storeAndWait();
    }

    var log = home.getFirst().logs.get(topic.lane(world.topology));
    assertTrue(log.firstPosition() > old.entries().getFirst().position());
    assertEquals(epoch, epochAfterAWhile());
  }

  @Test
  void norDoesOneThatIsShownToALeaderWhoIsCutOff() {
    begin(3);
    var epoch = store().epoch();
    var stale = world.leaders(topic.lane(world.topology)).getFirst();
    var heal = world.isolate(List.of(stale));
    renewAt(home.get((stale.number + 1) % 3));
    var newer = witness.seal;

    for (int i = 0; i < 5; i++) {
      witness.show(stale);
      world.runFor(ofSeconds(1));
    }
    assertEquals(newer, witness.seal);
    heal.run();
    witness.exchangeAt(stale);

    assertEquals(epoch, epochAfterAWhile());
    assertEquals(0, stale.process.seals().counts().judged().get(Verdict.ROLLBACK));
  }

  @Test
  void norDoesAForgedOne() {
    begin(3);
    var epoch = store().epoch();

    witness.forge(
        home.getFirst(),
        it -> new SealedEntry(it.epoch(), it.position() + 9_999, it.term(), 0, it.former()));

    assertEquals(epoch, epochAfterAWhile());
    assertEquals(1, home.getFirst().process.seals().counts().judged().get(Verdict.UNSIGNED));
  }

  @Test
  void aCrowdThatMovesToAnotherRegionIsGivenNewSealsAtOnce() {
    begin(3, 1);
    var abroad = world.in(1).getFirst();
    world.machines.forEach(witness::exchangeAt);
    world.runFor(ofSeconds(5));
    var crowd = Stream.generate(() -> new SealBearer(world, topic.home())).limit(90).toList();
    for (int i = 0; i < crowd.size(); i++) {
      crowd.get(i).exchangeAt(home.get(i % 3));
      world.runFor(ofSeconds(1).dividedBy(3));
    }
    world.runFor(ofSeconds(3));
    long given = world.counts.get("seals given");

    crowd.forEach(bearer -> bearer.show(abroad));

    assertEquals(given + crowd.size(), world.counts.get("seals given"));
  }

  @Test
  void aSealFromAReplicaThatHasJustStartedIsNotReplacedByAnOlderOne() {
    begin(3);
    world.runFor(ofSeconds(60));
    for (int round = 0; round < 10; round++) {
      home.getLast().cutPower().start();
      world.runUntil("it is well", () -> world.isWell(home.getLast()));
      world.runFor(ofSeconds(round).dividedBy(5));
      for (int i = 0; i < 3; i++) store();
      witness = new SealBearer(world, topic.home()).exchangeAt(home.getLast());
      var held = witness.seal.entries();

      var given = witness.exchangeAt(home.getFirst()).seal.entries();

      for (int lane = 0; lane < held.size(); lane++) {
        assertTrue(given.get(lane).position() >= held.get(lane).position());
      }
    }
  }

  private static void revertUnseen(Machine machine, Machine.Snapshot snapshot) {
    machine.revert(snapshot).disk.marker.hasClockLeapt = false;
  }

  /** Gives that event's cursor. The witness has a seal from after it, and stays away. */
  private Cursor loseAnEventSeenAt(Host host, BiConsumer<Machine, Machine.Snapshot> restore) {
    var snapshots = snapshots();
    var lost = store();
    renewAt(host);
    goBack(snapshots, restore);
    return lost;
  }

  private void renewAt(Host host) {
    witness.exchangeAt(host);
    world.runFor(ofSeconds(4));
    witness.exchangeAt(host);
  }

  private List<Machine.Snapshot> snapshots() {
    return world.machines.stream().map(Machine::snapshot).toList();
  }

  private void goBack(
      List<Machine.Snapshot> snapshots, BiConsumer<Machine, Machine.Snapshot> restore) {
    for (var machine : world.machines) {
      restore.accept(machine.cutPower(), snapshots.get(machine.number));
    }
    world.machines.forEach(Machine::start);
    world.runUntil("all are well", () -> world.machines.stream().allMatch(world::isWell));
    world.runFor(ofSeconds(1));
  }

  private Epoch epochAfterAWhile() {
    world.runFor(ofSeconds(3));
    return store().epoch();
  }

  private void storeAndWait() {
    store();
    world.runFor(ofSeconds(1));
  }

  private Cursor store() {
    return assertInstanceOf(Outcome.Stored.class, world.publish(home.getFirst(), topic)).cursor();
  }
}
