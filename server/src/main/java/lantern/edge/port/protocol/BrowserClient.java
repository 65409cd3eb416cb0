package lantern.edge.port.protocol;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** The JavaScript client, read from the jar when a page first asks for it. */
public final class BrowserClient {
  public static final HttpReply REPLY =
      new HttpReply(
          200,
          "content-type: text/javascript; charset=utf-8\r\n"
              + "cache-control: max-age=300\r\n"
              + "vary: origin\r\n",
          load());

  private BrowserClient() {}

  private static byte[] load() {
    try (InputStream script = BrowserClient.class.getResourceAsStream("/lantern/client.js")) {
      return requireNonNull(script, "the jar has lantern/client.js").readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
