package lantern.edge.port;

import static lantern.edge.port.Port.BOARD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic changes between the reads that one request for its history takes. */
@Timeout(60)
class MovingHistoryTest {
  /** A search that goes on past this is stopped, and so fails with a 429. */
  private static final int ENDLESS_READS = 100;

  private static final long STORED_MILLIS = 1_700_000_000_000L;

  @AutoClose private final Port port = new Port();

  /** Events 33 to 64 are left. */
  MovingHistoryTest() throws IOException {
    port.topics.timeMillis = STORED_MILLIS;
    port.topics.publish(BOARD, 32);
    port.topics.expireAll(BOARD);
    port.topics.publish(BOARD, 32);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8})
  void anExpiredCursorIsAnsweredThoughMoreExpires(int read) throws IOException {
    beforeRead(read, () -> port.topics.expireAll(BOARD));
    ask("cursor=0").expect(410, "'oldest':");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aRequestWithNoCursorGetsAPageThoughTheTopicIsReset(int read) throws IOException {
    beforeRead(read, () -> port.topics.storeUnannouncedReset(BOARD));
    ask("last=64").expect(200, "'truncated':true");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 8})
  void aTopicWhoseContentsAreReplacedNeverSeemsEmpty(int read) throws IOException {
    beforeRead(
        read,
        () -> {
          port.topics.storeUnannouncedReset(BOARD);
          port.topics.publish(BOARD, 1);
        });
    assertFalse(numbers("since=0").isEmpty());
  }

  @Test
  void resetsThatNeverStopGetARefusal() throws IOException {
    port.topics.beforeRead =
        read -> {
          if (read.maxEvents() == 1) return;
          port.topics.storeUnannouncedReset(BOARD);
          port.topics.publish(BOARD, 20);
        };
    ask("last=20").expect(429, "overloaded");
    assertTrue(port.topics.reads() < ENDLESS_READS);
  }

  @Test
  void lastGivesNoMoreThanWasAskedFor() throws IOException {
    beforeRead(1, () -> port.topics.publish(BOARD, 1));
    assertEquals(IntStream.rangeClosed(45, 64).boxed().toList(), numbers("last=20"));
  }

  @Test
  void sinceGivesNoEarlierEventThatArrivesDuringTheSearch() throws IOException {
    beforeRead(1, () -> port.topics.publish(BOARD, 3));
    assertEquals(List.of(), numbers("since=" + (STORED_MILLIS + 1)));
  }

  @Test
  void aLaggingReplicaGivesNoCursorForATopicThatItKnowsNothingOf() throws IOException {
    try (var empty = new Port()) {
      empty.isCutOff = true;
      String path = "/v1/history?topic=" + BOARD + "&since=" + System.currentTimeMillis();
      empty.connect().request("GET " + path).expect(503, "not_ready");
    }
  }

  @Test
  void norDoesTheCursorThatALaggingReplicaGivesForIt() throws IOException {
    port.isCutOff = true;
    long sinceMillis = System.currentTimeMillis();
    var first = ask("since=" + sinceMillis).response();
    if (first.status() != 200) return;
    port.topics.publish(BOARD, 3);
    String cursor = first.body().replaceAll(".*'cursor':'([^']*)'.*", "$1").strip();
    assertEquals(List.of(), numbers("cursor=" + cursor));
  }

  private void beforeRead(int number, Runnable change) {
    port.topics.beforeRead =
        _ -> {
          if (port.topics.reads() == number) change.run();
          if (port.topics.reads() == ENDLESS_READS) port.topics.setAvailable(false);
        };
  }

  private Caller ask(String query) throws IOException {
    return port.connect().request("GET /v1/history?topic=lisbon/board&" + query);
  }

  private List<Integer> numbers(String query) throws IOException {
    var response = ask(query).response();
    assertEquals(200, response.status(), response.body());
    var found = Pattern.compile("'seq':(\\d+)").matcher(response.body()).results();
    return found.map(it -> Integer.valueOf(it.group(1))).toList();
  }
}
