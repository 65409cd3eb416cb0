package lantern.sim.config;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.config.Config;
import lantern.base.topic.Topic;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * The home's file drops a region with no order, and a replica on an empty folder goes by it, as it
 * does if no neighbour answers at its start.
 */
class PendingRemovalTest {
  private static final Duration RETENTION = ofSeconds(3);

  @AutoClose private World world;
  private ConfigFiles files;
  private Config homeAlone;
  private List<Topic> topics;
  private boolean hasNoLoggedSettings;

  @Test
  void eventsAreHeldForTheRegionUntilTheOrder() {
    assertHeldUntilTheOrder();
  }

  private void assertHeldUntilTheOrder() {
    // The judge knows of no orders, and under the usual `max_hold` it lets no hold end.
    publishDuringACut(ofMinutes(10));
    world.runFor(ofSeconds(20));
    assertEquals(List.of(), expired());

    files.apply(homeAlone);
    world.runFor(ofSeconds(10));
    assertEquals(topics, expired());
  }

  @Test
  void soAreTheyWhileNoLogHasTheSettings() {
    hasNoLoggedSettings = true;
    assertHeldUntilTheOrder();
  }

  @Test
  void theHoldIsNotUsedUpBeforeTheCut() {
    publishDuringACut(ofSeconds(24));
    world.runFor(ofSeconds(15));
    assertEquals(List.of(), expired());
  }

  private void publishDuringACut(Duration maxHold) {
    world = new World(Settings.of(3, 1).withLanes(8).withRetention(RETENTION, maxHold), 1);
    files = new ConfigFiles(world);
    files.dropProposals(hasNoLoggedSettings);
    var home = world.in(0);
    var replaced = home.getLast();
    var lanes = world.topology.lanes(replaced.region);
    topics = lanes.stream().flatMap(lane -> world.topicsOf(lane).stream()).toList();
    homeAlone = files.listing(home, RETENTION);
    world.machines.forEach(it -> files.start(it, files.listing(world.machines, RETENTION)));
    world.settle();
    home.forEach(it -> files.give(it, () -> homeAlone));
    world.runFor(ofSeconds(5));

    replaced.kill().wipe();
    replaced.ownFile = homeAlone.topology();
    replaced.start();
    world.runFor(ofSeconds(15));
    var configurations = configurationsOn(replaced);
    world.runFor(ofSeconds(10));
    assertEquals(configurations, configurationsOn(replaced), "an absence was recorded");
    assertTrue(lanes.stream().anyMatch(lane -> world.leaders(lane).contains(replaced)));

    world.isolate(world.in(1));
    topics.forEach(
        topic -> assertInstanceOf(Outcome.Stored.class, world.publish(home.getFirst(), topic)));
  }

  private List<Long> configurationsOn(Machine machine) {
    return world.topology.lanes(machine.region).stream()
        .map(
            lane -> machine.logs.get(lane).configurationAt(Long.MAX_VALUE).orElseThrow().position())
        .toList();
  }

  private List<Topic> expired() {
    return topics.stream()
        .filter(topic -> world.judge.hasExpired(topic, world.judge.head(topic)))
        .toList();
  }
}
