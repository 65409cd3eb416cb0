package lantern.sim.health;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.replication.consensus.GroupReport;
import lantern.replication.health.Stall;
import lantern.sim.Feeds;
import lantern.sim.Figures;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** Duties follow health: who leads and pulls while replicas stall, alone or together. */
public class HealthTest {
  private static final Settings SETTINGS = Settings.of(3, 3).withLanes(4);

  private final Feeds feeds = new Feeds(SETTINGS).load(2_000);
  private final World world = feeds.world;
  private final List<Machine> region = world.in(VIRGINIA);
  private final Machine first = region.getFirst();
  private final List<Machine> others = region.subList(1, 3);

  @Test
  void aReplicaWithASlowDiskGivesUpItsDutiesAndIsNotReady() {
    long elections = elections();
    long usualNanos = first.syncNanos;

    first.syncNanos = ofSeconds(4).toNanos();

    // Its first fsync takes 2 to 6 s, and it is not ready until 2 s after that.
    for (int second = 1; second <= 5; second++) {
      assertBelow(450, feeds.worstLagMillis(others, 1)); // The next test has the aim.
      if (second >= 2 && second <= 4) assertNotNull(first.process.report().notReady());
    }
    assertEquals(0, duties(first));

    first.syncNanos = usualNanos;

    feeds.run(9);
    assertNull(first.process.report().notReady());
    assertEquals(0, duties(first));
    feeds.run(15);
    assertTrue(isEven());
    assertEquals(elections, elections());
  }

  /** By the moment of the handover, their lag rises from 210 ms to 310, 360, 410 or 460. */
  @Test
  void itsNeighboursHardlyLagMeanwhileInMostRuns() {
    assertBelow(400, lagsBesideASlowDisk(41).median());
  }

  @Test
  @KnownBug("slow-disk-delays-its-neighbours")
  void andInEveryRun() {
    assertBelow(400, lagsBesideASlowDisk(10).most());
  }

  private static Figures lagsBesideASlowDisk(int seeds) {
    return Figures.of(
        seeds,
        seed -> {
          var own = Feeds.settled(SETTINGS, seed, LISBON, VIRGINIA).load(2_000);
          try (var played = own.world) {
            played.in(VIRGINIA).getFirst().syncNanos = ofSeconds(4).toNanos();
            return own.worstLagMillis(played.in(VIRGINIA).subList(1, 3), 5);
          }
        });
  }

  @Test
  void aReplicaThatStuttersKeepsNoDuty() {
    stutter(List.of(first), 80, 100, 20);

    for (int round = 0; round < 5; round++) {
      stutter(List.of(first), 300, 3000, 1);
      assertEquals(0, duties(first));
    }
    assertEquals(Stall.PROCESSOR, first.process.report().sickness());
  }

  @Test
  void aNeighboursLesserStallDoesNotSendDutiesBackToTheSick() {
    stutter(List.of(first), 300, 400, 10);
    feeds.run(5);

    stutter(others.subList(0, 1), 300, 4000, 1);

    assertEquals(0, duties(first));
    assertEquals(8, duties(others.getFirst()) + duties(others.getLast()));
  }

  @Test
  void aRelapseDoublesTheWaitAndDutiesReturnOneAtATime() {
    stutter(List.of(first), 300, 1500, 1);
    assertEquals(0, duties(first));
    var once = world.runUntil("it is well", () -> duties(first) > 0);
    assertFalse(isEven());
    world.runUntil("it has its share", this::isEven);

    stutter(List.of(first), 300, 1500, 1);
    assertEquals(0, duties(first));
    var twice = world.runUntil("it is well again", () -> duties(first) > 0);

    assertTrue(twice.minus(once).toSeconds() >= 7, once + ", then " + twice);
  }

  @Test
  void stallsThatEveryoneSharesMoveNothing() {
    var terms = terms();
    var pulled = region.stream().map(HealthTest::duties).toList();

    stutter(region, 600, 700, 30);
    feeds.run(3);

    assertEquals(terms, terms());
    assertEquals(pulled, region.stream().map(HealthTest::duties).toList());
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void aRegionsOnlyReplicaTakesPublishesFromElsewhereAfterAStall() {
    var small = World.running(Settings.of(1, 1), 1);
    var only = small.machines.getFirst();
    only.process.pause();
    small.runFor(ofMillis(400));
    only.process.resume();

    var outcome =
        small.runFor(ofSeconds(1)).publish(small.machines.getLast(), small.topics.getFirst());

    assertInstanceOf(Outcome.Stored.class, outcome);
  }

  @Test
  void aPullerThatIsSplitFromItsRegionStopsBeforeAnotherStarts() {
    assertTrue(pulls(first) > 0);
    world.cut(List.of(first), others);

    world.runFor(ofMillis(300));
    long received = bytesReceived(first);
    world.runFor(ofMillis(130)); // The round trip to its parent.
    long inFlight = bytesReceived(first) - received;
    world.runFor(ofSeconds(5));

    assertEquals(received + inFlight, bytesReceived(first));
    assertEquals(4, pulls(others.getFirst()) + pulls(others.getLast()));
  }

  @Test
  void aPullersDeathCostsWellUnderASecond() {
    long calm = feeds.worstLagMillis(others, 1);

    first.cutPower();

    assertBelow(calm + 650, feeds.worstLagMillis(others, 3));
  }

  @Test
  void aPullerThatAloneLosesItsWayOutIsReplacedWithinASecond() {
    long calm = feeds.worstLagMillis(region, 1);

    world.cut(List.of(first), world.in(LISBON));

    assertBelow(calm + 900, feeds.worstLagMillis(region, 5));
  }

  static void stutter(List<Machine> machines, int pauseMillis, int everyMillis, int times) {
    var world = machines.getFirst().world;
    for (int time = 0; time < times; time++) {
      machines.forEach(machine -> machine.process.pause());
      world.runFor(ofMillis(pauseMillis));
      machines.forEach(machine -> machine.process.resume());
      world.runFor(ofMillis(everyMillis - pauseMillis));
    }
  }

  private boolean isEven() {
    return region.stream().map(HealthTest::duties).sorted().toList().equals(List.of(2, 3, 3));
  }

  public static int duties(Machine machine) {
    var groups = machine.process.report().groups().stream();
    return pulls(machine) + (int) groups.filter(group -> machine.id.equals(group.leader())).count();
  }

  private static int pulls(Machine machine) {
    return machine.process.report().relay().feeds().size();
  }

  private long bytesReceived(Machine machine) {
    var home = world.in(LISBON).getFirst().region;
    return machine.process.report().relay().totals().get(home).bytesReceived();
  }

  private List<Long> terms() {
    return first.process.report().groups().stream().map(GroupReport::term).toList();
  }

  private long elections() {
    return region.stream()
        .flatMap(machine -> machine.process.report().groups().stream())
        .mapToLong(GroupReport::elections)
        .sum();
  }
}
