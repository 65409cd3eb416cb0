package lantern.sim.history;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.OutsideFaultModel;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Frame;
import lantern.sim.Machine;
import lantern.sim.SealTraffic;
import lantern.sim.Settings;
import lantern.sim.Viewer;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A page returns with a seal to a replica of another region, which has never seen that seal. */
class AwaitedVerdictTest {
  @AutoClose
  private final World world = SealTraffic.takeSeals(new World(Settings.of(1, 1), 1)).settle();

  private final Machine home = world.in(0).getFirst();
  private final Machine far = world.in(1).getFirst();
  private final Topic topic = world.topics.getFirst();
  private final Viewer viewer = world.runFor(ofSeconds(10)).view(List.of(topic), List.of(far));

  @Test
  void aWitnessIsResetBeforeItIsSentAnEventOrToldThatItIsLive() {
    loseAnEventThatItSaw();
    long delivered = world.counts.get("events delivered");

    far.start();

    assertIsResetBeforeItIsLive();
    assertEquals(delivered, world.counts.get("events delivered"));
  }

  @Test
  void oneThatWasServedDuringACutIsNotLiveBeforeItsReset() {
    loseAnEventThatItSaw();
    Runnable mend = world.isolate(List.of(far));
    far.start();
    world.runFor(ofSeconds(30));
    assertTrue(isTold(Frame.State.CUT_OFF));

    mend.run();

    assertIsResetBeforeItIsLive();
  }

  @Test
  @OutsideFaultModel("witness-skips-before-its-verdict")
  void norIsItSentAnEventOfTheOtherHistory() {
    loseAnEventThatItSaw();
    long delivered = world.counts.get("events delivered");
    far.start();
    var lane = far.process.lane(topic.lane(world.topology));
    world.runUntil("it has both events", () -> lane.index().lastSeq(topic) == lastSeqAtHome());

    world.isolate(List.of(far));
    world.runFor(ofSeconds(30));

    assertEquals(delivered, world.counts.get("events delivered"));
  }

  private long lastSeqAtHome() {
    return home.process.lane(topic.lane(world.topology)).index().lastSeq(topic);
  }

  @Test
  void aSoundSealHoldsItsPageUpForUnderTwoSeconds() {
    world.publish(home, topic);
    world.runFor(ofSeconds(30));
    far.kill().start();
    viewer.statuses.clear();

    world.runUntil("it is ready", far.process::isReady);

    assertTrue(world.time.run(ofSeconds(2).toNanos(), () -> isTold(Frame.State.LIVE)));
    assertEquals(List.of(), viewer.resets);
  }

  /**
   * The home then gives that number to another, and stores one more. The page's replica is down.
   */
  private void loseAnEventThatItSaw() {
    world.judge.historyIsLost = true;
    var snapshots = world.machines.stream().map(Machine::snapshot).toList();
    world.publish(home, topic);
    world.runFor(ofSeconds(30));
    world.machines.forEach(it -> it.cutPower().restoreBlocks(snapshots.get(it.number)));
    home.start();
    world.runUntil("the home is well", () -> world.isWell(home));
    for (int i = 0; i < 2; i++) world.publish(home, topic);
    viewer.statuses.clear();
  }

  private void assertIsResetBeforeItIsLive() {
    world.time.run(
        ofSeconds(30).toNanos(), () -> !viewer.resets.isEmpty() || isTold(Frame.State.LIVE));
    assertFalse(viewer.resets.isEmpty());
  }

  private boolean isTold(Frame.State state) {
    return viewer.statuses.get(topic.home()) instanceof Frame.Status it && it.state() == state;
  }
}
