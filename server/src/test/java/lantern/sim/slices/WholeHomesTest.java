package lantern.sim.slices;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Layout;
import lantern.sim.Auditor;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.UnevenLanes;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** Homes with one or two lanes, in a region of four columns. */
class WholeHomesTest {
  private static final Layout FOUR_FROM_FOUR = new Layout(4, 4, 1, 16, 6);

  @Test
  void eachColumnKeepsOneHomeOfOneLane() {
    keepsAQuarterAndServesAll(1);
  }

  @Test
  void eachColumnKeepsHalvesOfTwoHomesOfTwoLanes() {
    keepsAQuarterAndServesAll(2);
  }

  @Test
  void homesComeAndGoWithNoRestartAndNoOtherLaneMoves() {
    try (var world = worldOf(Settings.of(1, 4, 1, 1).withLanes(1))) {
      var files = new ConfigFiles(world);
      var retention = world.settings.retention().retention();
      var region = world.in(1);
      var first = world.machines.subList(0, 5);
      var gateway = world.addGateway(region.getFirst().region);
      first.forEach(it -> files.start(it, files.listing(first, retention)));
      files.start(gateway.kill(false), files.listing(first, retention));
      world.runUntil("it is kept", () -> !held(world, region.getFirst()).isEmpty());

      var all = files.listing(world.machines, retention);
      world.hosts().forEach(it -> files.give(it, () -> all));
      world.runFor(ofSeconds(7));
      world.machines.subList(5, 7).forEach(it -> files.start(it, all));
      viewEverywhere(world.settle(), region);
      world.view(world.topics, List.of(gateway));
      publishAndReadAll(world);
      assertEquals("[[lisbon/0], [oregon/0], [mumbai/0], []]", held(world, region));

      var removed = world.in(2).getFirst().kill();
      var rest = world.machines.stream().filter(it -> !it.equals(removed)).toList();
      var fewer = files.listing(rest, retention);
      world.hosts().forEach(it -> files.give(it, () -> fewer));
      world.runFor(ofSeconds(7));
      files.apply(fewer);
      world.runFor(ofSeconds(7));
      region.forEach(it -> files.start(it.kill(), fewer));
      world.runFor(ofSeconds(7));
      assertEquals("[[lisbon/0], [], [mumbai/0], []]", held(world, region));
    }
  }

  private static void keepsAQuarterAndServesAll(int lanes) {
    try (var world = worldOf(Settings.of(1, 1, 8, 1, 1).withLanes(lanes)).settle()) {
      var region = world.in(2);
      viewEverywhere(world, region);
      world.view(world.topics, List.of(world.addGateway(region.getFirst().region)));
      publishAndReadAll(world);
      region.getFirst().kill().wipe();
      publishAndReadAll(world);

      for (var machine : region) {
        assertEquals(lanes, held(world, machine).size(), machine + " keeps a quarter");
        assertEquals(List.of(2, 2, 2, 2), machine.process.report().column().wholeKeepers());
      }
    }
  }

  private static World worldOf(Settings settings) {
    return new World(settings.with(FOUR_FROM_FOUR), UnevenLanes.dealt(settings), 1);
  }

  private static void viewEverywhere(World world, List<Machine> region) {
    region.forEach(machine -> world.view(world.topics, List.of(machine)));
  }

  private static void publishAndReadAll(World world) {
    world.author.start(MILLISECONDS.toNanos(100));
    world.runFor(ofSeconds(4)).author.stop();
    Auditor.readEverything(world.settle());
    assertTrue(world.viewers.stream().allMatch(viewer -> viewer.resets.isEmpty()));
  }

  private static String held(World world, List<Machine> region) {
    return region.stream().map(machine -> held(world, machine)).toList().toString();
  }

  /** The lanes of other homes of which it has entries. */
  private static List<LaneId> held(World world, Machine machine) {
    return world.topology.lanes().stream()
        .filter(lane -> !lane.home().equals(machine.region) && machine.logs.containsKey(lane))
        .filter(lane -> machine.logs.get(lane).last().position() > 0)
        .toList();
  }
}
