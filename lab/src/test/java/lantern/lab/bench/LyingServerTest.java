package lantern.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.history.Violation.Kind;
import lantern.lab.bench.load.ClientCredentials;
import lantern.lab.bench.load.RunPlan.Backend;
import lantern.lab.bench.load.RunPlan.Site;
import org.junit.jupiter.api.Test;

/** The whole generator, over real sockets, against a one-topic server that wrongs one event. */
class LyingServerTest {
  private static final String WORKLOAD =
      """
      topics: 1
      viewers: {count: 1, topics_each: 1, sse_share: 1}
      publish: {rate: 50, connections: 1}
      settle_s: 2
      """;
  private static final int WRONGED_SEQ = 3;

  private enum Lie {
    NONE(),
    SKIPS(Kind.GAP),
    REPEATS(Kind.REPEAT),
    CHANGES_A_BYTE(Kind.CORRUPT, Kind.GAP),
    SHOWS_AN_EARLIER_EVENT(Kind.FORK),
    FALLS_SILENT(Kind.LOST),
    REFUSES_YET_STORES(Kind.FORK);

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    final Set<Kind> caughtAs;

    Lie(Kind... caughtAs) {
      this.caughtAs = Set.of(caughtAs);
    }
  }

  @Test
  void catchesEachLieAndAccusesNoHonestServer() throws Exception {
    try (var threads = Executors.newCachedThreadPool()) {
      // The honest run goes first and alone, and so loads the classes.
      assertEquals(Set.of(), run(Lie.NONE));
      List<Lie> lies = Stream.of(Lie.values()).skip(1).toList();
      var found =
          threads.invokeAll(lies.stream().<Callable<Set<Kind>>>map(lie -> () -> run(lie)).toList());
      for (int i = 0; i < lies.size(); i++) {
        assertEquals(lies.get(i).caughtAs, found.get(i).get(), lies.get(i).name());
      }
    }
  }

  private static Set<Kind> run(Lie lie) throws Exception {
    var liar = new Liar(lie);
    var http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    http.createContext("/v1/events", liar::subscribe);
    http.createContext("/v1/publish", liar::publish);
    http.start();
    var addresses = List.of(Backend.unchecked("lisbon", "127.0.0.1", http.getAddress().getPort()));
    var sites = List.of(new Site("lisbon", addresses, addresses));
    var told = new StringWriter();
    try (var load =
        CheckedLoad.start(sites, ClientCredentials.NONE, WORKLOAD, new PrintWriter(told))) {
      liar.enough.await();
      var result = load.stop();
      String connected = "(?s).*behind: viewer 0: CONNECTED to .* at 2 of \\d+, answered.*";
      assertEquals(lie == Lie.FALLS_SILENT, told.toString().matches(connected), told.toString());
      return result.examples().stream().map(Violation::kind).collect(Collectors.toSet());
    } finally {
      http.stop(0);
    }
  }

  private static final class Liar {
    final CountDownLatch enough = new CountDownLatch(2 * WRONGED_SEQ);
    private final Lie lie;
    private final List<String> events = new ArrayList<>();
    private OutputStream viewer = OutputStream.nullOutputStream();
    private String topic = "";

    Liar(Lie lie) {
      this.lie = lie;
    }

    void subscribe(HttpExchange exchange) throws IOException {
      topic = exchange.getRequestURI().getQuery().substring("topic=".length());
      exchange.sendResponseHeaders(200, 0);
      viewer = exchange.getResponseBody();
      send("subscribed", 0, "\"epoch\":\"e\"");
    }

    void publish(HttpExchange exchange) throws IOException {
      String data = new JsonMapper().readTree(exchange.getRequestBody()).get("data").toString();
      events.add(data);
      int seq = events.size();
      boolean wronged = seq == WRONGED_SEQ;
      for (String shown : wronged ? wrong(data) : List.of(data)) {
        if (lie != Lie.FALLS_SILENT || seq < WRONGED_SEQ) send("event", seq, "\"data\":" + shown);
      }
      boolean refused = wronged && lie == Lie.REFUSES_YET_STORES;
      byte[] answer =
          (refused ? "{\"error\":\"overloaded\"}" : "{\"seq\":" + seq + "}").getBytes(UTF_8);
      exchange.sendResponseHeaders(refused ? 429 : 200, answer.length);
      try (var body = exchange.getResponseBody()) {
        body.write(answer);
      }
      enough.countDown();
    }

    private List<String> wrong(String data) {
      return switch (lie) {
        case SKIPS -> List.of();
        case REPEATS -> List.of(data, data);
        case CHANGES_A_BYTE -> List.of(data.replace("action", "actiom"));
        case SHOWS_AN_EARLIER_EVENT -> List.of(events.getFirst());
        case NONE, FALLS_SILENT, REFUSES_YET_STORES -> List.of(data);
      };
    }

    private void send(String type, int seq, String rest) throws IOException {
      String frame =
          "{\"type\":\"%s\",\"topic\":\"%s\",\"seq\":%d,%s}".formatted(type, topic, seq, rest);
      viewer.write(("data: " + frame + "\n\n").getBytes(UTF_8));
      viewer.flush();
    }
  }
}
