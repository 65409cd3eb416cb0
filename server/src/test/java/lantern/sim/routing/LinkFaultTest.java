package lantern.sim.routing;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.MUMBAI;
import static lantern.sim.Feeds.OREGON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import lantern.KnownBug;
import lantern.sim.Delays;
import lantern.sim.Feeds;
import lantern.sim.Figures;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import org.junit.jupiter.api.Test;

/**
 * How late a busy feed is in the worst 5 s from the moment that a link fails. The link takes 200
 * ms, and the way round it 225.
 */
class LinkFaultTest {
  private static final int FEED = 1_000_000;
  private static final Duration USUAL_QUEUE = Duration.ofMillis(100);

  private Feeds feeds;
  private Delays delays;
  private int far;

  /** In each region. With several, each has a flow of its own on a shared link. */
  private int replicas = 3;

  private int feed = FEED;
  private long seed = 1;

  @Test
  void calm() {
    start(LISBON, VIRGINIA, SYDNEY);

    assertBelow(215, worstP99(8));
    assertEquals(0, feeds.routeChanges(far));
  }

  @Test
  void aCut() {
    start(LISBON, VIRGINIA, SYDNEY).cut(LISBON, far);

    assertBelow(750, worstP99(8));
  }

  @Test
  void aCutOfTheOrdersAlone() {
    start(LISBON, VIRGINIA, SYDNEY);
    feeds.world.cutOneWay(feeds.world.in(far), feeds.world.in(LISBON));

    assertBelow(750, worstP99(8));
    assertNoSecondCopy();
  }

  @Test
  void aJumpInDelay() {
    start(LISBON, VIRGINIA, SYDNEY).change(LISBON, far, path -> path.extraNanos = 1_300_000_000);

    assertBelow(750, worstP99(15));
  }

  @Test
  void aCapAtHalfTheFeed() {
    start(LISBON, VIRGINIA, SYDNEY);
    cap(LISBON, FEED / 2, USUAL_QUEUE);

    assertBelow(750, worstP99(10));
    assertNoSecondCopy();
  }

  @Test
  void aCapAtATenth() {
    feed = 6 * FEED; // Loss shows only when something arrives, which at a tenth of less is seldom.
    start(LISBON, VIRGINIA, SYDNEY);
    cap(LISBON, feed / 10, USUAL_QUEUE);

    assertBelow(750, worstP99(5));
    assertNoSecondCopy();
  }

  @Test
  void aPolicerWithNoQueue() {
    start(LISBON, VIRGINIA, SYDNEY);
    cap(LISBON, FEED / 2, Duration.ZERO);

    assertBelow(750, worstP99(10));
    assertNoSecondCopy();
  }

  /** What is in the buffer is neither lost nor silent, so it has to be waited for. */
  @Test
  void aDeepBuffer() {
    start(LISBON, VIRGINIA, SYDNEY);
    cap(LISBON, FEED / 2, Duration.ofSeconds(10));

    assertBelow(2000, worstP99(10));
    assertNoSecondCopy();
  }

  @Test
  void twoPathsWithRoomOnlyTogether() {
    start(LISBON, VIRGINIA, SYDNEY);
    cap(LISBON, FEED * 58 / 100, USUAL_QUEUE);
    cap(VIRGINIA, FEED * 88 / 100, USUAL_QUEUE);

    assertBelow(2500, worstP99(15));
    assertNoSecondCopy();
  }

  @Test
  void theHomesEgressAtHalfOfDirectFanOut() {
    start(LISBON, VIRGINIA, OREGON, MUMBAI, SYDNEY);
    SharedCap.cap(feeds.world, feeds.world.in(LISBON), away(), 22L * FEED / 10);

    assertBelow(1750, worstP99(8));
    assertNoSecondCopy();
  }

  /** What parity cannot rebuild takes 200 ms, 300 of doubt, and a round trip of 400. */
  @Test
  void theOnlyLinkLosesOneInTwoHundred() {
    long[] each = LongStream.rangeClosed(1, 5).map(this::p99WithLoss).toArray();
    var millis = new Figures(LongStream.of(each));

    millis.assertBelow(300, 900);
    assertBelow(300, millis.first());
    assertTrue(LongStream.of(each).filter(it -> it >= 600).count() <= 1, millis + " ms");
  }

  @KnownBug("routing-misses-its-aims")
  @Test
  void andNoSeedIsMuchLater() {
    assertBelow(600, Figures.of(5, this::p99WithLoss).most());
  }

  private long p99WithLoss(long seed) {
    this.seed = seed;
    start(LISBON, SYDNEY).change(LISBON, far, path -> path.loss = 0.005);
    feeds.change(far, LISBON, path -> path.loss = 0.005);
    return worstP99(15);
  }

  @Test
  void theOnlyLinkReorders() {
    start(LISBON, SYDNEY).change(LISBON, far, path -> path.jitterNanos = 10_000_000);

    assertBelow(250, worstP99(10));
    assertNoSecondCopy();
  }

  @Test
  void theOnlyLinkIsFullAndIsUsedButNotFlooded() {
    start(LISBON, SYDNEY);
    var link = cap(LISBON, FEED * 2 / 3, USUAL_QUEUE);
    feeds.run(5);
    long passed = link.passedBytes;
    long dropped = link.droppedBytes;
    feeds.run(20);

    assertBelow(link.passedBytes - passed, 20L * FEED * 2 / 3 * 87 / 100);
    assertBelow((link.passedBytes - passed) / 25, link.droppedBytes - dropped);
    assertNoSecondCopy();
  }

  @Test
  void theOnlyLinksCapKeepsChanging() {
    start(LISBON, SYDNEY);
    var link = cap(LISBON, FEED, USUAL_QUEUE);
    for (int percent : List.of(70, 200, 120, 50, 300, 90, 250)) {
      link.resize(FEED * (long) percent / 100);
      feeds.run(3);
    }

    assertBelow(5000, worstP99(8));
    assertBelow(700, feeds.worstLagMillis(away(), 2));
    assertNoSecondCopy();
  }

  @Test
  void aVeryThinLinkWithALargeBacklogIsKeptBusy() {
    var bytes = Figures.of(7, this::bytesOverAVeryThinLink);

    bytes.assertAbove(20 * 50_000 / 3, 20 * 50_000 / 4);
    assertTrue(bytes.first() > 20 * 50_000 / 3, bytes.first() + " bytes");
  }

  private long bytesOverAVeryThinLink(long seed) {
    this.seed = seed;
    start(LISBON, SYDNEY);
    cap(LISBON, 50_000, USUAL_QUEUE);
    long admitted = feeds.run(10).bytesReceived(far);

    assertFalse(away().stream().anyMatch(feeds.run(20)::isCutOff));
    return feeds.bytesReceived(far) - admitted;
  }

  @Test
  void aLinkOfThreeSecondsComesBackAfterACut() {
    replicas = 1;
    start(LISBON, SYDNEY).change(LISBON, far, path -> path.extraNanos = 2_800_000_000L);
    feeds.change(far, LISBON, path -> path.extraNanos = 2_800_000_000L);
    var heal = feeds.run(5).cut(LISBON, far);
    feeds.run(2);
    heal.run();
    feeds.run(60);

    assertFalse(away().stream().anyMatch(feeds::isCutOff));
    assertBelow(3300, worstP99(10));
  }

  @Test
  void aRegionThatCatchesUpDoesNotDelayOneThatIsLive() {
    start(LISBON, VIRGINIA, SYDNEY).cut(VIRGINIA, far);
    var heal = feeds.cut(LISBON, far);
    feeds.run(15);
    SharedCap.cap(feeds.world, feeds.world.in(LISBON), away(), 5L * FEED);
    long fromNanos = feeds.world.time.nowNanos();
    heal.run();
    var took = feeds.world.runUntil("live", () -> lagMillis() < 1000);
    feeds.run(5);

    assertBelow(10_000, took.toMillis());
    var live = feeds.world.in(VIRGINIA);
    assertBelow(300, delays.worstP99Millis(live, fromNanos, feeds.world.time.nowNanos()));
    assertEquals(0, feeds.routeChanges(VIRGINIA));
  }

  @Test
  void aHealthyRegionDoesNotFollowOneThatIsFarBehind() {
    start(LISBON, VIRGINIA, MUMBAI, SYDNEY);
    var virginia = feeds.world.in(VIRGINIA);
    var others = feeds.world.machines.stream().filter(it -> !virginia.contains(it)).toList();
    SharedCap.cap(feeds.world, others, virginia, FEED / 10);
    feeds.run(17).cut(LISBON, far);
    long fromNanos = feeds.world.time.nowNanos();
    feeds.run(10);

    var sydney = feeds.world.in(far);
    assertBelow(750, delays.worstP99Millis(sydney, fromNanos, fromNanos + 8_000_000_000L));
    assertTrue(feeds.parents(far).stream().allMatch(parent -> parent == 2));
  }

  private Feeds start(int... places) {
    var sizes = Collections.nCopies(places.length, replicas).toArray(Integer[]::new);
    feeds = Feeds.settled(Settings.of(sizes).withLanes(8), seed, places);
    delays = new Delays(feeds.world, feeds.home);
    far = places.length - 1;
    return feeds.loadUnevenly(feed);
  }

  private SharedCap cap(int from, long bytesPerSecond, Duration queue) {
    return new SharedCap(
        feeds.world, feeds.world.in(from), feeds.world.in(far), bytesPerSecond, queue);
  }

  private List<Machine> away() {
    return feeds.world.machines.stream().filter(it -> !it.region.equals(feeds.home)).toList();
  }

  private long lagMillis() {
    return feeds.world.in(far).stream().mapToLong(feeds::lagMillis).max().orElseThrow();
  }

  /** Runs on for this long, and a little more for the last events to arrive. */
  private long worstP99(int seconds) {
    long fromNanos = feeds.world.time.nowNanos();
    long untilNanos = feeds.run(seconds).world.time.nowNanos();
    feeds.run(4);
    return delays.worstP99Millis(away(), fromNanos - 1_000_000_000, untilNanos);
  }

  private void assertNoSecondCopy() {
    assertEquals(0, feeds.world.relayJudge.secondCopies());
  }
}
