package lantern.sim.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import lantern.KnownBug;
import lantern.base.admission.AdmissionController;
import lantern.base.admission.Draft;
import lantern.base.admission.InFlight;
import lantern.base.admission.Outcome;
import lantern.base.log.LaneLog;
import lantern.replication.consensus.GroupReport;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A home whose own network or disks are slow, but quick enough for what it is offered. */
class ModestHomeTest {
  @AutoClose private World world;
  private long seed = 1;

  @Test
  void theLargestRequestIsStoredWithNoElectionAtAHundredMegabits() {
    begin(5);
    capEachHost(12_500_000);
    long elections = elections();

    var outcomes = world.publish(world.machines.getFirst(), fourMegabytes());

    assertEquals(elections, elections(), "elections");
    assertInstanceOf(Outcome.Stored.class, outcomes.getFirst());
  }

  @Test
  @KnownBug("large-array-in-a-large-region")
  void alsoWhereFollowersPassEntriesOn() {
    for (; seed <= 16; seed++) assertLargeArraysCauseNoElectionAmongSixteen();
  }

  private void assertLargeArraysCauseNoElectionAmongSixteen() {
    begin(16);
    capEachHost(40_000_000);
    world.author.start(ofMillis(25).toNanos());
    long elections = elections();

    for (int i = 0; i < 6; i++) {
      var outcomes = world.publish(world.machines.get(i), fourMegabytes());
      assertInstanceOf(Outcome.Stored.class, outcomes.getFirst());
      world.runFor(ofSeconds(3));
    }
    assertEquals(elections, elections(), "elections");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 2"})
  void aHomeIsNotTakenForLostBetweenSlowCommits(int replicas, int quick) {
    assertNeverLostWithSlowSyncs(replicas, quick);
  }

  @Test
  @KnownBug("slow-syncs-get-503")
  void norWhereItsLeadersAreAsSlow() {
    for (; seed <= 4; seed++) assertNeverLostWithSlowSyncs(3, 0);
  }

  /** Of several replicas the first dies, so that every commit needs a slow one. */
  private void assertNeverLostWithSlowSyncs(int replicas, int quick) {
    begin(replicas);
    var slow = world.runFor(ofSeconds(40)).machines.subList(quick, replicas);
    slow.forEach(machine -> machine.syncNanos = ofMillis(1200).toNanos());
    world.runFor(ofSeconds(10));
    if (replicas > 1) world.machines.getFirst().kill();
    world.runFor(ofSeconds(20));

    var outcomes = new ArrayList<Outcome>();
    for (int i = 0; i < 400; i++) {
      var draft = world.author.draft(world.topics.get(i % world.topics.size()));
      world.author.publish(world.machines.getLast(), List.of(draft), outcomes::addAll);
      world.runFor(ofMillis(200));
    }
    assertEquals(0, Collections.frequency(outcomes, Outcome.Refused.HOME_UNREACHABLE));
  }

  @Test
  void publishesAreStoredThoughEachSyncTakesMostOfASecond() {
    begin(3);
    world.machines.forEach(machine -> machine.syncNanos = ofMillis(900).toNanos());
    world.runFor(ofSeconds(10));

    for (int i = 0; i < 100; i++) {
      var topic = world.topics.get(i % world.topics.size());
      assertInstanceOf(Outcome.Stored.class, world.publish(world.machines.getLast(), topic));
    }
  }

  /** Two of three disks hang, or their machines die, at each of several points of a commit. */
  @ParameterizedTest
  @CsvSource({"0, false", "450, false", "900, false", "1350, false", "450, true", "1350, true"})
  void aHomeWithSuchDisksIsStillRefusedPromptlyOnceItIsLost(int afterMillis, boolean die) {
    begin(3);
    world.machines.forEach(machine -> machine.syncNanos = ofMillis(900).toNanos());
    world.runFor(ofSeconds(10).plusMillis(afterMillis));
    for (var machine : world.machines.subList(0, 2)) {
      if (die) machine.cutPower();
      else machine.syncNanos = ofSeconds(60).toNanos();
    }
    if (die) world.runFor(ofSeconds(2));
    else runUntilAllHaveHungFor(2000, world.machines.subList(0, 2));

    var outcomes = new ArrayList<Outcome>();
    var draft = world.author.draft(world.topics.getFirst());
    world.author.publish(world.machines.getLast(), List.of(draft), outcomes::addAll);
    world.runFor(ofMillis(10));

    assertEquals(List.of(Outcome.Refused.HOME_UNREACHABLE), outcomes);
  }

  /** A disk hangs from its next fsync on. The one under way still ends, and a rest may follow. */
  private void runUntilAllHaveHungFor(int millis, List<Machine> machines) {
    var logs = machines.stream().flatMap(it -> it.logs.values().stream()).toList();
    long synced = 0;
    for (int hungMillis = 0; hungMillis < millis; hungMillis++) {
      long before = synced;
      synced = logs.stream().mapToLong(LaneLog::syncedThrough).sum();
      if (synced > before || machines.stream().anyMatch(ModestHomeTest::hasSyncedAll))
        hungMillis = 0;
      world.runFor(ofMillis(1));
    }
  }

  private static boolean hasSyncedAll(Machine machine) {
    return machine.logs.values().stream()
        .allMatch(it -> it.syncedThrough() == it.last().position());
  }

  @Test
  void leadersAreElectedThoughEachSyncTakesOverHalfASecond() {
    begin(3);
    world.machines.forEach(machine -> machine.syncNanos = ofMillis(600).toNanos());
    world.author.start(ofMillis(100).toNanos());
    world.runFor(ofSeconds(10));

    world.machines.getFirst().kill().start();
    world.runFor(ofSeconds(30));

    for (var topic : world.topics)
      assertInstanceOf(Outcome.Stored.class, world.publish(world.machines.getLast(), topic));
  }

  @Test
  void aLeaderWhoseNetworkStaysChokedLosesItsLanes() {
    begin(3);
    assertAChokeEnds();
  }

  @Test
  void alsoIfAnotherWasChokedBeforeIt() {
    begin(3);
    chokeAndMend(world.machines.get(1));
    world.runFor(ofSeconds(20));
    assertAChokeEnds();
  }

  @Test
  void alsoIfTheChokeComesStraightFromAnother() {
    begin(3);
    chokeAndMend(world.machines.get(1));
    assertAChokeEnds();
  }

  @Test
  void alsoIfItAndAnotherWereChokedBefore() {
    begin(3);
    chokeAndMend(world.machines.getFirst());
    world.runFor(ofSeconds(70));
    chokeAndMend(world.machines.get(1));
    world.runFor(ofSeconds(20));
    assertAChokeEnds();
  }

  private void chokeAndMend(Machine victim) {
    var rest = world.machines.stream().filter(other -> !other.equals(victim)).toList();
    Runnable lift = SharedCap.cap(world, List.of(victim), rest, 250_000);
    for (int i = 0; i < 160; i++) {
      var draft = world.author.noise(world.topics.get(i % world.topics.size()), 100_000);
      world.author.publish(rest.get(i % 2), List.of(draft), _ -> {});
      world.runFor(ofMillis(100));
    }
    lift.run();
  }

  private void assertAChokeEnds() {
    var others = world.machines.subList(1, 3);
    world.runUntil(
        "it leads",
        () ->
            world.machines.getFirst().process.report().groups().stream()
                .anyMatch(it -> world.machines.getFirst().id.equals(it.leader())));
    SharedCap.cap(world, world.machines.subList(0, 1), others, 250_000);

    var outcomes = new ArrayList<Outcome>();
    for (int i = 0; i < 500; i++) {
      var draft = world.author.noise(world.topics.get(i % world.topics.size()), 100_000);
      world.author.publish(others.get(i % 2), List.of(draft), i < 150 ? _ -> {} : outcomes::addAll);
      world.runFor(ofMillis(100));
    }
    world.runFor(ofSeconds(5));

    long stored = outcomes.stream().filter(Outcome.Stored.class::isInstance).count();
    assertEquals(350, stored);
  }

  @Test
  void whereEveryNetworkIsAsThinElectionsEnd() {
    begin(3);
    capEachHost(6_250_000);
    for (int i = 0; i < 20; i++) world.publish(world.machines.getFirst(), fourMegabytes());
    long elections = elections();

    for (int i = 0; i < 10; i++) {
      var outcomes = world.publish(world.machines.getFirst(), fourMegabytes());
      assertInstanceOf(Outcome.Stored.class, outcomes.getFirst());
    }
    assertEquals(elections, elections(), "elections");
  }

  @Test
  void aLeaderThatDiesInTheMiddleOfALargeEntryIsReplacedAsSoonAsAnyOther() {
    begin(3);
    var lane = world.topics.getFirst().lane(world.topology);
    var leader = world.leaders(lane).getFirst();
    var others = world.machines.stream().filter(other -> !other.equals(leader)).toList();
    SharedCap.cap(world, List.of(leader), others, 2_500_000);
    world.author.publish(leader, fourMegabytes(), _ -> {});
    world.runFor(ofSeconds(1));
    assertEquals(List.of(leader), world.leaders(lane));

    leader.cutPower();
    world.runFor(ofMillis(600));

    assertEquals(1, world.leaders(lane).size());
  }

  /** Past 600 ms, a commit that meets a rotation of the write-ahead log looks like a lost home. */
  @ParameterizedTest
  @CsvSource({
    "3, 0, 600, 100",
    "5, 2, 600, 100",
    "3, 2, 600, 100",
    "3, 2, 900, 90",
    "3, 0, 800, 90"
  })
  void leadersAreElectedWhereAMajorityNeedsSlowDisks(
      int replicas, int quick, int syncMillis, int storedAtLeast) {
    begin(replicas);
    var slow = world.machines.subList(quick, replicas);
    slow.forEach(machine -> machine.syncNanos = ofMillis(syncMillis).toNanos());
    world.runFor(ofSeconds(10));

    world.machines.getFirst().kill();
    world.runFor(ofSeconds(15));

    long elections = elections();
    int stored = 0;
    for (int i = 0; i < 100; i++) {
      var topic = world.topics.get(i % world.topics.size());
      if (world.publish(world.machines.getLast(), topic) instanceof Outcome.Stored) stored++;
      else world.runFor(ofSeconds(1));
    }
    assertEquals(elections, elections(), "elections");
    assertTrue(stored >= storedAtLeast, stored + " of 100 were stored");
  }

  @Test
  void aLeaderWithSlowDisksHandsOverWithNoElection() {
    begin(3);
    world.machines.forEach(machine -> machine.syncNanos = ofMillis(600).toNanos());
    world.runFor(ofSeconds(10));
    long elections = elections();
    var leaving = world.machines.getFirst();

    leaving.process.input(() -> leaving.process.replica.drain(leaving.process.nowNanos()));
    world.runFor(ofSeconds(8));

    for (var lane : world.topology.lanes()) {
      assertEquals(1, world.leaders(lane).size());
      assertNotEquals(leaving, world.leaders(lane).getFirst());
    }
    assertEquals(elections, elections(), "elections");
  }

  @Test
  void aLargeRequestThatCannotCommitDelaysNoRefusal() {
    begin(3);
    var topic = world.topics.getFirst();
    var leader = world.leaders(topic.lane(world.topology)).getFirst();
    var door =
        new AdmissionController(
            (drafts, _, answer) -> world.author.publish(leader, drafts, answer),
            new InFlight(32 << 20),
            leader.region,
            world.time::nowNanos);
    for (int i = 0; i < 30; i++) {
      door.publish(List.of(world.author.draft(topic)), world.time.nowNanos(), _ -> {});
      runWith(door, ofMillis(100));
    }
    world.machines.stream().filter(it -> !it.equals(leader)).forEach(Machine::cutPower);
    door.publish(fourMegabytes(), world.time.nowNanos(), _ -> {});
    runWith(door, ofMillis(2100));

    var outcomes = new ArrayList<Outcome>();
    door.publish(List.of(world.author.draft(topic)), world.time.nowNanos(), outcomes::addAll);
    runWith(door, ofMillis(200));

    assertEquals(List.of(Outcome.Refused.HOME_UNREACHABLE), outcomes);
  }

  private void capEachHost(long bytesPerSecond) {
    for (var host : world.machines) {
      var others = world.machines.stream().filter(other -> !other.equals(host)).toList();
      SharedCap.cap(world, List.of(host), others, bytesPerSecond);
    }
  }

  private void begin(int replicas) {
    if (world != null) world.close();
    world = World.running(Settings.of(replicas).withLanes(8), seed).runFor(ofSeconds(5));
  }

  private void runWith(AdmissionController door, Duration time) {
    for (long left = time.toMillis(); left > 0; left--)
      door.turn(world.runFor(ofMillis(1)).time.nowNanos());
  }

  /** They do not compress. */
  private List<Draft> fourMegabytes() {
    var drafts = new ArrayList<Draft>();
    for (int i = 0; i < 16; i++) {
      byte[] data = new byte[250_000];
      world.random.nextBytes(data);
      drafts.add(new Draft(world.topics.getFirst(), data, null, OptionalLong.empty()));
    }
    return drafts;
  }

  private long elections() {
    return world.machines.stream()
        .filter(Machine::isUp)
        .flatMap(machine -> machine.process.report().groups().stream())
        .mapToLong(GroupReport::elections)
        .sum();
  }
}
