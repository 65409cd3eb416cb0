package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import lantern.KnownBug;
import lantern.edge.delivery.StoredTopics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An event stream, one of whose topics is not ready at first. */
@Timeout(60)
class UnservedTopicTest {
  private static final String TWO_TOPICS = "GET /v1/events?topic=lisbon/board&topic=lisbon/b";

  @Test
  @KnownBug("known-13-stream-id-resets")
  void itsOwnIdResetsNoTopicThatNeverHadAnEvent() throws IOException {
    try (var port = new Port()) {
      port.topics.unserved = Port.BOARD;
      String id = lineWith(port.connect().request(TWO_TOPICS).expect(200, ""), "id: ").substring(4);
      port.topics.unserved = null;

      var resumed = port.connect().request(TWO_TOPICS, "Last-Event-ID: " + id).expect(200, "");

      String answer = lineWith(resumed, "lisbon/board");
      assertTrue(answer.contains("'subscribed'"), answer);
    }
  }

  @Test
  @KnownBug("stream-retry-ages-cursor")
  void itsCursorIsJudgedAsOfItsArrival() throws IOException {
    try (var port = new Port(new StoredTopics(System::nanoTime))) {
      port.topics.publish(Port.BOARD, 1);
      port.topics.unserved = Port.BOARD;
      var stream = port.connect().request(TWO_TOPICS + "&cursor=0,0").expect(200, "");
      lineWith(stream, "'not_ready'");

      port.topics.expireAll(Port.BOARD);
      port.topics.unserved = null;

      String answer = lineWith(stream, "lisbon/board");
      assertTrue(answer.contains("'subscribed'"), answer);
    }
  }

  private static String lineWith(Caller stream, String part) throws IOException {
    while (true) {
      String line = stream.line();
      if (line.contains(part)) return line;
    }
  }
}
