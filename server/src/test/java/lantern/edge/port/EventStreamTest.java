package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lantern.edge.port.Port.BOARD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import lantern.base.access.Grant;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventStreamTest {
  private static final String TWO_TOPICS = "GET /v1/events?topic=lisbon/board&topic=lisbon%2Fb";

  @AutoClose private final Port port = new Port();

  EventStreamTest() throws IOException {}

  @Test
  void theIdHoldsEveryCursorFromTheFirstFrameOn() throws IOException {
    port.topics.publish(BOARD, 9);
    Caller stream = port.connect().request(TWO_TOPICS).expect(200, "");
    assertTrue(stream.line().startsWith("retry: "));
    expect(stream, "k3x9-9,k3x9-0", "'subscribed'");
    expect(stream, "k3x9-9,k3x9-0", "'subscribed'");
    expect(stream, "k3x9-9,k3x9-0", "'status'");
    port.topics.publish(BOARD, 1);
    expect(stream, "k3x9-10,k3x9-0", "{'type':'event','topic':'lisbon/board','seq':10,'data':10}");
  }

  @Test
  void withNoCursorItWaitsForHeadsThatHaveToBeFetched() throws IOException {
    port.topics.publish(BOARD, 9);
    port.topics.headsAreIdle = true;
    Caller stream = port.connect().request(TWO_TOPICS).expect(200, "");
    assertTrue(stream.line().startsWith("retry: "));
    expect(stream, "k3x9-9,k3x9-0", "'subscribed'");
  }

  @Test
  void aTopicThatIsNotReadyIsAskedForAgainWhileTheOthersGoOn() throws IOException {
    port.topics.publish(BOARD, 2);
    port.topics.unserved = BOARD;
    Caller stream = port.connect().request(TWO_TOPICS + "&cursor=k3x9-1,0").expect(200, "");
    stream.line();
    expect(stream, "k3x9-1,k3x9-0", "'subscribed','topic':'lisbon/b'");
    expect(stream, "k3x9-1,k3x9-0", "'not_ready'");
    expect(stream, "k3x9-1,k3x9-0", "'status'");
    port.topics.unserved = null;
    expect(stream, "k3x9-1,k3x9-0", "'subscribed','topic':'lisbon/board'");
    expect(stream, "k3x9-2,k3x9-0", "'event'");
  }

  /** As when its home's revoked tokens are no longer known. */
  @Test
  void aTopicThatStopsBeingServedEndsTheStreamAtItsCursorAndRepeatsNothing() throws IOException {
    port.topics.publish(BOARD, 2);
    Caller stream = port.connect().request(TWO_TOPICS + "&cursor=0,0").expect(200, "");
    while (!stream.line().startsWith("id: k3x9-2,")) {}

    var refusal = new Frame.Failure(ErrorCode.NOT_READY, "not now", BOARD.name());
    for (Shard shard : port.gateway.shards) {
      shard.loop.execute(
          () -> {
            for (var subscriber : shard.subscribers.all()) {
              subscriber.session().keepOnly(topic -> !topic.equals(BOARD), _ -> refusal);
            }
          });
    }

    String id = "";
    for (String line = ""; !line.startsWith("retry:"); line = stream.line()) {
      assertFalse(line.matches("data: .*.type.:.event.*"), line);
      if (line.startsWith("id: ")) id = line;
    }
    assertTrue(id.startsWith("id: k3x9-2,"), id);
  }

  @Test
  void meanwhileAQuietStreamIsStillPinged() throws IOException {
    port.topics.unserved = BOARD;
    Caller stream = port.connect().request(TWO_TOPICS + "&heartbeat=2").expect(200, "");
    stream.line();
    for (String type : List.of("'subscribed'", "'not_ready'", "'status'", "'ping'"))
      expect(stream, "0-0,k3x9-0", type);
  }

  @Test
  void untilThenItsPlaceInTheIdIsACursorOfNoHistory() throws IOException {
    port.topics.publish(BOARD, 2);
    port.topics.unserved = BOARD;
    Caller stream = port.connect().request(TWO_TOPICS).expect(200, "");
    stream.line();
    expect(stream, "0-0,k3x9-0", "'subscribed'");
    expect(stream, "0-0,k3x9-0", "'not_ready'");
    expect(stream, "0-0,k3x9-0", "'status'");
    port.topics.unserved = null;
    expect(stream, "k3x9-2,k3x9-0", "'subscribed'");
  }

  @Test
  void thatPlaceIsResetOnlyIfTheTopicHasEvents() throws IOException {
    port.topics.publish(BOARD, 2);
    Caller stream = port.connect().request(TWO_TOPICS, "Last-Event-ID: 0-0,0-0").expect(200, "");
    stream.line();
    expect(stream, "k3x9-2,0-0", "'unknown_cursor'");
    expect(stream, "k3x9-2,k3x9-0", "'subscribed'");
  }

  @Test
  void aCursorDoesNotAgeWhileItsTopicIsNotReady() throws IOException {
    port.topics.clock = System::nanoTime;
    port.topics.publish(BOARD, 2);
    port.topics.unserved = BOARD;
    Caller stream = port.connect().request(TWO_TOPICS + "&cursor=k3x9-1,0").expect(200, "");
    stream.line();
    expect(stream, "k3x9-1,k3x9-0", "'subscribed'");
    expect(stream, "k3x9-1,k3x9-0", "'not_ready'");
    expect(stream, "k3x9-1,k3x9-0", "'status'");

    port.topics.expireAll(BOARD);
    port.topics.unserved = null;

    expect(stream, "k3x9-1,k3x9-0", "'subscribed'");
    expect(stream, "k3x9-2,k3x9-0", "'event'");
  }

  @Test
  void theLastEventIdWinsOverTheUrl() throws IOException {
    port.topics.publish(BOARD, 2);
    Caller stream = port.connect();
    stream
        .request(TWO_TOPICS + "&cursor=0,0", "Last-Event-ID: k3x9-2,Lost-5")
        .expect(200, "")
        .line();
    expect(stream, "k3x9-2,Lost-5", "'subscribed'");
    expect(stream, "k3x9-2,k3x9-0", "'unknown_cursor'");
  }

  @Test
  void aRefusalIsOneErrorFrameThatLeavesTheIdAlone() throws IOException {
    String body = port.connect().request(TWO_TOPICS + "&cursor=0").expect(200, "").rest();
    assertTrue(
        body.matches("data: \\{'type':'error','error':'bad_cursor',.*}\n\nretry: \\d+\n"), body);
  }

  @Test
  void aReplicaThatIsNotReadyOnlySaysWhenToRetry() throws IOException {
    port.ready = false;
    assertTrue(port.connect().request(TWO_TOPICS).expect(200, "").rest().matches("retry: \\d+\n"));
  }

  @Test
  void aTopicThatFailsEndsTheStreamSoThatTheBrowserComesBack() throws IOException {
    port.topics.setAvailable(false);
    String body = port.connect().request(TWO_TOPICS + "&cursor=0,0").expect(200, "").rest();
    assertEquals(1, body.lines().filter(line -> line.contains("'not_ready'")).count(), body);
  }

  @Test
  void aRefusalRepeatsTheIdThatTheClientHad() throws IOException {
    port.grants.put("good", Grant.EVERYTHING);
    Caller stream = port.connect().request(TWO_TOPICS, "Last-Event-ID: k3x9-2,k3x9-5");
    expect(stream.expect(200, ""), "k3x9-2,k3x9-5", "'unauthorized'");
  }

  @Test
  void aFaultInOneResponseLeavesNoBytesForTheNextClient() throws IOException {
    port.grants.put("good", Grant.EVERYTHING);
    for (int shard = 0; shard < Port.ROOMY.shards(); shard++) {
      port.connect().request(TWO_TOPICS + "&access_token=" + Port.FAULTY_TOKEN).rest();
    }
    port.connect().request("GET /nowhere").expect(404, "not_found");
  }

  @Test
  void aTokenThatRunsOutEndsTheStream() throws IOException {
    long soon = System.currentTimeMillis() + 200;
    port.grants.put("brief", new Grant(List.of("*"), List.of(), false, soon));
    String body = port.connect().request(TWO_TOPICS + "&access_token=brief").expect(200, "").rest();
    assertTrue(body.contains("'error':'unauthorized'"), body);
  }

  @Test
  void aCrashDoesNotLookLikeACleanEnd() throws IOException {
    Caller stream = port.connect().request(TWO_TOPICS);
    assertTrue(stream.response().head().contains("text/event-stream; charset=utf-8"));
    port.gateway.close();
    assertThrows(EOFException.class, stream::rest);
  }

  /** Node's fetch would take a crash for a clean end. */
  @Test
  void aStreamSaysThatItsConnectionWillCloseOnlyIfAsked() throws IOException {
    assertFalse(port.connect().request(TWO_TOPICS).response().head().contains("connection:"));
    Caller asked = port.connect().request(TWO_TOPICS, "Connection: close");
    assertTrue(asked.response().head().contains("connection: close"));
  }

  @Test
  void http10GetsNoChunks() throws IOException {
    Caller stream = port.connect().write(TWO_TOPICS + " HTTP/1.0\r\n\r\n");
    assertFalse(stream.response().head().contains("chunked"));
    assertTrue(stream.line().startsWith("retry: "));
  }

  @Test
  void aHeartbeatBringsPingsAndWarnsOfALargeEventUnderTheOldId() throws IOException {
    Caller stream = port.connect().request(TWO_TOPICS + "&heartbeat=1").expect(200, "");
    while (!stream.line().contains("{'type':'ping'}")) {}
    port.topics.publish(BOARD, "1".repeat(9000).getBytes(UTF_8));
    while (!stream.line().contains("{'type':'ping','next_bytes':90")) {}
    assertEquals("id: k3x9-0,k3x9-0", stream.line());
    assertEquals("", stream.line());
    expect(stream, "k3x9-1,k3x9-0", "'seq':1");
  }

  /**
   * The id comes last, so that a parser which takes it at once skips no event that is cut short.
   */
  private static void expect(Caller stream, String id, String inData) throws IOException {
    String data = stream.line();
    assertTrue(data.startsWith("data: {") && data.contains(inData), data);
    assertEquals("id: " + id, stream.line());
    assertEquals("", stream.line());
  }
}
