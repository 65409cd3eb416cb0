package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.base.access.Grant;
import lantern.base.config.HeapPlan;
import lantern.base.topic.Topic;
import lantern.edge.port.limits.PortLimits;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some clients sit on memory by not sending or not reading, and the others must not notice. */
@Timeout(60)
class GreedyClientsTest {
  private static final String QUIET = "Authorization: Bearer quiet";
  private static final String GREEDY = "Authorization: Bearer greedy";

  private static Port port(int inputBytes, String... users) throws IOException {
    var limits =
        new PortLimits(
            1,
            1000,
            1000,
            1 << 20,
            4 << 20,
            inputBytes,
            1 << 20,
            1 << 20,
            Port.ROOMY.tailsBytes(),
            Port.ROOMY.replayBytes(),
            1 << 20,
            Port.ROOMY.clientBytes(),
            1 << 20,
            Port.ROOMY.compressionBytes());
    var port = new Port(limits, Transport.best());
    for (String user : users) port.grants.put(user, Grant.EVERYTHING);
    return port;
  }

  private static long refusals(Port port) {
    return port.gateway.report().refusals().get("memory");
  }

  /** Each takes all that it can of what the last one left. */
  @ParameterizedTest
  @ValueSource(strings = {"lisbon/board/quiet", "lisbon/quiet"})
  void unreadHistoryMakesWayHoweverManyUsersLeaveIt(String quietTopic) throws Exception {
    try (var port = port(1 << 20, "quiet", "greedy0", "greedy1", "greedy2")) {
      for (var topic : List.of(Port.BOARD, Topic.parse(quietTopic).orElseThrow())) {
        for (int i = 0; i < 2; i++) port.topics.publish(topic, new byte[250_000]);
      }
      String read = "GET /v1/history?cursor=0&topic=";
      for (int user = 0; user < 3; user++) {
        for (int i = 0; i < 10; i++)
          port.connect().request(read + Port.BOARD, GREEDY + user).line();
      }
      assertTrue(refusals(port) > 20);

      for (int i = 0; i < 3; i++)
        port.connect().request(read + quietTopic, QUIET).expect(200, "'seq':2");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowUploadOutlastsAnotherUsersOrProjectsFlood(boolean byUser) throws Exception {
    try (var port = port(400_000, "quiet", "greedy")) {
      String opening = "{'topic':'lisbon/%s/a','data':'" + "x".repeat(20_000);
      String quietOpening = opening.formatted("quiet");
      Caller slow = port.connect();
      slow.request("POST /v1/publish", "Content-Length: " + (quietOpening.length() + 2), QUIET);
      slow.write(quietOpening);
      port.waitForEveryShard();

      while (refusals(port) < 20) {
        port.connect()
            .request("POST /v1/publish", "Content-Length: 90000", byUser ? GREEDY : QUIET)
            .write(opening.formatted(byUser ? "quiet" : "flood"));
        port.waitForEveryShard();
      }
      slow.write("'}").expect(200, "'seq':1");
    }
  }

  /** One thread accepts and serves all of them, and finds them all waiting when it goes on. */
  @Test
  void aLongPipelineOfReadsDoesNotHoldUpACrowdOfNewConnections() throws Exception {
    try (var port = port(1 << 20, "quiet", "greedy")) {
      String read = "GET /v1/history?topic=lisbon/a";
      Caller greedy = port.connect().request("GET /").expect(404, "");
      var tokens = new CopyOnWriteArrayList<String>();
      port.onTokenCheck = tokens::add;
      Caller quiet;
      try (var _ = port.holdSubscribersThread()) {
        greedy.write((read + " HTTP/1.1\r\n" + GREEDY + "\r\n\r\n").repeat(300));
        // The lobby is served from both ends, so the middle waits longest.
        for (int i = 0; i < 50; i++) port.connect().request("GET /");
        quiet = port.connect().request(read, QUIET);
        for (int i = 0; i < 50; i++) port.connect().request("GET /");
      }

      quiet.expect(200, "");
      int before = tokens.indexOf("quiet");
      assertTrue(before >= 0 && before < 30, before + " requests went first");
      for (int i = 0; i < 300; i++) greedy.expect(200, "");
    }
  }

  @Test
  void aBurstWithinItsShareIsStoredWholeAndInOrder() throws Exception {
    try (var port =
        new Port(
            PortLimits.of(HeapPlan.ofGateway(512 << 20, 2), 20_000, false), Transport.best())) {
      var answers = new LinkedBlockingQueue<Runnable>();
      port.publisher =
          (drafts, _, answer) -> {
            var outcomes = port.store(drafts);
            answers.add(() -> answer.accept(outcomes));
          };
      Caller caller = port.connect();
      for (int i = 0; i < 13; i++) {
        caller.post("{'topic':'lisbon/a/large','data':'" + "x".repeat(200_000) + "'}");
        caller.post("[{'topic':'lisbon/a/large','data':1},{'topic':'lisbon/other','data':1}]");
      }
      // Each project of an array passes the door by itself.
      Port.await(() -> answers.size() == 13 * 3);
      answers.forEach(Runnable::run);
      for (int seq = 1; seq <= 26; seq++) caller.expect(200, "large','seq':" + seq + ",");
      Port.await(() -> port.gateway.admission.publishes.get() == 0);
      assertEquals(0, port.gateway.publishBytes().usage().used());
    }
  }

  @Test
  void unreadRepliesToPublishesCostOnlyTheirOwnConnection() throws Exception {
    try (var port = port(1 << 20, "quiet", "greedy")) {
      String event = "{'topic':'lisbon/flood/" + "a".repeat(200) + "','data':1}";
      String array = "[" + String.join(",", Collections.nCopies(1000, event)) + "]";
      Caller deaf = port.connect();
      var flooded = Topic.parse("lisbon/flood/" + "a".repeat(200)).orElseThrow();
      for (int sent = 1; refusals(port) == 0; sent++) {
        deaf.post(array, GREEDY);
        long events = 1000L * sent;
        Port.await(
            () -> refusals(port) > 0 || port.topics.head(flooded).orElseThrow().seq() == events);
        port.waitForEveryShard();
        port.connect().post(array.replace("flood", "quiet"), QUIET).expect(200, "'seq':");
      }
      port.connect().post(array.replace("flood", "quiet"), QUIET).expect(200, "'seq':");
      assertEquals(1, refusals(port));
    }
  }
}
