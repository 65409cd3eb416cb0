package lantern.sim.people;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import lantern.base.topic.Topic;
import lantern.edge.presence.Attendee;
import lantern.sim.Gathering;
import lantern.sim.Guest;
import lantern.sim.Host;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What docs/guides/presence.md promises of rosters during a fault, and not only after it. */
class RosterPromisesTest {
  private static final Duration AFTER_A_CHANGE = ofSeconds(10);

  @AutoClose private World world;
  private Gathering gathering;
  private Topic room;

  @Test
  void aTabThatLeavesIsUnlistedThoughItsFormerProcessHasJustDied() {
    open(new World(Settings.of(1), 1));
    var replica = world.machines.getFirst();
    var gateway = world.addGateway(room.home());
    Guest ana = join(replica);
    Guest bob = join(gateway);
    gathering.requireRightWithin(AFTER_A_CHANGE);

    gateway.kill(true);
    bob.moveTo(replica);
    world.runFor(ofSeconds(2));
    bob.leave();
    world.runFor(AFTER_A_CHANGE);
    assertEquals(Set.of(ana.user), ana.states.keySet());
  }

  @Test
  void tabsThatReturnTwiceChangeNothing() {
    open(new World(Settings.of(3), 1));
    Guest staying = join(world.machines.getFirst());
    var moving = IntStream.range(0, 39).mapToObj(_ -> join(world.machines.getFirst())).toList();
    gathering.requireRightWithin(AFTER_A_CHANGE);

    for (var next : world.machines.subList(1, 3)) {
      moving.forEach(guest -> guest.moveTo(next));
      throughout(ofSeconds(8), () -> assertEquals(40, staying.count));
    }
  }

  @Test
  void everyRosterIncludesItsMemberWhenALongCutHeals() {
    open(new World(Settings.of(1, 1), 1));
    Guest ana = join(world.in(1).getFirst());
    gathering.requireRightWithin(AFTER_A_CHANGE);

    // The roster races the member's next note, so the cuts end at different moments between notes.
    for (int millis = 40_000; millis < 42_000; millis += 400) {
      var heal = world.isolate(world.in(1));
      world.runFor(ofMillis(millis));
      heal.run();
      throughout(AFTER_A_CHANGE, () -> assertEquals(Set.of(ana.user), ana.states.keySet()));
    }
  }

  @Test
  void theMembersOfALeaderThatDiesStayForThirtySeconds() {
    open(new World(Settings.of(3), 1));
    var leader = world.leaders(Attendee.rosterOf(room).lane(world.topology)).getFirst();
    Guest ana = join(leader);
    Guest bob = join(world.machines.stream().filter(it -> !it.equals(leader)).findFirst().get());
    gathering.requireRightWithin(AFTER_A_CHANGE);

    leader.kill();
    throughout(ofSeconds(25), () -> assertEquals(Set.of(ana.user, bob.user), bob.states.keySet()));
  }

  /** Each leader hands on at least one step of 5 s less than it inherited. */
  @Test
  void aMemberWhoHasGoneIsUnlistedThoughTheLeaderChangesEveryTenSeconds() {
    open(new World(Settings.of(3).withLanes(1), 1));
    var lane = Attendee.rosterOf(room).lane(world.topology);
    var doomed = world.addGateway(room.home());
    Guest ana = join(world.addGateway(room.home()));
    join(doomed);
    gathering.requireRightWithin(AFTER_A_CHANGE);

    doomed.kill(true);
    for (int election = 0; election < 6; election++) {
      var leader = world.leaders(lane).getFirst().kill();
      world.runFor(ofSeconds(2));
      leader.start();
      world.runFor(ofSeconds(8));
    }
    assertEquals(Set.of(ana.user), ana.states.keySet());
  }

  @Test
  void aLeaveShowsWhileNewcomersKeepTryingARoomOfAFullProject() {
    var small = new World(Settings.of(1).withLanes(1), 1);
    small.heapBytes = 64 << 20;
    open(small);
    Guest ana = join(world.machines.getFirst());
    Guest bob = join(world.machines.getFirst());
    gathering.requireRightWithin(AFTER_A_CHANGE);
    // Each who is refused tries again every 300 ms, and they are spread over that time.
    var full = Topic.parse(room.home() + "/greedy/room").orElseThrow();
    for (int i = 0; i < 400; i++)
      gathering.join(Topic.parse(full.name() + i).orElseThrow(), world.machines);
    world.runFor(ofSeconds(2));
    for (int i = 0; i < 30; i++) {
      gathering.join(full, world.machines);
      world.runFor(ofMillis(10));
    }
    world.runFor(ofSeconds(2));
    assertTrue(gathering.guests.getLast().refusal != null, "the project is full");

    bob.leave();
    world.runFor(AFTER_A_CHANGE);
    assertEquals(Set.of(ana.user), ana.states.keySet());
  }

  private void open(World fresh) {
    world = fresh;
    gathering = new Gathering(world.settle());
    room = world.topics.getFirst();
  }

  private Guest join(Host host) {
    return gathering.join(room, List.of(host));
  }

  private void throughout(Duration time, Runnable check) {
    for (long millis = 0; millis < time.toMillis(); millis += 10) {
      world.runFor(ofMillis(10));
      check.run();
    }
  }
}
