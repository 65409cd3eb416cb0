package lantern.sim.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import lantern.sim.ConfigFiles;
import lantern.sim.Reconfigurations;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

class ChangingFilesTest {
  private static final Duration LONG = Duration.ofMinutes(10);
  private static final Duration READ_WITHIN = Duration.ofSeconds(10);

  @Test
  void replicasAndRegionsComeAndGoWithNoLoss() {
    for (long seed = 4; seed <= 5; seed++) {
      assertTrue(Reconfigurations.run(seed).get("config files taken up") > 0);
    }
  }

  @Test
  void aFileThatLacksAVoterIsRefused() {
    try (var world = new World(Settings.of(3, 1), 1)) {
      var files = started(world, LONG);
      var fewer = files.listing(world.machines.subList(1, 4), LONG);
      world.machines.forEach(it -> files.give(it, () -> fewer));
      world.runFor(READ_WITHIN).settle();
      for (var machine : world.machines) {
        assertTrue(
            files.inForce(machine).refusal().orElse("").contains("lisbon-1"), machine + " refuses");
      }
    }
  }

  @Test
  void aLongerRetentionHoldsAtOnceAndAShorterOneOnlyOnAnOrder() {
    var brief = Duration.ofSeconds(2);
    try (var world = new World(Settings.of(3).withRetention(brief, LONG), 1)) {
      var files = started(world, brief);
      var topic = world.topics.getFirst();
      var log = world.machines.getFirst().logs.get(topic.lane(world.topology));
      var longer = files.listing(world.machines, LONG);
      world.machines.forEach(it -> files.give(it, () -> longer));
      world.runFor(READ_WITHIN).publish(world.machines.getFirst(), topic);
      long position = log.last().position();

      var shorter = files.listing(world.machines, brief);
      world.machines.forEach(it -> files.give(it, () -> shorter));
      files.start(world.machines.getLast().kill(), shorter);
      world.runFor(READ_WITHIN.multipliedBy(2));
      assertTrue(log.last().expiredThrough() < position, "the event is kept");

      files.apply(shorter);
      world.runFor(READ_WITHIN);
      assertTrue(log.last().expiredThrough() >= position, "the event has expired");
    }
  }

  @Test
  void eventsAreHeldForARegionFromWhenItIsListedUntilItIsRemoved() {
    var brief = Duration.ofSeconds(2);
    try (var world = new World(Settings.of(1, 1).withRetention(brief, LONG), 1)) {
      var files = new ConfigFiles(world);
      var home = world.machines.getFirst();
      var other = world.machines.getLast();
      var alone = files.listing(List.of(home), brief);
      var both = files.listing(world.machines, brief);
      files.start(home, alone);
      world.runFor(READ_WITHIN);
      files.give(home, () -> both);
      world.runFor(READ_WITHIN);
      var log = home.logs.get(world.topology.lanes().getFirst());
      long position = log.last().position();
      world.runFor(READ_WITHIN);
      assertTrue(log.last().expiredThrough() < position, "the log is held");

      files.start(other, both);
      world.settle();
      other.kill();
      var copy = home.logs.get(world.topology.lanes().getLast());
      files.give(home, () -> alone);
      world.runFor(READ_WITHIN);
      assertTrue(copy.last().position() > 0, "the copy waits for the order");

      position = log.last().position();
      files.apply(alone);
      world.runFor(READ_WITHIN);
      assertEquals(0, copy.last().position());
      assertTrue(log.last().expiredThrough() >= position, "the hold has ended");
    }
  }

  private static ConfigFiles started(World world, Duration retention) {
    var files = new ConfigFiles(world);
    world.machines.forEach(it -> files.start(it, files.listing(world.machines, retention)));
    world.settle();
    return files;
  }
}
