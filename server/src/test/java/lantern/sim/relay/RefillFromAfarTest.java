package lantern.sim.relay;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.sim.Auditor;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A region of one that has to fetch a lane, or a part of one, from its home again. */
class RefillFromAfarTest {
  @AutoClose private World world;
  private Machine home;
  private Machine far;
  private LaneId lane;

  private Feeds begin(Duration retention) {
    var feeds = new Feeds(Settings.of(1, 1).withLanes(1).withRetention(retention, ofSeconds(5)));
    world = feeds.world;
    home = world.machines.getFirst();
    far = world.machines.getLast();
    lane = world.topology.lanes().getFirst();
    return feeds;
  }

  @Test
  void damageIsRepairedOverALinkThatTakesSecondsForAMegabyte() {
    begin(ofMinutes(10));
    world.machines.forEach(machine -> machine.kill().disk.useRealSizes());
    world.settle();
    for (int i = 0; i < 100; i++) {
      byte[] data = new byte[20_000];
      world.random.nextBytes(data);
      var draft = new Draft(world.topics.getFirst(), data, null, OptionalLong.empty());
      world.publish(home, List.of(draft));
    }
    world.runFor(ofSeconds(90));
    SharedCap.cap(world, List.of(home), List.of(far), 375_000);

    var volume = far.disk.volume;
    String segment =
        volume.paths().stream()
            .filter(file -> file.startsWith("lanes/lisbon.0."))
            .max(Comparator.comparingInt(file -> volume.bytesOf(file).length))
            .orElseThrow();
    byte[] bytes = volume.bytesOf(segment);
    bytes[100_000] ^= 1;
    volume.replace(segment, bytes);
    far.wasHarmed = true;

    Auditor.readEverything(world);
  }

  @Test
  void anEmptyRegionIsFilledByAHomeThatTakesNoCalls() {
    begin(ofSeconds(2));
    world.runUntil("the log is trimmed", () -> home.logs.get(lane).firstPosition() > 1);
    world.wires.path(far, home).hasStaleName = true;

    world.judge.excuseLoss(far.region);
    far.wipe().start();
    var viewer = world.view(world.topicsOf(lane), List.of(far));

    world.runUntil("the home's topics are served", viewer::hasEverything);
  }

  @Test
  void aRegionThatTakesNoCallsIsAskedBeforeARestoredHomeAcknowledgesAnything() {
    world = World.running(Settings.of(1, 1).withLanes(1), 1).runFor(ofSeconds(3));
    home = world.machines.getFirst();
    var topic = world.topics.getFirst();
    var snapshot = home.snapshot();
    var lost = (Outcome.Stored) world.publish(home, topic);
    world.runFor(ofSeconds(1)).judge.historyIsLost = true;
    world.wires.path(home, world.machines.getLast()).hasStaleName = true;

    home.cutPower().restoreBlocks(snapshot).start();
    var lane = topic.lane(world.topology);
    world.runUntil("it leads", () -> !world.leaders(lane).isEmpty());

    assertNotEquals(lost.cursor().epoch(), home.logs.get(lane).last().epoch());
  }

  @Test
  void aRestartInARefillThatCannotEndStillServesItsOwnHome() {
    var feeds = begin(ofSeconds(10)).load(100_000);
    var heal = feeds.cut(0, 1);
    long lacks = far.logs.get(lane).last().position() + 10;
    feeds.run(20);
    world.runUntil("what it lacks is trimmed", () -> home.logs.get(lane).firstPosition() > lacks);
    heal.run();
    world.runUntil("it starts afresh", () -> far.logs.get(lane).firstPosition() > lacks);

    feeds.cut(0, 1);
    feeds.run(3);

    far.kill().start();
    var viewer = world.view(List.of(world.topics.getLast()), List.of(far));

    world.runUntil("its own topics are served", viewer::hasEverything);
  }
}
