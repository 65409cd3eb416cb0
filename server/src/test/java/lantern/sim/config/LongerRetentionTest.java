package lantern.sim.config;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import lantern.base.admission.Outcome;
import lantern.base.config.Config;
import lantern.base.topic.Topic;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Twenty seconds become ten minutes while one replica is away. It then leads again. */
class LongerRetentionTest {
  @AutoClose
  private final World world =
      new World(Settings.of(3).withLanes(8).withRetention(ofSeconds(20), ofMinutes(30)), 1);

  private final ConfigFiles files = new ConfigFiles(world);
  private final Config longer = files.listing(world.machines, ofMinutes(10));
  private final Topic topic = world.topics.getFirst();
  private Machine away;
  private List<Machine> others;

  @BeforeEach
  void start() {
    world.machines.forEach(it -> files.start(it, files.listing(world.machines, ofSeconds(20))));
    world.settle().runFor(ofSeconds(30));
    away = leaders().getFirst();
    others = world.machines.stream().filter(it -> !it.equals(away)).toList();
  }

  @Test
  void itExpiresNothingByTheFormerTime() {
    long seq = store(null).cursor().seq();
    world.runFor(ofSeconds(4));
    var heal = leaveAndLengthen();

    comeBackToLead(heal);

    assertFalse(world.judge.hasExpired(topic, seq));
  }

  @Test
  void itForgetsNoKeyByTheFormerTime() {
    var heal = leaveAndLengthen();
    var first = storeWithKeys();
    for (int second = 0; second < 40; second++) {
      store(null);
      world.runFor(ofSeconds(1));
    }

    comeBackToLead(heal);

    assertEquals(first, storeWithKeys());
  }

  private Runnable leaveAndLengthen() {
    var heal = world.isolate(List.of(away));
    others.forEach(it -> files.give(it, () -> longer));
    world.runUntil(
        "the log has the longer time",
        () -> files.logged(away.region).retention().equals(longer.retention()));
    return heal;
  }

  private void comeBackToLead(Runnable heal) {
    world.runFor(ofSeconds(40));
    heal.run();
    world.runUntil("it leads again", () -> leaders().equals(List.of(away)));
    world.runFor(ofSeconds(5));
  }

  private List<Long> storeWithKeys() {
    return IntStream.range(0, 50).mapToObj(key -> store("key" + key).cursor().seq()).toList();
  }

  private List<Machine> leaders() {
    return world.leaders(topic.lane(world.topology));
  }

  private Outcome.Stored store(String key) {
    var draft = world.author.draft(topic, key, OptionalLong.empty());
    var outcome = world.publish(others.getFirst(), List.of(draft)).getFirst();
    return assertInstanceOf(Outcome.Stored.class, outcome);
  }
}
