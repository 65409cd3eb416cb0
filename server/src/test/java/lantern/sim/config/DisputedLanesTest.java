package lantern.sim.config;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import lantern.sim.ConfigFiles;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Some processes take a file that gives a new home two lanes, and it then forms with eight. */
class DisputedLanesTest {
  @AutoClose private final World world = new World(Settings.of(3, 2, 1).withLanes(8), 1);
  private final ConfigFiles files = new ConfigFiles(world);
  private final Host gateway = world.addGateway(world.topology.regions().getFirst()).kill(false);
  private final Machine added = world.machines.getLast();

  @Test
  void aRegionWithholdsThatHome() {
    assertOnlyTheseWithhold(world.in(1));
  }

  @Test
  void soDoesOneThatCannotReachIt() {
    world.cut(world.in(1), List.of(added));
    assertOnlyTheseWithhold(world.in(1));
  }

  @Test
  void soDoesOneReplica() {
    assertOnlyTheseWithhold(List.of(world.machines.getFirst()));
  }

  @Test
  void soDoesAGateway() {
    assertOnlyTheseWithhold(List.of(gateway));
  }

  @Test
  void soDoesAGatewayWhoseReplicasAllShareItsMistake() {
    assertOnlyTheseWithhold(
        world.hosts().stream().filter(it -> it.region.equals(gateway.region)).toList());
  }

  @Test
  void witnessesTellARegionBeforeAnyLogHasSettings() {
    files.dropProposals(true);
    world.cut(world.in(1), List.of(added));
    assertOnlyTheseWithhold(world.in(1));
  }

  @Test
  void andAGateway() {
    files.dropProposals(true);
    assertOnlyTheseWithhold(
        world.hosts().stream().filter(it -> it.region.equals(gateway.region)).toList());
  }

  private void assertOnlyTheseWithhold(List<? extends Host> early) {
    var old = world.machines.stream().filter(it -> !it.equals(added)).toList();
    var running = world.hosts().stream().filter(it -> !it.equals(added)).toList();
    running.forEach(it -> files.start(it, files.listing(old, ofMinutes(10))));
    world.runFor(ofSeconds(10));
    var fewer = world.topology.laneCounts().with(added.region, 2);
    var draft = files.listing(world.machines, ofMinutes(10), fewer);
    early.forEach(it -> files.give(it, () -> draft));
    world.runFor(ofSeconds(10));
    var corrected = files.listing(world.machines, ofMinutes(10));
    running.forEach(it -> files.give(it, () -> corrected));
    world.runFor(ofSeconds(10));
    files.start(added, corrected);
    world.runFor(ofSeconds(20));

    for (var host : world.hosts()) {
      var expected = early.contains(host) ? Set.of(added.region) : Set.of();
      assertEquals(expected, files.disputedHomes(host), host.toString());
    }
  }
}
