package lantern.sim.publish;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.AdmissionController;
import lantern.base.admission.Draft;
import lantern.base.admission.InFlight;
import lantern.base.admission.Outcome;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

class SlowDiskOverloadTest {
  private int refused;
  private int stored;

  @Test
  void anOverloadEndsThoughEachSyncTakesATenthOfASecond() {
    try (var world = new World(Settings.of(3).withLanes(8), 1)) {
      // Each small segment costs several fsyncs, so with those no door could store this load.
      world.machines.forEach(machine -> machine.disk.useRealSizes());
      world.settle();
      world.machines.forEach(machine -> machine.syncNanos = MILLISECONDS.toNanos(100));
      var entry = world.machines.getFirst();
      var door =
          new AdmissionController(
              (drafts, _, answer) -> world.author.publish(entry, drafts, answer),
              new InFlight(32 << 20),
              entry.region,
              world.time::nowNanos);
      offer(world, door);
      world.runFor(ofSeconds(3));
      assertEquals(0, refused, "before the overload");

      for (int tenth = 0; tenth < 20; tenth++) {
        door.noteOverload(world.time.nowNanos());
        world.runFor(ofSeconds(1).dividedBy(10));
      }
      world.runFor(ofSeconds(5));
      refused = stored = 0;
      world.runFor(ofSeconds(2));

      assertEquals(0, refused, "5 s after the overload");
      assertTrue(stored >= 180, stored + " of about 200 were stored");
    }
  }

  private void offer(World world, AdmissionController door) {
    byte[] data = new byte[50_000];
    world.random.nextBytes(data);
    door.turn(world.time.nowNanos());
    door.publish(
        List.of(new Draft(world.any(world.topics), data, null, OptionalLong.empty())),
        world.time.nowNanos(),
        outcomes -> {
          if (outcomes.contains(Outcome.Refused.OVERLOADED)) refused++;
          if (outcomes.getFirst() instanceof Outcome.Stored) stored++;
        });
    world.time.after(MILLISECONDS.toNanos(10), () -> offer(world, door));
  }
}
