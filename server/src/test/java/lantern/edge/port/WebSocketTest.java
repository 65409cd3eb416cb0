package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.edge.port.Port.BOARD;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import lantern.base.access.Grant;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
class WebSocketTest {
  @AutoClose private final Port port = new Port();

  WebSocketTest() throws IOException {}

  static Stream<Transport> transports() {
    return Stream.of(Transport.best(), Transport.NIO).distinct();
  }

  @Test
  void aCursorThatResumesIsJudgedAsOfWhenItsConnectionOpened() throws IOException {
    String subscribe = "{'type':'subscribe','topic':'lisbon/board','cursor':'k3x9-1'%s}";
    port.topics.clock = System::nanoTime;
    port.topics.publish(Port.BOARD, 2);
    Caller resuming = port.connect().upgrade();
    Caller ordinary = port.connect().upgrade();
    String roundTrip = "{'type':'unsubscribe','topic':''}";
    resuming.say(roundTrip).expectFrame("'unsubscribed'");

    port.topics.expireAll(Port.BOARD);
    // Its thread reads the clock only as it works.
    ordinary.say(roundTrip).expectFrame("'unsubscribed'");

    resuming.say(subscribe.formatted(",'resumes':true")).expectFrame("'subscribed'");
    ordinary.say(subscribe.formatted("")).expectFrame("'expired'");
    port.connect().upgrade().say(subscribe.formatted(",'resumes':true")).expectFrame("'expired'");
  }

  @Test
  void framesAreSpeltAsDocumented() throws IOException {
    port.topics.publish(BOARD, 2);
    Caller socket = port.webSocket();
    socket.say("{'type':'subscribe','topic':'lisbon\\/board','cursor':'k3x9-1','new':[{}]}");
    socket.expectFrame(
        "{'type':'subscribed','topic':'lisbon/board','epoch':'k3x9','seq':1,'head':2}");
    socket.expectFrame("{'type':'event','topic':'lisbon/board','seq':2,'data':2}");
    socket.expectFrame("{'type':'status','home':'lisbon','state':'live','lag_ms':");
    socket.say("{'type':'unsubscribe','topic':'lisbon/board'}");
    socket.expectFrame("{'type':'unsubscribed','topic':'lisbon/board'}");
    socket.say("{'type':'subscribe','topic':'lisbon/board','cursor':'K3X9-1'}");
    socket.expectFrame("'epoch':'k3x9','seq':2,'reason':'unknown_cursor'}");
  }

  /** The clients distrust a {@code subscribed} in another epoch than their cursor's. */
  @Test
  void anEventStreamsPlaceholderIsResetEvenOnAnEmptyTopic() throws IOException {
    Caller socket = port.webSocket();
    socket.say("{'type':'subscribe','topic':'lisbon/board','cursor':'0-0'}");
    socket.expectFrame("'epoch':'k3x9','seq':0,'reason':'unknown_cursor'}");
  }

  @Test
  void badRequestsGetErrorsAndTheRestGoesOn() throws IOException {
    Caller socket = port.viewer();
    socket.say("[").expectFrame("'error':'bad_request'");
    socket.say("{'type':'dance'}").expectFrame("'error':'bad_request'");
    socket.say("{'type':'subscribe','topic':'lisbon/\\ud800\\n'}");
    socket.expectFrame("'topic':'lisbon/\\ud800\\u000a'");
    socket.say("{'type':'subscribe','topic':'lisbon/a','cursor':7}").expectFrame("'bad_cursor'");
    socket.say("{'type':'unsubscribe','topic':'*'}").expectFrame("'unsubscribed'");
    socket.say("{'type':'auth','token':''}").expectFrame("{'type':'authed'}");
    port.topics.publish(BOARD, 1);
    socket.expectFrame("'seq':1");
  }

  @Test
  void fragmentsPingsAndGoodbyesFollowTheStandard() throws IOException {
    Caller socket = port.webSocket();
    socket.frame(0x01, "{\"type\":\"auth\",".getBytes(UTF_8)).frame(0x89, new byte[] {1, 2});
    Caller.Message pong = socket.message();
    assertEquals(0xa, pong.opcode());
    assertArrayEquals(new byte[] {1, 2}, pong.payload());
    socket.frame(0x80, "\"token\":\"\"}".getBytes(UTF_8)).expectFrame("authed");
    socket.frame(0x88, new byte[] {0x03, (byte) 0xe9}).expectClose(1001);

    port.webSocket().frame(0x82, new byte[1]).expectClose(1003);
    port.webSocket().frame(0x81, new byte[] {(byte) 0xff}).expectClose(1007);
    port.webSocket().frame(0x80, new byte[1]).expectClose(1002);
    port.webSocket().frame(0x81, new byte[40_000]).expectClose(1009);
    port.webSocket().frame(0x01, new byte[20_000]).frame(0, new byte[20_000]).expectClose(1009);
  }

  @ParameterizedTest
  @MethodSource("transports")
  void aReaderThatStallsMidFrameLaterGetsEveryByte(Transport transport) throws Exception {
    try (var own = new Port(Port.ROOMY, transport)) {
      Caller slow = own.viewer();
      Caller fast = own.viewer();
      int[] sizes = {1, 60, 70, 9000, 65_400, 65_500, 256 * 1024};
      int events = 40 * sizes.length;
      for (int seq = 1; seq <= events; seq++) {
        own.topics.publish(BOARD, "7".repeat(sizes[seq % sizes.length]).getBytes(UTF_8));
      }
      for (Caller reader : List.of(fast, slow)) {
        if (reader == slow) Port.await(() -> own.gateway.report().laggards() == 1);
        for (int seq = 1; seq <= events; seq++) {
          String data = "7".repeat(sizes[seq % sizes.length]);
          assertEquals(
              "{'type':'event','topic':'lisbon/board','seq':" + seq + ",'data':" + data + "}",
              reader.event());
        }
      }
    }
  }

  @Test
  void aFloodOfRequestsIsAnsweredWhole() throws IOException {
    Caller socket = port.webSocket();
    for (int i = 0; i < 1000; i++) socket.say("{'type':'unsubscribe','topic':'lisbon/" + i + "'}");
    for (int i = 0; i < 1000; i++) socket.expectFrame("'lisbon/" + i + "'");
  }

  @Test
  void aTokenMustComeFirstAndMayBeRenewed() throws IOException {
    port.grants.put("wide", Grant.EVERYTHING);
    port.grants.put("narrow", new Grant(List.of("lisbon/b"), List.of(), false, Long.MAX_VALUE));
    port.webSocket().say("{'type':'subscribe','topic':'lisbon/board'}").expectClose(4401);
    port.webSocket().say("{'type':'auth','token':'forged'}").expectClose(4401);
    port.webSocket("Authorization: Bearer forged").expectClose(4401);

    Caller socket = port.viewer("Authorization: Bearer wide");
    socket.say("{'type':'auth','token':'narrow'}");
    socket.expectFrame("'error':'forbidden'").expectFrame("authed");
    port.topics.publish(BOARD, 1);
    socket.say("{'type':'auth','token':'forged'}").expectClose(4401);
  }

  @Test
  void aClientThatReadsNothingIsHeldBackEvenInTheMiddleOfAMessage() throws Exception {
    byte[] start = Caller.masked(0x01, new byte[] {'{'});
    String request = "\"type\":\"unsubscribe\",\"topic\":\"" + "x".repeat(30_000) + "\"}";
    byte[] end = Caller.masked(0x80, request.getBytes(UTF_8));
    byte[] endThenStart =
        ByteBuffer.allocate(end.length + start.length).put(end).put(start).array();
    Caller socket = port.webSocket().write(start);
    var flood =
        new FutureTask<>(
            () -> {
              for (int i = 0; i < 2_000; i++) socket.write(endThenStart);
              return "the replica took 60 MB of requests";
            });
    Thread.ofPlatform().daemon().start(flood);
    assertThrows(TimeoutException.class, () -> flood.get(3, SECONDS));
  }

  @Test
  void aTokenThatNeverRunsOutReplacesOneThatDoes() throws IOException {
    long soon = System.currentTimeMillis() + 2_000;
    port.grants.put("brief", new Grant(List.of("*"), List.of(), false, soon));
    port.grants.put("lasting", Grant.EVERYTHING);
    Caller renewed = port.webSocket("Authorization: Bearer brief");
    renewed.say("{'type':'auth','token':'lasting'}").expectFrame("authed");
    port.webSocket("Authorization: Bearer brief").expectClose(4401);
    renewed.say("{'type':'unsubscribe','topic':'lisbon/a'}").expectFrame("unsubscribed");
  }

  @Test
  void aClientOfAnotherVersionIsToldOurs() throws IOException {
    Caller caller = port.connect().request("GET /v1/ws", "Sec-WebSocket-Version: 8");
    assertTrue(caller.response().head().contains("sec-websocket-version: 13"));
  }

  @Test
  void aBurstFromAStalledClientWaitsUndecodedAndIsThenAnsweredWhole() throws Exception {
    Caller socket = port.viewer();
    for (int i = 0; i < 8; i++) port.topics.publish(BOARD, "7".repeat(200_000).getBytes(UTF_8));
    Port.await(() -> port.gateway.report().laggards() == 1);

    byte[] request = Caller.masked(0x81, "{\"type\":\"auth\",\"token\":\"\"}".getBytes(UTF_8));
    var burst = ByteBuffer.allocate(1000 * request.length);
    while (burst.hasRemaining()) burst.put(request);
    socket.write(burst.array());
    Port.await(() -> port.tokensChecked.get() > 64);
    port.waitForEveryShard();
    assertEquals(65, port.tokensChecked.get());

    for (int authed = 0; authed < 1000; ) if (socket.event().contains("authed")) authed++;
  }

  @Test
  void aClockThatJumpsPastATokenEndsDeliveryBeforeTheNextEvent() throws IOException {
    long inAnHour = System.currentTimeMillis() + 3_600_000;
    port.grants.put("hour", new Grant(List.of("*"), List.of(), false, inAnHour));
    port.grants.put("longer", new Grant(List.of("*"), List.of(), false, inAnHour + 3_600_000));
    Caller expired = port.viewer("Authorization: Bearer hour");
    Caller valid = port.viewer("Authorization: Bearer longer");
    port.clockJump = Duration.ofMinutes(61);
    port.topics.publish(BOARD, 1);
    expired.expectClose(4401);
    valid.expectFrame("'seq':1");
    port.clockJump = Duration.ofMinutes(121);
    valid.expectClose(4401);
  }

  @Test
  void aTokenThatRunsOutEndsTheConnection() throws IOException {
    port.grants.put(
        "brief", new Grant(List.of(), List.of(), false, System.currentTimeMillis() + 200));
    port.webSocket("Authorization: Bearer brief").expectClose(4401);
  }

  @Test
  void aHeartbeatIsKeptOrRefusedByName() throws IOException {
    port.connect().upgradeAt("/v1/ws?heartbeat=1").expectFrame("'ping'").expectFrame("'ping'");
    for (String seconds : List.of("0", "26", "1.5", "")) {
      Caller socket = port.connect().upgradeAt("/v1/ws?heartbeat=" + seconds);
      assertTrue(socket.expectClose(1008).startsWith("heartbeat is"));
    }
  }

  @Test
  void aPingTellsTheTimeAfterTheFirstWriteAndEachRoundTrip() throws IOException {
    long dialledNanos = System.nanoTime();
    Caller socket = port.connect().upgradeAt("/v1/ws?clock=1");
    socket.say("{'type':'unsubscribe','topic':'lisbon/a'}").expectFrame("'unsubscribed'");
    long firstMillis = timeInPing(socket);
    socket.say("{'type':'unsubscribe','topic':''}").expectFrame("'unsubscribed'");
    timeInPing(socket);
    timeInPing(socket.say("{'type':'heartbeat','seconds':1}"));

    long sinceMillis = timeInPing(socket) - firstMillis;
    assertTrue(sinceMillis > 0 && sinceMillis <= (System.nanoTime() - dialledNanos) / 1_000_000);
    assertEquals("clock is 0 or 1", port.connect().upgradeAt("/v1/ws?clock=2").expectClose(1008));
  }

  private static long timeInPing(Caller socket) throws IOException {
    return Long.parseLong(socket.event().replaceFirst("^\\{'type':'ping','at_ms':(\\d+)}$", "$1"));
  }

  @Test
  void theCloseSaysWhatIsWrongWithTheToken() throws IOException {
    port.grants.put("good", Grant.EVERYTHING);
    Caller socket = port.webSocket().say("{'type':'auth','token':'bad'}");
    assertEquals("the token is a stranger's", socket.expectClose(4401));
  }

  @Test
  void theHeartbeatCanChangeAndTheTokensLifeIsToldWithoutAClock() throws IOException {
    long inAnHour = System.currentTimeMillis() + 3_600_000;
    port.grants.put("hour", new Grant(List.of("*"), List.of(), false, inAnHour));
    Caller socket = port.webSocket().say("{'type':'auth','token':'hour'}");
    assertTrue(socket.event().matches("\\{'type':'authed','expires_in_ms':3[56]\\d{5}}"));
    socket.say("{'type':'heartbeat','seconds':26}").expectFrame("'bad_request'");
    socket.say("{'type':'heartbeat','seconds':1}").expectFrame("'ping'").expectFrame("'ping'");
  }
}
