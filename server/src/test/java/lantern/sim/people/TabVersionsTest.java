package lantern.sim.people;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.topic.Topic;
import lantern.edge.presence.Attendee;
import lantern.sim.Gathering;
import lantern.sim.Guest;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A tab's leave and its expiry hold across its connections, and across the room's leaders. */
class TabVersionsTest {
  @AutoClose private World world;
  private Gathering gathering;
  private Topic room;

  /** On a gateway that nothing happens to. */
  private Guest ana;

  @Test
  void aLeaveNeedsNoJoinOnTheNewConnection() {
    open(Settings.of(3));
    Guest bob = join(leader());
    bob.leaveThrough(follower());
    gathering.requireRightWithin(ofSeconds(2));
  }

  @Test
  void aLeaveOutlastsTheLeaderThatStoredIt() {
    open(Settings.of(3));
    Guest bob = join(follower());
    bob.leaveThrough(leader());
    world.runFor(ofSeconds(3));
    leader().kill();
    anaCounts(1, ofSeconds(30));
  }

  @Test
  void aLeaveOutlastsALeaderThatHadYetToStoreIt() {
    open(Settings.of(5));
    Guest bob = join(world.gateways.getFirst());
    leader().kill();
    world.runFor(ofSeconds(3));
    bob.leave();
    world.runFor(ofSeconds(1));
    leader().kill();
    gathering.requireRightWithin(ofSeconds(20));
  }

  @Test
  void aConnectionThatIsInUseOutlastsALeaveOfItsTab() {
    open(Settings.of(3));
    Guest bob = join(leader());
    bob.leaveOnASecondConnection(follower());
    world.runFor(ofMillis(600));
    assertEquals(1, ana.count);
    gathering.requireRightWithin(ofSeconds(4));
  }

  @Test
  void latePacketsOfAnAbandonedConnectionBringNoTabBack() {
    open(Settings.of(3));
    Guest bob = join(leader());
    var arrive = bob.abandonFor(follower());
    world.runFor(ofSeconds(2));
    bob.leave();
    world.runFor(ofSeconds(5));

    arrive.run();

    anaCounts(1, ofSeconds(10));
  }

  @Test
  void notEvenIfTheyHoldItsFirstJoin() {
    open(Settings.of(3));
    Guest bob = join(follower());
    var late = List.of(bob.abandonBeforeJoining(leader()), bob.abandonBeforeJoining(follower()));
    world.runFor(ofSeconds(2));
    bob.disconnect();
    world.runFor(ofSeconds(3));
    bob.leave();
    world.runFor(ofSeconds(5));

    for (var arrive : late) {
      arrive.run();
      anaCounts(1, ofSeconds(10));
    }
  }

  @Test
  void norDoesALateFirstJoinTakeItsStateBack() {
    open(Settings.of(3));
    Guest bob = join(follower());
    var late = List.of(bob.abandonBeforeJoining(leader()), bob.abandonBeforeJoining(follower()));
    world.runFor(ofSeconds(2));
    bob.disconnect();
    bob.changeState();
    world.runFor(ofSeconds(3));

    for (var arrive : late) {
      arrive.run();
      world.runFor(ofSeconds(2));
      assertEquals(1, ana.states.get(bob.user));
    }
  }

  @Test
  void norDoTheyTakeItsStateBack() {
    open(Settings.of(3));
    var host = follower();
    Guest bob = join(host);
    var arrive = bob.abandonFor(host);
    bob.changeState();
    gathering.requireRightWithin(ofSeconds(5));

    arrive.run();

    world.runFor(ofSeconds(3));
    assertEquals(2, ana.states.get(bob.user));
  }

  @Test
  void aLargeRoomCountsThoseOnceWhoseSenderANewLeaderHearsLate() {
    open(Settings.of(3));
    var gateway = world.addGateway(room.home());
    for (int i = 0; i < 60; i++) gathering.join(room, List.of(gateway));
    gathering.requireRightWithin(ofSeconds(10));
    var heal = world.cut(List.of(gateway), world.machines);
    leader().kill();
    anaCounts(61, ofSeconds(8));
    heal.run();
    anaCounts(61, ofSeconds(30));
  }

  @Test
  void visitorsAreNotTakenForThoseWhomANewLeaderHasYetToHear() {
    open(Settings.of(3));
    var gateway = world.addGateway(room.home());
    for (int i = 0; i < 60; i++) gathering.join(room, List.of(gateway));
    gathering.requireRightWithin(ofSeconds(10));
    world.cut(List.of(gateway), world.machines);
    leader().kill();
    world.runFor(ofSeconds(9));

    var visitors = Stream.generate(() -> gathering.join(room, List.of(leader()))).limit(5).toList();
    world.runFor(ofSeconds(4));
    anaCounts(66, ofSeconds(1));
    visitors.forEach(Guest::leave);
    world.runFor(ofSeconds(4));
    anaCounts(61, ofSeconds(1));
  }

  @Test
  void anElectionLengthensNoStayInALargeRoom() {
    open(Settings.of(3));
    for (int i = 0; i < 55; i++) gathering.join(room, List.of(world.gateways.getFirst()));
    loseSixtyAndThenTheLeader();
    anaCounts(57, ofSeconds(9)); // The leader's own member may yet return.
  }

  @Test
  void aRoomThatIsThenSmallNamesItsMembers() {
    open(Settings.of(3));
    loseSixtyAndThenTheLeader();
    assertEquals(Set.of(ana.user), ana.states.keySet());
  }

  /** Returns 40 s after the sixty have gone. */
  private void loseSixtyAndThenTheLeader() {
    var gateway = world.addGateway(room.home());
    var gone = Stream.generate(() -> gathering.join(room, List.of(gateway))).limit(60).toList();
    Guest bob = join(leader());
    gone.forEach(it -> it.vanish(true));
    gateway.kill(true);
    world.runFor(ofSeconds(22));
    bob.vanish(true);
    leader().kill();
    world.runFor(ofSeconds(18));
  }

  @Test
  void aNewLeaderIsToldOfMembersWhoChangeNothing() {
    open(Settings.of(3));
    for (int i = 0; i < 60; i++) gathering.join(room, List.of(follower()));
    gathering.requireRightWithin(ofSeconds(10));
    leader().kill();
    world.runFor(ofSeconds(50));
    var newcomer = gathering.join(room, world.gateways);
    world.runUntil("its first roster", () -> newcomer.count > 0);
    assertEquals(62, newcomer.count);
  }

  @Test
  void aLargeRoomCountsAConnectionThatOutlastsALeaveOfItsTab() {
    open(Settings.of(3));
    for (int i = 0; i < 60; i++) gathering.join(room, List.of(follower()));
    Guest bob = join(leader());
    for (Host host : List.of(follower(), leader())) {
      bob.leaveOnASecondConnection(host);
      world.runFor(ofSeconds(5));
      anaCounts(62, ofSeconds(5));
    }
  }

  @Test
  void aLargeRoomThatEmptiesDuringAnElectionCountsNobodyWhoLeft() {
    open(Settings.of(3));
    for (int i = 0; i < 200; i++) gathering.join(room, world.gateways);
    gathering.requireRightWithin(ofSeconds(10));
    leader().kill();
    gathering.guests.stream().skip(1).forEach(Guest::leave);
    gathering.requireRightWithin(ofSeconds(20));
  }

  @Test
  void anElectionDoesNotLengthenAStay() {
    open(Settings.of(3));
    var gateway = world.addGateway(room.home());
    join(gateway).vanish(true);
    gateway.kill(true);
    anaCounts(2, ofSeconds(20));
    leader().kill();
    anaCounts(2, ofSeconds(9));
    gathering.requireRightWithin(ofSeconds(11));
  }

  @Test
  void theMembersOfAnOnlyReplicaStayThroughItsRestart() {
    open(Settings.of(1));
    var only = killLeaderWithAMember();
    anaCounts(2, ofSeconds(3));
    only.start();
    anaCounts(2, ofSeconds(25));
    gathering.requireRightWithin(ofSeconds(10));
  }

  @Test
  void theirTimeRunsWhileItIsDown() {
    open(Settings.of(1));
    var only = killLeaderWithAMember();
    world.runFor(ofSeconds(60));
    only.start();
    gathering.requireRightWithin(ofSeconds(20));
  }

  @Test
  void soTheyDoInARoomThatHasBeenQuietForLongerThanRetention() {
    requireAStayWithRetention(ofSeconds(20));
  }

  @Test
  void soTheyDoHoweverShortTheRetention() {
    requireAStayWithRetention(ofSeconds(4));
  }

  @Test
  void evenWithTheShortestThatIsAllowed() {
    requireAStayWithRetention(ofSeconds(1));
  }

  /** Its port calls it lost after 7 s, so the leader has heard of that. */
  @Test
  void aSilentMemberGoesInTimeThoughItsGatewayDies() {
    open(Settings.of(3));
    var gateway = world.addGateway(room.home());
    world.settle();
    Guest bob = join(gateway);
    bob.changeState();
    world.runFor(Duration.ofMillis(100));
    bob.vanish(true);
    world.runFor(Duration.ofMillis(9700));

    gateway.kill(false);

    world.runFor(Duration.ofMillis(30_300));
    assertEquals(1, ana.count);
  }

  @Test
  void alsoIfTheLeaderThenDies() {
    assertASilentMemberGoesThoughTheLeaderDiesToo(5400);
  }

  @Test
  @KnownBug("silent-member-outstays-its-gateway")
  void evenIfItsGatewayDiedJustBeforeItWouldHaveSaidSo() {
    assertASilentMemberGoesThoughTheLeaderDiesToo(7500);
  }

  private void assertASilentMemberGoesThoughTheLeaderDiesToo(int gatewayDiesMillis) {
    for (int leaderDiesMillis = 14_000; leaderDiesMillis < 19_000; leaderDiesMillis += 700) {
      open(Settings.of(3));
      try (var _ = world) {
        var gateway = world.addGateway(room.home());
        world.settle();
        Guest other = join(gateway);
        Guest bob = join(gateway);
        bob.changeState();
        world.runFor(Duration.ofMillis(100));
        bob.vanish(true);
        world.runFor(Duration.ofMillis(gatewayDiesMillis - 400));
        // The gateway's last note is then as late as it can be.
        other.leave();
        world.runFor(Duration.ofMillis(400));
        gateway.kill(false);
        world.runFor(Duration.ofMillis(leaderDiesMillis - gatewayDiesMillis));

        leader().kill();

        world.runFor(Duration.ofMillis(40_000 - leaderDiesMillis));
        assertEquals(1, ana.count, "the leader died after " + leaderDiesMillis + " ms");
      }
    }
  }

  @Test
  void aLargeRoomGoesOnCountingThoseOfALeaderThatDies() {
    open(Settings.of(3));
    for (int i = 0; i < 60; i++) gathering.join(room, List.of(follower()));
    killLeaderWithAMember();
    anaCounts(62, ofSeconds(28));
    gathering.requireRightWithin(ofSeconds(10));
  }

  @Test
  void nobodyIsInheritedFromALeaderThatDiedLongAgo() {
    open(Settings.of(5));
    room = world.topics.stream().filter(it -> !it.equals(room)).findFirst().orElseThrow();
    killLeaderWithAMember();
    world.runFor(ofSeconds(40));
    leader().kill();
    Guest newcomer = join(world.gateways.getFirst());
    assertEquals(Set.of(newcomer.user), newcomer.everSeen);
  }

  @Test
  void anElectionPutsNobodyOutOfAFullProject() {
    world = new World(Settings.of(3).withLanes(1), 1);
    world.heapBytes = 64 << 20;
    room = world.topics.getFirst();
    var hosts = List.of(world.addGateway(room.home()));
    gathering = new Gathering(world.settle());
    for (int i = 0; i < 400; i++) {
      gathering.join(Topic.parse(room.home() + "/greedy/" + i).orElseThrow(), hosts);
    }
    world.runFor(ofSeconds(10));
    gathering.guests.stream().filter(it -> it.count == 0).forEach(Guest::leave);
    var members = gathering.guests.stream().filter(it -> it.count == 1).toList();
    // Another project's members lower its share to less than it has.
    var gateway = world.addGateway(room.home());
    for (int i = 0; i < 5; i++) join(gateway);
    members.forEach(it -> it.refusal = null);

    hosts.getFirst().running().pause();
    leader().kill();
    world.runFor(ofSeconds(4));
    hosts.getFirst().running().resume();
    world.runFor(ofSeconds(15));
    members.forEach(it -> assertNull(it.refusal));
  }

  private void requireAStayWithRetention(Duration retention) {
    open(Settings.of(3).withRetention(retention, ofMinutes(30)));
    Guest bob = join(leader());
    world.runFor(ofSeconds(70));
    bob.vanish(true);
    leader().kill();
    anaCounts(2, ofSeconds(28));
  }

  private Machine killLeaderWithAMember() {
    join(leader()).vanish(true);
    return leader().kill();
  }

  private void open(Settings settings) {
    world = new World(settings.withLanes(1), 1);
    room = world.topics.getFirst();
    var gateway = world.addGateway(room.home());
    gathering = new Gathering(world.settle());
    ana = join(gateway);
  }

  private Guest join(Host host) {
    Guest guest = gathering.join(room, List.of(host));
    gathering.requireRightWithin(ofSeconds(10));
    return guest;
  }

  private Machine leader() {
    return world.leaders(Attendee.rosterOf(room).lane(world.topology)).getFirst();
  }

  private Machine follower() {
    return world.machines.stream()
        .filter(it -> it.isUp() && !it.equals(leader()))
        .findFirst()
        .orElseThrow();
  }

  private void anaCounts(int count, Duration time) {
    for (long millis = 0; millis < time.toMillis(); millis += 50) {
      world.runFor(ofMillis(50));
      assertEquals(count, ana.count, "after " + millis + " ms");
    }
  }
}
