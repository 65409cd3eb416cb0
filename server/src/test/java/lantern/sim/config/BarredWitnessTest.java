package lantern.sim.config;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.config.Config;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A home goes back to unmarked snapshots from before its only witnesses joined its list. */
class BarredWitnessTest {
  @AutoClose
  private final World world =
      new World(Settings.of(3, 1, 1).withLanes(4).withRetention(ofSeconds(3), ofMinutes(30)), 1);

  private final ConfigFiles files = new ConfigFiles(world);
  private final List<Machine> voters = world.in(0);
  private final Region home = voters.getFirst().region;
  private final Machine abroad = world.machines.getLast();
  private final Config first = files.listing(world.machines, ofMinutes(10));
  private final Residency nowhere = new Residency(Map.of(home, Set.of()), Set.of());

  @Test
  void theirCopiesEndItsEpoch() {
    world.machines.forEach(it -> files.start(it, first.with(nowhere)));
    world.runUntil("the home has settings", () -> files.logged(home).exist());
    world.runFor(ofSeconds(8));
    var snapshots = voters.stream().map(Machine::snapshot).toList();
    var records = voters.stream().map(files::record).toList();
    world.machines.forEach(it -> files.give(it, () -> first));
    world.runFor(ofSeconds(10));
    files.applyUntilDone(first);
    var lane = world.runFor(ofSeconds(40)).topology.lanes(home).getFirst();
    var lost = abroad.process.lane(lane).committed().epoch();
    assertEquals(lost, voters.getFirst().process.lane(lane).committed().epoch());

    world.judge.historyIsLost = true;
    voters.forEach(it -> it.cutPower().restoreBlocks(snapshots.get(it.number)));
    voters.forEach(it -> files.start(it, first.with(nowhere), records.get(it.number)));
    world.runFor(ofSeconds(30));

    assertNotEquals(lost, voters.getFirst().process.lane(lane).committed().epoch());
  }
}
