package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import lantern.base.access.Grant;
import lantern.base.admission.Dismissals;
import lantern.base.config.HeapPlan;
import lantern.base.topic.Topic;
import lantern.edge.port.limits.PortLimits;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class AdmissionTest {
  private static final String EVENT = "{'topic':'lisbon/a','data':'" + "x".repeat(3000) + "'}";

  @Test
  void aThousandFilesAreKeptForLogsAndPeers() {
    assertEquals(19_000, PortLimits.of(HeapPlan.ofGateway(3L << 30, 2), 20_000, false).sockets());
    assertEquals(4465, PortLimits.of(HeapPlan.ofGateway(64 << 20, 2), 20_000, false).sockets());
    assertEquals(2048, PortLimits.of(HeapPlan.ofGateway(64 << 20, 2), 20_000, true).sockets());
  }

  @Test
  void aFullReplicaTurnsSubscribersAwayAndStillTakesPublishes() throws Exception {
    try (var port = new Port(limits(1, 1 << 20), Transport.best())) {
      Caller first = port.viewer();
      port.webSocket().expectClose(1013);
      Caller publisher = port.connect().post(EVENT).expect(200, "'seq':1");
      assertEquals("", publisher.rest());
      assertEquals(1, port.gateway.report().refusals().get("connections"));

      first.close();
      publisher.close();
      Port.await(() -> port.gateway.admission.connections.usage("").used() == 0);
      port.viewer();
    }
  }

  @Test
  void socketsWithNoTokenMakeWayForThoseWithOne() throws Exception {
    try (var port = new Port(limits(20, 1 << 20), Transport.best())) {
      port.grants.put("ana", Grant.EVERYTHING);
      Caller first = port.connect().request("OPTIONS /v1/publish").expect(200, "");
      for (int i = 0; i < 220; i++) port.connect();
      Port.await(() -> usage(port, "sockets_without_token") > 20);

      Caller viewer = port.viewer("Authorization: Bearer ana");
      port.connect()
          .post(EVENT.replace("/a", "/board"), "Authorization: Bearer ana")
          .expect(200, "'seq':1");
      assertTrue(viewer.event().contains("'seq':1"));
      assertEquals("", first.rest());
      assertTrue(port.gateway.report().refusals().get("evicted") > 0);
    }
  }

  @Test
  void aPublisherPastItsShareIsAnsweredBeforeItIsEvicted() throws Exception {
    try (var port = new Port(limits(4, 1 << 20), Transport.best())) {
      var answers = holdAnswers(port);
      for (int i = 0; i < 4; i++) port.viewer();

      Caller publisher = port.connect().post("{'topic':'lisbon/board','data':1}");
      answers.take();

      assertEquals("", publisher.expect(504, "'outcome_unknown'").rest());
    }
  }

  @Test
  void theUserWithMostSocketsIsRefusedFirst() throws Exception {
    try (var port = new Port(limits(36, 1 << 20), Transport.best())) {
      var grant = new Grant(List.of("lisbon/board"), List.of(), false, Long.MAX_VALUE);
      for (String user : List.of("greedy", "colleague")) port.grants.put(user, grant);
      for (int i = 0; i < 32; i++) port.viewer("Authorization: Bearer greedy");

      port.webSocket("Authorization: Bearer greedy").expectClose(1013);
      port.viewer("Authorization: Bearer colleague");
      assertEquals(
          "lisbon/board", port.meters.refusals.recent(System.nanoTime()).getFirst().project());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theUserOrProjectWithMostSubscriptionsIsRefusedFirst(boolean byUser) throws Exception {
    try (var port = new Port(limits(100, 1 << 20), Transport.best())) {
      if (byUser)
        for (String user : List.of("greedy", "other")) port.grants.put(user, Grant.EVERYTHING);
      Caller greedy = port.webSocket("Authorization: Bearer greedy");
      String ask = "{'type':'subscribe','topic':'lisbon/%s/t'}";
      for (int i = 0; i < 160; i++) greedy.say(ask.formatted(byUser ? i : "greedy/" + i));
      int taken = 0;
      for (int i = 0; i < 160; i++) if (!greedy.event().contains("'overloaded'")) taken++;

      assertTrue(taken > 140 && taken < 160, "taken: " + taken);
      port.viewer("Authorization: Bearer other");
      greedy.close();
      Port.await(() -> usage(port, "subscriptions") == 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theUserOrProjectWithMostUnreadHistoryIsRefusedFirst(boolean byUser) throws Exception {
    try (var port = new Port()) {
      if (byUser)
        for (String user : List.of("greedy", "other")) port.grants.put(user, Grant.EVERYTHING);
      String other = byUser ? "lisbon/board/other" : "lisbon/other";
      port.topics.publish(Topic.parse(other).orElseThrow(), new byte[250_000]);
      for (int i = 0; i < 2; i++) port.topics.publish(Port.BOARD, new byte[250_000]);
      String read = "GET /v1/history?cursor=0&topic=";

      var heldInEachRound = new ArrayList<Integer>();
      for (int round = 0; round < 2; round++) {
        var stalled = new ArrayList<Caller>();
        String status;
        do {
          stalled.add(
              port.connect().request(read + Port.BOARD.name(), "Authorization: Bearer greedy"));
          status = stalled.getLast().line();
        } while (status.contains("200"));
        assertTrue(status.contains("429"), status);
        heldInEachRound.add(stalled.size());

        port.connect().request(read + other, "Authorization: Bearer other").expect(200, "'seq':1");
        for (Caller caller : stalled) caller.close();
        Port.await(() -> usage(port, "history_bytes") == 0);
      }
      assertEquals(heldInEachRound.getFirst(), heldInEachRound.getLast());
    }
  }

  static long usage(Port port, String limit) {
    return port.meters.snapshot(System.nanoTime()).limits().stream()
        .filter(it -> it.limit().equals(limit))
        .findAny()
        .orElseThrow()
        .used();
  }

  @Test
  void bytesInFlightAreBoundedAndGivenBackEvenIfTheCallerHasGone() throws Exception {
    try (var port = new Port(limits(100, 5000), Transport.best())) {
      var answers = holdAnswers(port);
      Caller gone = port.connect().post(EVENT);
      Runnable answer = answers.take();
      gone.close();
      port.connect().post(EVENT).expect(429, "'overloaded'");
      port.connect().request("POST /v1/publish", "Content-Length: 900").write("{").close();
      answer.run();
      Port.await(() -> port.gateway.admission.publishes.get() == 0);
      assertEquals(0, usage(port, "publish_bytes"));
    }
  }

  @Test
  void aFirstRequestThatNeverEndsIsClosed() throws Exception {
    try (var port = new Port(limits(100, 1 << 20), Transport.best())) {
      Caller silent = port.connect();
      Caller halfway = port.connect().write("GET /v1/events HTTP/1.1\r\n");
      assertEquals("", silent.rest());
      assertEquals("", halfway.rest());
    }
  }

  @Test
  void halfSentRequestsAreShedOldestFirstAndTheRestGoOn() throws Exception {
    try (var port = new Port(withInputBytes(200_000), Transport.best())) {
      Caller viewer = port.viewer();
      Caller idlePublisher = port.connect().post(EVENT).expect(200, "'seq':1");
      byte[] frame = Caller.masked(0x81, new byte[30_000]);
      Caller inFrame = port.webSocket().write(Arrays.copyOf(frame, 20_000));
      Caller inMessage = port.webSocket().frame(0x01, new byte[20_000]);
      Caller inHead = port.connect().write("GET /v1/events HTTP/1.1\r\nA: " + "a".repeat(20_000));
      Caller inBody = port.connect().request("POST /v1/publish", "Content-Length: 900000");
      inBody.write(" ".repeat(20_000));
      port.waitForEveryShard();
      assertEquals(0, port.gateway.report().refusals().get("memory"));

      for (int i = 0; i < 20; i++) {
        port.webSocket().frame(0x01, new byte[20_000]);
        port.connect().request("POST /v1/publish", "Content-Length: 90000").write(new byte[20_000]);
      }
      inFrame.expectClose(1013);
      inMessage.expectClose(1013);
      assertEquals("", inHead.rest());
      assertEquals("", inBody.expect(429, "'overloaded'").rest());

      idlePublisher.post("{'topic':'lisbon/board','data':'" + "x".repeat(50_000) + "'}");
      idlePublisher.expect(200, "'seq':1");
      assertTrue(viewer.event().contains("'seq':1"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneClientTooManyShedsOnlyAFew(boolean webSocket) throws Exception {
    try (var port = new Port(withInputBytes(4 << 20), Transport.best())) {
      while (port.gateway.report().refusals().get("memory") == 0) {
        Caller caller =
            webSocket ? port.webSocket() : port.connect().write("GET /v1/events HTTP/1.1\r\n");
        for (int i = 0; i < 30; i++) {
          if (webSocket) caller.frame(i == 0 ? 0x01 : 0x00, new byte[1000]);
          else caller.write("A: " + "a".repeat(900) + "\r\n");
        }
        port.waitForEveryShard();
        caller.write(webSocket ? new byte[] {0, (byte) 0xfe, 1} : new byte[] {'B'});
        port.waitForEveryShard();
      }
      assertTrue(port.gateway.report().refusals().get("memory") <= 2);
    }
  }

  @Test
  void halfATlsRecordCountsToo() throws Exception {
    try (var port = new Port(withInputBytes(200_000), Transport.best(), true)) {
      Caller viewer = port.viewer();
      byte[] halfAHello = Arrays.copyOf(HexFormat.of().parseHex("160301400001003ffc0303"), 15_000);
      for (int i = 0; i < 40; i++) port.connectPlain().write(halfAHello);
      Port.await(() -> port.gateway.report().refusals().get("memory") >= 40 - 200_000 / 15_000);
      port.topics.publish(Port.BOARD, 1);
      assertTrue(viewer.event().contains("'seq':1"));
    }
  }

  @Test
  void aFaultWhileASubscriberTakesOverLeavesNoneBehind() throws Exception {
    try (var port = new Port()) {
      port.grants.put("good", Grant.EVERYTHING);
      port.connect()
          .request("GET /v1/events?topic=lisbon/a&access_token=" + Port.FAULTY_TOKEN)
          .rest();
      port.waitForEveryShard();
      assertEquals(0, port.gateway.report().connections());
    }
  }

  @Test
  void aDrainAnswersPublishesInFlightAndRefusesNewClients() throws Exception {
    try (var port = new Port()) {
      var answers = holdAnswers(port);
      Caller viewer = port.viewer();
      Caller publisher = port.connect().post(EVENT);
      Runnable answer = answers.take();

      var drain = CompletableFuture.runAsync(() -> port.gateway.drain(Duration.ofSeconds(2)));
      viewer.expectClose(1012);
      port.webSocket().expectClose(1012);
      Port.await(() -> !port.gateway.admission.takesPublishes());
      port.connect().post(EVENT).expect(503, "'not_ready'");
      assertFalse(drain.isDone());
      answer.run();
      publisher.expect(200, "'seq':1");
      drain.join();
    }
  }

  @Test
  void publishesAreTakenWhileBalancersNoticeADrain() throws Exception {
    try (var port = new Port()) {
      Caller viewer = port.viewer();
      var drain = Thread.ofPlatform().daemon().start(() -> port.gateway.drain(Duration.ofHours(1)));
      viewer.expectClose(1012);
      assertEquals("", port.connect().post(EVENT).expect(200, "'seq':1").rest());
      drain.interrupt();
    }
  }

  @Test
  void aReplicaThatIsBehindSendsViewersAwayForAsLongAsItAsks() throws Exception {
    try (var port = new Port()) {
      var isBehind = new AtomicBoolean(true);
      port.gateway.dismissAsAsked(() -> new Dismissals(isBehind.get() ? 100 : 0, false, false));
      port.webSocket().expectClose(1013);

      isBehind.set(false);
      Caller viewer = port.viewer();
      port.topics.publish(Port.BOARD, 1);
      viewer.expectFrame("'seq':1");
    }
  }

  @Test
  void aSlowReplicaEndsAPublishersConnectionWithAnAnswerOnceItIsASecondOld() throws Exception {
    try (var port = new Port()) {
      Caller old = port.connect();
      old.post(EVENT).expect(200, "'seq':1");
      Thread.sleep(1100);

      port.gateway.dismissAsAsked(() -> new Dismissals(0, false, true));

      assertEquals("", old.post(EVENT).expect(200, "'seq':2").rest());
    }
  }

  @Test
  void aProxyThatAsksIsTold503SoThatItCanTryAnotherServer() throws Exception {
    try (var port = new Port()) {
      String asks = "Lantern-Refusal: 503";
      port.viewer(asks);
      port.ready = false;
      port.connect().request("GET /v1/events?topic=lisbon/board", asks).expect(503, "'not_ready'");
      port.connect().request("GET /v1/ws", asks).expect(503, "'not_ready'");
      port.webSocket().expectClose(1013);
    }
  }

  @Test
  void anAddressInUseIsAPlainError() throws IOException {
    try (var port = new Port()) {
      assertThrows(
          IOException.class,
          () -> ClientPort.start(port.gateway.address(), port.parts, HeapPlan.ofThisGateway()));
    }
  }

  private static LinkedBlockingQueue<Runnable> holdAnswers(Port port) {
    var answers = new LinkedBlockingQueue<Runnable>();
    port.publisher = (drafts, _, answer) -> answers.add(() -> answer.accept(port.store(drafts)));
    return answers;
  }

  private static PortLimits limits(int sockets, int publishBytes) {
    return new PortLimits(
        2,
        sockets,
        160,
        publishBytes,
        1 << 20,
        1 << 20,
        1 << 20,
        1 << 20,
        Port.ROOMY.tailsBytes(),
        Port.ROOMY.replayBytes(),
        1 << 20,
        Port.ROOMY.clientBytes(),
        1 << 20,
        Port.ROOMY.compressionBytes());
  }

  private static PortLimits withInputBytes(int bytes) {
    return new PortLimits(
        1,
        1000,
        1000,
        1 << 20,
        1 << 20,
        bytes,
        1 << 20,
        1 << 20,
        Port.ROOMY.tailsBytes(),
        Port.ROOMY.replayBytes(),
        1 << 20,
        Port.ROOMY.clientBytes(),
        1 << 20,
        Port.ROOMY.compressionBytes());
  }
}
