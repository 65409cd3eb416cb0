package lantern.sim.relay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.peer.Service;
import lantern.replication.consensus.Retention;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Wires;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that offers a lane and cannot send it, beside others that can. */
class FailingSourceTest {
  @AutoClose private World world;
  private LaneId lane;

  private void begin(Duration retention, Duration maxHold, Integer... replicas) {
    world = World.running(Settings.of(replicas).withLanes(1).withRetention(retention, maxHold), 1);
    lane = world.runFor(ofSeconds(3)).topology.lanes().getFirst();
  }

  private void publishFor(int seconds, int bytesPerSecond) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      var draft = world.author.noise(world.topics.getFirst(), bytesPerSecond / 10);
      world.author.publish(world.in(0).getFirst(), List.of(draft), _ -> {});
      world.runFor(ofMillis(100));
    }
  }

  private void assertCatchesUp(Machine machine) {
    long position = world.leaders(lane).getFirst().logs.get(lane).committedThrough();
    world.runUntil(
        machine + " catches up", () -> machine.logs.get(lane).committedThrough() >= position);
  }

  @Test
  void aBacklogComesFromANeighbourOfAParentWhoseReadsHang() {
    begin(ofMinutes(10), ofMinutes(30), 3, 1);
    Runnable heal = world.isolate(world.in(1));
    publishFor(30, 10_000);

    world.leaders(lane).getFirst().hangReads();
    heal.run();

    assertCatchesUp(world.in(1).getFirst());
  }

  @Test
  void soDoesASnapshot() {
    begin(ofSeconds(30), ofSeconds(5), 3, 1);
    var away = world.in(1).getFirst();
    Runnable heal = world.isolate(world.in(1));
    publishFor(90, 1000);
    var leader = world.leaders(lane).getFirst();
    assertTrue(leader.logs.get(lane).firstPosition() > away.logs.get(lane).last().position());

    leader.hangReads();
    heal.run();

    assertCatchesUp(away);
  }

  /** Each attempt starts that work again, and the first is given up after 8 s. */
  @Test
  void aSnapshotWhoseOnlySourceNeedsTwelveSecondsToBeginStillComes() {
    begin(ofSeconds(30), ofSeconds(5), 1, 1);
    var home = world.in(0).getFirst();
    var away = world.in(1).getFirst();
    Runnable heal = world.isolate(world.in(1));
    publishFor(90, 1000);
    var attempts = new HashSet<Wires.End>();
    var slowUntilNanos = new long[1];
    Runnable mendReads = home.hangReads();
    world.wires.rewrite =
        (from, frame, _) -> {
          if (from.process.host == away && from.service == Service.RELAY && attempts.add(from))
            slowUntilNanos[0] = world.time.nowNanos() + ofSeconds(12).toNanos();
          return List.of(frame);
        };
    heal.run();

    world.runUntil(
        "an attempt lasts", () -> !attempts.isEmpty() && world.time.nowNanos() > slowUntilNanos[0]);
    mendReads.run();

    int made = attempts.size();
    assertCatchesUp(away);
    assertEquals(made, attempts.size(), "that attempt brought it");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReplicaLeavesANeighbourWhoseEntriesNeverFit(int failing) {
    begin(ofMinutes(10), ofMinutes(30), 3);
    var away = world.machines.getLast().kill();
    var first = world.author.noise(world.topics.getFirst(), 1000);
    world.runFor(ofSeconds(2)).publish(world.machines.getFirst(), List.of(first));
    publishFor(30, 10_000);

    String lost = new String(first.data(), 500, 32, ISO_8859_1);
    world.wires.rewrite =
        (from, frame, _) ->
            from.process.host.number == failing && new String(frame, ISO_8859_1).contains(lost)
                ? List.of()
                : List.of(frame);
    away.start();

    assertCatchesUp(away);
  }

  /** The judge fails the test if a piece comes twice. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void piecesThatAreOnTheirWayWhenASnapshotBeginsAreNotAskedForAgain(int seed) {
    var policy = new Retention.Policy(ofSeconds(2), ofSeconds(2));
    world = World.running(new Settings(List.of(1, 1), 1, policy, true, true, false), seed);
    lane = world.topology.lanes().getFirst();
    var home = world.in(0).getFirst();
    var away = world.in(1).getFirst();
    world.wires.path(home, away).loss = 0.1;
    Runnable mendReads = home.hangReads();
    for (int step = 0; step < 1000; step++) {
      // The first hole is on disk by the time that it is asked for, so the rest pile up behind it.
      if (step == 20 || step == 260) cutBriefly();
      // The home reads that entry once, to learn that the hold is over.
      if (step == 260) mendReads.run();
      if (step == 263) home.hangReads();
      if (home.logs.get(lane).firstPosition() > away.logs.get(lane).last().position() + 1) {
        mendReads.run();
        world.wires.path(home, away).loss = 0;
      }
      var draft = world.author.noise(world.topics.getFirst(), 4000);
      world.author.publish(home, List.of(draft), _ -> {});
      world.runFor(ofMillis(50));
    }

    assertCatchesUp(away);
    assertTrue(world.counts.containsKey("lanes copied whole, past trimmed entries"));
  }

  private void cutBriefly() {
    world.time.after(ofMillis(700).toNanos(), world.cutOneWay(world.in(0), world.in(1)));
  }
}
