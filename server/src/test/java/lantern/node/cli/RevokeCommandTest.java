package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RevokeCommandTest {
  private static final String INCOMPLETE =
      "{\"homes\":{\"a\":\"stored\",\"b\":\"home_unreachable\"},\"before\":1700000001}";

  @Test
  void aCallThatSomeHomeMissedIsRepeatedWithItsFirstTime() throws IOException {
    var bodies = new CopyOnWriteArrayList<String>();
    HttpHandler handler =
        exchange -> {
          bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          HttpHandlers.of(424, Headers.of(), INCOMPLETE).handle(exchange);
        };
    var replica = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", handler);
    replica.start();
    String url = "--url=http://127.0.0.1:" + replica.getAddress().getPort();
    var said = new ByteArrayOutputStream();
    var realErr = System.err;
    System.setErr(new PrintStream(said, true, UTF_8));
    try {
      assertEquals(1, Main.commandLine().execute("revoke", "--sub=eve", url, url));
    } finally {
      System.setErr(realErr);
      replica.stop(0);
    }
    assertEquals(List.of("{\"sub\":\"eve\"}", "{\"sub\":\"eve\",\"before\":1700000001}"), bodies);
    assertTrue(said.toString(UTF_8).contains("again with --before 1700000001"));
  }
}
