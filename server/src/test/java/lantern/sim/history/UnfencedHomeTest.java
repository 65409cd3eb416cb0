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
