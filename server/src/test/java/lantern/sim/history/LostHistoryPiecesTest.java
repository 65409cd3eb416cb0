package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.KnownBug;
import lantern.sim.Feeds;
import lantern.sim.Settings;
import org.junit.jupiter.api.Test;

/** A puller holds pieces behind a hole when their home is restored from before that hole. */
class LostHistoryPiecesTest {
  @Test
  void theRegionGoesOnInTheNewHistory() {
    var feeds = withLostPieces(100);
    try (var world = feeds.world) {
      assertTrue(feeds.worstLagMillis(world.in(VIRGINIA), 1) < 1000);
    }
  }

  /** The first lost entry fails its check, and all that is held behind it is dropped. */
  @Test
  @KnownBug("lost-history-second-copies")
  void andFetchesNoneOfThatTwice() {
    for (int holeMillis : new int[] {100, 200}) {
      try (var world = withLostPieces(holeMillis).world) {
        assertEquals(0, world.relayJudge.secondCopies());
      }
    }
  }

  private static Feeds withLostPieces(int holeMillis) {
    var feeds = new Feeds(Settings.of(1, 1).withLanes(1)).load(30_000);
    var world = feeds.world;
    var home = world.in(LISBON).getFirst();
    var backup = home.snapshot();
    Runnable letRequestsThrough = world.cutOneWay(world.in(VIRGINIA), world.in(LISBON));
    feeds.change(LISBON, VIRGINIA, path -> path.loss = 1);
    world.runFor(ofMillis(holeMillis));
    feeds.change(LISBON, VIRGINIA, path -> path.loss = 0);
    world.runFor(ofMillis(100));

    world.judge.excuseLoss(home.region);
    home.kill().restore(backup).start();
    letRequestsThrough.run();
    return feeds.run(6);
  }
}
