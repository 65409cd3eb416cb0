package lantern.sim.health;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.KnownBug;
import lantern.base.cluster.ReplicaId;
import lantern.replication.relay.Inspection;
import lantern.sim.Feeds;
import lantern.sim.Figures;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica's network carries less than its share of a feed, and its neighbours' is sound. */
class ThinHostTest {
  private static final int FEED = 600_000;

  @AutoClose private World world;
  private Feeds feeds;

  private void begin(Settings settings) {
    feeds = new Feeds(settings).load(FEED);
    world = feeds.world;
  }

  @Test
  void aFeedLeavesItsHomeThroughTheOtherReplicas() {
    begin(Settings.of(3, 1).withLanes(8));
    SharedCap.cap(world, world.in(0).subList(0, 1), world.in(1), FEED / 6);

    assertLiveInTheEnd(world.in(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void orThroughTheOnlyOneThatIsNotThin(int receivers) {
    begin(Settings.of(3, receivers).withLanes(8));
    for (var thin : world.in(0).subList(0, 2))
      SharedCap.cap(world, List.of(thin), world.in(1), FEED / 6);

    assertLiveInTheEnd(world.in(1));
  }

  @Test
  void orThroughOneThatWasThinBefore() {
    begin(Settings.of(3, 1).withLanes(2));
    for (int turn = 0; turn < 5; turn++) {
      var lift = SharedCap.cap(world, List.of(world.in(0).get(turn % 3)), world.in(1), FEED / 6);
      assertLiveInTheEnd(world.in(1));
      lift.run();
    }
  }

  @Test
  void aFeedEntersARegionThroughTheOtherReplicas() {
    begin(Settings.of(1, 3).withLanes(8));
    SharedCap.cap(world, world.in(0), world.in(1).subList(0, 1), FEED / 6);

    assertLiveInTheEnd(world.in(1).subList(1, 3));
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 8, 100", "3, 3, 8, 0", "3, 5, 1, 100"})
  void orThroughTheOnlyOneThatReceivesEnough(
      int senders, int receivers, int lanes, int queueMillis) {
    begin(Settings.of(senders, receivers).withLanes(lanes));
    for (var thin : world.in(1).subList(0, receivers - 1))
      new SharedCap(world, world.in(0), List.of(thin), FEED / 6, ofMillis(queueMillis));

    assertLiveInTheEnd(world.in(1).subList(receivers - 1, receivers));
  }

  @Test
  void whichKeepsTheLanesThoughItStallsForAMoment() {
    orThroughTheOnlyOneThatReceivesEnough(1, 3, 8, 100);
    var sound = world.in(1).getLast();

    sound.process.pause();
    feeds.run(1);
    sound.process.resume();

    long lagMillis = feeds.run(5).worstLagMillis(List.of(sound), 5);
    assertTrue(lagMillis < 2000, lagMillis + " ms behind");
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "3, 1", "2, 1"})
  void orThroughThoseThatReceivedTooLittleBefore(int receivers, int mendedCount) {
    begin(Settings.of(1, receivers).withLanes(8));
    var mended = world.in(1).subList(0, mendedCount);
    var last = world.in(1).subList(receivers - 1, receivers);
    for (var staysThin : world.in(1).subList(mendedCount, receivers - 1))
      SharedCap.cap(world, world.in(0), List.of(staysThin), FEED / 6);
    var lifts =
        mended.stream()
            .map(it -> SharedCap.cap(world, world.in(0), List.of(it), FEED / 6))
            .toList();
    assertLiveInTheEnd(last);
    lifts.forEach(Runnable::run);
    assertLiveInTheEnd(world.in(1));

    SharedCap.cap(world, world.in(0), last, FEED / 6);

    assertLiveInTheEnd(mended);
  }

  @Test
  void orThroughAllIfOnlyTogetherTheyReceiveEnough() {
    begin(Settings.of(1, 3).withLanes(8));
    var ways =
        world.in(1).stream()
            .map(it -> new SharedCap(world, world.in(0), List.of(it), FEED / 2, ofMillis(100)))
            .toList();
    ways.getFirst().resize(FEED / 6);
    feeds.run(10);

    ways.getFirst().resize(FEED / 2);
    feeds.run(40);

    assertLiveInTheEnd(world.in(1));
  }

  /** The second has room for about its own three lanes, and the third for all eight. */
  @ParameterizedTest
  @ValueSource(ints = {42, 48, 50})
  void oneThatTurnsThinWhileItCoversLeavesItsBacklogToTheThird(int percentOfFeed) {
    begin(Settings.of(1, 3).withLanes(8));
    var region = world.in(1);
    SharedCap.cap(world, world.in(0), region.subList(0, 1), FEED / 12);
    assertLiveInTheEnd(region);

    var way = new SharedCap(world, world.in(0), region.subList(1, 2), FEED / 12, ofMillis(100));
    feeds.run(4);
    way.resize(FEED / 100L * percentOfFeed);

    long lagMillis = feeds.run(12).worstLagMillis(region, 2);
    assertTrue(lagMillis < 2000, lagMillis + " ms behind");
  }

  @Test
  void aFeedLeavesARegionOnADetourThroughTheOtherReplicas() {
    feeds = new Feeds(Settings.of(1, 3, 1).withLanes(8), LISBON, VIRGINIA, SYDNEY).load(FEED);
    world = feeds.world;
    feeds.cut(0, 2);
    SharedCap.cap(world, world.in(1).subList(0, 1), world.in(2), FEED / 6);

    assertLiveInTheEnd(world.in(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 0})
  void aThinLinkIsBlamedOnNoReplica(int queueMillis) {
    assertEquals(0, Figures.of(7, seed -> secondsWithLanesMoved(seed, queueMillis)).median());
  }

  @Test
  void whateverTheSeed() {
    for (long seed = 1; seed <= 16; seed++) assertEquals(0, secondsWithLanesMoved(seed, 100));
  }

  @Test
  @KnownBug("thin-link-moves-lanes")
  void alsoIfTheLinkHasNoQueue() {
    for (long seed = 1; seed <= 16; seed++) assertEquals(0, secondsWithLanesMoved(seed, 0));
  }

  private long secondsWithLanesMoved(long seed, int queueMillis) {
    feeds = Feeds.settled(Settings.of(3, 3).withLanes(8), seed, LISBON, VIRGINIA).load(FEED);
    world = feeds.world;
    var before = pulls();
    new SharedCap(world, world.in(0), world.in(1), FEED / 2, ofMillis(queueMillis));

    long seconds = 0;
    for (int second = 0; second < 20; second++) {
      feeds.run(1);
      if (!before.equals(pulls())) seconds++;
    }
    return seconds;
  }

  /** Each lane's parent, for each replica of the second region. */
  private List<ReplicaId> pulls() {
    return world.in(1).stream()
        .map(RelayJudge::relay)
        .flatMap(it -> world.topology.lanes().stream().map(lane -> Inspection.parent(it, lane)))
        .toList();
  }

  @Test
  void aKeeperThatIsFarBehindItsColumnIsNotReady() {
    begin(Settings.of(1, 16));
    var region = world.in(1);
    var thin =
        region.stream()
            .filter(it -> it.process.report().relay().feeds().isEmpty())
            .findFirst()
            .orElseThrow();
    // Its own home's lanes come from their leaders, and would give it away.
    var pullers = region.stream().filter(it -> !it.process.report().relay().feeds().isEmpty());
    SharedCap.cap(world, pullers.toList(), List.of(thin), FEED / 4);

    boolean isUnready = world.time.run(ofSeconds(8).toNanos(), () -> !thin.process.isReady());

    assertTrue(isUnready, "it stops being ready");
  }

  private void assertLiveInTheEnd(List<Machine> machines) {
    long lagMillis = feeds.run(20).worstLagMillis(machines, 2);
    assertTrue(lagMillis < 2000, lagMillis + " ms behind");
  }
}
