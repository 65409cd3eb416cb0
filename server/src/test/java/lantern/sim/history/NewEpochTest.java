package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import lantern.base.peer.Service;
import lantern.sim.Auditor;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.Viewer;
import lantern.sim.Wires;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** After a home has lost history, every replica of every region must leave the lost branch. */
class NewEpochTest {
  private static final int CONSENSUS_CHANNEL = 2;
  private static final int HISTORY_MESSAGE = 9;
  private static final Settings TWO_THAT_TRIM =
      Settings.of(2).withLanes(1).withRetention(ofSeconds(2), ofMinutes(30));

  @Test
  void thoughBothBranchesHaveTheSameStart() {
    loseHome(ofMinutes(10), Machine::restore, false);
  }

  @Test
  void thoughTheNewOneMustBeCopiedFromItsHeads() {
    loseHome(ofSeconds(2), Machine::restore, false);
  }

  @Test
  void thoughTheNewOneIsShorterAndComesOnlyByADetour() {
    loseHome(ofMinutes(10), (machine, _) -> machine.wipe(), true);
  }

  @Test
  void thoughTheLostBranchIsLongerAndItsHolderIsNeededForAMajority() {
    try (var world = World.running(Settings.of(2).withLanes(1), 1)) {
      var holder = world.machines.getLast();
      world.runFor(ofSeconds(20));
      var longer = holder.snapshot();
      world.judge.excuseLoss(holder.region);
      world.machines.forEach(Machine::wipe);
      world.settle().machines.forEach(Machine::cutPower);

      holder.restore(longer);

      Auditor.readEverything(world.settle());
    }
  }

  /** A restart forgets the last few commits, so one of these lengths makes the ends meet. */
  @Test
  void thoughTheLostBranchEndsAtTheEntryThatTheLeaderCannotCommit() {
    withAndWithoutLineages(NewEpochTest::endAtTheEntryThatTheLeaderCannotCommit);
  }

  private static void endAtTheEntryThatTheLeaderCannotCommit(Wires.Rewrite release) {
    var usual = Settings.of(2);
    var littleMemory = new Settings(usual.replicas(), 1, usual.retention(), true, true, false);
    for (int shorterBy = 0; shorterBy < 6; shorterBy++) {
      try (var world = World.running(littleMemory, 1)) {
        world.wires.rewrite = release;
        var lane = world.topology.lanes().getFirst();
        var survivor = world.machines.getFirst();
        var holder = world.machines.getLast();
        world.runFor(ofSeconds(10));
        var lost = holder.snapshot();
        long length = holder.logs.get(lane).committedThrough() - shorterBy;
        world.judge.excuseLoss(holder.region);
        world.machines.forEach(Machine::wipe);
        world.settle();
        world.runUntil("it is as long", () -> survivor.logs.get(lane).syncedThrough() >= length);
        world.machines.forEach(Machine::cutPower);

        holder.restore(lost);

        Auditor.readEverything(world.settle());
      }
    }
  }

  @Test
  void aRegionThatCopiesTheLaneAgainShowsNoneOfItsDeadEpochs() {
    try (var world = World.running(Settings.of(1, 3).withLanes(1), 1)) {
      var viewers = viewersOnEach(world, world.in(1));
      world.author.fields = 600;
      world.author.start(ofMillis(50).toNanos());

      restoreHome(world);
      restoreHome(world);

      for (var viewer : viewers) assertEquals(2, viewer.resets.size());
    }
  }

  @Test
  void norDoesOneThatStartsOnEmptyDisks() {
    try (var world = World.running(Settings.of(1, 2).withLanes(1), 1)) {
      world.author.fields = 600;
      world.author.start(ofMillis(50).toNanos());
      restoreHome(world);
      var viewers = viewersOnEach(world, world.in(1));
      world.runFor(ofSeconds(2));

      world.judge.excuseLoss(world.machines.getLast().region);
      world.in(1).forEach(Machine::wipe);
      SharedCap.cap(world, world.in(0), world.in(1), 200_000);
      // With no cursor of the present epoch, these would be shown a dead one.
      var newcomers = viewersOnEach(world, world.in(1));
      world.author.stop();
      world.settle();

      for (var viewer : viewers) assertEquals(List.of(), viewer.resets);
      for (var viewer : newcomers) assertEquals(List.of(), viewer.resets);
    }
  }

  /** The two branches share the snapshot's first entry, and a neighbour holds the lost one. */
  @Test
  void aSnapshotIsNotFinishedFromTheLostBranch() {
    try (var world = World.running(Settings.of(1, 2).withLanes(1), 1)) {
      var home = world.machines.getFirst();
      var lane = world.topology.lanes().getFirst();
      var backup = world.runFor(ofSeconds(5)).machines.getFirst().snapshot();
      world.runFor(ofSeconds(5)).judge.excuseLoss(home.region);
      home.restore(backup).start();
      var logs = world.in(1).stream().map(machine -> machine.logs.get(lane)).toList();
      assertTrue(
          world.time.run(
              ofSeconds(10).toNanos(),
              () -> logs.stream().anyMatch(it -> it.last().position() == 1)));
      var copying = logs.stream().filter(it -> it.last().position() == 1).findFirst().orElseThrow();

      Runnable mend = world.isolate(List.of(home));
      world.runFor(ofSeconds(10));

      assertEquals(1, copying.last().position());
      mend.run();
      Auditor.readEverything(world.settle());
    }
  }

  /** Or each neighbour in turn would take the lane over, and fetch the snapshot again. */
  @Test
  void aNeighboursLongerLostBranchDoesNotMakeThePullerLookBehind() {
    try (var world = World.running(Settings.of(1, 3).withLanes(1), 1)) {
      var home = world.machines.getFirst();
      var lane = world.topology.lanes().getFirst();
      world.author.fields = 600;
      world.author.start(ofMillis(50).toNanos());
      var backup = world.runFor(ofSeconds(10)).machines.getFirst().snapshot();
      world.runFor(ofSeconds(10)).author.stop();
      var pullers = new HashSet<Machine>();
      world.judge.excuseLoss(home.region);
      SharedCap.cap(world, world.in(0), world.in(1), 100_000);

      home.restore(backup).start();

      world.runUntil(
          "all hold the new history",
          () -> {
            for (var machine : world.in(1)) {
              if (!machine.process.report().relay().feeds().isEmpty()) pullers.add(machine);
            }
            var epochs = world.machines.stream().map(it -> it.logs.get(lane).last().epoch());
            return epochs.distinct().count() == 1 && world.isWell(home);
          });
      assertEquals(1, pullers.size());
    }
  }

  /** In some rounds its mark ends a segment, and the home has room to load only one at a time. */
  @Test
  void aRegionThatIsBehindInTheOldEpochGoesOnIntoTheNew() {
    var usual = Settings.of(1, 1);
    var littleMemory = new Settings(usual.replicas(), 1, usual.retention(), true, true, false);
    try (var world = World.running(littleMemory, 1)) {
      var home = world.machines.getFirst();
      world.judge.excuseLoss(home.region);
      world.author.fields = 2_000;
      for (int round = 0; round < 4; round++) {
        world.author.start(ofMillis(20).toNanos());
        Runnable mend = world.runFor(ofSeconds(1)).isolate(List.of(home));
        world.runFor(ofSeconds(1)).author.stop();
        home.restore(home.kill().snapshot()).start();
        world.runFor(ofSeconds(5));

        mend.run();

        world.settle();
      }
    }
  }

  /** In some rounds it is a planned move, and the parent sets its fence past all that it has. */
  @Test
  void aRegionLeavesAParentThatIsStuckInTheOldEpoch() {
    for (int millis = 0; millis < 4000; millis += 400) {
      try (var world = new Feeds(Settings.of(1, 1, 1).withLanes(1)).world) {
        var home = world.machines.getFirst();
        var child = world.machines.getLast().kill();
        world.runFor(ofSeconds(2)).cut(List.of(home), world.in(1));
        Runnable mend = world.cut(List.of(home), List.of(child));
        world.runFor(ofSeconds(1)).judge.excuseLoss(home.region);
        home.restore(home.kill().snapshot()).start();
        world.runFor(ofSeconds(5));
        child.start();
        world.runFor(ofMillis(millis));

        mend.run();

        world.settle();
      }
    }
  }

  private static List<Viewer> viewersOnEach(World world, List<Machine> machines) {
    var topics = List.of(world.topics.getFirst());
    return machines.stream().map(machine -> world.view(topics, List.of(machine))).toList();
  }

  /** It loses its last second, and keeps the rest in a new epoch. */
  private static void restoreHome(World world) {
    var home = world.machines.getFirst();
    var backup = world.runFor(ofSeconds(10)).machines.getFirst().snapshot();
    world.runFor(ofSeconds(1)).judge.excuseLoss(home.region);
    home.restore(backup).start();
    world.runFor(ofSeconds(10));
  }

  @Test
  void thoughTheLostBranchIsTrimmedPastTheEndOfTheNewOne() {
    withAndWithoutLineages(NewEpochTest::trimTheLostBranch);
  }

  private static void trimTheLostBranch(Wires.Rewrite release) {
    try (var world = World.running(TWO_THAT_TRIM, 1)) {
      world.wires.rewrite = release;
      var holder = world.machines.getLast();
      var trimmed = world.runFor(ofSeconds(60)).machines.getLast().snapshot();
      world.judge.excuseLoss(holder.region);
      world.machines.forEach(Machine::wipe);
      world.settle().machines.forEach(Machine::cutPower);

      holder.restore(trimmed);

      Auditor.readEverything(world.settle());
    }
  }

  @Test
  void orTheNewOnePastTheEndOfTheLostBranch() {
    withAndWithoutLineages(NewEpochTest::trimTheNewBranch);
  }

  private static void trimTheNewBranch(Wires.Rewrite release) {
    try (var world = World.running(TWO_THAT_TRIM, 1)) {
      world.wires.rewrite = release;
      var holder = world.machines.getLast();
      var early = world.runFor(ofSeconds(1)).machines.getLast().snapshot();
      world.judge.excuseLoss(holder.region);
      world.machines.forEach(Machine::wipe);
      world.settle().runFor(ofSeconds(60)).machines.forEach(Machine::cutPower);

      holder.restore(early);

      Auditor.readEverything(world.settle());
    }
  }

  /** The entries alone must give another history away, if no neighbour has said which it holds. */
  private static void withAndWithoutLineages(Consumer<Wires.Rewrite> scenario) {
    scenario.accept((_, frame, _) -> List.of(frame));
    scenario.accept(NewEpochTest::withoutLineages);
  }

  static List<byte[]> withoutLineages(Wires.End from, byte[] frame, int headBytes) {
    boolean isHistory =
        from.service == Service.CONTROL
            && frame[headBytes - 1] == CONSENSUS_CHANNEL
            && frame[headBytes + 1] == HISTORY_MESSAGE;
    return isHistory ? List.of() : List.of(frame);
  }

  private static void loseHome(
      Duration retention, BiConsumer<Machine, Machine.Snapshot> loss, boolean needsDetour) {
    var settings = Settings.of(1, 2, 2).withLanes(1).withRetention(retention, ofMinutes(30));
    try (var world = World.running(settings, 1)) {
      var home = world.machines.getFirst();
      world.view(List.of(world.topics.getFirst()), world.in(2));
      world.author.fields = 60;
      world.author.start(ofMillis(60).toNanos());
      world.runFor(ofSeconds(40));
      var backup = home.snapshot();
      world.runFor(ofSeconds(40)).author.stop();

      world.judge.excuseLoss(home.region);
      if (needsDetour) world.cut(List.of(home), world.in(2));
      loss.accept(home, backup);

      Auditor.readEverything(world.settle());
    }
  }
}
