package lantern.sim.history;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.function.UnaryOperator;
import lantern.KnownBug;
import lantern.sim.Machine;
import lantern.sim.Replacement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator puts a home on other machines, and does not raise its number. */
class SharedLifeTest extends LostHome {
  private record Site(List<Machine> machines, Runnable mend) {}

  @Test
  void aSiteAcknowledgesNothingOnceItsNumberIsUsedAgain() {
    var first = giveUpAConfirmedSite();

    first.mend.run();

    assertFencedInTime(first.machines);
    assertNothingIsStoredThrough(first.machines.getFirst());
    assertUndisturbedFor(PROMISED);
  }

  @Test
  void evenIfTheSecondIsDownAndTheRegionHasRestarted() {
    returnWhileTheSecondIsDown(Machine::kill);
  }

  /** In about half of all worlds, that takes its copy of the second site's log. */
  @Test
  @KnownBug("two-sites-share-a-life")
  void orHasLostPower() {
    returnWhileTheSecondIsDown(Machine::cutPower);
  }

  private void returnWhileTheSecondIsDown(UnaryOperator<Machine> stop) {
    var first = giveUpAConfirmedSite();
    var before = store(far.getFirst());
    world.runFor(PROMISED).in(home).forEach(Machine::kill);
    far.forEach(it -> stop.apply(it).start());

    first.mend.run();

    assertFencedInTime(first.machines);
    world.in(home).forEach(Machine::start);
    assertEquals(after(before), store(far.getFirst()));
  }

  @Test
  @KnownBug("two-sites-share-their-names")
  void evenIfBothHaveTheSameNames() {
    var first = giveUpAConfirmedSite();
    for (int i = 0; i < first.machines.size(); i++)
      first.machines.get(i).address = world.in(home).get(i).address;

    first.mend.run();

    assertFencedInTime(first.machines);
  }

  /** It is confirmed, and forms out of reach. The region restarts, and confirms the next. */
  private Site giveUpAConfirmedSite() {
    create(3, 1);
    old.forEach(Machine::cutPower);
    var first = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    first.fresh.forEach(Machine::start);
    var mend = world.runFor(PROMISED).isolate(first.fresh);
    first.unconfirmed().form();
    world.judge.historyIsLost = true;

    var second = underTheSameNumber();
    world.cut(first.fresh, second.fresh);
    far.forEach(it -> it.kill().takeNewFile());
    far.forEach(Machine::start);
    second.form();
    return new Site(first.fresh, mend);
  }

  private Replacement underTheSameNumber() {
    int life = world.topology.life(home);
    var replacement = new Replacement(world, home, true);
    world.topology = world.topology.withLife(home, life);
    return replacement;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreOntoNewMachinesStopsTheFormerOnes(boolean wasReplacedBefore) {
    create(3, 1);
    if (wasReplacedBefore) loseAndReplace(true);
    var former = world.in(home);
    var backup = former.getFirst().kill().snapshot();
    former.forEach(Machine::cutPower);
    var fresh = underTheSameNumber().fresh;
    far.forEach(Machine::takeNewFile);
    fresh.getFirst().restore(backup).mark();
    fresh.forEach(Machine::start);
    store(far.getFirst());
    world.runFor(PROMISED);

    former.forEach(Machine::start);

    assertFencedInTime(former);
    assertUndisturbedFor(PROMISED);
    world.isolate(former);
    former.forEach(it -> it.cutPower().start());
    assertFencedInTime(former);
  }

  /** The region's links to the former machines outlive their place in its file. */
  @Test
  void soDoesOneBesideMachinesThatNeverStopped() {
    create(3, 1);
    var backup = old.getFirst().snapshot();
    world.judge.historyIsLost = true;
    var fresh = underTheSameNumber().fresh;
    far.forEach(Machine::takeNewFile);
    fresh.getFirst().restore(backup).mark();

    fresh.forEach(Machine::start);
    store(fresh.getFirst());

    assertFencedInTime(old);
    assertEquals(store(fresh.getFirst()).epoch(), store(far.getFirst()).epoch());
  }

  @Test
  void aHomeThatHasMovedDoesNotStopWhileOnlyAStaleRegionIsInReach() {
    create(3, 1, 1);
    assertThatAMoveGoesOnBesideAStaleRegion();
  }

  @Test
  void norDoesAReplacementThatHasMoved() {
    create(3, 1, 1);
    loseAndReplace(true);
    assertThatAMoveGoesOnBesideAStaleRegion();
  }

  private void assertThatAMoveGoesOnBesideAStaleRegion() {
    var stale = world.in(2).getFirst();
    world.wires.answersCallers = true;
    var folders = world.in(home).stream().map(it -> it.kill().snapshot()).toList();
    var moved = underTheSameNumber().fresh;
    far.forEach(Machine::takeNewFile);
    for (int i = 0; i < moved.size(); i++) moved.get(i).restore(folders.get(i)).start();
    var before = store(far.getFirst());

    far.forEach(Machine::kill);
    world.runFor(ofSeconds(20));

    assertEquals(after(before), store(moved.getFirst()));
    assertEquals(before.epoch(), store(stale).epoch());
  }
}
