package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.SplittableRandom;
import lantern.base.log.Room;
import lantern.sim.Feeds;
import lantern.sim.Settings;
import org.junit.jupiter.api.Test;

/** Ranks keep changing, so the duty keeps moving. Nothing is lost, and every replica runs on. */
class LateNeighbourTest {
  private static final int STEPS = 20;

  @Test
  void neighboursThatHearEachOtherPromptlyFetchNothingTwice() {
    assertEquals(0, secondCopies(0, 1));
  }

  /** Two take a free lane, each going by what the other said a while ago. */
  @Test
  void norDoThoseThatHearEachOtherLate() {
    for (long seed : new long[] {1, 3}) assertEquals(0, secondCopies(600, seed));
  }

  /** To the others it looks dead, until they have dialled it. */
  @Test
  void norDoThoseWhoseConnectionsAreReset() {
    var feeds = new Feeds(Settings.of(1, 3).withLanes(1)).load(40_000);
    try (var world = feeds.world) {
      // With any delay, the judge allows two pullers, and still counts their copies.
      feeds.change(VIRGINIA, VIRGINIA, path -> path.extraNanos = 1);
      var puller = world.in(VIRGINIA).getFirst().process;
      for (int round = 0; round < 3; round++) {
        var ends = puller.ends.stream().filter(it -> world.in(VIRGINIA).contains(it.remote));
        ends.toList().forEach(end -> puller.input(end::close));
        world.runFor(ofMillis(9013));
      }
      assertEquals(0, world.relayJudge.secondCopies());
    }
  }

  private static long secondCopies(int lateMillis, long seed) {
    var feeds = new Feeds(Settings.of(1, 3).withLanes(1)).load(40_000);
    try (var world = feeds.world) {
      // In small steps, so that no path is ever silent.
      for (int step = 1; step <= STEPS; step++) {
        long extraNanos = ofMillis(lateMillis).toNanos() * step / STEPS;
        feeds.change(VIRGINIA, VIRGINIA, path -> path.extraNanos = extraNanos);
        world.runFor(ofMillis(50));
      }
      feeds.run(5);
      var random = new SplittableRandom(seed);
      for (int change = 0; change < 60; change++) {
        var machine = world.in(VIRGINIA).get(random.nextInt(3));
        machine.room = Room.FULL;
        world.runFor(ofMillis(random.nextInt(100, 900)));
        machine.room = Room.PLENTY;
        world.runFor(ofMillis(random.nextInt(500)));
      }
      return world.relayJudge.secondCopies();
    }
  }
}
