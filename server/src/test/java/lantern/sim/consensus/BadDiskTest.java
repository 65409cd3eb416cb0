package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Frame;
import lantern.node.replica.Controls.Change;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** Disks that come back empty or old. The judge fails a test as soon as an event is lost. */
class BadDiskTest {
  private World world;
  private List<Machine> home;
  private LaneId lane;
  private Topic topic;

  private void begin(Integer... replicas) {
    begin(Settings.of(replicas).withLanes(1));
  }

  /** So that a lane goes back to the replica that comes first for it. */
  private void beginWithALaneEach(int replicas) {
    begin(Settings.of(replicas).withLanes(replicas));
  }

  private void begin(Settings settings) {
    world = World.running(settings, 1).runFor(ofSeconds(3));
    home = world.in(0);
    lane = world.topology.lanes().getFirst();
    topic = world.topics.getFirst();
  }

  private long stored(Machine via) {
    return assertInstanceOf(Outcome.Stored.class, world.publish(via, topic)).cursor().seq();
  }

  @Test
  void fourDisksThatAgreeDoNotElectWithoutTheOneThatKnowsBetter() {
    begin(5);
    var oldB = home.get(1).snapshot();
    var oldC = home.get(2).snapshot();
    home.subList(3, 5).forEach(Machine::cutPower);
    long x = stored(home.getFirst());
    home.forEach(Machine::cutPower);
    home.get(1).restore(oldB);
    home.get(2).restore(oldC);
    home.subList(1, 5).forEach(Machine::start);

    world.runFor(ofSeconds(10));
    assertEquals(Outcome.Refused.HOME_UNREACHABLE, world.publish(home.get(1), topic));
    assertTrue(world.group(home.get(1), lane).trouble().contains("lisbon-1"));
    assertTrue(stored(world.settle().any(home)) > x);
  }

  @Test
  void aForgottenVoteDoesNotLetTwoLeadersCommit() {
    beginWithALaneEach(5);
    var order =
        world.topology.preferenceOrder(lane.home(), lane).stream().map(world::machine).toList();
    Machine c = order.get(0),
        a = order.get(1),
        b = order.get(2),
        d = order.get(3),
        e = order.get(4);
    long term = world.group(c, lane).term();
    var beforeItsVote = b.snapshot();
    Runnable mendB = world.cut(List.of(c), List.of(b));
    Runnable mendC = world.cut(List.of(c), List.of(a, d));
    Runnable mendE = world.cut(List.of(e), List.of(a, d));

    // A stands, and its request reaches B at once but D only much later.
    world.time.run(ofSeconds(2).toNanos(), () -> termOf(a) > term);
    world.wires.path(a, d).extraNanos = ofMillis(1100).toNanos();
    world.runFor(ofMillis(10));
    assertEquals(term + 1, world.group(b, lane).term());

    // B forgets that vote, and hears only the old leader and E.
    mendB.run();
    b.restore(beforeItsVote).start();
    Runnable mendA = world.cut(List.of(b), List.of(a, d));
    world.runFor(ofMillis(150));
    world.author.publish(c, List.of(world.author.draft(topic)), _ -> {});
    world.runUntil("A wins with the forgotten vote", () -> world.leaders(lane).contains(a));
    boolean confirmed = world.group(b, lane).confirmed();

    world.wires.path(a, d).extraNanos = 0;
    List.of(mendA, mendC, mendE).forEach(Runnable::run);
    world.settle();
    assertFalse(confirmed, "B was confirmed without a majority of the others");
  }

  /** A leader writes a join only with nothing in flight, and a failed handover leaves it so. */
  @Test
  void norDoesOneThatWasCastInAHandover() {
    beginWithALaneEach(5);
    var order =
        world.topology.preferenceOrder(lane.home(), lane).stream().map(world::machine).toList();
    var a = order.getFirst().kill();
    var c = world.runFor(ofSeconds(1)).leaders(lane).getFirst();
    var rest = order.stream().filter(machine -> !List.of(a, c).contains(machine)).toList();
    Machine b = rest.get(0), d = rest.get(1), e = rest.get(2);
    long term = world.group(c, lane).term();
    var beforeItsVote = b.snapshot();

    // C hands over to A, whose request reaches B at once, D much later, and C and E never.
    a.start();
    assertTrue(world.time.run(ofSeconds(10).toNanos(), () -> termOf(a) > term));
    Runnable mendA = world.cut(List.of(c, e), List.of(a, d));
    world.wires.path(a, d).extraNanos = ofMillis(1100).toNanos();
    world.runFor(ofMillis(10));
    assertEquals(term + 1, world.group(b, lane).term());

    // B forgets that vote, C gives up the handover, and only C and E see B join.
    b.restore(beforeItsVote).start();
    Runnable mendB = world.cut(List.of(b), List.of(a, d));
    var index = c.process.lane(lane).index();
    long applied = index.appliedThrough();
    world.time.run(ofMillis(900).toNanos(), () -> index.appliedThrough() > applied);
    Runnable mendC = world.isolate(List.of(c));
    world.runUntil("A wins with the forgotten vote", () -> world.leaders(lane).contains(a));
    boolean confirmed = world.group(b, lane).confirmed();

    // With E's help, A commits entries of its own where C put the join.
    world.wires.path(a, d).extraNanos = 0;
    List.of(mendA, mendB).forEach(Runnable::run);
    world.runFor(ofSeconds(3));
    mendC.run();
    world.settle();
    assertFalse(confirmed, "B was confirmed without a majority of the others");
  }

  /** Pre-votes keep candidates in different terms, but a handover has none. */
  @Test
  void twoCandidatesDoNotBothWinOneTerm() {
    beginWithALaneEach(5);
    var order =
        world.topology.preferenceOrder(lane.home(), lane).stream().map(world::machine).toList();
    var a = order.getFirst().kill();
    var c = world.runFor(ofSeconds(1)).leaders(lane).getFirst();
    var rest = order.stream().filter(machine -> !List.of(a, c).contains(machine)).toList();
    var d = rest.getFirst();
    var voters = rest.subList(1, 3);
    long term = world.group(c, lane).term();

    // C hands over to A and dies. D wins that term before A's requests arrive.
    a.start();
    assertTrue(world.time.run(ofSeconds(10).toNanos(), () -> termOf(a) > term));
    voters.forEach(voter -> world.wires.path(a, voter).extraNanos = ofMillis(220).toNanos());
    Runnable mend = world.cut(List.of(a), List.of(c, d));
    c.kill();
    world.time.run(ofSeconds(1).toNanos(), () -> voters.stream().allMatch(it -> termOf(it) > term));
    voters.forEach(voter -> world.wires.path(d, voter).extraNanos = ofMillis(260).toNanos());
    var leaders = world.runFor(ofMillis(300)).leaders(lane);

    world.runFor(ofSeconds(1));
    mend.run();
    assertEquals(List.of(d), leaders);
  }

  @Test
  void aDeposedLeadersLateEntryDoesNotReplaceACommittedOne() {
    begin(3);
    var old = world.leaders(lane).getFirst();
    var rest = home.stream().filter(machine -> !machine.equals(old)).toList();
    long term = termOf(old);
    rest.forEach(other -> world.wires.path(old, other).extraNanos = ofMillis(700).toNanos());
    Runnable mendOld = world.cutOneWay(rest, List.of(old));

    // The new leader commits its first entry, and dies before its follower hears of that.
    BooleanSupplier bothHoldIt =
        () -> rest.stream().allMatch(it -> it.logs.get(lane).last().term() > term);
    assertTrue(world.time.run(ofSeconds(1).toNanos(), bothHoldIt));
    var elected = rest.stream().filter(world.leaders(lane)::contains).findFirst().orElseThrow();
    long position = elected.logs.get(lane).last().position();
    Runnable mendElected = world.cutOneWay(List.of(elected), home);
    assertEquals(position, world.runFor(ofMillis(20)).group(elected, lane).committedThrough());
    elected.cutPower();

    world.runFor(ofMillis(400));
    rest.forEach(other -> world.wires.path(old, other).extraNanos = 0);
    List.of(mendOld, mendElected).forEach(Runnable::run);
    world.runFor(ofSeconds(5)).settle();
  }

  private long termOf(Machine machine) {
    return machine.logs.get(lane).hardState().term();
  }

  @Test
  void aRolledBackLeaderDoesNotWinItsTermAgain() {
    begin(3);
    var heir = home.get(1);
    var beforeItsTerm = heir.snapshot();
    home.getFirst().kill();
    world.runFor(ofSeconds(1));
    stored(heir);
    assertEquals(List.of(heir), world.leaders(lane));
    long term = world.group(heir, lane).term();

    home.forEach(Machine::cutPower);
    heir.restore(beforeItsTerm);
    world.settle();
    assertTrue(world.group(heir, lane).term() > term);
  }

  @Test
  void crashedProcessesElectWithoutWaitingForAll() {
    begin(3);
    long before = stored(home.getFirst());
    home.forEach(Machine::kill);
    home.subList(0, 2).forEach(Machine::start);
    assertEquals(before + 1, stored(home.getFirst()));
  }

  @Test
  void anOperatorVouchesForTheSurvivors() {
    begin(3);
    long before = stored(home.getFirst());
    home.forEach(Machine::cutPower);
    var survivors = home.subList(0, 2);
    survivors.forEach(Machine::start);
    world.runFor(ofSeconds(5));
    assertEquals(Outcome.Refused.HOME_UNREACHABLE, world.publish(home.getFirst(), topic));

    assertTrue(
        home.getFirst()
            .process
            .change(new Change.Vouch(List.of(home.get(1).id), false))
            .isPresent());
    for (var survivor : survivors) {
      assertEquals(
          Optional.empty(),
          survivor.process.change(new Change.Vouch(List.of(home.getLast().id), false)));
    }
    world.runFor(ofSeconds(1));
    assertEquals(before + 1, stored(home.getFirst()));
    home.getLast().wipe();
    world.settle();
  }

  @Test
  void aHomeThatLostEverythingStartsANewEpoch() {
    resetsEveryoneAfter(() -> home.forEach(Machine::wipe), false);
  }

  @Test
  void soDoesAHomeWhoseDisksAllWentBack() {
    resetsEveryoneAfter(() -> {}, true);
  }

  @Test
  void soDoesAHomeOfWhichOnlyAHalfMadeCopyIsLeft() {
    world =
        World.running(Settings.of(3).withLanes(1).withRetention(ofSeconds(2), ofSeconds(60)), 1);
    home = world.runFor(ofSeconds(60)).in(0);
    lane = world.topology.lanes().getFirst();
    topic = world.topics.getFirst();
    var old = assertInstanceOf(Outcome.Stored.class, world.publish(home.getFirst(), topic));

    var copy = home.getLast().wipe().start();
    var index = copy.process.lane(lane).index();
    assertTrue(world.time.run(ofSeconds(5).toNanos(), () -> !index.isWhole()));
    world.judge.historyIsLost = true;
    home.subList(0, 2).forEach(donor -> donor.cutPower().wipe());
    copy.kill();

    var fresh = assertInstanceOf(Outcome.Stored.class, world.settle().publish(copy, topic));
    assertNotEquals(old.cursor().epoch(), fresh.cursor().epoch());
  }

  private void resetsEveryoneAfter(Runnable loss, boolean rollBack) {
    begin(3, 3, 3);
    var copies = home.stream().map(Machine::snapshot).toList();
    var viewers =
        world.machines.stream().map(at -> world.view(List.of(topic), List.of(at))).toList();
    for (int i = 0; i < 5; i++) stored(home.getFirst());
    var old =
        assertInstanceOf(Outcome.Stored.class, world.settle().publish(home.getFirst(), topic));

    world.judge.historyIsLost = true;
    loss.run();
    for (int i = 0; rollBack && i < home.size(); i++) home.get(i).restore(copies.get(i));
    world.settle().runFor(ofSeconds(5));
    var fresh = assertInstanceOf(Outcome.Stored.class, world.publish(home.getFirst(), topic));
    world.runFor(ofSeconds(2));

    assertNotEquals(old.cursor().epoch(), fresh.cursor().epoch());
    for (var viewer : viewers) {
      assertEquals(Frame.Reason.UNKNOWN_CURSOR, viewer.resets.getLast().reason());
      assertEquals(fresh.cursor().epoch(), viewer.resets.getLast().at().epoch());
      assertEquals(fresh.cursor().seq(), viewer.seq(topic));
    }
  }
}
