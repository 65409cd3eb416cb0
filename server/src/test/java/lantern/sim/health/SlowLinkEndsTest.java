package lantern.sim.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A slow host delays and drops datagrams as a full link does, and must not be taken for one. */
class SlowLinkEndsTest {
  private static final int FEED = 4_000_000;
  private static final long SEED = Long.getLong("seed", 1);

  private final SplittableRandom random = new SplittableRandom(SEED);
  private Feeds feeds;
  private World world;

  private void start(int replicasInSydney) {
    var settings = Settings.of(1, 1, replicasInSydney).withLanes(8);
    feeds = Feeds.justStarted(settings, SEED, LISBON, VIRGINIA, SYDNEY);
    world = feeds.world;
    feeds.run(4).loadLanes(LISBON, FEED, 1, 1, 1, 1, 1, 1, 1, 1);
    feeds.run(2);
  }

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  void longTurnsAreNoQueue() {
    start(1);
    world.machines.forEach(this::takeLongTurns);
    assertNothingIsFoundOrMoved();
  }

  @Test
  void timeInTheSocketIsNoQueue() {
    start(1);
    world.machines.forEach(this::stallAndReadSlowly);
    assertNothingIsFoundOrMoved();
  }

  @Test
  void whatTheSocketDropsIsNoLoss() {
    start(1);
    var sydney = world.in(2).getFirst();
    stallAndReadSlowly(sydney);
    sydney.socketDatagrams = 150;
    assertNothingIsFoundOrMoved();
  }

  @Test
  void aStarvedHostsOwnTunnelHoldsNoFeedBack() {
    start(1);
    var sydney = world.in(2).getFirst();
    stallAndReadSlowly(sydney);
    feeds.run(1).loadLanes(2, FEED / 4.0, 1, 1, 1, 1, 1, 1, 1, 1);
    starveTunnel(sydney, 0);

    var found = findings();
    assertBelow(3000, feeds.lagMillis(sydney));
    assertEquals(Set.of(), found);
  }

  @Test
  void oneReplicasFullNetworkCardIsNotItsRegionsLink() {
    start(5);
    var senders = world.machines.subList(0, 2);
    SharedCap.cap(world, senders, List.of(world.in(2).getFirst()), FEED / 16);
    assertEquals(Set.of(), findings());
  }

  @Test
  void aRealCapIsStillFound() {
    start(1);
    world.machines.forEach(this::takeLongTurns);
    SharedCap.cap(world, world.in(0), world.in(2), FEED / 2);
    assertEquals(Set.of("0 to 2"), findings());
  }

  private void assertNothingIsFoundOrMoved() {
    assertEquals(Set.of(), findings());
    assertEquals(0, feeds.routeChanges(1) + feeds.routeChanges(2));
  }

  /** All that the planner shows at any time in 10 s. An egress goes to -1. */
  private Set<String> findings() {
    var regions = world.topology.regions();
    var found = new TreeSet<String>();
    for (int step = 0; step < 100; step++) {
      world.runFor(Duration.ofMillis(100));
      for (var it : RelayJudge.relay(world.machines.getFirst()).report().bottlenecks()) {
        int to = it.to() == null ? -1 : regions.indexOf(it.to());
        found.add(regions.indexOf(it.from()) + " to " + to);
      }
    }
    return found;
  }

  /** 40 ms on average, in spells of about 0.3 s that are quicker or slower. */
  private void takeLongTurns(Machine machine) {
    var spell =
        new Object() {
          long endsAtNanos;
          double turnNanos;
        };
    machine.turnNanos =
        () -> {
          if (world.time.nowNanos() >= spell.endsAtNanos) {
            spell.endsAtNanos = world.time.nowNanos() + about(300);
            spell.turnNanos = random.nextDouble(80e6);
          }
          return (long) (spell.turnNanos * random.nextDouble(0.5, 1.5));
        };
  }

  /** For 50 to 300 ms, about twice a second. */
  private void stallAndReadSlowly(Machine machine) {
    machine.readBytesPerSecond = 3L * FEED;
    long[] stallAtNanos = {world.time.nowNanos() + about(400)};
    machine.turnNanos =
        () -> {
          if (world.time.nowNanos() < stallAtNanos[0]) return 0;
          long stallNanos = MILLISECONDS.toNanos(random.nextInt(50, 300));
          stallAtNanos[0] = world.time.nowNanos() + stallNanos + about(400);
          return stallNanos;
        };
  }

  /** Each way it drops a tenth, and its queue wanders up to 100 ms, whatever the load. */
  private void starveTunnel(Machine machine, long queueNanos) {
    for (var other : world.machines) {
      for (var path : List.of(world.wires.path(machine, other), world.wires.path(other, machine))) {
        path.loss = 0.1;
        path.extraNanos = queueNanos;
      }
    }
    long next = Math.clamp(queueNanos + random.nextLong(-8_000_000, 8_000_000), 0, 100_000_000);
    world.time.after(10_000_000, () -> starveTunnel(machine, next));
  }

  private long about(int millis) {
    return (long) (millis * 1e6 * random.nextExponential());
  }
}
