package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.topic.Topic;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A lane stores a few batches for each commit. */
class LaneCapacityTest {
  @AutoClose private final World world = World.running(Settings.of(1).withLanes(1), 1);

  private final List<Outcome> outcomes = new ArrayList<>();

  @Test
  void itStoresTwoMegabytesForEachCommitIfTheyCompress() {
    world.machines.getFirst().syncNanos = ofMillis(200).toNanos();
    for (int i = 0; i < 600; i++) {
      publish(Stream.generate(this::compressible).limit(10).toList());
      world.runFor(ofMillis(10));
    }
    assertStored(6000);
  }

  /** In bytes, 90,000 events of 400 a second. */
  @Test
  void oneLaneStoresThreeTimesAHomesShareThoughEachSyncTakesAHundredMilliseconds() {
    world.machines.getFirst().syncNanos = ofMillis(100).toNanos();
    for (int i = 0; i < 300; i++) {
      publish(Stream.generate(this::compressible).limit(58).toList());
      world.runFor(ofMillis(10));
    }
    world.runFor(ofMillis(600));
    assertEquals(300 * 58, outcomes.stream().filter(Outcome.Stored.class::isInstance).count());
  }

  @Test
  void aQueueThatStandsForUnderTwoSecondsIsAllStored() {
    world.machines.getFirst().syncNanos = ofMillis(100).toNanos();
    for (int i = 0; i < 100; i++) {
      publish(noise(4, 50_000));
      world.runFor(ofMillis(10));
    }
    assertStored(400);
  }

  @Test
  void theLargestBatchFitsAnEntryThoughNothingCompresses() {
    world.publish(world.machines.getFirst(), List.of(compressible()));
    for (int i = 0; i < 61; i++) publish(noise(1, 59_900));
    publish(noise(1000, 4194));
    assertStored(1061);
  }

  private Draft compressible() {
    byte[] data = ByteBuffer.allocate(10_000).putLong(world.random.nextLong()).array();
    return new Draft(topic(), data, null, OptionalLong.empty());
  }

  private List<Draft> noise(int count, int bytes) {
    return Stream.generate(() -> world.author.noise(topic(), bytes)).limit(count).toList();
  }

  private Topic topic() {
    String name = "lisbon/" + world.random.nextLong() + "/board";
    return Topic.parse(name).orElseThrow();
  }

  private void publish(List<Draft> drafts) {
    world.author.publish(world.machines.getFirst(), drafts, outcomes::addAll);
  }

  private void assertStored(int count) {
    world.runFor(ofSeconds(5));
    assertEquals(count, outcomes.stream().filter(Outcome.Stored.class::isInstance).count());
  }
}
