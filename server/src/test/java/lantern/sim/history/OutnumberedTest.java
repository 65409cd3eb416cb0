package lantern.sim.history;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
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

  private void makeTheMistakeAndMendIt(List<Machine> rebooted) {
    world.judge.historyIsLost = true;
    var beforeTheDrill = stopAll();
    home.forEach(it -> it.restore(beforeTheDrill.get(it.number)));
    world.settle();
    var drilled = stopAll();
    putOn(beforeTheDrill, home);
    world.settle();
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
