package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import lantern.KnownBug;
import org.junit.jupiter.api.Test;

class HistoryCommandTest {
  @Test
  @KnownBug("history-says-nothing-was-published")
  void itGivesTheLagOfAReplicaThatIsFarBehind() throws IOException {
    String page = "{\"events\":[],\"cursor\":\"e-0\",\"head\":0,\"lag_ms\":17000}";
    var replica =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0),
            0,
            "/",
            HttpHandlers.of(200, Headers.of(), page));
    var said = new ByteArrayOutputStream();
    var realErr = System.err;
    replica.start();
    System.setErr(new PrintStream(said, true, UTF_8));
    try {
      String url = "http://127.0.0.1:" + replica.getAddress().getPort();
      Main.commandLine().execute("history", "a/b", "--url", url);
    } finally {
      System.setErr(realErr);
      replica.stop(0);
    }

    assertTrue(said.toString(UTF_8).contains(" 17"), said.toString(UTF_8));
  }
}
