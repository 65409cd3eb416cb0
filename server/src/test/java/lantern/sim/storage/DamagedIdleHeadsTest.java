package lantern.sim.storage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.TreeMap;
import lantern.base.admission.Outcome;
import lantern.base.log.Lane;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import lantern.storage.index.IndexLimits;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A home of one, whose idle heads are damaged. That shows only when one of them is read. */
class DamagedIdleHeadsTest {
  @AutoClose
  private final World world =
      new World(Settings.of(1).withLanes(1).withRetention(ofSeconds(20), ofMinutes(30)), 1);

  private Machine machine;

  @BeforeEach
  void moveHeadsToDisk() {
    world.indexLimits = new IndexLimits(1 << 20, 2, 1 << 20, 1 << 20, 1);
    world.settle().author.fields = 300;
    world.author.start(ofMillis(200).toNanos());
    world.runFor(ofSeconds(80)).author.stop();
    machine = world.runFor(ofSeconds(2)).machines.getFirst();
    world.judge.historyIsLost = true;
    world.judge.excuseLoss(machine.region);
  }

  @Test
  void theLaneIsKept() {
    meetTheDamage();

    assertTrue(lane().isLastResort());
    assertEquals(0, lane().drops());
  }

  @Test
  void unlessAnOperatorGaveItUpAtTheStart() {
    var folder = machine.kill().snapshot();
    var files = new TreeMap<>(folder.files());
    files.put("index/lisbon.0/start-over", new byte[0]);
    machine.restore(new Machine.Snapshot(files, folder.births(), folder.markedToken())).start();
    world.runUntil("it seems well", () -> world.isWell(machine));

    meetTheDamage();

    assertEquals(1, lane().drops());
    world.runUntil("the home is well", () -> world.isWell(machine));
    assertInstanceOf(Outcome.Stored.class, world.publish(machine, world.topics.getFirst()));
  }

  /** These files have one block each, which a start reads. So the damage has to come after it. */
  private void meetTheDamage() {
    var volume = machine.disk.volume;
    for (String file : volume.paths()) {
      if (file.endsWith(".idle")) volume.replace(file, new byte[volume.bytesOf(file).length]);
    }
    machine.wasHarmed = true;
    world.topics.forEach(topic -> machine.process.topics.fetch(topic, () -> {}));
    world.runFor(ofSeconds(10));
  }

  private Lane lane() {
    return machine.process.lane(world.topology.lanes().getFirst());
  }
}
