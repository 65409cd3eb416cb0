package lantern.node.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PublishInputTest {
  @Test
  void theLinesBeforeOneThatIsNotUtf8AreStoredAndThatOneIsNamed() throws IOException {
    String receipt = "[{'topic':'a/b','seq':1,'cursor':'e-1','duplicate':false}]";
    var requests = new AtomicInteger();
    var replica =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0),
            0,
            "/",
            HttpHandlers.of(200, Headers.of(), receipt.replace('\'', '"')),
            Filter.beforeHandler("counts", _ -> requests.incrementAndGet()));
    var realIn = System.in;
    var said = new StringWriter();
    replica.start();
    System.setIn(new ByteArrayInputStream("1\n2\n\"caf\u00e9\"\n4\n".getBytes(ISO_8859_1)));
    try {
      String url = "--url=http://127.0.0.1:" + replica.getAddress().getPort();
      assertEquals(
          1, Main.commandLine().setErr(new PrintWriter(said)).execute("publish", "a/b", url));
    } finally {
      System.setIn(realIn);
      replica.stop(0);
    }
    assertEquals(2, requests.get());
    assertTrue(said.toString().contains("line 3 is not UTF-8"), said.toString());
  }
}
