package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.KnownBug;
import lantern.replication.relay.Inspection;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A new replica starts before the others of its region have the config file that lists it. */
class NewcomerPullTest {
  @AutoClose private final World world = new World(Settings.of(1, 4).withLanes(2), 1);
  private final Machine newcomer = world.machines.getLast();
  private final List<Machine> neighbours = world.in(1).subList(0, 3);

  @Test
  void itLeavesTheLanesToThem() {
    start(world);
    for (int step = 0; step < 100; step++) {
      world.runFor(ofMillis(100));
      for (var lane : world.topology.lanes())
        assertFalse(Inspection.isPuller(RelayJudge.relay(newcomer), lane, newcomer.nowNanos()));
    }
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void butNotForEverSinceTheyMayBeDead() {
    start(world);
    neighbours.forEach(Machine::kill);
    world.runUntil("it pulls", () -> newcomer.process.report().relay().feeds().size() == 2);
  }

  @Test
  void orMayDieMuchLater() {
    start(world);
    world.runFor(ofSeconds(30));
    neighbours.forEach(Machine::kill);

    world.runFor(ofSeconds(5));

    assertEquals(2, newcomer.process.report().relay().feeds().size());
  }

  @Test
  void itRelievesNoPullerWhileOneNeighbourLacksTheFile() {
    assertOnePullerWhileANeighbourLacksTheFile(10);
  }

  @Test
  @KnownBug("second-copies-while-settings-change")
  void howeverLongThatLasts() {
    assertOnePullerWhileANeighbourLacksTheFile(30);
  }

  private static void assertOnePullerWhileANeighbourLacksTheFile(int seconds) {
    for (int late = 1; late <= 3; late++) {
      try (var grown = new World(Settings.of(1, 4).withLanes(8), 1)) {
        var files = new ConfigFiles(grown);
        var first = grown.machines.subList(0, 4);
        first.forEach(it -> files.start(it, files.listing(first, ofMinutes(10))));
        grown.runUntil("all are ready", () -> first.stream().allMatch(grown::isWell));
        var whole = files.listing(grown.machines, ofMinutes(10));
        for (var it : first) if (!it.equals(first.get(late))) files.give(it, () -> whole);
        grown.runFor(ofSeconds(10));

        files.start(grown.machines.getLast(), whole);

        for (int step = 0; step < 100 * seconds; step++)
          assertOnePuller(grown.runFor(ofMillis(10)));
      }
    }
  }

  private static void assertOnePuller(World world) {
    for (var lane : world.topology.lanes()) {
      var pullers =
          world.in(1).stream()
              .filter(it -> Inspection.isPuller(RelayJudge.relay(it), lane, it.nowNanos()))
              .toList();
      assertTrue(pullers.size() <= 1, lane + " is pulled by " + pullers);
    }
  }

  /** The last of five machines is the newcomer. */
  static void start(World world) {
    var files = new ConfigFiles(world);
    var first = world.machines.subList(0, 4);
    first.forEach(it -> files.start(it, files.listing(first, ofMinutes(10))));
    world.runUntil("all are ready", () -> first.stream().allMatch(world::isWell));
    var whole = files.listing(world.machines, ofMinutes(10));
    files.give(first.getFirst(), () -> whole);
    world.runFor(ofSeconds(5));
    files.start(world.machines.getLast(), whole);
  }
}
