package lantern.sim.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.sim.Host;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a stored publish says of the time that it queued. */
class QueueReportTest {
  private record Answer(long tookMillis, long queuedMillis) {}

  @AutoClose private World world;
  private final List<Answer> answers = new ArrayList<>();

  @Test
  void aBacklogIsAQueueAlsoToAGateway() {
    world = World.running(Settings.of(3).withLanes(1), 1);
    var gateway = world.addGateway(world.machines.getFirst().region);
    world.runFor(ofSeconds(5));
    for (var host : world.machines) {
      var others = world.machines.stream().filter(other -> !other.equals(host)).toList();
      SharedCap.cap(world, List.of(host), others, 8_000_000);
    }
    publish(gateway, 10, 1000, 100);

    var last = publish(gateway, 80, 50_000, 1);

    assertTrue(last.tookMillis > 700, last.toString());
    assertTrue(Math.abs(last.tookMillis - last.queuedMillis) < 100, last.toString());
  }

  @Test
  void distanceIsNoQueue() {
    world = World.running(Settings.of(1, 1).withLanes(1), 1);
    var home = world.machines.getFirst();
    var far = world.machines.getLast();
    world.wires.path(home, far).delayNanos = ofMillis(200).toNanos();
    world.wires.path(far, home).delayNanos = ofMillis(200).toNanos();
    far.kill().start();
    world.runFor(ofSeconds(10));

    var last = publish(far, 10, 1000, 100);

    assertTrue(last.tookMillis >= 400 && last.queuedMillis < 20, last.toString());
  }

  @Test
  void norAreSlowDisks() {
    world = World.running(Settings.of(1).withLanes(1), 1);
    var home = world.machines.getFirst();
    home.disk.useRealSizes();
    home.syncNanos = ofMillis(200).toNanos();

    var last = publish(home, 30, 200_000, 150);

    assertTrue(last.tookMillis >= 200 && last.queuedMillis < 20, last.toString());
  }

  /** Returns the last answer. */
  private Answer publish(Host via, int count, int bytes, int gapMillis) {
    answers.clear();
    for (int i = 0; i < count; i++) {
      long askedAtNanos = world.time.nowNanos();
      world.author.publish(
          via,
          List.of(world.author.noise(world.topics.getFirst(), bytes)),
          outcomes -> {
            if (!(outcomes.getFirst() instanceof Outcome.Stored stored)) return;
            long tookMillis = (world.time.nowNanos() - askedAtNanos) / 1_000_000;
            answers.add(new Answer(tookMillis, stored.queuedMillis()));
          });
      world.runFor(ofMillis(gapMillis));
    }
    world.runFor(ofSeconds(5));
    assertEquals(count, answers.size());
    return answers.getLast();
  }
}
