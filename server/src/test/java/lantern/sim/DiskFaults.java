package lantern.sim;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import lantern.base.log.Room;

/** What can go wrong with one disk. A fault that lasts returns the way to end it. */
final class DiskFaults {
  /** Replicas remember for a while that a disk was short of room. */
  private static final long REMEMBERED_NANOS = SECONDS.toNanos(8);

  private enum Harm {
    DELETE,
    EMPTY,
    CUT_SHORT,
    FLIP_A_BIT,
    ZERO_A_STRETCH,
    BAD_SECTOR
  }

  private final World world;
  private final SplittableRandom random;
  private final Map<Machine, Integer> shortages = new HashMap<>();

  /** Only a minority of a region is ever short of room, so no hold may end early. */
  private final boolean sparesMajorities;

  DiskFaults(World world) {
    this.world = world;
    this.random = world.random;
    this.sparesMajorities = random.nextInt(3) > 0;
  }

  Runnable slowDown(Machine victim) {
    long syncNanos = MILLISECONDS.toNanos(random.nextInt(5, random.nextBoolean() ? 400 : 3000));
    long accessNanos = MICROSECONDS.toNanos(random.nextInt(random.nextBoolean() ? 1 : 20_000));
    victim.syncNanos += syncNanos;
    victim.accessNanos += accessNanos;
    return () -> {
      victim.syncNanos -= syncNanos;
      victim.accessNanos -= accessNanos;
    };
  }

  /** It says that it is short or full, is really full, or fails its syncs. */
  Runnable runShort(Machine victim) {
    var region = world.in(victim.region);
    long areShort =
        region.stream()
            .filter(it -> it.equals(victim) || shortages.getOrDefault(it, 0) > 0)
            .count();
    if (sparesMajorities && 2 * areShort >= region.size()) return () -> {};
    var volume = victim.disk.volume;
    switch (random.nextInt(4)) {
      case 0 -> victim.room = Room.SHORT;
      case 1 -> victim.room = Room.FULL;
      case 2 -> volume.capacityBytes = volume.usedBytes() + random.nextInt(3000);
      default -> volume.syncFailureRate = random.nextDouble();
    }
    shortages.merge(victim, 1, Integer::sum);
    return () -> {
      victim.room = Room.PLENTY;
      volume.capacityBytes = victim.disk.sizeBytes();
      volume.syncFailureRate = 0;
      world.time.after(REMEMBERED_NANOS, () -> shortages.merge(victim, -1, Integer::sum));
    };
  }

  /** Harms a share of the files, each in its own way or all alike, whether or not they are open. */
  void damage(Machine victim, List<String> files) {
    double share = world.any(List.of(0.05, 0.3, 1.0));
    var harms =
        random.nextBoolean() ? List.of(Harm.values()) : List.of(world.any(List.of(Harm.values())));
    victim.wasHarmed = true;
    for (String file : files) {
      if (random.nextDouble() < share) harm(victim, file, world.any(harms));
    }
  }

  private void harm(Machine victim, String file, Harm harm) {
    var volume = victim.disk.volume;
    byte[] bytes = volume.bytesOf(file);
    if (bytes.length == 0 && harm != Harm.DELETE) return;
    int at = random.nextInt(Math.max(1, bytes.length));
    world.trace("%s %s of %s at %d of %d".formatted(harm, file, victim, at, bytes.length));
    world.count("files damaged");
    switch (harm) {
      case DELETE -> volume.unlink(file);
      case EMPTY -> volume.replace(file, new byte[0]);
      case CUT_SHORT -> volume.replace(file, Arrays.copyOf(bytes, at));
      case FLIP_A_BIT -> {
        bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        volume.replace(file, bytes);
      }
      case ZERO_A_STRETCH -> {
        Arrays.fill(bytes, at, Math.min(bytes.length, at + random.nextInt(1, 600)), (byte) 0);
        volume.replace(file, bytes);
      }
      case BAD_SECTOR -> volume.spoilSector(file, at);
    }
  }
}
