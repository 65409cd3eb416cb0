package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.OREGON;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;

import lantern.sim.Feeds;
import lantern.sim.Settings;
import org.junit.jupiter.api.Test;

/** For a moment, a link takes a second longer than usual. */
class StragglerTest {
  /** What left in that moment is the last to arrive before the link goes quiet. */
  @Test
  void aSourceIsGivenAsLongAsItsLastDatagramTook() {
    // A source that is given too little time shows in only about two worlds in three.
    for (long seed = 1; seed <= 6; seed++) assertStragglersAreAwaited(seed);
  }

  private static void assertStragglersAreAwaited(long seed) {
    var settings = Settings.of(1, 1, 1).withLanes(1);
    var feeds = Feeds.settled(settings, seed, LISBON, VIRGINIA, OREGON).load(40_000);
    try (var world = feeds.world) {
      delay(feeds, 1000, 150);
      delay(feeds, 0, 950);
      feeds.change(LISBON, OREGON, path -> path.loss = 1);
      world.runFor(ofMillis(250));
      // The stragglers themselves were over 300 ms late, so their pieces have come another way.
      long stragglers = world.relayJudge.secondCopies();
      world.runFor(ofMillis(225));
      feeds.change(LISBON, OREGON, path -> path.loss = 0);
      feeds.run(3);

      assertEquals(stragglers, world.relayJudge.secondCopies());
    }
  }

  private static void delay(Feeds feeds, int extraMillis, int forMillis) {
    feeds.change(LISBON, OREGON, path -> path.extraNanos = ofMillis(extraMillis).toNanos());
    feeds.world.runFor(ofMillis(forMillis));
  }
}
