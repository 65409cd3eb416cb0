package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import org.junit.jupiter.api.Test;

final class HistorySearchTest {
  private static final Topic TOPIC = Scene.topic("acme/board");

  @Test
  void eachReadHalvesTheRangeWhateverExpiresMeanwhile() {
    for (int expired = 1; expired < 64; expired++) {
      for (int read = 1; read <= 7; read++) search(expired, read);
    }
  }

  private static void search(int expired, int readBeforeWhichAllExpire) {
    var topics = new StoredTopics();
    topics.publish(TOPIC, expired);
    topics.expireAll(TOPIC);
    topics.publish(TOPIC, 64 - expired);
    topics.beforeRead =
        _ -> {
          assertTrue(topics.reads() <= 7, "64 events take at most 7 reads");
          if (topics.reads() == readBeforeWhichAllExpire) topics.expireAll(TOPIC);
        };
    var first = new Topics.Read(TOPIC, new Cursor(topics.headOf(TOPIC).epoch(), 0), 1, 1, false);
    assertTrue(HistorySearch.find(topics, first, 64, 0, Runnable::run).resultNow().isPresent());
  }
}
