package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Region;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Replacement;
import lantern.sim.Seeds;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;

/** The first region is lost and formed again. The judges require that no sound home is fenced. */
abstract class LostHome {
  static final Duration PROMISED = ofSeconds(5);

  @AutoClose World world;
  Region home;
  List<Machine> old;
  List<Machine> far;
  Topic topic;

  void create(Integer... replicas) {
    create(Settings.of(replicas));
  }

  void create(Settings settings) {
    world = new World(settings, 1);
    Seeds.showProductLog(world);
    world.settle();
    old = world.in(0);
    far = world.in(1);
    home = old.getFirst().region;
    topic = world.topicsOf(world.topology.lanes(home).getLast()).getLast();
    store(far.getFirst());
    world.runFor(ofSeconds(1));
  }

  Replacement replace(boolean keepsIds) {
    var replacement = new Replacement(world, home, keepsIds).carryOut();
    store(far.getFirst());
    world.runFor(ofSeconds(5));
    return replacement;
  }

  Replacement loseAndReplace(boolean keepsIds) {
    world.in(home).forEach(Machine::cutPower);
    return replace(keepsIds);
  }

  Cursor store(Host via) {
    var stored = new Outcome[1];
    world.runUntil(
        "a publish is stored",
        () -> (stored[0] = world.publish(via, topic)) instanceof Outcome.Stored);
    return ((Outcome.Stored) stored[0]).cursor();
  }

  static Cursor after(Cursor last) {
    return new Cursor(last.epoch(), last.seq() + 1);
  }

  static boolean isFenced(Machine machine) {
    return machine.process.replica.isFenced();
  }

  void assertFencedInTime(List<Machine> machines) {
    world.runFor(PROMISED);
    for (var machine : machines) {
      String why = String.valueOf(machine.process.report().notReady());
      assertTrue(why.startsWith("it is fenced"), machine + ": " + why);
      assertInstanceOf(Outcome.Refused.class, world.publish(machine, topic));
    }
  }

  /** Their folders record it. */
  void assertFencedForGood(List<Machine> machines) {
    assertFencedInTime(machines);
    for (var machine : machines)
      assertTrue(machine.process.disk.life().kept().isFenced(), machine + " has no record");
  }

  /** Every publish is stored, in one epoch, through the new home and through another region. */
  void assertUndisturbedFor(Duration duration) {
    var last = store(far.getFirst());
    long endNanos = world.time.nowNanos() + duration.toNanos();
    while (world.time.nowNanos() < endNanos) {
      for (var via : List.of(world.any(world.in(home)), world.any(far))) {
        var stored = assertInstanceOf(Outcome.Stored.class, world.publish(via, topic));
        last = after(last);
        assertEquals(last, stored.cursor());
      }
    }
  }

  void assertNothingIsStoredThrough(Machine via) {
    var outcomes = new ArrayList<Outcome>();
    for (int i = 0; i < 1000; i++) {
      world.author.publish(via, List.of(world.author.draft(topic)), outcomes::addAll);
      world.runFor(ofMillis(10));
    }
    world.runFor(PROMISED);

    assertEquals(1000, outcomes.size());
    assertEquals(0, outcomes.stream().filter(Outcome.Stored.class::isInstance).count());
  }
}
