package lantern.sim.relay;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import lantern.replication.relay.Inspection;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.Watcher;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** What has reached a region does not cross again, whoever pulls next. */
class HandoffTest {
  /** Its link drops all but the small last piece of each entry, so it can store nothing. */
  @Test
  void aPullerThatResignsPassesOnThePiecesBehindAHole() {
    var feeds = new Feeds(Settings.of(1, 2).withLanes(1)).load(30_000);
    var puller = pullerOf(feeds);
    feeds.world.wires.path(feeds.world.in(LISBON).getFirst(), puller).carriedBytes = 600;
    feeds.run(1);

    drain(puller);

    assertFedOnce(feeds.run(10), puller);
  }

  @Test
  void soDoesOneWhoseDiskHasStopped() {
    var usual = Settings.of(1, 3);
    var feeds = new Feeds(new Settings(usual.replicas(), 1, usual.retention(), true, true, false));
    var puller = pullerOf(feeds.load(40_000));

    puller.hangDisk();

    assertFedOnce(feeds.run(10), puller);
  }

  /** Parents hand over too, so a resigning puller soon knows of nobody who could fill its holes. */
  @Test
  void pullersOfEveryRegionHandOverBehindAFullEgress() {
    var feeds = new Feeds(Settings.of(3, 3, 3).withLanes(3));
    var world = feeds.world;
    feeds.loadLanes(LISBON, 300_000, 1, 2, 3);
    var egress = SharedCap.capEgress(world, world.in(LISBON), 280_000);
    for (int index = 0; index < 3; index++) {
      int place = index;
      var leavers = List.of(0, 1, 2).stream().map(it -> world.in(it).get(place)).toList();
      leavers.forEach(HandoffTest::drain);
      feeds.run(4);
      leavers.forEach(machine -> machine.kill().start());
      feeds.run(3);
    }

    egress.lift();
    assertBelow(1000, feeds.run(10).worstLagMillis(world.machines, 1));
  }

  /** It is given up on that word after 120 ms, and what was on its way then comes twice. */
  @Test
  void aParentThatANeighbourHasLostHasFallenSilent() {
    var feeds = new Feeds(Settings.of(3, 1).withLanes(1)).load(40_000);
    var world = feeds.world;
    var child = world.in(VIRGINIA).getFirst();
    var parent = parentOf(feeds, child);
    world.cutOneWay(List.of(parent), List.of(successorOf(feeds)));
    world.runFor(Duration.ofMillis(900));

    world.wires.path(parent, child).extraNanos = Duration.ofMillis(260).toNanos();

    assertBelow(1000, feeds.run(5).worstLagMillis(List.of(child), 1));
    assertTrue(world.relayJudge.secondCopies() > 0);
  }

  /** The puller that sent it had not heard the parent for a while, and may have given it up. */
  @Test
  void anOrderThatCrossesAParentsWakingIsRefused() {
    var calm = withParentLeaving();
    var arrivesAfter = untilSuccessorIsOrdered(calm).plusMillis(200);
    var acceptsAfter = calm.world.runUntil("it accepts", () -> successorHasChild(calm));
    assertBelow(200 + 370, acceptsAfter.toMillis());
    var feeds = withParentLeaving();
    var successor = successorOf(feeds).process;

    // It wakes 260 ms before the order arrives.
    feeds.world.runFor(arrivesAfter.minusMillis(340 + 260));
    successor.pause();
    feeds.world.runFor(Duration.ofMillis(340));
    successor.resume();

    // A refusal costs a round trip of 400 ms.
    long untilCalmNanos = Duration.ofMillis(260 + 370).toNanos();
    assertFalse(feeds.world.time.run(untilCalmNanos, () -> successorHasChild(feeds)));
    assertBelow(1000, feeds.run(3).worstLagMillis(feeds.world.in(1), 1));
  }

  private static Duration untilSuccessorIsOrdered(Feeds feeds) {
    var ordered = new HashSet<Machine>();
    feeds.world.watchers.add(
        new Watcher() {
          @Override
          public void sent(Machine from, Machine to, byte[] datagram) {
            if (Inspection.hasOrderToSend(datagram)) ordered.add(to);
          }
        });
    return feeds.world.runUntil("an order leaves", () -> ordered.contains(successorOf(feeds)));
  }

  private static Feeds withParentLeaving() {
    var feeds = new Feeds(Settings.of(3, 1).withLanes(1), LISBON, SYDNEY);
    drain(parentOf(feeds, feeds.world.in(1).getFirst()));
    return feeds;
  }

  private static Machine successorOf(Feeds feeds) {
    var topology = feeds.world.topology;
    var lane = topology.lanes(feeds.home).getFirst();
    return feeds.world.machine(topology.preferenceOrder(feeds.home, lane).get(1));
  }

  private static boolean successorHasChild(Feeds feeds) {
    var lane = feeds.world.topology.lanes(feeds.home).getFirst();
    return !Inspection.children(RelayJudge.relay(successorOf(feeds)), lane).isEmpty();
  }

  /** Otherwise the others give up on it, and fetch across the link what it holds. */
  @Test
  void readersThatHaveGoneDoNotKeepAReplicaFromServingItsNeighbours() {
    var retention = Settings.of(1).retention();
    try (var world =
        World.running(new Settings(List.of(1, 1, 1, 2), 8, retention, true, true, false), 1)) {
      var server = world.in(3).getFirst();
      var reader = world.in(3).getLast().kill();
      world.runFor(Duration.ofSeconds(15));
      Runnable mend = server.hangReads();
      reader.start();
      world.runFor(Duration.ofSeconds(1));
      reader.wipe().start();
      world.runFor(Duration.ofSeconds(1));

      mend.run();

      var logs = reader.logs.values();
      var took =
          world.runUntil(
              "it is served", () -> logs.stream().allMatch(it -> it.committedThrough() > 0));
      assertBelow(3000, took.toMillis());
    }
  }

  private static Machine parentOf(Feeds feeds, Machine child) {
    var lane = feeds.world.topology.lanes(feeds.home).getFirst();
    return feeds.world.machine(Inspection.parent(RelayJudge.relay(child), lane));
  }

  private static Machine pullerOf(Feeds feeds) {
    return feeds.world.in(VIRGINIA).stream()
        .filter(it -> !it.process.report().relay().feeds().isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private static void drain(Machine machine) {
    var process = machine.process;
    process.input(() -> process.replica.drain(process.nowNanos()));
  }

  private static void assertFedOnce(Feeds feeds, Machine former) {
    var others = feeds.world.in(VIRGINIA).stream().filter(it -> !it.equals(former)).toList();
    assertBelow(1000, feeds.worstLagMillis(others, 2));
    assertEquals(0, feeds.world.relayJudge.secondCopies());
  }
}
