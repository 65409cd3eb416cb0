package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HistoryCommandTest {
  private static final String EVENT = "{\"seq\":1,\"data\":1}";
  private static final HttpHandler BEHIND = page("", 0, 17_000);
  private static final HttpHandler CURRENT = page(EVENT, 1, 10);

  private final PrintStream realOut = System.out;
  private final PrintStream realErr = System.err;
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final ByteArrayOutputStream said = new ByteArrayOutputStream();
  private final PrintStream out = new PrintStream(printed, true, UTF_8);
  private final List<HttpServer> replicas = new ArrayList<>();

  @AfterEach
  void stop() {
    System.setOut(realOut);
    System.setErr(realErr);
    replicas.forEach(it -> it.stop(0));
  }

  @Test
  void itGivesTheLagOfAReplicaThatIsFarBehind() throws IOException {
    history(BEHIND);
    assertTrue(said.toString(UTF_8).contains(" 17"), said.toString(UTF_8));
    assertFalse(said.toString(UTF_8).contains("nothing has been published"));
  }

  @Test
  void itPrefersAReplicaThatIsCurrent() throws IOException {
    assertEquals(0, history(BEHIND, CURRENT));
    assertEquals(EVENT + "\n", printed.toString(UTF_8));
  }

  @Test
  @Timeout(120)
  void itLeavesAReplicaWhoseAnswerStops() throws IOException {
    HttpHandler stopping =
        exchange -> {
          exchange.sendResponseHeaders(200, 100);
          exchange.getResponseBody().flush();
        };
    assertEquals(0, history(stopping, CURRENT));
    assertEquals(EVENT + "\n", printed.toString(UTF_8));
  }

  @Test
  void itFailsIfItsOutputCannotBeWritten() throws IOException {
    out.close();
    assertEquals(1, history(CURRENT));
  }

  @Test
  @Timeout(60)
  void andSoDoesTail() throws IOException {
    out.close();
    String stream = "data: {\"type\":\"event\",\"seq\":1}\n\n";
    assertEquals(1, run("tail", HttpHandlers.of(200, Headers.of(), stream)));
  }

  private static HttpHandler page(String events, int head, int lagMillis) {
    String page = "{\"events\":[%s],\"cursor\":\"e-%d\",\"head\":%2$d,\"lag_ms\":%d}";
    return HttpHandlers.of(200, Headers.of(), page.formatted(events, head, lagMillis));
  }

  private int history(HttpHandler... handlers) throws IOException {
    return run("history", handlers);
  }

  private int run(String command, HttpHandler... handlers) throws IOException {
    var words = new ArrayList<>(List.of(command, "a/b"));
    for (var handler : handlers) {
      replicas.add(HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", handler));
      replicas.getLast().start();
      words.add("--url=http://127.0.0.1:" + replicas.getLast().getAddress().getPort());
    }
    System.setOut(out);
    System.setErr(new PrintStream(said, true, UTF_8));
    return Main.commandLine().execute(words.toArray(String[]::new));
  }
}
