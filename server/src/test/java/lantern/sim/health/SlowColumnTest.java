package lantern.sim.health;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SlowHost;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Sixteen replicas in four columns, on hosts that are all short of processors. */
class SlowColumnTest {
  @AutoClose private final World world = new World(Settings.of(1, 16).withLanes(4).inColumns(), 1);

  private final List<Machine> region = world.in(1);

  @Test
  void consumersDoNotChaseEachOtherRound() {
    world.windowBytes = List.of(2 << 20);
    world.settle();
    var viewers = region.stream().map(one -> world.view(world.topics, List.of(one))).toList();
    world.author.start(ofMillis(20).toNanos());
    world.runFor(ofSeconds(10));
    long calm = moves();
    region.forEach(this::saturate);
    world.runFor(ofSeconds(10));
    long atOnset = moves();
    world.runFor(ofSeconds(30));

    int sources = 3 * region.size();
    assertTrue(atOnset - calm <= sources, "at first one stall looks like one slow keeper");
    assertTrue(moves() - atOnset <= sources, "then a source lasts half a minute");
    assertEquals(List.of(), viewers.stream().flatMap(it -> it.resets.stream()).toList());
  }

  /** Its threads wait from 40 to 400 ms for a processor, and that changes every second or so. */
  private void saturate(Machine machine) {
    long waitNanos = (long) (ofMillis(40).toNanos() * Math.pow(10, world.random.nextDouble()));
    Runnable end = SlowHost.begin(machine, () -> waitNanos);
    world.time.after(
        world.random.nextLong(ofSeconds(2).toNanos()),
        () -> {
          end.run();
          saturate(machine);
        });
  }

  private long moves() {
    return region.stream()
        .flatMap(one -> one.process.upstream().report(one.nowNanos()).moves().values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }
}
