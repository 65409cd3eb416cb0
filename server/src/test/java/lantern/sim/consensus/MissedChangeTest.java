package lantern.sim.consensus;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import lantern.base.admission.Outcome;
import lantern.base.log.Entry;
import lantern.base.topic.Cursor;
import lantern.node.replica.Controls.Change;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The only disks that survive are of voters that missed a change of members. */
class MissedChangeTest {
  @AutoClose private World world;

  @ParameterizedTest
  @CsvSource({"4, 5, 2", "3, 4, 1", "4, 3, 1", "5, 4, 1"})
  void noCursorIsGivenTwice(int before, int after, int survivors) {
    var settings = Settings.of(Math.max(before, after)).withLanes(1).changingVoters();
    world = new World(settings, 1);
    world.judge.historyIsLost = true;
    var founders = world.machines.subList(0, before);
    founders.forEach(it -> it.listing(founders).start());
    world.runFor(ofSeconds(5));
    founders.forEach(it -> it.kill().ownFile = null);
    assertNoCursorIsGivenTwice(before, after, survivors);
  }

  @Test
  void norIfTheNewVoterHadBeenRemovedBefore() {
    world = World.running(Settings.of(4).withLanes(1).changingVoters(), 1);
    world.judge.historyIsLost = true;
    FailoverTest.order(world, new Change.Remove(world.machines.getLast().id), 3);
    assertNoCursorIsGivenTwice(3, 4, 1);
  }

  private void assertNoCursorIsGivenTwice(int before, int after, int survivors) {
    var last = world.machines.getLast();
    var lane = world.topology.lanes().getFirst();
    var leader = world.settle().leaders(lane).getFirst();
    var others =
        world.machines.stream().filter(it -> !it.equals(leader) && !it.equals(last)).toList();
    List<Machine> missed = others.subList(0, survivors);
    var log = leader.logs.get(lane);
    world.runUntil("all has committed", () -> log.committedThrough() == log.last().position());
    var removed = others.getLast();
    leader.process.change(before < after ? new Change.Add(last.id) : new Change.Remove(removed.id));
    missed.forEach(Machine::kill);
    world.runUntil("it changes", () -> world.group(leader, lane).voters().size() == after);
    var acknowledged = store(leader);

    world.machines.stream().filter(it -> !missed.contains(it)).forEach(Machine::wipe);
    world.machines.forEach(Machine::start);
    world.runFor(ofSeconds(5));

    var next = store(missed.getFirst());
    assertTrue(!next.epoch().equals(acknowledged.epoch()) || next.seq() > acknowledged.seq());
  }

  @Test
  void vouchingForARemovedVoterLosesNothing() {
    var removed = shrinkToTwo().kill();
    var survivor = world.machines.getFirst();
    var before = store(survivor);
    world.machines.get(1).wipe().start();
    world.runFor(ofSeconds(3));

    for (var machine : world.machines.subList(0, 2)) {
      var refusal = machine.process.change(new Change.Vouch(List.of(removed.id), false));
      assertEquals(Optional.empty(), refusal);
    }

    assertEquals(new Cursor(before.epoch(), before.seq() + 1), store(survivor));
  }

  @Test
  void norAfterAnElection() {
    var removed = shrinkToTwo().kill();
    world.leaders(world.topology.lanes().getFirst()).getFirst().kill().start();
    var survivor = world.machines.getFirst();
    store(survivor);
    world.machines.get(1).wipe().start();
    world.runFor(ofSeconds(3));

    var refusal = survivor.process.change(new Change.Vouch(List.of(removed.id), false));

    assertEquals(Optional.empty(), refusal);
  }

  /** Such a leader starts its term with a no-op entry, and may then add the voter unseen. */
  @Test
  void butItIsRefusedOnceALeaderOfTheLastReleaseHasLed() {
    var removed = shrinkToTwo().kill();
    var survivor = world.machines.getFirst();
    world.machines.get(1).kill();
    world.runFor(ofSeconds(3)).judge.historyIsLost = true;
    var log = survivor.logs.get(world.topology.lanes().getFirst());
    var last = log.last();
    var stamp =
        new Entry.Stamp(
            last.epoch(),
            log.hardState().term() + 1,
            last.clockMillis(),
            last.committedThrough(),
            last.reachedThrough(),
            last.expiredThrough());
    log.append(last.next(Entry.Kind.NO_OP, stamp, 0, new byte[0]));
    world.machines.get(1).wipe().start();
    world.runFor(ofSeconds(3));

    var refusal = survivor.process.change(new Change.Vouch(List.of(removed.id), false));

    assertTrue(refusal.orElse("").contains("--accept-loss"), refusal.toString());
  }

  @Test
  void sinceHalfOfTheVotersCannotMissItsReturn() {
    var removed = shrinkToTwo();
    var lane = world.topology.lanes().getFirst();
    var leader = world.settle().leaders(lane).getFirst();
    var missed = world.machines.get(1 - leader.number);
    var log = leader.logs.get(lane);
    world.runUntil("all has committed", () -> log.committedThrough() == log.last().position());
    leader.process.change(new Change.Add(removed.id));
    missed.kill();
    world.runFor(ofSeconds(2));
    assertEquals(3, world.group(leader, lane).voters().size());

    assertFalse(world.publish(leader, world.topics.getLast()) instanceof Outcome.Stored);

    missed.wipe().start();
    store(leader);
  }

  private Machine shrinkToTwo() {
    world = World.running(Settings.of(3).withLanes(1).changingVoters(), 1);
    var removed = world.machines.getLast();
    FailoverTest.order(world, new Change.Remove(removed.id), 2);
    world.runFor(ofSeconds(1));
    return removed;
  }

  private Cursor store(Machine via) {
    var outcome = new Outcome[1];
    var topic = world.topics.getLast();
    world.runUntil(
        "it is stored", () -> (outcome[0] = world.publish(via, topic)) instanceof Outcome.Stored);
    return assertInstanceOf(Outcome.Stored.class, outcome[0]).cursor();
  }
}
