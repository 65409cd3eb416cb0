package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class ClosedSessionTest {
  /** A read that waits for the disk keeps its session, and is counted as a few hundred bytes. */
  @Test
  void aClosedSessionKeepsNothingOfItsConnection() {
    var reader = new Scene().following(Scene.topic("board"));
    Session session = reader.session;
    var connection = new WeakReference<>(reader);
    reader = null;

    session.close();
    System.gc();

    assertTrue(connection.refersTo(null));
    assertEquals(0, session.waitingRequests());
  }
}
