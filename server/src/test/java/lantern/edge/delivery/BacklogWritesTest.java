package lantern.edge.delivery;

import static lantern.edge.delivery.Scene.numbers;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

/** How the events of a home that is far behind share writes. */
class BacklogWritesTest {
  private static final Topic BOARD = Scene.topic("board");
  private static final int EVENTS = 50;

  @Test
  void aBacklogGoesOutTwiceASecondAndIsNotReadAgain() {
    var scene = new Scene();
    int writes = writesWhileLagChanges(scene, -300);
    assertTrue(writes < EVENTS / 3, writes + " writes");
    assertEquals(0, scene.topics.reads());
  }

  @Test
  void afterACutThatBeginsBeforeTheStalestLaneHasMoved() {
    var scene = cutOff();
    scene.cutOff = false;
    int writes = writesWhileLagChanges(scene, 100);
    assertTrue(writes < EVENTS / 3, writes + " writes");
  }

  @Test
  void eventsDoNotWaitBecauseAnotherLaneOfTheirHomeHasStopped() {
    assertTrue(writesWhileLagChanges(new Scene(), 100) >= EVENTS);
  }

  @Test
  void norBecauseTheirHomeIsFarAway() {
    assertTrue(writesWhileLagChanges(new Scene(), 0) >= EVENTS);
  }

  @Test
  void aBacklogStopsWaitingBeforeItOutgrowsItsMemory() {
    var scene = new Scene(800);
    writesWhileLagChanges(scene, -300);
    assertEquals(0, scene.topics.reads());
  }

  @Test
  void anEventThatFillsPacketsByItselfDoesNotWait() {
    var scene = new Scene();
    writesWhileLagChanges(scene, -300);
    var reader = scene.following(BOARD);
    scene.topics.publish(BOARD, new byte[8000]);
    assertEquals(numbers(EVENTS + 1, EVENTS + 1), reader.take());
  }

  private static Scene cutOff() {
    var scene = new Scene();
    scene.lagMillis = 20_000L;
    scene.cutOff = true;
    scene.following(BOARD);
    scene.pass(500);
    return scene;
  }

  /** One event comes every 100 ms. */
  private static int writesWhileLagChanges(Scene scene, long stepMillis) {
    scene.lagMillis = 20_000L;
    var reader = scene.following(BOARD);
    reader.writes = 0;
    for (int i = 0; i < EVENTS; i++) {
      scene.lagMillis += stepMillis;
      scene.topics.publish(BOARD, 1);
      scene.pass(100);
    }
    scene.pass(500);
    List<String> events = reader.take().stream().filter(it -> !it.equals("LAGGING")).toList();
    assertEquals(numbers(1, EVENTS), events);
    return reader.writes;
  }
}
