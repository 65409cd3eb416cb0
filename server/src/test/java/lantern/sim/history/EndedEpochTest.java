package lantern.sim.history;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.time.Duration;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * No cursor is given out twice when a volume goes back to an epoch that its replica has left,
 * however it left it.
 */
class EndedEpochTest {
  @AutoClose
  private final World world =
      World.running(Settings.of(3).withLanes(1).withRetention(ofSeconds(3), ofSeconds(3)), 1)
          .runFor(ofSeconds(3));

  private final Machine late = world.leaders(world.topology.lanes().getFirst()).getFirst();
  private final List<Machine> others = world.machines.stream().filter(it -> it != late).toList();

  @Test
  void ifItCopiedTheLaneWhole() {
    var former = changeTheEpochWithoutIt();
    writeUntilTheChangeIsTrimmed();
    assertNoCursorIsGivenTwice(former);
  }

  @Test
  void ifItWasEmptiedFirst() {
    var former = changeTheEpochWithoutIt();
    writeUntilTheChangeIsTrimmed();
    late.start().wipe(); // Its guard has a reading of the old epoch.
    assertNoCursorIsGivenTwice(former);
  }

  @Test
  void ifItHeldMoreOfTheOldEpochThanTheNewOneStartedFrom() {
    var heal = world.isolate(List.of(late));
    var uncommitted = List.of(world.author.draft(world.topics.getFirst()));
    world.author.publish(late, uncommitted, _ -> {});
    world.runFor(Duration.ofMillis(100)).machines.forEach(Machine::kill);
    heal.run();
    var former = changeTheEpochWithoutIt();
    assertNoCursorIsGivenTwice(former);
  }

  /** Gives its volume as it was at the end of the old epoch. */
  private Machine.Snapshot changeTheEpochWithoutIt() {
    world.machines.forEach(Machine::kill);
    var former = late.snapshot();
    world.judge.historyIsLost = true;
    others.forEach(it -> it.restore(it.snapshot()));
    // A blank machine stands in for it, since a recovery needs all three.
    late.wipe();
    start(world.machines);
    late.cutPower().restoreBlocks(former);
    return former;
  }

  private void writeUntilTheChangeIsTrimmed() {
    world.author.fields = 2_000;
    for (int second = 0; second < 90; second++) {
      store();
      world.runFor(ofSeconds(1));
    }
  }

  private void assertNoCursorIsGivenTwice(Machine.Snapshot former) {
    start(world.machines);
    others.getLast().kill();
    var recent = others.getFirst().snapshot();
    world.runFor(ofSeconds(3));
    var lost = store();

    others.getFirst().cutPower().restoreDataVolume(recent);
    late.cutPower().restoreDataVolume(former);
    start(world.machines);

    assertNotEquals(lost.epoch(), store().epoch());
  }

  private void start(List<Machine> machines) {
    machines.stream().filter(it -> !it.isUp()).forEach(Machine::start);
    world.runUntil("they are well", () -> machines.stream().allMatch(world::isWell));
    world.runFor(ofSeconds(2));
  }

  private Cursor store() {
    var outcome = world.publish(others.getFirst(), world.topics.getFirst());
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor();
  }
}
