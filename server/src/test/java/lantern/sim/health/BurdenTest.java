package lantern.sim.health;

import static java.time.Duration.ofSeconds;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.MUMBAI;
import static lantern.sim.Feeds.OREGON;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.health.HealthTest.duties;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Predicate;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Layout;
import lantern.replication.health.Stall;
import lantern.replication.relay.state.RelayReport;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SlowHost;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Four columns of four. As in a region of 40, there are as many duties as replicas. */
class BurdenTest {
  private static final Settings SETTINGS =
      Settings.of(1, 1, 1, 16).withLanes(4).with(new Layout(8, 16, 3, 16, 6));

  private final Feeds feeds = new Feeds(SETTINGS, LISBON, VIRGINIA, OREGON, MUMBAI).load(2_000);
  private final World world = feeds.world;
  private final List<Machine> region = world.in(MUMBAI);

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  void aHostWhoseTimeIsStolenGivesUpItsLeadAndTheHeirItsPull() {
    var robbed = leaders().getFirst();
    Runnable mend = SlowHost.steal(robbed, 0.4);

    feeds.run(6);

    assertEquals(Stall.PROCESSOR, robbed.process.report().sickness());
    assertEquals(0, duties(robbed));
    assertNoLeaderPulls();

    var before = region.stream().map(HealthTest::duties).toList();
    mend.run();
    world.runUntil("it is well", () -> !robbed.process.replica.isSick());
    feeds.run(5);
    assertEquals(before, region.stream().map(HealthTest::duties).toList());
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void noLeaderTakesTheLaneOfAPullerThatDies() {
    var lane = laneWhoseNextInLine(leaders()::contains);
    var leader = nextInLine(lane);

    puller(lane).kill();

    world.time.run(ofSeconds(3).toNanos(), () -> !pulls(leader).isEmpty());
    assertNoLeaderPulls();
  }

  @Test
  void oneThatIsShortOfProcessorTimeGivesUpItsPull() {
    var busy = region.stream().filter(it -> pulls(it).size() == 1).findFirst().orElseThrow();
    SlowHost.crowd(busy);
    feeds.run(9);
    assertEquals(List.of(), pulls(busy));
    assertFalse(busy.process.replica.isSick());
    assertNoLeaderPulls();
  }

  @Test
  void whenAllAreAsShortNothingMoves() {
    var before = region.stream().map(BurdenTest::pulls).toList();

    region.forEach(SlowHost::crowd);
    feeds.run(15);

    assertEquals(before, region.stream().map(BurdenTest::pulls).toList());
  }

  @Test
  void aLaneGoesBackFromAPullerOfTwoOnlyOnceThatIsShortOfTime() {
    var lanes = region.stream().flatMap(it -> pulls(it).stream());
    var lane = lanes.filter(this::isWithItsFirstChoiceAlone).findFirst().orElseThrow();
    var first = puller(lane);
    Runnable mend = SlowHost.steal(first, 0.9);
    feeds.run(3);
    mend.run();
    var heir = puller(lane);
    world.runUntil("it is well", () -> !first.process.replica.isSick());

    feeds.run(15);
    assertEquals(2, pulls(heir).size());

    SlowHost.crowd(heir);
    feeds.run(12);
    assertEquals(List.of(), pulls(heir));
    assertTrue(pulls(first).contains(lane));
  }

  /** Its column has one leader, and each of the others pulls one lane. */
  private boolean isWithItsFirstChoiceAlone(LaneId lane) {
    var order = world.topology.preferenceOrder(region.getFirst().region, lane);
    return order.getFirst().equals(puller(lane).id)
        && order.stream().limit(4).allMatch(id -> duties(world.machine(id)) == 1);
  }

  private void assertNoLeaderPulls() {
    for (var leader : leaders()) assertEquals(List.of(), pulls(leader), leader.id.name());
    assertEquals(12, region.stream().filter(Machine::isUp).mapToInt(it -> pulls(it).size()).sum());
  }

  private LaneId laneWhoseNextInLine(Predicate<Machine> is) {
    var pulled = region.stream().flatMap(it -> pulls(it).stream());
    return pulled.filter(lane -> is.test(nextInLine(lane))).findFirst().orElseThrow();
  }

  /** By the preference order alone. */
  private Machine nextInLine(LaneId lane) {
    var order = world.topology.preferenceOrder(region.getFirst().region, lane).stream();
    return order
        .map(world::machine)
        .filter(it -> !it.equals(puller(lane)))
        .findFirst()
        .orElseThrow();
  }

  private Machine puller(LaneId lane) {
    return region.stream().filter(it -> pulls(it).contains(lane)).findFirst().orElseThrow();
  }

  private List<Machine> leaders() {
    var lanes = world.topology.lanes(region.getFirst().region);
    return lanes.stream().flatMap(lane -> world.leaders(lane).stream()).toList();
  }

  private static List<LaneId> pulls(Machine machine) {
    return machine.process.report().relay().feeds().stream().map(RelayReport.Feed::lane).toList();
  }
}
