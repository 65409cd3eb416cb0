package lantern.sim.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SlowHost;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** In a rolling restart, the replica that was restarted last is often sick while it compiles. */
class SickNeighbourTest {
  @Test
  @KnownBug("cold-neighbours-fail-a-rollout")
  void aRestartBesideAColdReplicaFailsNoPublishFromAbroad() {
    for (int seed = 1; seed <= 12; seed++) {
      try (var world = World.running(Settings.of(3, 3).withLanes(8), seed)) {
        for (var near : world.in(0)) {
          for (var far : world.in(1)) {
            world.wires.path(near, far).delayNanos = ofMillis(140).toNanos();
            world.wires.path(far, near).delayNanos = ofMillis(140).toNanos();
          }
        }
        var failures = new ArrayList<String>();
        world.runFor(ofSeconds(10)).in(0).forEach(it -> restart(it, failures));
        world.runFor(ofSeconds(5));
        assertEquals(List.of(), failures, "seed " + seed);
      }
    }
  }

  private static void restart(Machine machine, List<String> failures) {
    var world = machine.world;
    var process = machine.process;
    process.input(() -> process.replica.drain(process.nowNanos()));
    publishUntil(world, () -> process.replica.isDrained(process.nowNanos()), failures);
    machine.kill();
    long backNanos = world.time.nowNanos() + ofSeconds(10).toNanos();
    publishUntil(world, () -> world.time.nowNanos() > backNanos, failures);
    machine.start();
    long coldNanos = ofSeconds(world.random.nextInt(12, 20)).toNanos();
    world.time.after(coldNanos, SlowHost.begin(machine, ofMillis(world.random.nextInt(50, 110))));
    publishUntil(world, () -> machine.process.report().notReady() == null, failures);
  }

  private static void publishUntil(World world, BooleanSupplier done, List<String> failures) {
    var home = world.in(0).getFirst().region;
    var topics = world.topics.stream().filter(it -> it.home().equals(home)).toList();
    for (int sent = 0; !done.getAsBoolean(); sent++) {
      if (sent == 3000) throw new AssertionError("a minute has passed");
      world.author.publish(
          world.any(world.in(1)),
          List.of(world.author.draft(world.any(topics))),
          outcomes -> {
            if (!(outcomes.getFirst() instanceof Outcome.Stored))
              failures.add(outcomes.getFirst() + " at " + world.time.nowNanos() / 1_000_000);
          });
      world.runFor(ofMillis(20));
    }
  }
}
