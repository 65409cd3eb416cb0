package lantern.edge.delivery;

import static lantern.edge.delivery.SessionReport.Place.UNKNOWN_BEHIND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

class SessionReportTest {
  private static final Topic BOARD = Scene.topic("board");

  private final Scene scene = new Scene();
  private final StoredTopics topics = scene.topics;

  @Test
  void aStalledReaderIsBehindByTheEventsThatItLacks() {
    var reader = stalledAfterOneEvent();
    topics.publish(BOARD, 7);
    scene.pass(60_000);
    assertEquals(7, behind(reader));
  }

  @Test
  void soIsOneThatStallsInAReplay() {
    topics.publish(BOARD, 100);
    var reader = scene.reader();
    reader.stallsOnEvents = true;
    reader.session.subscribe(BOARD, scene.after(BOARD, 0));
    scene.settle();
    long sent = reader.frames.stream().filter(Frame.Published.class::isInstance).count();
    assertEquals(100 - sent, behind(reader));
  }

  @Test
  void numbersThatWereJumpedAreNotCountedAsEvents() {
    var reader = stalledAfterOneEvent();
    topics.jump(BOARD, 1000);
    assertEquals(UNKNOWN_BEHIND, behind(reader));
    reader.resume();
    scene.pass(1000);
    assertEquals(0, behind(reader));
  }

  @Test
  void norAreThoseOfAnotherEpoch() {
    var reader = stalledAfterOneEvent();
    topics.loseHistory();
    assertEquals(UNKNOWN_BEHIND, behind(reader));
  }

  @Test
  void aProcessThatLagsOrIsCutOffCannotTell() {
    var reader = scene.following(BOARD);
    assertEquals(0, behind(reader));
    scene.lagMillis = 1500L;
    scene.pass(200);
    assertEquals(UNKNOWN_BEHIND, behind(reader));
    scene.lagMillis = 50L;
    scene.cutOff = true;
    scene.pass(200);
    assertEquals(UNKNOWN_BEHIND, behind(reader));
  }

  private Scene.Reader stalledAfterOneEvent() {
    var reader = scene.following(BOARD);
    reader.stall();
    topics.publish(BOARD, 1);
    scene.settle();
    return reader;
  }

  private long behind(Scene.Reader reader) {
    scene.settle();
    return reader.session.report(BOARD).places().getFirst().behind();
  }
}
