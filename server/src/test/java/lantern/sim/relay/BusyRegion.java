package lantern.sim.relay;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.function.ObjLongConsumer;
import lantern.base.admission.Outcome;
import lantern.sim.Feeds;
import lantern.sim.HostCosts;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;

/** A far region that is fed over a wide link, and whose hosts can be given little to spare. */
final class BusyRegion implements AutoCloseable {
  static final int FEED = 1_000_000;
  private static final long PUBLISH_MILLIS = 500;

  World world;
  Feeds feeds;
  List<Machine> far;

  /** What a limited host can carry, as a multiple of its calm need. */
  double headroom = 2.5;

  long seed = 1;

  private long slowestPublishMillis;

  void start(int replicas, int feed) {
    feeds = Feeds.settled(Settings.of(1, replicas), seed, LISBON, SYDNEY).loadUnevenly(feed);
    world = feeds.world;
    far = world.in(1);
  }

  void cutOffTenKeepers() {
    feeds = new Feeds(Settings.of(1, 10).withLanes(1), LISBON, SYDNEY).loadUnevenly(FEED / 2);
    world = feeds.world;
    far = world.in(1);
    limit(HostCosts::limitNetwork);
    var heal = feeds.cut(0, 1);
    feeds.run(20);
    heal.run();
  }

  boolean pullsNothing(Machine machine) {
    return machine.process.report().relay().feeds().isEmpty();
  }

  /** Gives every far host the same multiple of what the busiest needs when all is calm. */
  void limit(ObjLongConsumer<HostCosts> limit) {
    long[] before = far.stream().mapToLong(it -> it.costs.bytes()).toArray();
    feeds.run(4);
    long need = 0;
    for (int i = 0; i < before.length; i++)
      need = Math.max(need, (far.get(i).costs.bytes() - before[i]) / 4);
    for (var machine : far) limit.accept(machine.costs, (long) (headroom * need));
  }

  void assertHeals(int cutSeconds) {
    var heal = feeds.cut(0, 1);
    feeds.run(cutSeconds);
    heal.run();
    keepPublishing(far);
    long floorMillis = (long) (1000 * cutSeconds / (headroom - 1));
    assertLiveWithin(far, 2 * floorMillis);
    assertPublishesWereQuick();
    assertEquals(0, world.relayJudge.secondCopies());
  }

  void assertLiveWithin(List<Machine> machines, long limitMillis) {
    for (long millis = 0;
        machines.stream().anyMatch(it -> feeds.lagMillis(it) > 1000);
        millis += 100) {
      assertTrue(millis < limitMillis, "the backlog has not ended in " + limitMillis + " ms");
      world.runFor(Duration.ofMillis(100));
    }
  }

  void assertPublishesWereQuick() {
    feeds.run(5);
    assertTrue(
        slowestPublishMillis < PUBLISH_MILLIS, "a publish took " + slowestPublishMillis + " ms");
  }

  /** To the far region's own home, which no cut keeps from committing. */
  void keepPublishing(List<Machine> via) {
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

  @Override
  public void close() {
    world.close();
  }
}
