package lantern.lab.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.function.LongSupplier;

/**
 * Answers any HTTP request with the Unix time at which the phases start, or 0 until that is fixed.
 * Other hosts time their faults by it, and know that the run is over when it stops answering.
 */
final class StartAnnouncer implements AutoCloseable {
  private static final int BACKLOG = 1024;

  private final HttpServer server;

  StartAnnouncer(InetSocketAddress bind, LongSupplier startSecond) throws IOException {
    server = HttpServer.create(bind, BACKLOG);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] body = (startSecond.getAsLong() + "\n").getBytes(US_ASCII);
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
