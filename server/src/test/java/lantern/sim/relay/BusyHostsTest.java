package lantern.sim.relay;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import lantern.base.admission.Outcome;
import lantern.sim.Feeds;
import lantern.sim.HostCosts;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SlowHost;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The links are wide, so it is the hosts that a backlog would fill. Live work must go first. */
class BusyHostsTest {
  private static final int FEED = 1_000_000;
  private static final double HEADROOM = 2.5;
  private static final long PUBLISH_MILLIS = 500;

  @AutoClose private World world;
  private Feeds feeds;
  private List<Machine> far;
  private long slowestPublishMillis;

  @Test
  void aRegionThatCatchesUpOnThinNetworksGoesOnCommitting() {
    start(6, FEED);
    limit(HostCosts::limitNetwork);
    assertHeals(20);
  }

  @Test
  void soDoesOneWithFewProcessors() {
    start(6, FEED);
    limit(HostCosts::limitProcessor);
    assertHeals(20);
  }

  @Test
  void aCutOfFiveMinutesHealsByTheSameRule() {
    start(3, FEED / 2);
    limit(HostCosts::limitNetwork);
    assertHeals(300);
  }

  @Test
  void aRefillSparesTheNeighbourThatItCopiesFrom() {
    start(6, FEED);
    limit(HostCosts::limitNetwork);
    feeds.run(20);
    var emptied = far.getLast().kill().wipe();
    feeds.run(3);
    keepPublishing(far.subList(0, far.size() - 1));
    emptied.start();
    world.runUntil("it is refilled", () -> world.isWell(emptied));
    assertPublishesWereQuick();
  }

  @Test
  void oneSlowHostHoldsNoOtherBack() {
    start(6, FEED);
    var slow = far.stream().filter(this::pullsNothing).findFirst().orElseThrow();
    var heal = feeds.cut(0, 1);
    feeds.run(20);
    heal.run();
    SlowHost.begin(slow, Duration.ofMillis(80));
    assertLiveWithin(far.stream().filter(it -> !it.equals(slow)).toList(), 5000);
  }

  /** The hosts idle during the cut, so the round trip that they learn then is too short. */
  @Test
  void norDoHostsThatLiveWorkAloneKeepsBusy() {
    start(6, FEED);
    var heal = feeds.cut(0, 1);
    feeds.run(20);
    heal.run();
    far.forEach(it -> SlowHost.begin(it, Duration.ofMillis(25)));
    assertLiveWithin(far, 9000);
  }

  /** Sending all nine copies, the puller's network would need 13 s. */
  @Test
  void keepersShareTheCopyingOfABacklog() {
    cutOffTenKeepers();
    assertLiveWithin(far, 9000);
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void andDoWithoutThoseThatPassItOnIfTheyStop() {
    cutOffTenKeepers();
    feeds.run(3);
    var busiest = new ArrayList<>(far.stream().filter(this::pullsNothing).toList());
    busiest.sort(Comparator.comparingLong(it -> -it.costs.bytes()));
    busiest.removeFirst().kill();
    busiest.removeFirst().hangDisk();
    assertLiveWithin(busiest, 10_000);
  }

  @Test
  void aReplicaStoresNoFasterThanItApplies() {
    start(2, 4 * FEED);
    far.forEach(machine -> machine.applyNanos = Duration.ofMillis(200).toNanos());
    feeds.run(10);
    for (var machine : far) {
      for (var lane : world.topology.lanes(feeds.home)) {
        var copy = machine.process.lane(lane);
        assertTrue(
            copy.log().recent(copy.index().appliedThrough()).isPresent(),
            machine + " has stored so much that it must apply " + lane + " from its disk");
      }
    }
    far.forEach(machine -> machine.applyNanos = 0);
    assertLiveWithin(far, 10_000);
  }

  private void start(int replicas, int feed) {
    feeds = new Feeds(Settings.of(1, replicas), LISBON, SYDNEY).loadUnevenly(feed);
    world = feeds.world;
    far = world.in(1);
  }

  private void cutOffTenKeepers() {
    feeds = new Feeds(Settings.of(1, 10).withLanes(1), LISBON, SYDNEY).loadUnevenly(FEED / 2);
    world = feeds.world;
    far = world.in(1);
    limit(HostCosts::limitNetwork);
    var heal = feeds.cut(0, 1);
    feeds.run(20);
    heal.run();
  }

  private boolean pullsNothing(Machine machine) {
    return machine.process.report().relay().feeds().isEmpty();
  }

  /** Gives every far host the same multiple of what the busiest needs when all is calm. */
  private void limit(ObjLongConsumer<HostCosts> limit) {
    long[] before = far.stream().mapToLong(it -> it.costs.bytes()).toArray();
    feeds.run(4);
    long need = 0;
    for (int i = 0; i < before.length; i++)
      need = Math.max(need, (far.get(i).costs.bytes() - before[i]) / 4);
    for (var machine : far) limit.accept(machine.costs, (long) (HEADROOM * need));
  }

  private void assertHeals(int cutSeconds) {
    var heal = feeds.cut(0, 1);
    feeds.run(cutSeconds);
    heal.run();
    keepPublishing(far);
    long floorMillis = (long) (1000 * cutSeconds / (HEADROOM - 1));
    assertLiveWithin(far, 2 * floorMillis);
    assertPublishesWereQuick();
    assertEquals(0, world.relayJudge.secondCopies());
  }

  private void assertLiveWithin(List<Machine> machines, long limitMillis) {
    for (long millis = 0;
        machines.stream().anyMatch(it -> feeds.lagMillis(it) > 1000);
        millis += 100) {
      assertTrue(millis < limitMillis, "the backlog has not ended in " + limitMillis + " ms");
      world.runFor(Duration.ofMillis(100));
    }
  }

  private void assertPublishesWereQuick() {
    feeds.run(5);
    assertTrue(
        slowestPublishMillis < PUBLISH_MILLIS, "a publish took " + slowestPublishMillis + " ms");
  }

  /** To the far region's own home, which no cut keeps from committing. */
  private void keepPublishing(List<Machine> via) {
    var lane = world.any(world.topology.lanes(via.getFirst().region));
    long askedAtNanos = world.time.nowNanos();
    world.author.publish(
        world.any(via),
        List.of(world.author.draft(world.topicsOf(lane).getFirst())),
        outcomes -> {
          assertInstanceOf(Outcome.Stored.class, outcomes.getFirst());
          long millis = (world.time.nowNanos() - askedAtNanos) / 1_000_000;
          slowestPublishMillis = Math.max(slowestPublishMillis, millis);
        });
    world.time.after(Duration.ofMillis(50).toNanos(), () -> keepPublishing(via));
  }
}
