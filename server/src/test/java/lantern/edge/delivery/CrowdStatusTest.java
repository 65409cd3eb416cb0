package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change of a home's state, which thousands of viewers must be told. */
class CrowdStatusTest {
  private static final int VIEWERS = 4000;
  private static final Topic QUIET = Scene.topic("quiet");
  private static final Topic BOARD = Scene.topic("board");

  private final Scene scene = new Scene(8 << 20);
  private final List<Scene.Reader> crowd =
      Stream.generate(() -> scene.following(QUIET)).limit(VIEWERS).toList();

  @BeforeEach
  void beLive() {
    scene.pass(1000);
  }

  @Test
  void anEventDoesNotWaitForTheCrowdToBeTold() {
    var viewer = scene.following(BOARD);
    scene.lagMillis = 1500L;
    scene.stepAfterATick();

    scene.topics.publish(BOARD, 1);
    scene.step();

    assertEquals(2, viewer.frames.size(), "the event, and the status in its write");
  }

  @Test
  void badNewsReachesAllInHalfASecondWithNoBurst() {
    scene.lagMillis = 1500L;
    for (int millis = 0; millis < 500; millis += 2) {
      long before = writes();
      scene.passInNaps(2);
      assertTrue(writes() - before <= 64, writes() - before + " writes at " + millis + " ms");
    }
    crowd.forEach(reader -> assertEquals(List.of("LAGGING"), reader.take()));
  }

  @Test
  void eventsThatNeverEndDoNotKeepAQuietViewerFromBeingTold() {
    for (int i = 0; i < 1000; i++) scene.following(BOARD);
    scene.cutOff = true;
    // A tick to learn of it, four in the line of statuses, and one round of the live line.
    for (int tick = 0; tick < 5 + (VIEWERS + 1000) / 128 + 1; tick++) {
      scene.topics.publish(BOARD, 1);
      scene.stepAfterATick();
    }
    crowd.forEach(reader -> assertTrue(reader.frames.getFirst() instanceof Frame.Status));
  }

  @Test
  void goodNewsReachesAllWithinASecond() {
    scene.lagMillis = 1500L;
    scene.pass(500);
    crowd.forEach(reader -> assertEquals(List.of("LAGGING"), reader.take()));

    scene.lagMillis = 50L;
    scene.pass(1000);

    crowd.forEach(reader -> assertEquals(List.of("LIVE"), reader.take()));
  }

  @Test
  void noneWaitsOverTwoSecondsForARepeat() {
    scene.lagMillis = 1500L;
    int[] toldAt = new int[VIEWERS];
    for (int millis = 0; millis < 9000; millis += 10) {
      scene.passInNaps(10);
      for (int i = 0; i < VIEWERS; i++) {
        assertTrue(millis - toldAt[i] <= 2000, "told at " + toldAt[i] + ", and not by " + millis);
        if (!crowd.get(i).take().isEmpty()) toldAt[i] = millis;
      }
    }
  }

  private long writes() {
    return crowd.stream().mapToLong(it -> it.writes).sum();
  }
}
