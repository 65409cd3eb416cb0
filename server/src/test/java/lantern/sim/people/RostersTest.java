package lantern.sim.people;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.presence.Attendee;
import lantern.sim.Gathering;
import lantern.sim.Guest;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two regions in columns, each with a gateway. Events last 2 s. */
class RostersTest {
  private static final Duration AFTER_A_CHANGE = ofSeconds(10);

  @AutoClose private World world;
  private Gathering gathering;
  private Topic room;

  RostersTest() {
    world = new World(Settings.of(3, 2).inColumns().withRetention(ofSeconds(2), ofMinutes(30)), 1);
    gathering = new Gathering(world);
    room = world.topics.getFirst();
    world.topology.regions().forEach(world::addGateway);
    world.settle();
  }

  private List<Guest> oneOnEachHost() {
    var guests = world.hosts().stream().map(host -> gathering.join(room, List.of(host))).toList();
    gathering.requireRightWithin(AFTER_A_CHANGE);
    return guests;
  }

  private long eventsStored() {
    return world.machines.getFirst().process.lanes.stream()
        .mapToLong(it -> it.eventsApplied())
        .sum();
  }

  @Test
  void everyoneSeesEachJoinStateAndLeave() {
    var guests = oneOnEachHost();
    guests.getLast().changeState();
    gathering.requireRightWithin(ofSeconds(2));
    guests.getLast().leave();
    gathering.requireRightWithin(ofSeconds(2));
  }

  @Test
  void aLostConnectionStaysForThirtySecondsHoweverItIsLost() {
    var guests = oneOnEachHost();
    guests.get(1).vanish(false);
    guests.get(2).vanish(true);
    guests.getLast().vanish(true);
    world.gateways.getLast().kill(true);
    world.runFor(ofSeconds(29));
    assertEquals(guests.size(), guests.getFirst().count);
    gathering.requireRightWithin(AFTER_A_CHANGE);
  }

  @Test
  void aStormStoresNoRosterAndAReturnedTabLeavesAtOnce() {
    var guests = oneOnEachHost();
    world.runFor(ofSeconds(1));
    long stored = eventsStored();
    guests.forEach(it -> it.moveTo(world.gateways.getFirst()));
    world.runFor(ofSeconds(2));
    assertEquals(stored, eventsStored());
    guests.getFirst().leave();
    gathering.requireRightWithin(ofSeconds(2));
  }

  @Test
  void aTabThatReturnsAfterItsRosterHasExpiredIsSentIt() {
    var guest = oneOnEachHost().getFirst();
    world.runFor(ofSeconds(30));
    int rosters = guest.rosters;
    guest.moveTo(world.addGateway(room.home()));
    world.runFor(AFTER_A_CHANGE);
    assertTrue(guest.rosters > rosters);
  }

  /** Rosters are renewed every 5 s, and last for 2. */
  @Test
  void itDoesNotWaitForTheNextRenewal() {
    var guest = oneOnEachHost().getFirst();
    var fresh = world.addGateway(room.home());
    world.settle().runFor(ofSeconds(30));
    long stored = eventsStored();
    world.runUntil("it is renewed", () -> eventsStored() > stored);
    world.runFor(ofMillis(3800));
    int rosters = guest.rosters;
    guest.moveTo(fresh);
    world.runFor(ofMillis(900));
    assertTrue(guest.rosters > rosters);
  }

  @Test
  void aLeaderWhoseHomeWasDownTooLongForAHandoverWritesNoHalfRoster() {
    var guests =
        world.hosts().stream()
            .filter(it -> !it.region.equals(room.home()))
            .map(it -> gathering.join(room, List.of(it)))
            .toList();
    gathering.requireRightWithin(AFTER_A_CHANGE);
    world.in(0).forEach(Machine::kill);
    world.runFor(ofSeconds(60)).in(0).forEach(Machine::start);
    assertFalse(
        world.time.run(ofSeconds(30).toNanos(), () -> guests.getFirst().count != guests.size()));
    gathering.requireRightWithin(Duration.ZERO);
  }

  @Test
  void anElectionTakesNobodyOffARoster() {
    var leader = world.leaders(Attendee.rosterOf(room).lane(world.topology)).getFirst();
    var others = world.hosts().stream().filter(it -> !it.equals(leader));
    var guests = others.map(it -> gathering.join(room, List.of(it))).toList();
    gathering.requireRightWithin(AFTER_A_CHANGE);
    leader.kill();
    guests.getFirst().changeState();
    world.time.run(ofSeconds(20).toNanos(), () -> guests.getFirst().count != guests.size());
    gathering.requireRightWithin(Duration.ZERO);

    // Nor does one whose winner has no roster to start from, since that has expired.
    leader.start();
    for (int i = 0; i < guests.size(); i++) guests.get(i).moveTo(world.gateways.get(i % 2));
    world.settle().runFor(ofSeconds(40));
    world.leaders(Attendee.rosterOf(room).lane(world.topology)).getFirst().kill();
    world.time.run(ofSeconds(20).toNanos(), () -> !gathering.areRostersRight());
    gathering.requireRightWithin(Duration.ZERO);
  }

  @Test
  void aNewcomerIsNotShownThoseWhoWentWithTheLastLeader() {
    try (var lasting = World.running(Settings.of(3), 1)) {
      var all = new Gathering(lasting);
      var leader = lasting.leaders(Attendee.rosterOf(room).lane(lasting.topology)).getFirst();
      var ghost = all.join(room, List.of(leader));
      all.requireRightWithin(AFTER_A_CHANGE);
      ghost.vanish(true);
      leader.kill();
      lasting.runFor(ofSeconds(60));
      var newcomer = all.join(room, lasting.machines);
      all.requireRightWithin(AFTER_A_CHANGE);
      assertEquals(Set.of(newcomer.user), newcomer.everSeen);
    }
  }

  @Test
  void aCutOffRegionKeepsItsRosterAndIsListedAgainOnHealing() {
    var guests = oneOnEachHost();
    var heal = world.isolate(world.in(1));
    world.runFor(ofSeconds(40));
    assertEquals(List.of(4, 7), List.of(guests.getFirst().count, guests.getLast().count));
    heal.run();
    gathering.requireRightWithin(AFTER_A_CHANGE);
  }

  @Test
  void overFiftyGetACountAndTheirStatesOnceTheyAreFiftyAgain() {
    for (int i = 0; i < 51; i++) gathering.join(room, world.hosts());
    gathering.requireRightWithin(AFTER_A_CHANGE);
    gathering.guests.forEach(Guest::changeState);
    world.runFor(ofSeconds(1));
    gathering.guests.getFirst().leave();
    gathering.requireRightWithin(AFTER_A_CHANGE);
  }

  @Test
  void withNoMembersNothingIsSentOrStored() {
    oneOnEachHost().forEach(Guest::leave);
    world.runFor(ofSeconds(3));
    var meters = gathering.meters;
    long before = eventsStored() + meters.notesTaken.sum() + meters.notesFailed.sum();
    world.runFor(ofSeconds(40));
    assertEquals(before, eventsStored() + meters.notesTaken.sum() + meters.notesFailed.sum());
    assertEquals(0, meters.members.sum());
  }

  @Test
  void aProjectThatFillsTheLeadersMemoryIsRefusedAndAnotherIsNot() {
    try (var small = new World(Settings.of(1), 1)) {
      small.heapBytes = 64 << 20;
      var all = new Gathering(small.settle());
      var greedy =
          IntStream.range(0, 400)
              .mapToObj(
                  i -> all.join(Topic.parse("lisbon/greedy/" + i).orElseThrow(), small.machines))
              .toList();
      small.runFor(ofSeconds(2));
      var refusals = greedy.stream().filter(it -> it.refusal != null).map(it -> it.refusal.code());
      assertEquals(List.of(ErrorCode.OVERLOADED), refusals.distinct().toList());
      var modest = all.join(room, small.machines);
      small.runFor(AFTER_A_CHANGE);
      assertEquals(1, modest.count);
      assertNull(modest.refusal);
    }
  }

  @Test
  void thePromiseHoldsUnderRandomFaults() {
    for (long seed = 1; seed <= 3; seed++) Gathering.run(seed);
  }
}
