package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import lantern.base.admission.Outcome;
import lantern.base.admission.Outcome.Refused;
import lantern.replication.consensus.GroupReport;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** Faults that leave every replica some path, and the home its majority. */
class PartialReachTest {
  private final World world = World.running(Settings.of(3, 3).withLanes(8), 1).runFor(ofSeconds(5));
  private final List<Machine> lisbon = world.in(0);
  private final List<Machine> virginia = world.in(1);

  private void assertEveryLaneIsReachedFromEverywhere() {
    var outcomes = new ArrayList<Outcome>();
    for (var via : world.machines) {
      for (var topic : world.topics)
        world.author.publish(via, List.of(world.author.draft(topic)), outcomes::addAll);
    }
    world.runFor(ofSeconds(1));
    assertEquals(
        List.of(), outcomes.stream().filter(it -> !(it instanceof Outcome.Stored)).toList());
    assertEquals(world.machines.size() * world.topics.size(), outcomes.size());
  }

  @Test
  void twoOfThreeThatCannotSeeEachOtherPublishThroughTheThird() {
    var mend = world.cut(lisbon.subList(0, 1), lisbon.subList(1, 2));
    world.runFor(ofSeconds(1));
    assertEveryLaneIsReachedFromEverywhere();
    world.runFor(ofSeconds(10));
    assertEveryLaneIsReachedFromEverywhere();

    var report = lisbon.getFirst().process.report();
    assertEquals(List.of(lisbon.getFirst().region), report.detouredHomes());
    var troubles =
        report.groups().stream().map(GroupReport::trouble).filter(Objects::nonNull).distinct();
    assertEquals(
        List.of("cannot reach lisbon-2"), troubles.map(it -> it.split(",", 2)[0]).toList());

    mend.run();
    world.settle();
    assertEquals(List.of(), lisbon.getFirst().process.report().detouredHomes());
  }

  @Test
  void aReplicaThatSeesOnlyItsOwnRegionPublishesThroughANeighbour() {
    var blind = virginia.getFirst();
    world.cut(List.of(blind), lisbon);
    world.runFor(ofSeconds(10));
    assertEveryLaneIsReachedFromEverywhere();
    var home = lisbon.getFirst().region;
    assertEquals(List.of(home), blind.process.report().detouredHomes());
    assertTrue(blind.process.replica.canPublish(home, blind.nowNanos()));

    // It has another neighbour to turn to.
    virginia.get(1).process.pause();
    world.runFor(ofMillis(500));
    assertInstanceOf(Outcome.Stored.class, world.publish(blind, world.topics.getFirst()));
  }

  @Test
  void aDetourToALostHomeIsRefusedAtOnceFromTwoSecondsOn() {
    var blind = virginia.getFirst();
    world.cut(List.of(blind), lisbon);
    world.runFor(ofSeconds(5));
    lisbon.subList(1, 3).forEach(Machine::cutPower);
    world.runFor(ofSeconds(2));
    assertRefusedAtOnce(blind);
  }

  /** Its followers still answer, so it does not step down. */
  @Test
  void aLeaderWhoseFollowersCannotWriteRefusesAtOnceFromTwoSecondsOn() {
    var leader = world.leaders(world.topics.getFirst().lane(world.topology)).getFirst();
    lisbon.stream().filter(other -> !other.equals(leader)).forEach(Machine::hangDisk);
    world.runFor(ofSeconds(2));
    assertRefusedAtOnce(leader);
  }

  private void assertRefusedAtOnce(Machine via) {
    long askedAtNanos = world.time.nowNanos();
    assertEquals(Refused.HOME_UNREACHABLE, world.publish(via, world.topics.getFirst()));
    long tookMs = (world.time.nowNanos() - askedAtNanos) / 1_000_000;
    assertTrue(tookMs < 50, "it took " + tookMs + " ms");
  }
}
