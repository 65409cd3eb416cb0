package lantern.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The JDK's WebSocket as a source that one thread pulls from. It reads only a little ahead. */
final class TextSocket implements WebSocket.Listener, AutoCloseable {
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(10);
  private static final int AHEAD_FRAMES = 64;

  private static final Object WAKE = new Object();

  /** The replica has closed the socket. */
  static final class ClosedByReplica extends IOException {
    private static final long serialVersionUID = 1;
    final int code;

    ClosedByReplica(int code, String reason) {
      super(reason + " (close code " + code + ")");
      this.code = code;
    }
  }

  /** Frames, and at last an {@link IOException}. The demand that is signalled bounds it. */
  private final BlockingQueue<Object> arrived = new LinkedBlockingQueue<>();

  private final StringBuilder partial = new StringBuilder();
  private final WebSocket socket;
  private CompletableFuture<?> sent = CompletableFuture.completedFuture(null);
  private int taken;

  TextSocket(HttpClient http, URI uri) throws IOException {
    try {
      socket = http.newWebSocketBuilder().connectTimeout(OPEN_TIMEOUT).buildAsync(uri, this).join();
    } catch (CompletionException e) {
      throw new IOException(
          e.getCause() instanceof WebSocketHandshakeException refusal
              ? "it answers " + refusal.getResponse().statusCode() + " to a WebSocket"
              : String.valueOf(e.getCause()),
          e);
    }
  }

  /** The next frame, or null if none came in time. It is empty after {@link #wake}. */
  @Nullable String next(long waitMillis) throws IOException, InterruptedException {
    var next = arrived.poll(waitMillis, TimeUnit.MILLISECONDS);
    if (next instanceof IOException end) throw end;
    if (next == WAKE) return "";
    if (next != null && ++taken == AHEAD_FRAMES / 2) {
      socket.request(taken);
      taken = 0;
    }
    return (String) next;
  }

  void wake() {
    if (!arrived.contains(WAKE)) arrived.add(WAKE);
  }

  /** Never blocks. A socket that cannot be written to shows that when it is read. */
  synchronized void send(Map<String, Object> request) {
    var text = JsonText.of(request);
    sent = sent.thenCompose(earlier -> socket.sendText(text, true));
  }

  @Override
  public void close() {
    socket.abort();
  }

  @Override
  public void onOpen(WebSocket opened) {
    opened.request(AHEAD_FRAMES);
  }

  @Override
  public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence part, boolean isLast) {
    if (!isLast) {
      partial.append(part.toString());
      from.request(1);
    } else if (partial.isEmpty()) {
      arrived.add(part.toString());
    } else {
      arrived.add(partial.append(part.toString()).toString());
      partial.setLength(0);
    }
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket from, int code, String reason) {
    arrived.add(new ClosedByReplica(code, reason));
    return null;
  }

  @Override
  public void onError(WebSocket from, Throwable error) {
    arrived.add(new IOException(error));
  }
}
