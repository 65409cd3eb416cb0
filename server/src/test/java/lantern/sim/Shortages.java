package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.Region;
import lantern.base.log.Room;

/** Watches the disks, and says when a home may end its holds before {@code max_hold}. */
final class Shortages {
  private static final long SURVEY_NANOS = MILLISECONDS.toNanos(100);

  /** How long neighbours may go on counting a disk that they last heard to be full. */
  private static final long REMEMBERED_NANOS = SECONDS.toNanos(3);

  /** How long a home may go on acting on a region's last report. */
  private static final long REPORTED_NANOS = SECONDS.toNanos(8);

  private final World world;
  private final Map<Machine, Long> diskShortAtNanos = new HashMap<>();
  private final Map<Region, Long> mostShortAtNanos = new HashMap<>();

  Shortages(World world) {
    this.world = world;
    world.time.after(SURVEY_NANOS, this::survey);
  }

  boolean mayEndHoldsOf(Region home) {
    return world.topology.regions().stream()
        .filter(region -> region.equals(home) || world.in(region).size() > 1)
        .anyMatch(region -> isWithin(REPORTED_NANOS, mostShortAtNanos.get(region)));
  }

  private void survey() {
    for (var region : world.topology.regions()) {
      int areShort = 0;
      for (var machine : world.in(region)) {
        if (machine.isUp() && machine.process.disk.room() == Room.FULL) {
          diskShortAtNanos.put(machine, world.time.nowNanos());
        }
        if (isWithin(REMEMBERED_NANOS, diskShortAtNanos.get(machine))) areShort++;
      }
      if (2 * areShort > world.in(region).size()) {
        mostShortAtNanos.put(region, world.time.nowNanos());
      }
    }
    world.time.after(SURVEY_NANOS, this::survey);
  }

  private boolean isWithin(long nanos, Long atNanos) {
    return atNanos != null && world.time.nowNanos() - atNanos < nanos;
  }
}
