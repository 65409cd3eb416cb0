package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.MUMBAI;
import static lantern.sim.Feeds.SYDNEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.replication.relay.Inspection;
import lantern.sim.Feeds;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import org.junit.jupiter.api.Test;

/** What was asked for long ago is answered at last, and must not have been asked for again. */
class StaleAskTest {
  private static final int FEED = 40_000;

  /** The home has forgotten the subscription, and Mumbai is heard before it. */
  @Test
  void aLongCutHealsWithNoSecondCopy() {
    var feeds = cutOff();
    try (var world = feeds.world) {
      feeds.change(0, 2, path -> path.extraNanos = MILLISECONDS.toNanos(300));
      assertTrue(feeds.run(2).worstLagMillis(world.in(2), 1) < 1000);
      assertEquals(0, world.relayJudge.secondCopies());
    }
  }

  @Test
  void aParentThatStaysCutOffIsLeft() {
    var feeds = cutOff();
    try (var world = feeds.world) {
      feeds.cut(0, 2);
      assertTrue(feeds.run(2).worstLagMillis(world.in(2), 1) < 1000);
    }
  }

  /** The home restarts with a request unserved, and its disk then holds the answer up. */
  @Test
  void aPullerThatIsReplacedWithdrawsItsRequests() {
    var feeds = new Feeds(Settings.of(1, 3).withLanes(1), LISBON, SYDNEY).load(FEED);
    try (var world = feeds.world) {
      var home = world.in(0).getFirst();
      var lane = world.topology.lanes(feeds.home).getFirst();
      var puller =
          world.in(1).stream()
              .filter(it -> Inspection.isPuller(RelayJudge.relay(it), lane, it.nowNanos()))
              .findAny()
              .orElseThrow();
      feeds.change(0, 1, path -> path.loss = 1);
      world.runFor(ofMillis(80));
      feeds.change(0, 1, path -> path.loss = 0);
      world.runFor(ofMillis(300));
      Runnable mend = home.kill().hangReads();
      home.start();
      feeds.run(1);
      puller.process.pause();
      world.runFor(ofMillis(900));
      puller.process.resume();
      feeds.run(2);
      long heldInThePause = world.relayJudge.secondCopies();

      mend.run();

      assertTrue(feeds.run(3).worstLagMillis(world.in(1), 1) < 1000);
      assertEquals(heldInThePause, world.relayJudge.secondCopies());
    }
  }

  private static Feeds cutOff() {
    var feeds = new Feeds(Settings.of(1, 1, 1).withLanes(1), LISBON, MUMBAI, SYDNEY).load(FEED);
    Runnable heal = feeds.world.isolate(feeds.world.in(2));
    feeds.run(5);
    heal.run();
    return feeds;
  }
}
