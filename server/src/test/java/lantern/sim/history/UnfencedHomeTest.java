package lantern.sim.history;

import static java.time.Duration.ofSeconds;

import lantern.KnownBug;
import lantern.sim.Machine;
import lantern.sim.Replacement;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** Old machines come back, and nothing that they reach tells them of the new home. */
class UnfencedHomeTest extends LostHome {
  @Test
  @KnownBug("unfenced-home-serves-on")
  void theOldMachinesOfAnOnlyRegionAcknowledgeNothing() {
    world = World.running(Settings.of(3), 1);
    old = world.in(0);
    topic = world.topics.getFirst();
    old.forEach(Machine::cutPower);
    store(new Replacement(world, topic.home(), true).carryOut().fresh.getFirst());

    old.forEach(Machine::start);
    world.runFor(ofSeconds(20));

    assertNothingIsStoredThrough(old.getFirst());
  }

  @Test
  @KnownBug("stale-restart-forgets-the-fence")
  void aRegionThatRestartsOnTheOldFileFencesThemThoughTheNewHomeIsDown() {
    create(3, 1);
    var oldFile = world.topology.copy();
    loseAndReplace(true).fresh.forEach(Machine::kill);
    far.getFirst().kill().takeFile(oldFile, old);
    far.getFirst().start();
    world.runFor(ofSeconds(10));

    old.forEach(Machine::start);

    assertFencedInTime(old);
  }

  /** The first site is confirmed, forms out of reach, and is given up. */
  @Test
  @KnownBug("two-sites-share-a-life")
  void aSiteAcknowledgesNothingOnceItsNumberIsUsedAgain() {
    create(3, 1);
    old.forEach(Machine::cutPower);
    var first = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    first.fresh.forEach(Machine::start);
    var mend = world.runFor(PROMISED).isolate(first.fresh);
    first.unconfirmed().form();
    world.judge.historyIsLost = true;

    var second = new Replacement(world, home, true);
    world.topology = world.topology.withLife(home, 2);
    world.cut(first.fresh, second.fresh);
    far.forEach(it -> it.kill().takeNewFile());
    far.forEach(Machine::start);
    second.form();
    mend.run();
    world.runFor(ofSeconds(15));

    assertNothingIsStoredThrough(first.fresh.getFirst());
  }

  @Test
  @KnownBug("stale-region-feeds-the-old-home")
  void aRegionThatMissedTheReplacementPassesThemNoPublish() {
    create(3, 1, 1);
    var stale = world.in(2).getFirst();
    old.forEach(Machine::cutPower);
    var replacement = new Replacement(world, home, true);
    world.cut(world.in(2), replacement.fresh);
    world.cut(world.in(2), far);
    world.cut(old, far);
    far.forEach(Machine::takeNewFile);
    replacement.form();
    store(far.getFirst());

    old.forEach(Machine::start);
    world.runFor(ofSeconds(20));

    assertNothingIsStoredThrough(stale);
  }
}
