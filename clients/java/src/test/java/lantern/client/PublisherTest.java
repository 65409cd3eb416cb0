package lantern.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The test plays the replicas, which differ by a path prefix, over real HTTP. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PublisherTest {
  private static final String STORED =
      "[{\"topic\":\"a/x\",\"seq\":7,\"novel\":{\"error\":[]},\"cursor\":\"e-7\",\"duplicate\":true}]";
  private static final Receipt RECEIPT = new Receipt("a/x", 7, "e-7", true);

  private final BlockingQueue<HttpExchange> requests = new LinkedBlockingQueue<>();
  private HttpServer server;
  private Publisher.Builder builder;

  @BeforeEach
  void start() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", requests::add);
    server.start();
    var address = "http://localhost:" + server.getAddress().getPort();
    builder = Publisher.to(address + "/one", address + "/two/");
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void sendsDataUntouchedWithTheCurrentToken() throws Exception {
    var calls = new AtomicInteger();
    builder.token(() -> calls.getAndIncrement() == 0 ? null : "jwt");
    try (var publisher = builder.build()) {
      var receipt =
          publisher.publish(
              Event.of("a/\"é🙂", "[9007199254740993, 1.10]").withKey("k").withSeq(7));
      var request = requests.take();
      assertEquals("Bearer jwt", request.getRequestHeaders().getFirst("Authorization"));
      assertEquals(
          "[{\"topic\":\"a/\\\"é🙂\",\"key\":\"k\",\"seq\":7,\"data\":[9007199254740993, 1.10]}]",
          answer(request, 200, STORED));
      assertEquals(RECEIPT, receipt.join());
    }
  }

  @Test
  void asksForItsHomesSealAndShowsItLater() throws Exception {
    try (var publisher = builder.build()) {
      var shown = new ArrayList<String>();
      while (shown.size() < 2) {
        var receipt = publisher.publish("a/x", "null");
        var request = requests.take();
        shown.addAll(request.getRequestHeaders().getOrDefault("Lantern-Seal", List.of()));
        request.getResponseHeaders().add("Lantern-Seal", "a:first");
        answer(request, 200, STORED);
        receipt.join();
      }
      assertEquals(List.of("a", "a:first"), shown);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "504|{\"error\":\"outcome_unknown\"}",
        "424|[{\"error\":\"home_unreachable\"}]",
        "502|<html>",
        "408|{\"error\":\"Request Timeout\"}",
        "200|[]",
        "200|[{}]"
      })
  void retriesTheSameBytesOnTheNextReplica(int status, String body) throws Exception {
    try (var publisher = builder.build()) {
      var receipt = publisher.publish("a/x", "null");
      var first = requests.take();
      var sent = answer(first, status, body);
      var second = requests.take();
      assertEquals(sent, answer(second, 200, STORED));
      assertNotEquals(first.getRequestURI(), second.getRequestURI());
      assertEquals(RECEIPT, receipt.join());
    }
  }

  @Test
  void aRefusalProvesNothingIfTheHttpClientSentTheRequestTwice() throws Exception {
    try (var http = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.ALWAYS).build();
        var publisher = builder.httpClient(http).build()) {
      var receipt = publisher.publish(Event.of("a/x", "1").withSeq(1));
      var first = requests.take();
      first.getResponseHeaders().add("Location", "/elsewhere");
      answer(first, 307, "");
      answer(requests.take(), 401, "{\"error\":\"unauthorized\"}");
      assertTrue(failure(receipt).mayBeStored());
    }
  }

  @Test
  void setsItsWindowsByTheClockOfAReplicaThatRefusedOne() throws Exception {
    try (var publisher = builder.build()) {
      var receipt = publisher.publish("a/x", "1");
      var first = requests.take();
      assertEquals("0-0", first.getRequestHeaders().getFirst("Lantern-Window"));
      answer(first, 400, timeOf("one"));
      var second = requests.take();
      answer(second, 200, STORED);
      assertEquals(RECEIPT, receipt.join());
      assertEquals(first.getRequestURI(), second.getRequestURI());
      var window = second.getRequestHeaders().getFirst("Lantern-Window");
      assertTrue(window.matches("one:(49|50)\\d{5}-50\\d{5}"), window);
    }
  }

  @Test
  void goesOnThroughServersThatItHasNotMet() throws Exception {
    try (var publisher = builder.build()) {
      var receipt = publisher.publish("a/x", "1");
      for (int i = 0; i < 5; i++) answer(requests.take(), 400, timeOf("server" + i));
      answer(requests.take(), 200, STORED);
      assertEquals(RECEIPT, receipt.join());
    }
  }

  @Test
  void aWindowClosesBeforeTheKeyMayExpire() throws Exception {
    try (var publisher = builder.timeout(Duration.ofSeconds(3)).build()) {
      var receipt = publisher.publish("a/x", "1");
      answer(requests.take(), 400, timeOf("one"));
      var second = requests.take();
      answer(second, 200, STORED);
      assertEquals(RECEIPT, receipt.join());
      var window = second.getRequestHeaders().getFirst("Lantern-Window");
      assertTrue(Long.parseLong(window.replaceFirst(".*-", "")) <= 5_007_000, window);
    }
  }

  @Test
  void meetsABalancersOtherServersWithoutALargeBody() throws Exception {
    try (var publisher = builder.build()) {
      var receipt = publisher.publish("a/x", "[" + "1,".repeat(5_000) + "1]");
      answer(requests.take(), 400, timeOf("one"));
      assertEquals("[]", answer(requests.take(), 400, timeOf("two")));
      answer(requests.take(), 200, "[]");
      answer(requests.take(), 200, STORED);
      assertEquals(RECEIPT, receipt.join());
    }
  }

  private static String timeOf(String clock) {
    return "{\"error\":\"bad_request\",\"clock\":\"%s\",\"clock_ms\":5000000}".formatted(clock);
  }

  @Test
  void asksEachAddressForItsOwnTime() throws Exception {
    try (var publisher = builder.build()) {
      var receipt = publisher.publish("a/x", "1");
      answer(requests.take(), 400, timeOf("one"));
      answer(requests.take(), 503, "{\"error\":\"not_ready\"}");
      var elsewhere = requests.take();
      answer(elsewhere, 200, STORED);
      assertEquals(RECEIPT, receipt.join());
      assertEquals("0-0", elsewhere.getRequestHeaders().getFirst("Lantern-Window"));
    }
  }

  @Test
  void keysShareNoPartThatACopyOfTheProcessWouldHaveToo() throws Exception {
    var starts = new HashSet<String>();
    try (var publisher = builder.build()) {
      for (int i = 0; i < 5; i++) {
        publisher.publish("a/x", "1");
        var sent = answer(requests.take(), 200, STORED);
        starts.add(sent.replaceFirst(".*\"key\":\"(.{12}).*", "$1"));
      }
    }
    assertEquals(5, starts.size());
  }

  @Test
  void sendsAResetWithNoData() throws Exception {
    try (var publisher = builder.build()) {
      publisher.reset("a/x", "k", 7L);
      assertEquals(
          "[{\"topic\":\"a/x\",\"key\":\"k\",\"seq\":7,\"reset\":true}]",
          answer(requests.take(), 200, STORED));
    }
  }

  @Test
  void aHomeThatIsDownDrivesNoOtherOffItsReplica() throws Exception {
    try (var publisher = builder.build()) {
      publisher.publish("a/x", "1");
      var before = requests.take();
      answer(before, 200, STORED);
      publisher.publish("b/x", "1");
      answer(requests.take(), 503, "{\"error\":\"home_unreachable\"}");
      answer(requests.take(), 200, STORED);
      publisher.publish("a/x", "2");
      var after = requests.take();
      answer(after, 200, STORED);
      assertEquals(before.getRequestURI(), after.getRequestURI());
    }
  }

  @Test
  void reportsAWrongSeqWithTheHead() throws Exception {
    try (var publisher = builder.build()) {
      var receipt = publisher.publish(Event.of("a/x", "1").withSeq(3));
      answer(requests.take(), 424, "[{\"error\":\"wrong_seq\",\"message\":\"no\",\"head\":9}]");
      assertEquals(OptionalLong.of(9), failure(receipt).head());
      assertFalse(failure(receipt).mayBeStored());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"3600", "Fri, 31 Dec 2100 23:59:59 GMT"})
  void givesUpAtOnceWhenRetryAfterIsPastTheDeadline(String retryAfter) throws Exception {
    try (var publisher = builder.timeout(Duration.ofSeconds(20)).build()) {
      var receipt = publisher.publish("a/x", "1");
      var request = requests.take();
      request.getResponseHeaders().add("Retry-After", retryAfter);
      answer(request, 429, "{\"error\":\"overloaded\"}");
      assertEquals("overloaded", failure(receipt).code());
      assertEquals("overloaded", failure(publisher.publish("a/y", "2")).code());
      assertEquals(0, requests.size(), "the wait holds for later events too");
    }
  }

  @Test
  void holdsABoundedAmountAndACallbackMayCloseIt() throws Exception {
    var publisher = builder.maxPendingBytes(10_000).build();
    var data = '"' + "x".repeat(6_000) + '"';
    var first = publisher.publish("a/x", data);
    assertEquals(
        "queue_full",
        assertThrows(PublishException.class, () -> publisher.publish("a/x", data)).code());
    answer(requests.take(), 200, STORED);
    first.join();
    var closed = publisher.publish("a/x", data).thenRun(publisher::close);
    answer(requests.take(), 200, STORED);
    closed.join();
    assertEquals(
        "closed", assertThrows(PublishException.class, () -> publisher.publish("a/x", "1")).code());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void outlivesATokenSupplierThatHangsOrThrowsAnError(boolean hangs) throws Exception {
    var calls = new AtomicInteger();
    var never = new CompletableFuture<String>();
    builder.patience = Duration.ofMillis(500);
    builder.token(
        () -> {
          if (calls.getAndIncrement() > 0) return "jwt";
          if (hangs) return never.join();
          throw new NoClassDefFoundError();
        });
    try (var publisher = builder.build()) {
      var receipt = publisher.publish("a/x", "1");
      answer(requests.take(), 200, STORED);
      assertEquals(RECEIPT, receipt.join());
    }
  }

  @Test
  void aCallbackThatBlocksHoldsUpNeitherALaterFutureNorClose() throws Exception {
    builder.patience = Duration.ofMillis(100);
    try (var publisher = builder.build()) {
      publisher.publish("a/x", "0");
      var earlier = requests.take();
      var unused = publisher.publish("a/x", "1").thenRun(new CompletableFuture<>()::join);
      var later = publisher.publish("a/x", "2");
      answer(earlier, 200, STORED);
      answer(requests.take(), 200, (STORED + STORED).replace("][", ","));
      assertEquals(RECEIPT, later.join());
    }
  }

  @Test
  void closeWaitsForPendingEvents() throws Exception {
    var publisher = builder.build();
    var receipt = publisher.publish("a/x", "1");
    var doneAtClose =
        CompletableFuture.runAsync(publisher::close).thenApply(ignored -> receipt.isDone());
    answer(requests.take(), 503, "{\"error\":\"not_ready\"}");
    answer(requests.take(), 200, STORED);
    assertTrue(doneAtClose.join());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "1,\"topic\":\"a/y\"", "{} {}", "{\"a\":", "\"open", "nope", "\"\ud800\""})
  void refusesDataThatIsNotOneValue(String json) {
    try (var publisher = builder.build()) {
      assertThrows(IllegalArgumentException.class, () -> publisher.publish("a/x", json));
    }
  }

  @Test
  void refusesBadSettings() {
    assertThrows(IllegalArgumentException.class, Publisher::to);
    assertThrows(IllegalArgumentException.class, () -> Publisher.to("example.com"));
    assertThrows(IllegalArgumentException.class, () -> builder.timeout(Duration.ofMinutes(5)));
  }

  /** Returns the request's body. */
  private static String answer(HttpExchange request, int status, String body) throws IOException {
    try (request) {
      var sent = new String(request.getRequestBody().readAllBytes(), UTF_8);
      request.sendResponseHeaders(status, 0);
      request.getResponseBody().write(body.getBytes(UTF_8));
      return sent;
    }
  }

  private static PublishException failure(CompletableFuture<Receipt> receipt) {
    return (PublishException) assertThrows(CompletionException.class, receipt::join).getCause();
  }
}
