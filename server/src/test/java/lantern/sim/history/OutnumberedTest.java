package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import lantern.OutsideFaultModel;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two replicas of three are started on a drill's folders, and the third on the region's own. */
class OutnumberedTest {
  @AutoClose private final World world = World.running(Settings.of(3, 1), 1);
  private final List<Machine> home = world.in(0);
  private final Machine sound = home.getFirst();
  private final List<Machine> mistaken = home.subList(1, 3);

  @Test
  void theThirdKeepsItsEventsAndSaysWhatToDo() {
    makeTheMistakeAndMendIt(List.of());
  }

  @Test
  void thoughItHasRebooted() {
    makeTheMistakeAndMendIt(List.of(sound));
  }

  @Test
  void orTheyAllHave() {
    makeTheMistakeAndMendIt(home);
  }

  @Test
  void theTwoTakeNoPublishesIfTheirRollbackGuardsShowThatTheyHaveWorkedSince() {
    var folders = drillAndGoOn();
    putOn(folders.drilled, mistaken);
    mistaken.forEach(it -> it.disk.rollbackGuard.isSuperseded = true);

    mistaken.forEach(Machine::start);
    assertTheTwoRefusePublishes();
    home.forEach(it -> it.kill().start());
    assertTheTwoRefusePublishes();

    putOn(folders.real, mistaken);
    mistaken.forEach(it -> it.disk.rollbackGuard.isSuperseded = true);
    world.settle();
    assertFalse(sound.logs.get(world.topics.getFirst().lane(world.topology)).wasDropped);
  }

  @Test
  @OutsideFaultModel("drill-folders-take-publishes")
  void theTwoTakeNoPublishesOnceTheyHaveHeardIt() {
    putOn(drillAndGoOn().drilled, mistaken);
    home.forEach(Machine::start);
    assertTheTwoRefusePublishes();

    sound.kill();

    assertTheTwoRefusePublishes();
  }

  /** They then hold just what they would after a real restore. */
  @Test
  @OutsideFaultModel("drill-folders-take-publishes")
  void norBeforeThat() {
    putOn(drillAndGoOn().drilled, mistaken);

    mistaken.forEach(Machine::start);

    assertTheTwoRefusePublishes();
  }

  @Test
  @OutsideFaultModel("drill-folders-take-publishes")
  void theThirdKeepsItsEventsThoughItsFolderWasCopied() {
    var folders = drillAndGoOn();
    var lane = world.topics.getFirst().lane(world.topology);
    var epoch = sound.logs.get(lane).last().epoch();
    putOn(folders.drilled, mistaken);
    sound.restore(folders.real.get(sound.number));

    home.forEach(Machine::start);
    world.runFor(ofSeconds(20));

    assertEquals(epoch, sound.logs.get(lane).last().epoch());
  }

  private void assertTheTwoRefusePublishes() {
    for (int i = 0; i < 20; i++) {
      var outcome = world.publish(mistaken.get(i % 2), world.topics.getFirst());
      assertFalse(outcome instanceof Outcome.Stored);
      world.runFor(ofMillis(250));
    }
  }

  private record Folders(List<Machine.Snapshot> drilled, List<Machine.Snapshot> real) {}

  /** It leaves the home stopped. */
  private Folders drillAndGoOn() {
    var drilled = drill(ofSeconds(10));
    store();
    return new Folders(drilled, stopAll());
  }

  /** Gives the drill's folders, and leaves the home running on its own. */
  private List<Machine.Snapshot> drill(Duration length) {
    world.judge.historyIsLost = true;
    var beforeTheDrill = stopAll();
    home.forEach(it -> it.restore(beforeTheDrill.get(it.number)));
    world.settle().runFor(length);
    var drilled = stopAll();
    putOn(beforeTheDrill, home);
    world.settle();
    return drilled;
  }

  private void makeTheMistakeAndMendIt(List<Machine> rebooted) {
    var drilled = drill(Duration.ZERO);
    long acknowledged = store().seq();
    var real = stopAll();

    putOn(drilled, mistaken);
    rebooted.forEach(Machine::cutPower);
    home.forEach(Machine::start);
    world.runFor(ofSeconds(20));

    for (var lane : world.topology.lanes(sound.region)) {
      assertFalse(sound.logs.get(lane).wasDropped);
    }
    String advice = String.valueOf(sound.process.report().notReady());
    assertTrue(advice.contains("start them on their own"), advice);

    putOn(real, mistaken);
    home.forEach(Machine::start);
    world.runUntil("the home works", () -> home.stream().allMatch(world::isWell));
    assertEquals(acknowledged + 1, store().seq());
    world.settle();
  }

  private List<Machine.Snapshot> stopAll() {
    world.runFor(ofSeconds(1));
    return home.stream().map(it -> it.kill().snapshot()).toList();
  }

  /** Each folder has its own marker, so it looks as if its process had only stopped. */
  private static void putOn(List<Machine.Snapshot> folders, List<Machine> machines) {
    for (var machine : machines) {
      var folder = folders.get(machine.number);
      machine.restoreBlocks(folder).disk.marker.token = folder.markedToken();
    }
  }

  private Cursor store() {
    var outcome = world.publish(sound, world.topics.getFirst());
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor();
  }
}
