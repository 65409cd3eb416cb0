package lantern.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.function.BiConsumer;

/** An answer on the admin port. */
public record AdminReply(int status, String contentType, byte[] body) {
  /**
   * The console loads nothing from outside, runs no inline script, and cannot be framed. Its demo
   * board, under {@code lantern dev}, calls replicas on loopback.
   */
  private static final String CONTENT_POLICY =
      "default-src 'self'; connect-src 'self' http://127.0.0.1:* ws://127.0.0.1:*;"
          + " frame-ancestors 'none'";

  static final AdminReply READY = text(200, "ready");

  public static AdminReply text(int status, String line) {
    return new AdminReply(status, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
  }

  public static AdminReply readiness(Optional<String> notReady) {
    return notReady.map(why -> text(503, why)).orElse(READY);
  }

  public static AdminReply json(int status, Object value) {
    return new AdminReply(status, "application/json", (Json.write(value) + "\n").getBytes(UTF_8));
  }

  public static AdminReply error(int status, String code, String message) {
    return json(status, new AdminError(code, message));
  }

  public void forEachHeader(BiConsumer<String, String> header) {
    header.accept("Content-Type", contentType);
    header.accept("Cache-Control", "no-store");
    header.accept("X-Content-Type-Options", "nosniff");
    header.accept("Content-Security-Policy", CONTENT_POLICY);
    if (status == 401) header.accept("WWW-Authenticate", "Bearer");
  }
}
