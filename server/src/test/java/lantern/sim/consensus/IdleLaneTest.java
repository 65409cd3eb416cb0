package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Layout;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Lanes that nobody writes to. The judge fails a replica that claims less lag than it has. */
class IdleLaneTest {
  private static final Duration HELD_UP = ofMillis(200);

  @AutoClose private World world;
  private LaneId lane;

  private void rest(Settings settings) {
    world = World.running(settings.withLanes(1), 1).runFor(ofSeconds(10));
    lane = world.topology.lanes().getFirst();
  }

  @Test
  void anIdleLaneGetsTwoEntriesASecond() {
    rest(Settings.of(3));
    long before = world.group(leader(), lane).committedThrough();

    world.runFor(ofSeconds(10));

    assertEquals(20, world.group(leader(), lane).committedThrough() - before, 4);
  }

  @Test
  void everyReplicaAndGatewayStillHearsOfItOnEachBeat() {
    rest(Settings.of(3, 3));
    world.topology.regions().forEach(world::addGateway);
    world.runFor(ofSeconds(5));
    long linkMillis = world.wires.path(leader(), world.in(1).getFirst()).delayNanos / 1_000_000;

    for (int step = 0; step < 1000; step++) {
      world.runFor(ofMillis(7));
      for (var host : world.hosts()) {
        long millis = lagMillis(host) - (host.region.equals(lane.home()) ? 0 : linkMillis);
        assertTrue(millis < 400, host + " shows " + millis + " ms more than its link's length");
      }
    }
  }

  @Test
  void aLeaderThatIsLeftWithAMinorityVouchesForNothingLater() {
    rest(Settings.of(5));
    for (int cut = 0; cut < 5; cut++) {
      var old = leader();
      var others = world.machines.stream().filter(it -> !it.equals(old)).toList();
      var minority = List.of(old, others.getFirst());
      var heal = world.isolate(minority);

      var took =
          world.runUntil("another leads", () -> !List.of(old).containsAll(world.leaders(lane)));

      assertTrue(took.toMillis() <= 600, "an election took " + took);
      for (var host : minority) assertTrue(lagMillis(host) >= took.toMillis() - 1, host.toString());
      heal.run();
      world.settle().runFor(ofMillis(15_100));
    }
  }

  @Test
  void anAnswerThatWasHeldUpProvesNothingOfTheMeantime() {
    rest(Settings.of(3));
    var leader = leader();
    var answers = world.machines.stream().map(it -> world.wires.path(it, leader)).toList();
    for (int spell = 0; spell < 5; spell++) {
      answers.forEach(path -> path.delayNanos += HELD_UP.toNanos());
      for (long millis = 10; millis <= 500; millis += 10) {
        world.runFor(ofMillis(10));
        assertTrue(lagMillis(leader) >= Math.min(millis, HELD_UP.toMillis()) - 1);
      }
      answers.forEach(path -> path.delayNanos -= HELD_UP.toNanos());
      world.runFor(ofMillis(2100));
    }
  }

  @Test
  void aForwarderThatFallsSilentCausesNoElection() {
    rest(Settings.of(7).with(new Layout(16, 32, 3, 3, 1)));
    var leader = leader();
    long term = world.group(leader, lane).term();

    for (var follower : world.machines) {
      if (follower.equals(leader)) continue;
      var heal = world.isolate(List.of(follower));
      for (int step = 0; step < 100; step++) {
        world.runFor(ofMillis(10));
        for (var other : world.machines)
          assertTrue(other.equals(follower) || lagMillis(other) < 350, other.toString());
      }
      heal.run();
      world.runFor(ofMillis(5100));
    }

    assertEquals(term, world.group(leader(), lane).term());
  }

  @Test
  void itsLastEventExpiresOnTime() {
    rest(Settings.of(3).withRetention(ofSeconds(10), ofMinutes(30)));
    var topic = world.topics.getFirst();
    long seq =
        assertInstanceOf(Outcome.Stored.class, world.publish(leader(), topic)).cursor().seq();

    assertFalse(world.runFor(ofSeconds(10)).judge.hasExpired(topic, seq));
    assertTrue(world.runFor(ofMillis(1100)).judge.hasExpired(topic, seq));
  }

  private Machine leader() {
    return world.leaders(lane).getFirst();
  }

  private long lagMillis(Host host) {
    return world.lagMillis(host, lane.home());
  }
}
