package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.replication.relay.Inspection;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Some connections inside a region are slow, and none is silent. */
class LateCopyTest {
  private static final int FEED = 200_000;

  private final Feeds feeds =
      new Feeds(Settings.of(1, 6).withLanes(1), LISBON, VIRGINIA).load(FEED);
  private final List<Machine> far = feeds.world.in(1);
  private final Machine puller = far.stream().filter(this::isPuller).findAny().orElseThrow();
  private final Machine keeper = far.getLast();

  @AfterEach
  void close() {
    assertEquals(0, feeds.world.relayJudge.secondCopies());
    feeds.world.close();
  }

  @Test
  void aKeeperWhoseCopyIsLateTakesItFromAnother() {
    long usualMillis = feeds.worstLagMillis(far, 2);

    slowDown(List.of(puller), List.of(keeper), 900);

    assertBelow(usualMillis + 350, feeds.worstLagMillis(List.of(keeper), 12));
  }

  @Test
  void oneThatHearsEveryoneLateIsSentNothingTwice() {
    slowDown(far, List.of(keeper), 300);

    assertEachTakesOneCopy(List.of(keeper));
  }

  @Test
  void norAreAnyWhileAllHearEachOtherLate() {
    slowDown(far, far, 300);

    assertEachTakesOneCopy(far.stream().filter(it -> !isPuller(it)).toList());
  }

  private void assertEachTakesOneCopy(List<Machine> keepers) {
    var before = keepers.stream().map(it -> it.costs.bytes()).toList();
    feeds.run(10);
    for (int i = 0; i < keepers.size(); i++)
      assertBelow(FEED * 12L, keepers.get(i).costs.bytes() - before.get(i));
  }

  /** In small steps, so that no path is ever silent. */
  private void slowDown(List<Machine> from, List<Machine> to, int millis) {
    for (int step = 50; step <= millis; step += 50) {
      for (var a : from)
        for (var b : to) feeds.world.wires.path(a, b).extraNanos = ofMillis(step).toNanos();
      feeds.world.runFor(ofMillis(50));
    }
  }

  private boolean isPuller(Machine machine) {
    var lane = feeds.world.topology.lanes(feeds.home).getFirst();
    return Inspection.isPuller(RelayJudge.relay(machine), lane, machine.nowNanos());
  }
}
