package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The clients' commands, against a server that plays back scripted answers. */
class ClientCommandsTest {
  private record Answer(int status, String body) {}

  private static final List<String> ODD_DATA =
      List.of(
          "{\"half \\ud83d\":1}",
          "{\"" + "x".repeat(60_000) + "\":1}",
          "9".repeat(1200),
          "[".repeat(500) + "]".repeat(500));

  private final Queue<Answer> script = new ConcurrentLinkedQueue<>();
  private final List<String> queries = new CopyOnWriteArrayList<>();
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final ByteArrayOutputStream complaints = new ByteArrayOutputStream();
  private final PrintStream realOut = System.out;
  private final PrintStream realErr = System.err;
  private final InputStream realIn = System.in;
  private HttpServer server;

  @BeforeEach
  void serve() throws IOException {
    System.setOut(new PrintStream(printed, true, UTF_8));
    System.setErr(new PrintStream(complaints, true, UTF_8));
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            queries.add(String.valueOf(exchange.getRequestURI().getRawQuery()));
            Answer answer = script.remove();
            exchange.sendResponseHeaders(answer.status(), 0);
            exchange.getResponseBody().write(answer.body().getBytes(UTF_8));
          }
        });
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
    System.setOut(realOut);
    System.setErr(realErr);
    System.setIn(realIn);
  }

  @Test
  void tailResumesAfterTheLastFrameThatArrivedWhole() {
    String cutShort = "id: e-2\ndata: " + event(2) + "\n";
    script.add(new Answer(200, "id: e-1\ndata: " + event(1) + "\n\n" + cutShort));
    script.add(new Answer(200, "retry: 500\n\n"));
    script.add(new Answer(200, cutShort + "\n"));

    assertEquals(0, run("tail", "a/b&c", "--cursor", "0", "--count", "2"));

    assertEquals(List.of(event(1), event(2)), printed.toString(UTF_8).lines().toList());
    assertEquals(
        Stream.of("0", "e-1", "e-1").map(cursor -> "topic=a%2Fb%26c&cursor=" + cursor).toList(),
        queries);
  }

  @Test
  void tailPrintsWhateverAReplicaAccepts() {
    var events =
        ODD_DATA.stream()
            .map(data -> "{\"type\":\"event\",\"topic\":\"a/b\",\"seq\":1,\"data\":" + data + "}")
            .toList();
    for (String event : events) script.add(new Answer(200, "data: " + event + "\n\n"));
    script.add(new Answer(200, "data: {\"type\":\"error\",\"error\":\"forbidden\"}\n\n"));

    assertEquals(0, run("tail", "a/b", "--count", "4"));

    assertEquals(events, printed.toString(UTF_8).lines().toList());
  }

  @Test
  void historyPrintsWhateverAReplicaAccepts() {
    var events = ODD_DATA.stream().map(data -> "{\"seq\":1,\"data\":" + data + "}").toList();
    var page = "{\"events\":[%s],\"cursor\":\"e-%d\",\"head\":4}";
    script.add(new Answer(200, page.formatted(String.join(",", events.subList(0, 2)), 2)));
    script.add(new Answer(200, page.formatted(String.join(",", events.subList(2, 4)), 4)));

    assertEquals(0, run("history", "a/b"));

    assertEquals(events, printed.toString(UTF_8).lines().toList());
  }

  @Test
  void historyPrintsNoMoreThanItsLastThoughTheHeadMovesOn() {
    var page = "{\"events\":[{\"seq\":%d},{\"seq\":%d}],\"cursor\":\"e-%2$d\",\"head\":9}";
    for (int seq = 1; seq < 9; seq += 2)
      script.add(new Answer(200, page.formatted(seq + 1, seq + 2)));

    assertEquals(0, run("history", "a/b", "--last", "3"));

    assertEquals(3, printed.toString(UTF_8).lines().count());
  }

  @Test
  void tailRetriesABusyReplicaButNotARefusal() {
    script.add(new Answer(200, "data: {\"type\":\"error\",\"error\":\"not_ready\"}\n\n"));
    script.add(new Answer(200, "data: {\"type\":\"error\",\"error\":\"forbidden\"}\n\n"));

    assertEquals(1, run("tail", "a/b"));

    assertEquals(2, queries.size());
  }

  @Test
  void tailPrintsOneTopicWhileAnotherIsNotReady() {
    String notReady = "data: {\"type\":\"error\",\"error\":\"not_ready\",\"topic\":\"c/d\"}\n\n";
    script.add(new Answer(200, notReady + "data: " + event(1) + "\n\n"));
    script.add(new Answer(200, "data: {\"type\":\"error\",\"error\":\"forbidden\"}\n\n"));

    assertEquals(0, run("tail", "a/b&c", "c/d", "--count", "1"));

    assertEquals(List.of(event(1)), printed.toString(UTF_8).lines().toList());
  }

  @Test
  void publishSendsNothingAfterALineThatFails() {
    String receipt = "{\"topic\":\"a/b\",\"seq\":1,\"cursor\":\"e-1\",\"duplicate\":false}";
    script.add(new Answer(200, "[" + receipt + "]"));
    System.setIn(new ByteArrayInputStream("1\n\nnot json\n3\n".getBytes(UTF_8)));

    assertEquals(1, run("publish", "a/b"));

    assertEquals(List.of(receipt), printed.toString(UTF_8).lines().toList());
    assertEquals(1, queries.size());
  }

  @Test
  void aTopicThatTheLocaleGarbledIsRefusedAndNotTakenForAnother() {
    script.add(new Answer(200, "id: e-1\ndata: " + event(1) + "\n\n"));

    assertEquals(1, run("tail", "a/caf\uFFFD\uFFFD", "--count", "1"));
    assertEquals(1, run("publish", "a/caf\uFFFD\uFFFD", "1"));

    assertEquals(List.of(), queries);
  }

  @Test
  void feedSaysThatAReplicaWithNoFeedsNeedsAnUpgrade() {
    script.add(new Answer(404, "{\"error\":\"not_found\",\"message\":\"use /v1/publish\"}"));

    assertEquals(1, run("feed", "on", "lisbon/*"));

    String said = complaints.toString(UTF_8);
    assertTrue(said.contains("a release before 0.8.0") && said.contains("upgrade finish"), said);
  }

  @Test
  void helpPrintsWhatTheOptionDoes() {
    assertEquals(printedBy("--help"), printedBy("help"));
    assertEquals(printedBy("feed", "--help"), printedBy("help", "feed"));
    assertTrue(printedBy("help", "feed").startsWith("Usage: lantern feed"));
  }

  private String printedBy(String... words) {
    printed.reset();
    assertEquals(0, Main.commandLine().execute(words));
    return printed.toString(UTF_8);
  }

  private static String event(int seq) {
    return "{\"type\":\"event\",\"topic\":\"a/b&c\",\"seq\":" + seq + ",\"data\":[1.10,\"é\"]}";
  }

  private int run(String... words) {
    var url = Stream.of("--url", "http://127.0.0.1:" + server.getAddress().getPort());
    return Main.commandLine().execute(Stream.concat(Stream.of(words), url).toArray(String[]::new));
  }
}
