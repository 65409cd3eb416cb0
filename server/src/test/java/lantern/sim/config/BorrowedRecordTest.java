package lantern.sim.config;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import lantern.base.config.ConfigRecord;
import lantern.sim.ConfigFiles;
import lantern.sim.Settings;
import lantern.sim.World;
import lantern.storage.disk.Disk;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A replica has lost its record, and only a peer that missed the newest region can lend one. */
class BorrowedRecordTest {
  @AutoClose private final World world = new World(Settings.of(1, 1, 1).withLanes(1), 1);
  private final ConfigFiles files = new ConfigFiles(world);

  @Test
  void itsCopyOfThatRegionStaysUntilAnOrder() {
    var borrower = world.machines.getFirst();
    var added = world.machines.getLast();
    var old = files.listing(world.machines.subList(0, 2), ofMinutes(10));
    var grown = files.listing(world.machines, ofMinutes(10));
    world.machines.subList(0, 2).forEach(it -> files.start(it, old));
    world.runFor(ofSeconds(10));
    files.give(borrower, () -> grown);
    files.start(added, grown);
    BooleanSupplier hasCopy =
        () ->
            borrower.disk.volume.paths().stream()
                .anyMatch(it -> it.startsWith("lanes/" + added.region));
    world.runUntil("it has a copy", hasCopy);
    world.runFor(ofSeconds(10));
    added.kill();
    // This order reaches nobody. The judges then let the record lack the region.
    files.apply(old, List.of());

    files.start(
        borrower.kill(), old, ConfigRecord.lost(old, borrower.region, Set.of(added.region)));
    world.runFor(Disk.KEEP_UNLISTED.plusSeconds(10));

    assertFalse(files.inForce(borrower).config().topology().has(added.region));
    assertTrue(hasCopy.getAsBoolean());
    files.applyUntilDone(old);
    world.runUntil("the copy is deleted", () -> !hasCopy.getAsBoolean());
  }
}
