package lantern.edge.port;

import static lantern.edge.port.Port.BOARD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.LinkedBlockingDeque;
import lantern.base.access.Grant;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpTest {
  private static final String EVENT = "{'topic':'lisbon/board','data':[1.10, 'a b']}";
  private static final String HISTORY = "GET /v1/history?topic=lisbon/board";

  @AutoClose private final Port port = new Port();
  private final Caller caller = port.connect();

  HttpTest() throws IOException {}

  @Test
  void pipelinedPagesAreMadeOnlyAsFastAsTheyAreRead() throws Exception {
    for (int i = 0; i < 2; i++) port.topics.publish(Port.BOARD, new byte[250_000]);
    Caller caller = port.connect();
    caller.write("GET /v1/history?topic=lisbon/board&cursor=0 HTTP/1.1\r\n\r\n".repeat(100));
    Port.await(() -> port.topics.reads() > 0);
    for (int i = 0; i < 20; i++) port.waitForEveryShard();
    assertEquals(1, port.topics.reads());
    for (int i = 0; i < 100; i++) assertTrue(caller.response().body().length() > 500_000);
    Port.await(() -> port.gateway.admission.historyPages.usage().used() == 0);
  }

  @Test
  void methodsAndTargetsFollowTheStandard() throws IOException {
    assertTrue(port.connect().request("GET /v1/publish").response().head().contains("allow: POST"));
    port.connect().request("GET http://lantern/v1/history?topic=lisbon/a").expect(200, "'head':0");
    String head = port.connect().request("HEAD /v1/client.js", "Connection: close").rest();
    assertTrue(head.startsWith("HTTP/1.1 200") && head.endsWith("\r\n\r\n"), head);
  }

  @Test
  void aReplicaWithNoKeysIsNotReadyAndDoesNotBlameTheToken() throws IOException {
    port.grants.put("valid", Grant.EVERYTHING);
    port.hasKeys = false;
    String token = "Authorization: Bearer valid";
    port.connect().post(EVENT, token).expect(503, "'not_ready'");
    port.connect().request(HISTORY, token).expect(503, "no keys");
    port.connect().request("GET /v1/homes", token).expect(503, "no keys");
  }

  @Test
  void whatIsPublishedIsReadBack() throws IOException {
    caller.post(EVENT);
    caller.expect(200, "{'topic':'lisbon/board','seq':1,'cursor':'k3x9-1','duplicate':false}");
    caller.post("[" + EVENT + "," + EVENT + "]").expect(200, "'duplicate':false},{'topic'");
    caller.request(HISTORY + "&cursor=k3x9-1&limit=1");
    caller.expect(200, "{'events':[{'seq':2,'data':[1.10,'a b']}],'cursor':'k3x9-2','head':3,");
    caller.request(HISTORY).expect(200, "{'events':[],'cursor':'k3x9-3','head':3,'lag_ms':");
    assertEquals(3, port.gateway.report().publishes().get("stored"));
  }

  @Test
  void eachOutcomeHasItsStatusAloneAndIs424InAnArray() throws IOException {
    record Case(Outcome outcome, int status, String text) {}
    for (Case each :
        List.of(
            new Case(new Outcome.WrongSeq(7), 409, "'head':7,'error':'wrong_seq'"),
            new Case(Outcome.Refused.OVERLOADED, 429, "'overloaded'"),
            new Case(Outcome.Refused.NO_DISK_SPACE, 429, "'overloaded'"),
            new Case(Outcome.Refused.HOME_UNREACHABLE, 503, "'home_unreachable'"),
            new Case(new Outcome.Unknown(), 504, "'outcome_unknown'"))) {
      port.publisher = (_, _, answer) -> answer.accept(List.of(each.outcome));
      caller.post(EVENT).expect(each.status, each.text);
      caller.post("[" + EVENT + "]").expect(424, each.text);
    }
    port.publisher = (_, _, answer) -> answer.accept(List.of(Outcome.Refused.OVERLOADED));
    assertTrue(caller.post(EVENT).response().head().contains("retry-after: 1"));
  }

  @Test
  void pipelinedRequestsAreAnsweredInTheirOrder() throws Exception {
    var answers = new LinkedBlockingDeque<Runnable>();
    port.publisher =
        (drafts, _, answer) -> {
          List<Outcome> outcomes = port.store(drafts);
          answers.add(() -> answer.accept(outcomes));
        };
    caller.post(EVENT).post("nonsense").post(EVENT);
    Runnable first = answers.take();
    answers.take().run();
    first.run();
    caller.expect(200, "'seq':1").expect(400, "bad_request").expect(200, "'seq':2");
  }

  @Test
  void aPipelineDeeperThanTheLimitIsServedWhole() throws IOException {
    for (int i = 0; i < 500; i++) caller.post(EVENT);
    for (int seq = 1; seq <= 500; seq++) caller.expect(200, "'seq':" + seq + ",");
  }

  @Test
  void aBodyMayComeInChunksAfterAContinue() throws IOException {
    caller.request("POST /v1/publish", "Transfer-Encoding: chunked", "Expect: 100-continue");
    caller.expect(100, "");
    caller.write("10\r\n{'topic':'lisbon\r\n").write("c\r\n/a','data':1\r\n1\r\n}\r\n0\r\n\r\n");
    caller.expect(200, "'seq':1");
  }

  @Test
  void oversizedRequestsAreRefusedWithoutWaitingForTheirEnd() throws IOException {
    caller.request("POST /v1/publish", "Content-Length: 1000000000").expect(413, "too_large");
    assertEquals("", caller.rest());
    Caller chunked = port.connect().request("POST /v1/publish", "Transfer-Encoding: chunked");
    chunked.write("fffffff\r\n" + " ".repeat(5 << 20)).expect(413, "too_large");
    port.connect().write("GET /" + "x".repeat(40_000)).expect(413, "too_large");
    port.connect().write("not HTTP at all\r\n\r\n").expect(400, "bad_request");
  }

  @Test
  void historyIsNotReadyForALaterEpochWhileItsHomeIsUnheard() throws IOException {
    var later = Epoch.dated(1_800_000_000_000L, 7);
    String request = HISTORY + "&cursor=" + new Cursor(later, 2).renamedFor(BOARD);
    port.topics.publish(BOARD, 4);
    port.isCutOff = true;
    caller.request(request).expect(503, "'not_ready'");
    port.topics.begin(later);
    port.topics.publish(BOARD, 3);
    caller.request(request).expect(200, "'seq':3");
  }

  @Test
  void historyRefusesWhatItCannotAnswer() throws IOException {
    port.topics.publish(BOARD, 3);
    port.topics.expireAll(BOARD);
    caller.request(HISTORY + "&cursor=0").expect(410, "'expired'");
    caller.request(HISTORY + "&cursor=other-3").expect(410, "'unknown_cursor'");
    caller.request(HISTORY + "&cursor=k3x9-4").expect(410, "'unknown_cursor'");
    caller.request(HISTORY + "&cursor=k3x9").expect(400, "'bad_cursor'");
    caller.request(HISTORY + "&limit=0").expect(400, "'bad_request'");
    caller.request(HISTORY + "%zz").expect(400, "'bad_request'");
    caller.request(HISTORY + "%ff").expect(400, "'bad_topic'");
    caller.request("GET /v1/history?topic=atlantis/a").expect(400, "'unknown_home'");
    port.topics.setAvailable(false);
    caller.request(HISTORY).expect(503, "'not_ready'");
    caller.request("GET /v2").expect(404, "'not_found'");
  }

  @Test
  void aTokenOpensOnlyWhatItCovers() throws IOException {
    port.grants.put("writer", new Grant(List.of(), List.of("lisbon/board"), false, Long.MAX_VALUE));
    String writer = "Authorization: bearer writer";
    caller.request(HISTORY + "&access_token=writer").expect(401, "'unauthorized'");
    caller.request(HISTORY, writer).expect(403, "'forbidden'");
    caller.post("[" + EVENT + ",{'topic':'lisbon/b','data':1}]", writer).expect(403, "lisbon/b");
    caller.post(EVENT, writer).expect(200, "'seq':1");
    Caller.Response toPage = caller.post(EVENT, "Origin: https://any.example").response();
    assertEquals(401, toPage.status());
    assertTrue(toPage.head().contains("access-control-allow-origin: *"));
  }

  @Test
  void withAuthOffOnlyLocalAndListedPagesAreServed() throws IOException {
    for (String origin : List.of("https://boards.example", "http://localhost:1", "http://[::1]")) {
      caller.post(EVENT, "Origin: " + origin).expect(200, "'seq'");
    }
    for (String origin :
        List.of("null", "http://127.0.0.1.example", "http://localhost@a.example")) {
      Caller.Response response = caller.request("GET /v1/events", "Origin: " + origin).response();
      assertEquals(403, response.status());
      assertFalse(response.head().contains("access-control"));
    }
  }

  @Test
  void headersAreCountedBeforeTheirEndHasCome() throws IOException {
    Caller caller = port.connect();
    String many = "GET /nowhere HTTP/1.1\r\n" + "a:\r\n".repeat(128);
    caller.write(many + "\r\n").expect(404, "not_found");
    caller.write(many + "\r\n").expect(404, "not_found");
    caller.write(many + "a:\r\n").expect(413, "too_large");
  }

  @Test
  void requestsPastThePipelinesLimitWaitUndecoded() throws Exception {
    var answers = new LinkedBlockingDeque<Runnable>();
    port.publisher = (drafts, _, answer) -> answers.add(() -> answer.accept(port.store(drafts)));
    port.grants.put("t", Grant.EVERYTHING);
    String head = "POST /v1/publish HTTP/1.1\r\nAuthorization: Bearer t\r\nContent-Length: ";
    caller.write((head + EVENT.length() + "\r\n\r\n" + EVENT).repeat(300));
    Port.await(() -> port.tokensChecked.get() >= 128);
    port.waitForEveryShard();
    assertEquals(128, port.tokensChecked.get());

    for (int seq = 1; seq <= 300; seq++) {
      answers.take().run();
      caller.expect(200, "'seq':" + seq + ",");
    }
  }

  @Test
  void theBrowserClientIsServed() throws IOException {
    caller.request("GET /v1/client.js").expect(200, "Lantern");
  }

  @Test
  void withAuthOffANameThatWasPointedAtUsReadsNothing() throws IOException {
    String request = HISTORY + " HTTP/1.1\r\nHost: %s\r\n\r\n";
    for (String host :
        List.of("LocalHost:80", "10.1.2.3:8080", "[::1]:1", "[::1]", "boards.example.")) {
      caller.write(request.formatted(host)).expect(200, "'head'");
    }
    for (String host : List.of("other.example", "127.0.0.1.example:80", "localhost.example")) {
      caller.write(request.formatted(host)).expect(403, "allowed_hosts");
    }
  }

  @Test
  void aCompressedBodyIsRefusedByName() throws IOException {
    caller.post(EVENT, "Content-Encoding: gzip").expect(400, "Content-Encoding");
  }

  @Test
  void connectionsThatSatThroughALongFreezeAreNotBelieved() {
    long second = 1_000_000_000;
    var freezes = new Freezes(0);
    assertFalse(freezes.mayHoldStaleInput(second, 50 * second));
    assertTrue(freezes.mayHoldStaleInput(second, 120 * second));
    assertTrue(freezes.mayHoldStaleInput(120 * second, 122 * second));
    assertFalse(freezes.mayHoldStaleInput(122 * second, 122 * second));
  }
}
