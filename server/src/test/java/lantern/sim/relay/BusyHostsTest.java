package lantern.sim.relay;

import static lantern.sim.relay.BusyRegion.FEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import lantern.sim.HostCosts;
import lantern.sim.SlowHost;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The links are wide, so it is the hosts that a backlog would fill. Live work must go first. */
class BusyHostsTest {
  @AutoClose private final BusyRegion busy = new BusyRegion();

  @Test
  void aRegionThatCatchesUpOnThinNetworksGoesOnCommitting() {
    busy.start(6, FEED);
    busy.limit(HostCosts::limitNetwork);
    busy.assertHeals(20);
  }

  @Test
  void soDoesOneWithFewProcessors() {
    busy.start(6, FEED);
    busy.limit(HostCosts::limitProcessor);
    busy.assertHeals(20);
  }

  @Test
  void aCutOfFiveMinutesHealsByTheSameRule() {
    busy.start(3, FEED / 2);
    busy.limit(HostCosts::limitNetwork);
    busy.assertHeals(300);
  }

  @Test
  void aRefillSparesTheNeighbourThatItCopiesFrom() {
    busy.start(6, FEED);
    busy.limit(HostCosts::limitNetwork);
    busy.feeds.run(20);
    var emptied = busy.far.getLast().kill().wipe();
    busy.feeds.run(3);
    busy.keepPublishing(busy.far.subList(0, busy.far.size() - 1));
    emptied.start();
    busy.world.runUntil("it is refilled", () -> busy.world.isWell(emptied));
    busy.assertPublishesWereQuick();
  }

  @Test
  void oneSlowHostHoldsNoOtherBack() {
    busy.start(6, FEED);
    var slow = busy.far.stream().filter(busy::pullsNothing).findFirst().orElseThrow();
    var heal = busy.feeds.cut(0, 1);
    busy.feeds.run(20);
    heal.run();
    SlowHost.begin(slow, Duration.ofMillis(80));
    busy.assertLiveWithin(busy.far.stream().filter(it -> !it.equals(slow)).toList(), 5000);
  }

  @Test
  void norDoesOneWhoseEveryAnswerIsLate() {
    busy.start(6, FEED);
    var slow = busy.far.stream().filter(busy::pullsNothing).findFirst().orElseThrow();
    var others = busy.far.stream().filter(it -> !it.equals(slow)).toList();
    var heal = busy.feeds.cut(0, 1);
    busy.feeds.run(20);
    heal.run();
    for (var other : others)
      busy.world.wires.path(slow, other).delayNanos = Duration.ofMillis(100).toNanos();
    busy.assertLiveWithin(others, 5000);
  }

  /** Its own index takes a second for each round. */
  @Test
  void norDoesASlowPuller() {
    busy.start(4, FEED);
    var slow = busy.far.stream().filter(it -> !busy.pullsNothing(it)).findFirst().orElseThrow();
    var heal = busy.feeds.cut(0, 1);
    busy.feeds.run(20);
    heal.run();
    slow.applyNanos = Duration.ofSeconds(1).toNanos();
    busy.assertLiveWithin(busy.far.stream().filter(it -> !it.equals(slow)).toList(), 5000);
  }

  /** Their round trips are slow whatever the backlog does. */
  @Test
  void norDoHostsThatLiveWorkAloneKeepsBusy() {
    busy.start(6, FEED);
    var heal = busy.feeds.cut(0, 1);
    busy.feeds.run(20);
    heal.run();
    busy.far.forEach(it -> SlowHost.begin(it, Duration.ofMillis(25)));
    busy.assertLiveWithin(busy.far, 9000);
  }

  /** Sending all nine copies, the puller's network would need 13 s. */
  @Test
  void keepersShareTheCopyingOfABacklog() {
    busy.cutOffTenKeepers();
    busy.assertLiveWithin(busy.far, 9000);
    assertEquals(0, busy.world.relayJudge.secondCopies());
  }

  @Test
  void andDoWithoutThoseThatPassItOnIfTheyStop() {
    busy.cutOffTenKeepers();
    busy.feeds.run(3);
    var busiest = new ArrayList<>(busy.far.stream().filter(busy::pullsNothing).toList());
    busiest.sort(Comparator.comparingLong(it -> -it.costs.bytes()));
    busiest.removeFirst().kill();
    busiest.removeFirst().hangDisk();
    busy.assertLiveWithin(busiest, 10_000);
  }

  @Test
  void aReplicaStoresNoFasterThanItApplies() {
    busy.start(2, 4 * FEED);
    busy.far.forEach(machine -> machine.applyNanos = Duration.ofMillis(200).toNanos());
    busy.feeds.run(10);
    for (var machine : busy.far) {
      for (var lane : busy.world.topology.lanes(busy.feeds.home)) {
        var copy = machine.process.lane(lane);
        assertTrue(
            copy.log().recent(copy.index().appliedThrough()).isPresent(),
            machine + " has stored so much that it must apply " + lane + " from its disk");
      }
    }
    busy.far.forEach(machine -> machine.applyNanos = 0);
    busy.assertLiveWithin(busy.far, 10_000);
  }
}
