package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lantern.base.admission.Outcome;
import lantern.base.topic.Topic;
import lantern.node.replica.Controls.Change;
import lantern.replication.consensus.GroupReport;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** Leaders that die, freeze or leave. All times are simulated. */
public class FailoverTest {
  @Test
  void aKilledLeaderIsReplacedAtOnce() {
    assertReplacedWithin(ofMillis(150), Machine::kill);
  }

  @Test
  void aSilentLeaderIsReplacedAfterFourHeartbeats() {
    assertReplacedWithin(ofMillis(600), leader -> leader.process.pause());
    assertReplacedWithin(ofMillis(600), Machine::cutPower);
    assertReplacedWithin(ofMillis(600), leader -> leader.world.isolate(List.of(leader)));
  }

  private static void assertReplacedWithin(Duration limit, Consumer<Machine> fault) {
    for (int seed = 0; seed < 5; seed++) {
      var world = World.running(Settings.of(5), seed).runFor(ofSeconds(3));
      var lane = world.topology.lanes().getFirst();
      var leader = world.leaders(lane).getFirst();
      fault.accept(leader);
      var took =
          world.runUntil(
              "another leads",
              () -> world.leaders(lane).stream().anyMatch(other -> !other.equals(leader)));
      assertTrue(took.compareTo(limit) <= 0, "took " + took);
    }
  }

  @Test
  void aPublishSentToASilentLeaderIsRetriedAndStoredWithinASecond() {
    assertRetryIsStoredSoon(leader -> leader.process.pause());
    assertRetryIsStoredSoon(Machine::cutPower);
    assertRetryIsStoredSoon(leader -> leader.world.isolate(List.of(leader)));
  }

  private static void assertRetryIsStoredSoon(Consumer<Machine> fault) {
    for (int seed = 0; seed < 5; seed++) {
      var world = World.running(Settings.of(5), seed).runFor(ofSeconds(3));
      var topic = world.topics.getFirst();
      var leader = world.leaders(topic.lane(world.topology)).getFirst();
      var via = world.any(world.machines.stream().filter(other -> !other.equals(leader)).toList());
      Supplier<Outcome> attempt =
          () ->
              world
                  .publish(via, List.of(world.author.draft(topic, "once", OptionalLong.empty())))
                  .getFirst();
      long failedAtNanos = world.time.nowNanos();
      fault.accept(leader);

      assertInstanceOf(Outcome.Unknown.class, attempt.get());
      assertInstanceOf(Outcome.Stored.class, attempt.get());
      var took = Duration.ofNanos(world.time.nowNanos() - failedAtNanos);
      assertTrue(took.compareTo(ofMillis(650)) <= 0, "took " + took);
    }
  }

  /**
   * Every survivor's vote is needed, and a commit takes longer than the time between no-op entries.
   */
  @Test
  void aBareMajorityOfBusyReplicasPublishesAgainSoonAfterTheRestLosePower() {
    for (int seed = 0; seed < 3; seed++) {
      var world = World.running(Settings.of(15).withLanes(8), seed).runFor(ofSeconds(3));
      for (var busy : world.machines) {
        busy.syncNanos = ofMillis(world.random.nextInt(1, 41)).toNanos();
        long queueNanos = ofMillis(world.random.nextInt(50)).toNanos();
        world.machines.forEach(from -> world.wires.path(from, busy).extraNanos = queueNanos);
      }
      world.runFor(ofSeconds(1)).machines.subList(0, 7).forEach(Machine::cutPower);
      var unstored = new HashSet<>(world.topics);
      world.topics.forEach(topic -> insist(world.machines.getLast(), topic, unstored));
      var took = world.runUntil("every lane stores again", unstored::isEmpty);
      assertTrue(took.compareTo(ofMillis(1300)) <= 0, "took " + took);
    }
  }

  private static void insist(Machine via, Topic topic, Set<Topic> unstored) {
    via.world.author.publish(
        via,
        List.of(via.world.author.draft(topic)),
        outcomes -> {
          if (outcomes.getFirst() instanceof Outcome.Stored) unstored.remove(topic);
          else via.world.time.after(ofMillis(5).toNanos(), () -> insist(via, topic, unstored));
        });
  }

  /** Each lane waits for its preferred leader, which may itself hold one that is another's. */
  @Test
  void leadersEndEvenWhoeverWonTheFirstElections() {
    for (int seed = 100; seed < 112; seed++) {
      try (var world = World.running(Settings.of(5).withLanes(8), seed)) {
        var led = lanesLed(world.runFor(ofSeconds(10))).stream().sorted().toList();
        assertEquals(List.of(1L, 1L, 2L, 2L, 2L), led, "seed " + seed);
      }
    }
  }

  @Test
  void leadersSpreadOutAgain() {
    var world = World.running(Settings.of(3).withLanes(8), 1).runFor(ofSeconds(3));
    assertEquals(List.of(2L, 3L, 3L), lanesLed(world).stream().sorted().toList());
    world.machines.getFirst().kill();
    assertTrue(lanesLed(world.runFor(ofSeconds(5))).stream().allMatch(led -> led <= 5));
    world.settle().runFor(ofSeconds(3));
    assertEquals(List.of(2L, 3L, 3L), lanesLed(world).stream().sorted().toList());
  }

  @Test
  void aSlowOrReturningMinorityCausesNoElection() {
    var world = World.running(Settings.of(5).withLanes(1), 1).runFor(ofSeconds(3));
    var lane = world.topology.lanes().getFirst();
    var leader = world.leaders(lane).getFirst();
    long term = world.group(leader, lane).term();
    world.author.start(ofMillis(10).toNanos());
    world.machines.get(3).syncNanos = ofSeconds(2).toNanos();
    Runnable mend = world.isolate(List.of(world.machines.get(4)));
    world.runFor(ofSeconds(10));

    long askedAtNanos = world.time.nowNanos();
    assertInstanceOf(Outcome.Stored.class, world.publish(leader, world.topics.getFirst()));
    assertTrue(world.time.nowNanos() - askedAtNanos < ofMillis(10).toNanos());
    mend.run();
    assertEquals(
        term, world.group(world.runFor(ofSeconds(10)).leaders(lane).getFirst(), lane).term());
  }

  @Test
  void aRollingRestartFailsNoPublishElsewhere() {
    var world = World.running(Settings.of(3, 3), 1);
    long elections = elections(world);
    for (var leaving : world.machines) {
      var process = leaving.process;
      process.input(() -> process.replica.drain(process.nowNanos()));
      publishElsewhereUntil(world, leaving, () -> process.replica.isDrained(process.nowNanos()));
      elections -= process.report().groups().stream().mapToLong(GroupReport::elections).sum();
      leaving.kill().start();
      publishElsewhereUntil(world, leaving, () -> leaving.process.report().notReady() == null);
    }
    assertEquals(elections, elections(world.settle()));
  }

  private static void publishElsewhereUntil(World world, Machine avoided, BooleanSupplier done) {
    var others = world.machines.stream().filter(machine -> !machine.equals(avoided)).toList();
    world.runUntil(
        "it has stopped, or is back",
        () -> {
          world.author.publish(
              world.any(others),
              List.of(world.author.draft(world.any(world.topics))),
              outcomes -> assertInstanceOf(Outcome.Stored.class, outcomes.getFirst()));
          return done.getAsBoolean();
        });
    world.runFor(ofMillis(1));
  }

  @Test
  void votersComeAndGoOneAtATime() {
    var world = World.running(Settings.of(5).changingVoters(), 1);
    world.author.start(ofMillis(20).toNanos());
    var first = world.machines.get(0);
    var second = world.machines.get(1);
    order(world, new Change.Remove(first.id), 4);
    order(world, new Change.Remove(second.id), 3);

    // Two of the three voters that are left are enough.
    List.of(first, second, world.machines.get(2)).forEach(Machine::kill);
    var survivor = world.runFor(ofSeconds(1)).machines.getLast();
    assertInstanceOf(Outcome.Stored.class, world.publish(survivor, world.topics.getFirst()));
    var leader = world.leaders(world.topology.lanes().getFirst()).getFirst().process;
    assertTrue(leader.change(new Change.Remove(survivor.id)).orElseThrow().contains("no majority"));
    assertTrue(leader.change(new Change.Add(first.id)).orElseThrow().contains("not running"));

    world.author.stop();
    first.wipe();
    order(world.settle(), new Change.Add(first.id), 4);
    assertTrue(world.settle().group(first, world.topology.lanes().getFirst()).confirmed());
  }

  @Test
  void aNonVoterWithTheNewestLogDoesNotBlockARecovery() {
    var world = World.running(Settings.of(2).withLanes(1).changingVoters(), 1);
    var voter = world.machines.getFirst();
    var learner = world.machines.getLast();
    order(world, new Change.Remove(learner.id), 1);
    var lane = world.runFor(ofSeconds(1)).topology.lanes().getFirst();
    var behind = voter.snapshot();
    long behindThrough = voter.logs.get(lane).last().position();
    voter.syncNanos = ofSeconds(10).toNanos();
    world.runFor(ofMillis(200));
    voter.restoreBlocks(behind).syncNanos = learner.syncNanos;
    assertTrue(learner.logs.get(lane).last().position() > behindThrough);
    assertEquals(List.of(voter), world.settle().runFor(ofSeconds(1)).leaders(lane));
  }

  public static void order(World world, Change change, int voters) {
    world.runUntil(
        "the change is made",
        () -> {
          var home = world.in(0);
          home.forEach(machine -> assertEquals(Optional.empty(), machine.process.change(change)));
          return home.stream()
              .flatMap(machine -> machine.process.report().groups().stream())
              .allMatch(group -> group.voters().size() == voters);
        });
  }

  private static List<Long> lanesLed(World world) {
    return world.machines.stream()
        .map(
            machine ->
                world.topology.lanes().stream()
                    .filter(lane -> world.leaders(lane).contains(machine))
                    .count())
        .toList();
  }

  private static long elections(World world) {
    return world.machines.stream()
        .flatMap(machine -> machine.process.report().groups().stream())
        .mapToLong(GroupReport::elections)
        .sum();
  }
}
