package lantern.sim.relay;

import static java.time.Duration.ofSeconds;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.replication.relay.Inspection;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One lane carries a whole home, so much depends on its one puller. */
class HeavyCopyTest {
  private static final int FEED = 1_500_000;

  private Feeds feeds;
  private List<Machine> far;

  private void start(int keepers, int feed) {
    feeds = new Feeds(Settings.of(1, keepers).withLanes(1), LISBON, VIRGINIA).load(feed);
    far = feeds.world.in(1);
  }

  @AfterEach
  void close() {
    feeds.world.close();
  }

  /** Each host's count is of what it receives and sends. */
  @Test
  void noKeeperOfTenSendsMoreThanThreeCopies() {
    start(10, FEED);
    var bytes = bytesInOneSecond();

    for (var machine : far) assertBelow(FEED * 9L / 2, bytes.get(machine));
    assertBelow(400, feeds.worstLagMillis(far, 2));
  }

  @Test
  void oneThatPassesItOnAndFreezesIsLeftAtOnce() {
    start(16, FEED);
    var bytes = bytesInOneSecond();
    var forwarder =
        far.stream()
            .filter(it -> !isPuller(it))
            .max(Comparator.comparing(bytes::get))
            .orElseThrow();
    forwarder.process.pause();

    var others = far.stream().filter(it -> !it.equals(forwarder)).toList();
    assertBelow(1000, feeds.worstLagMillis(others, 3));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void aPullerThatThawsTakesItBackWithNoLongGap(int keepers) {
    start(keepers, FEED / 50);
    // It hears from the home that it has been replaced before it can reach its neighbours.
    feeds.change(0, 1, path -> path.delayNanos = 1_000_000);
    feeds.change(1, 0, path -> path.delayNanos = 1_000_000);
    feeds.change(1, 1, path -> path.delayNanos = 20_000_000);
    feeds.run(5);
    for (int time = 0; time < 4; time++) {
      var puller = far.stream().filter(this::isPuller).findAny().orElseThrow();
      puller.process.pause();
      feeds.world.runFor(ofSeconds(4).plusMillis(37L * time));
      puller.process.resume();

      var others = far.stream().filter(it -> !it.equals(puller)).toList();
      assertBelow(1500, feeds.worstLagMillis(others, 8));
    }
  }

  private boolean isPuller(Machine machine) {
    var lane = feeds.world.topology.lanes(feeds.home).getFirst();
    return Inspection.isPuller(RelayJudge.relay(machine), lane, machine.nowNanos());
  }

  private Map<Machine, Long> bytesInOneSecond() {
    var bytes = new HashMap<Machine, Long>();
    far.forEach(it -> bytes.put(it, it.costs.bytes()));
    feeds.run(1);
    bytes.replaceAll((machine, before) -> machine.costs.bytes() - before);
    return bytes;
  }
}
