package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Predicate;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

class CommitTest {
  @Test
  void followersOfALargeRegionHearOfACommitBeforeTheNextBatch() {
    var world = World.running(Settings.of(30).withLanes(1), 1);
    var lane = world.topology.lanes().getFirst();
    var leader = world.leaders(lane).getFirst();
    world.author.start(ofMillis(2).toNanos());
    world.runFor(ofMillis(200));

    for (int batch = 0; batch < 10; batch++) {
      var log = leader.process.lane(lane).log();
      long next = log.committedThrough() + 1;
      world.time.run(ofSeconds(1).toNanos(), () -> log.committedThrough() >= next);
      world.runFor(ofMillis(4));

      for (var machine : world.machines) {
        assertTrue(machine.process.lane(lane).log().committedThrough() >= next);
      }
    }
  }

  /** The third leader's first append to it names a position after the one that differs. */
  @Test
  void aDeposedLeaderCommitsNoneOfItsOwnTailUnderALaterLeader() {
    var world = World.running(Settings.of(5).withLanes(1), 1);
    var topic = world.topics.getFirst();
    var lane = topic.lane(world.topology);
    var first = world.leaders(lane).getFirst();
    var others = world.machines.stream().filter(it -> it != first).toList();

    Runnable heal = world.isolate(List.of(first));
    world.author.publish(first, List.of(world.author.draft(topic)), _ -> {});
    world.requireProgress(others);
    var second = others.stream().filter(world.leaders(lane)::contains).findFirst().orElseThrow();
    // What the second has sent to the first must never arrive: that would mend the tail.
    world.isolate(List.of(second));
    world.requireProgress(others.stream().filter(it -> it != second).toList());
    heal.run();

    world.requireProgress(world.machines.stream().filter(it -> it != second).toList());
  }

  @Test
  void aFollowerFollowsANewLeaderThatHasYetToHearOfTheLastCommit() {
    var world = World.running(Settings.of(5).withLanes(1), 1);
    var topic = world.topics.getFirst();
    var lane = topic.lane(world.topology);
    var leader = world.leaders(lane).getFirst();
    var followers = world.machines.stream().filter(it -> it != leader).toList();
    var ahead = followers.getLast();
    var behind = followers.subList(0, 3);
    long next = leader.logs.get(lane).last().position() + 1;
    Predicate<Machine> hasHeard = it -> it.logs.get(lane).committedThrough() >= next;

    world.author.publish(leader, List.of(world.author.draft(topic)), _ -> {});
    world.time.run(
        ofSeconds(1).toNanos(),
        () -> behind.stream().allMatch(it -> it.logs.get(lane).last().position() >= next));
    world.cutOneWay(List.of(leader), behind);
    world.runUntil("one follower hears of the commit", () -> hasHeard.test(ahead));
    assertTrue(behind.stream().noneMatch(hasHeard));
    ahead.process.pause();
    leader.kill();
    world.runUntil("the three elect a leader", () -> !world.leaders(lane).isEmpty());
    var heir = world.leaders(lane).getFirst();
    ahead.process.resume();
    world.runFor(ofSeconds(1));

    assertEquals(heir.id, world.group(ahead, lane).leader());
    world.requireProgress(followers);
  }
}
