package lantern.sim.publish;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import lantern.KnownBug;
import lantern.base.admission.AdmissionController;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** The first seconds of an overload, which {@link lantern.sim.Overload} does not time. */
class SuddenFloodTest {
  private static final int HOST_BYTES_PER_SECOND = 1_000_000;

  private long slowestRefusalNanos;

  @Test
  @KnownBug("known-overload")
  void aHomeThatStoresLittleRefusesWithinASecond() {
    try (var world = World.running(Settings.of(3).withLanes(2), 1)) {
      for (var machine : world.machines) {
        var door = BusyDoorsTest.doorOfACappedHost(world, machine, HOST_BYTES_PER_SECOND);
        flood(world, door, 800);
      }

      world.runFor(ofSeconds(9));

      long millis = NANOSECONDS.toMillis(slowestRefusalNanos);
      assertTrue(millis < 1000, "a refusal took " + millis + " ms");
    }
  }

  private void flood(World world, AdmissionController door, int left) {
    long atNanos = world.time.nowNanos();
    byte[] data = new byte[8000];
    world.random.nextBytes(data);
    door.turn(atNanos);
    if (left > 0) {
      door.publish(
          List.of(new Draft(world.any(world.topics), data, null, OptionalLong.empty())),
          atNanos,
          outcomes -> {
            if (!outcomes.contains(Outcome.Refused.OVERLOADED)) return;
            slowestRefusalNanos = Math.max(slowestRefusalNanos, world.time.nowNanos() - atNanos);
          });
    }
    world.time.after(MILLISECONDS.toNanos(5), () -> flood(world, door, left - 1));
  }
}
