package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.MUMBAI;
import static lantern.sim.Feeds.OREGON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.sim.Delays;
import lantern.sim.Feeds;
import lantern.sim.Figures;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import org.junit.jupiter.api.Test;

/**
 * How soon Sydney is live again after it was cut off, and what that costs a region that is live.
 * The aim for new events is the backlog over the spare rate, plus 1 s.
 */
class HealingTest {
  private static final int FEED = 2_000_000;

  private static final long SHORT_CUT_MILLIS = 5000 / 4 + 1000;

  /** Headers take a tenth of a link of ten feeds, which leaves eight to spare. */
  private static final long LONG_CUT_MILLIS = 30_000 / 8 + 1000;

  private Feeds feeds;
  private Delays delays;

  /** The region that is cut off. */
  private int far;

  private long healedAtNanos;
  private long seed = 1;

  @Test
  void withRoomToSpareNewEventsWaitLittleLongerThanTheBacklogTakes() {
    var millis = Figures.of(5, seed -> p99AfterCut(seed, 5, 5));

    millis.assertBelow(SHORT_CUT_MILLIS, SHORT_CUT_MILLIS + 400);
    assertBelow(SHORT_CUT_MILLIS, millis.first());
  }

  @Test
  void aLinkWithNoCapClearsFiveSecondsInUnderTwo() {
    start(LISBON, SYDNEY);
    heal(5);

    assertBelow(2000, worstP99(far, 5));
  }

  @Test
  void aBacklogOfLargeArraysIsClearedAsQuicklyThoughItsLaneFallsQuiet() {
    feeds = new Feeds(Settings.of(1, 1).withLanes(2), LISBON, SYDNEY);
    try (var world = feeds.world) {
      var heal = feeds.loadUnevenly(6000).run(5).cut(LISBON, 1);
      for (int megabytes = 0; megabytes < 50; megabytes++) {
        var array = Stream.generate(() -> world.author.noise(world.topics.getFirst(), 40_000));
        world.publish(world.machines.getFirst(), array.limit(25).toList());
        world.runFor(ofMillis(200));
      }
      feeds.run(1);
      heal.run();

      assertBelow(1000, feeds.run(20).lagMillis(world.machines.getLast()));
    }
  }

  /** About half of all seeds miss the aim. None may miss it by more than a round trip. */
  @Test
  void aLongCutIsClearedAtTheLinksRate() {
    var millis = Figures.of(6, seed -> p99AfterCut(seed, 10, 30));

    assertBelow(LONG_CUT_MILLIS, millis.least());
    assertBelow(LONG_CUT_MILLIS + 400, millis.most());
  }

  @Test
  @KnownBug("healing-misses-its-aim")
  void whateverTheSeed() {
    for (long seed = 1; seed <= 6; seed++) assertBelow(LONG_CUT_MILLIS, p99AfterCut(seed, 10, 30));
  }

  /** The floor is the backlog over the nine feeds that the link has to spare. */
  @Test
  void aCutOfFiveMinutesHealsWithinTwiceItsFloor() {
    int feed = FEED / 10;
    feeds = new Feeds(Settings.of(3, 3).withLanes(4), LISBON, SYDNEY).loadUnevenly(feed);
    far = 1;
    try (var world = feeds.world) {
      SharedCap.cap(world, world.in(LISBON), world.in(far), 10L * feed);
      heal(300);
      for (int second = 1; feeds.worstLagMillis(world.in(far), 1) >= 1000; second++)
        assertBelow(2 * 300_000 / 9, 1000L * second);
    }
  }

  /** A region's hosts can work on a backlog only as far as it has come in order. */
  @Test
  void backlogsOfSeveralHomesShrinkFromTheStart() {
    int feed = FEED / 2;
    feeds = new Feeds(Settings.of(1, 1, 1, 2).withLanes(2), LISBON, OREGON, MUMBAI, SYDNEY);
    try (var world = feeds.world) {
      var sydney = world.in(3);
      var homes = world.topology.regions().subList(0, 3);
      for (int home = 0; home < homes.size(); home++) {
        feeds.loadLanes(home, feed, 1, 1);
        SharedCap.cap(world, world.in(home), sydney, 5L * feed);
      }
      feeds.run(3);
      var heal = world.isolate(sydney);
      feeds.run(20);
      heal.run();
      for (int home = 0; home < homes.size(); home++) feeds.change(home, 3, it -> it.loss = 0.02);
      feeds.run(4);
      for (var home : homes) assertBelow(17_000, feeds.lagMillis(sydney.getFirst(), home));
    }
  }

  private long p99AfterCut(long seed, double room, int cutSeconds) {
    this.seed = seed;
    start(LISBON, SYDNEY);
    cap(room);
    heal(cutSeconds);
    return worstP99(far, 5);
  }

  @Test
  void aLinkWithHalfAsMuchAgainIsUsedInFull() {
    start(LISBON, SYDNEY);
    cap(1.5);
    heal(5);

    assertBelow(2 * 10_000 + 5000, millisUntilLive());
  }

  @Test
  void aNearRegionStaysLiveBehindTheSameEgress() {
    start(LISBON, VIRGINIA, SYDNEY);
    shareEgress(1);
  }

  @Test
  void aFarRegionStaysLiveBehindTheSameEgress() {
    start(LISBON, OREGON, SYDNEY);
    far = 1;
    shareEgress(2);
  }

  /** The egress has room for one feed more than the two regions need. */
  private void shareEgress(int live) {
    feeds.cut(1, 2);
    cap(3);
    heal(5);
    long tookMillis = millisUntilLive();

    assertBelow(2 * 5000 + 5000, tookMillis);
    assertBelow(750, worstP99(live, 3));
  }

  private void start(int... places) {
    var sizes = Collections.nCopies(places.length, 3).toArray(Integer[]::new);
    feeds = Feeds.settled(Settings.of(sizes).withLanes(8), seed, places);
    delays = new Delays(feeds.world, feeds.home);
    far = places.length - 1;
    feeds.loadUnevenly(FEED);
  }

  /** Caps all that the home sends at so many times its feed. */
  private void cap(double room) {
    var home = feeds.world.in(LISBON);
    var away = feeds.world.machines.stream().filter(it -> !home.contains(it)).toList();
    SharedCap.cap(feeds.world, home, away, (long) (room * FEED));
  }

  private void heal(int afterSeconds) {
    var heal = feeds.run(1).cut(LISBON, far);
    feeds.run(afterSeconds);
    healedAtNanos = feeds.world.time.nowNanos();
    heal.run();
  }

  private long millisUntilLive() {
    List<Machine> region = feeds.world.in(far);
    return feeds
        .world
        .runUntil("live", () -> region.stream().allMatch(it -> feeds.lagMillis(it) < 1000))
        .toMillis();
  }

  /** Runs on, and times the events from the healing until then. */
  private long worstP99(int region, int moreSeconds) {
    long untilNanos =
        Math.max(healedAtNanos + 5_000_000_000L, feeds.run(moreSeconds).world.time.nowNanos());
    feeds.run(4);
    assertEquals(0, feeds.world.relayJudge.secondCopies());
    return delays.worstP99Millis(feeds.world.in(region), healedAtNanos, untilNanos);
  }
}
