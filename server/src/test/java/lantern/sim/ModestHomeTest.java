package lantern.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import lantern.KnownBug;
import lantern.base.admission.Door;
import lantern.base.admission.Draft;
import lantern.base.admission.InFlight;
import lantern.base.admission.Outcome;
import lantern.replication.consensus.GroupReport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A home whose own network or disks are slow, but quick enough for what it is offered. */
class ModestHomeTest {
  @AutoClose private World world;

  @Test
  @KnownBug("one-large-array-deposes-leaders")
  void theLargestRequestIsStoredWithNoElectionAtAHundredMegabits() {
    begin(5);
    for (var host : world.machines) {
      var others = world.machines.stream().filter(other -> !other.equals(host)).toList();
      Bottleneck.cap(world, List.of(host), others, 12_500_000);
    }
    long elections = elections();

    var outcomes = world.publish(world.machines.getFirst(), fourMegabytes());

    assertEquals(elections, elections(), "elections");
    assertInstanceOf(Outcome.Stored.class, outcomes.getFirst());
  }

  @Test
  @KnownBug("slow-disks-elect-nobody")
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
  @KnownBug("door-delays-the-503")
  void aLargeRequestThatCannotCommitDelaysNoRefusal() {
    begin(3);
    var topic = world.topics.getFirst();
    var leader = world.leaders(topic.lane(world.topology)).getFirst();
    var door =
        new Door(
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

  private void begin(int replicas) {
    world = World.running(Settings.of(replicas).withLanes(8), 1).runFor(ofSeconds(5));
  }

  private void runWith(Door door, Duration time) {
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
        .flatMap(machine -> machine.process.report().groups().stream())
        .mapToLong(GroupReport::elections)
        .sum();
  }
}
