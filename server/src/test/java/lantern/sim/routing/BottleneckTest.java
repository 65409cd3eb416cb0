package lantern.sim.routing;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import lantern.KnownBug;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.replication.plan.RoutePlan;
import lantern.sim.Delays;
import lantern.sim.Feeds;
import lantern.sim.Figures;
import lantern.sim.RelayJudge;
import lantern.sim.Seeds;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.Strain;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** A bottleneck costs about one repair when it comes, and nothing once it has gone. */
class BottleneckTest {
  private static final int FEED = 600_000;
  private static final long SEED = Long.getLong("seed", 1);

  private Feeds feeds;
  private World world;
  private long seed = SEED;

  private void start(int... places) {
    var sizes = places.length == 3 ? Settings.of(1, 1, 1) : Settings.of(1, 1, 1, 1, 1);
    feeds = Feeds.justStarted(sizes.withLanes(8), seed, places);
    world = feeds.world;
    Seeds.showProductLog(world);
    feeds.run(3).load(FEED).run(2);
  }

  @Test
  void aHomeShedsCopiesBeforeAPlanCanLand() {
    Figures.of(5, this::p99WithAFullEgress).assertBelow(1000, 1200);
  }

  @KnownBug("routing-misses-its-aims")
  @Test
  void andNoSeedIsASecondLate() {
    assertBelow(1000, Figures.of(5, this::p99WithAFullEgress).most());
  }

  private long p99WithAFullEgress(long seed) {
    this.seed = seed;
    start(0, 1, 2, 3, 4);
    SharedCap.capEgress(world, world.in(0), 5L * FEED / 2);
    return worstP99Millis(10);
  }

  @Test
  void aRegionThatOnlyTheHomeReachesIsNotShed() {
    start(0, 1, 2, 3, 4);
    for (int other = 1; other < SYDNEY; other++) feeds.cut(other, SYDNEY);
    feeds.run(3);
    SharedCap.capEgress(world, world.in(0), 7L * FEED / 2);
    assertBelow(1500, worstP99Millis(10));
    assertEquals(Set.of(0), Set.copyOf(feeds.parents(SYDNEY)));
  }

  @Test
  void lanesLeaveAFullLinkWithoutFillingTheDetour() {
    assertBelow(800, Strain.TWO_CAPS.p99Millis(SEED));
  }

  @Test
  void lanesStayAwayWhileACapLastsAndComeBackWhenItEnds() {
    start(LISBON, VIRGINIA, SYDNEY);
    var lift = SharedCap.cap(world, world.in(0), world.in(2), FEED / 3);
    long moves = feeds.run(15).routeChanges(2);
    assertNotEquals(Set.of(0), Set.copyOf(feeds.parents(2)));
    assertBelow(400, worstP99Millis(70));
    assertEquals(moves, feeds.routeChanges(2));

    lift.run();
    assertEquals(Set.of(0), Set.copyOf(feeds.run(12).parents(2)));
    assertEquals(List.of(), bottlenecks());
    assertBelow(220, worstP99Millis(5));
  }

  @Test
  void aMendedEgressIsUsedAgain() {
    start(0, 1, 2, 3, 4);
    var egress = SharedCap.capEgress(world, world.in(0), 5L * FEED / 2);
    assertNotEquals(Set.of(0), Set.copyOf(feeds.run(10).parents(SYDNEY)));

    egress.lift();
    feeds.run(12);
    for (int to = 1; to <= SYDNEY; to++) assertEquals(Set.of(0), Set.copyOf(feeds.parents(to)));
    assertEquals(List.of(), bottlenecks());
  }

  @Test
  void lanesComeBackToALinkThatHasStoppedFlapping() {
    start(LISBON, VIRGINIA, SYDNEY);
    for (int cut = 0; cut < 3; cut++) {
      var heal = feeds.cut(0, 2);
      feeds.run(2);
      heal.run();
      assertEquals(Set.of(0), Set.copyOf(feeds.run(30).parents(2)));
    }
  }

  @Test
  void publishesGoRoundALinkThatIsTooThinForThemOrTheirAnswers() {
    feeds = Feeds.justStarted(Settings.of(3, 3, 3, 3, 3).withLanes(8), SEED);
    world = feeds.world;
    feeds.run(3).load(FEED);
    SharedCap.cap(world, world.in(LISBON), world.in(SYDNEY), 50_000);
    feeds.run(3);

    var millis = new ArrayList<Long>();
    for (int i = 0; i < 50; i++) {
      boolean isFromSydney = i % 2 == 0;
      var home = world.topology.regions().get(isFromSydney ? LISBON : SYDNEY);
      var topic = world.topicsOf(world.topology.lanes(home).get(i / 2 % 8)).getFirst();
      var draft = new Draft(topic, new byte[] {'0', (byte) i}, null, OptionalLong.empty());
      long askedAtNanos = world.time.nowNanos();
      world.author.publish(
          world.in(isFromSydney ? SYDNEY : LISBON).get(i % 3),
          List.of(draft),
          outcomes -> {
            assertInstanceOf(Outcome.Stored.class, outcomes.getFirst());
            millis.add((world.time.nowNanos() - askedAtNanos) / 1_000_000);
          });
      world.runFor(Duration.ofMillis(100));
    }
    feeds.run(1);
    assertEquals(50, millis.size());
    assertBelow(500, Collections.max(millis));
  }

  private List<RoutePlan.Bottleneck> bottlenecks() {
    return RelayJudge.relay(world.machines.getFirst()).report().bottlenecks();
  }

  private long worstP99Millis(int seconds) {
    var delays = new Delays(world, feeds.home);
    long fromNanos = world.time.nowNanos();
    long untilNanos = feeds.run(seconds).world.time.nowNanos();
    feeds.run(1);
    return delays.worstP99Millis(
        world.machines.subList(1, world.machines.size()), fromNanos, untilNanos);
  }
}
