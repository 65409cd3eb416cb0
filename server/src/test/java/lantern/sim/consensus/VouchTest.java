package lantern.sim.consensus;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.node.replica.Controls.Change;
import lantern.sim.Auditor;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An operator's word does not outweigh what the replicas know of their own disks. */
class VouchTest {
  private final World world = new World(Settings.of(3).withLanes(1), 1);
  private final Machine first = world.machines.getFirst();
  private final Machine second = world.machines.get(1);
  private final Machine third = world.machines.getLast();
  private final Change firstIsGone = new Change.Vouch(List.of(first.id), false);

  @AfterEach
  void close() {
    world.close();
  }

  private Cursor store() {
    var outcome = world.publish(first, world.topics.getFirst());
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor();
  }

  private void assertIsRefused() {
    world.runFor(ofSeconds(5));
    for (var machine : List.of(second, third)) {
      assertTrue(machine.process.change(firstIsGone).orElseThrow().contains("--accept-loss"));
    }
  }

  private void assertNothingIsLost(Cursor acknowledged) {
    world.runFor(ofSeconds(5)).settle();
    assertEquals(acknowledged.epoch(), store().epoch());
    Auditor.readEverything(world);
  }

  @Test
  void itIsRefusedBesideAnEmptyDisk() {
    world.settle();
    third.cutPower();
    var acknowledged = world.runFor(ofSeconds(2)).publish(first, world.topics.getFirst());
    first.cutPower();
    second.wipe().start();
    third.start();

    assertIsRefused();

    assertNothingIsLost(assertInstanceOf(Outcome.Stored.class, acknowledged).cursor());
  }

  @Test
  void itDoesNotCoverAnEmptyDiskThatComesLater() {
    world.settle();
    var acknowledged = store();
    world.machines.forEach(Machine::cutPower);
    third.start();
    world.runFor(ofSeconds(2));
    assertEquals(Optional.empty(), third.process.change(firstIsGone));

    second.wipe().start();

    assertNothingIsLost(acknowledged);
  }

  @Test
  void newcomersDoNotFormARegionWithoutItsOnlyVoter() {
    first.listing(List.of(first)).start();
    world.runFor(ofSeconds(3));
    var acknowledged = store();
    first.kill().ownFile = null;
    second.start();
    third.start();

    assertIsRefused();

    assertNothingIsLost(acknowledged);
  }
}
