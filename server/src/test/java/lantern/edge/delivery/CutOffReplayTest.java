package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** A viewer that is closed in a replay may be reset elsewhere, since its cursor has aged. */
class CutOffReplayTest {
  @Test
  void aViewerIsNotSentOnUntilItHasAllThatIsHere() {
    var scene = new Scene();
    var board = Scene.topic("board");
    scene.topics.publish(board, 2000);
    var reader = scene.reader();
    reader.stallsOnEvents = true;
    reader.session.subscribe(board, scene.after(board, 0));
    scene.cutOff = true;
    scene.pass(1000);
    assertFalse(reader.session.isCutOff());

    reader.stallsOnEvents = false;
    reader.resume();
    scene.pass(5000);

    assertTrue(reader.take().contains("2000"));
    assertTrue(reader.session.isCutOff());
  }
}
