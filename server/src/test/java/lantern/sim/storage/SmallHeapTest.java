package lantern.sim.storage;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.replication.relay.Inspection;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Seeds;
import lantern.sim.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SmallHeapTest {
  private static final int HEAP_BYTES = 4 << 20;

  /** A seed's events are few, so only the smallest heap gives it the least window. */
  @ParameterizedTest
  @CsvSource({"1, 512", "2, 64", "3, 1", "4, 1"})
  void randomFaultsBreakNoPromise(long seed, long heapMib) {
    assertTrue(Seeds.runWithHeap(seed, heapMib << 20).get("publishes stored") > 0);
  }

  /** That heap makes the windows small. */
  @Test
  void aRegionWith512MibCatchesUpWithNoSecondCopy() {
    for (long seed = 1; seed <= 6; seed++) assertEquals(0, secondCopiesInCatchingUp(seed));
  }

  private static long secondCopiesInCatchingUp(long seed) {
    var settings = Settings.of(1, 1, 1, 1, 3).withLanes(8);
    var feeds =
        Feeds.settled(settings, seed, LISBON, VIRGINIA, Feeds.OREGON, Feeds.MUMBAI, Feeds.SYDNEY);
    try (var world = feeds.world) {
      var sydney = world.in(Feeds.SYDNEY);
      world.heapBytes = 512 << 20;
      sydney.forEach(Machine::kill);
      world.settle();
      feeds.load(400_000);
      var heal = world.isolate(sydney);
      feeds.run(5);
      long copiesBefore = world.relayJudge.secondCopies();

      heal.run();

      world.runUntil(
          "it is live", () -> sydney.stream().allMatch(it -> feeds.lagMillis(it) < 1000));
      return world.relayJudge.secondCopies() - copiesBefore;
    }
  }

  @Test
  void whatWaitsForAHungDiskFitsTheHeap() {
    var feeds = new Feeds(Settings.of(1, 1).withLanes(8), LISBON, VIRGINIA);
    try (var world = feeds.world) {
      var consumer = world.in(VIRGINIA).getFirst();
      world.heapBytes = HEAP_BYTES;
      consumer.kill();
      world.settle();
      feeds.load(1_000_000);

      var mend = consumer.hangDisk();
      long mostBytes = 0;
      for (int second = 0; second < 12; second++) {
        feeds.run(1);
        mostBytes =
            Math.max(
                mostBytes,
                Inspection.heldBytes(RelayJudge.relay(consumer), world.topology.lanes()));
      }
      assertTrue(mostBytes > 0 && mostBytes < HEAP_BYTES / 2, mostBytes + " bytes waited");

      mend.run();
      world.runUntil("it is live", () -> feeds.lagMillis(consumer) < 1000);
      assertEquals(0, world.relayJudge.secondCopies());
    }
  }
}
