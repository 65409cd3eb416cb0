package lantern.client;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Calls the application's supplier on a thread of its own, since it may hang or throw anything. */
final class TokenSource {
  static final Duration USUAL_PATIENCE = Duration.ofSeconds(10);

  /** A call that ignores its interrupt keeps its thread, so their number needs a limit. */
  private static final int MAX_CALLS = 1_000;

  private final Supplier<String> supplier;
  private final Duration patience;
  private final Semaphore calls = new Semaphore(MAX_CALLS);

  TokenSource(Supplier<String> supplier, Duration patience) {
    this.supplier = supplier;
    this.patience = patience;
  }

  /** Returns the token that it gave the request. */
  String authorize(HttpRequest.Builder request) throws IOException, InterruptedException {
    var token = get();
    try {
      request.header("Authorization", "Bearer " + token);
    } catch (IllegalArgumentException e) {
      throw new IOException("the token supplier gave text that is no JWT"); // Its cause holds it.
    }
    return token;
  }

  String get() throws IOException, InterruptedException {
    if (!calls.tryAcquire()) throw new IOException("too many calls of the token supplier hang");
    var call = new FutureTask<>(() -> supplier.get().strip());
    // Not a virtual thread, for which the application may have left no carrier.
    Thread.ofPlatform()
        .daemon()
        .name("lantern-token")
        .start(
            () -> {
              call.run();
              calls.release();
            });
    try {
      return call.get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      // The exception's text is left out, since it may hold a token.
      var cause = e.getCause() == null ? e : e.getCause();
      throw new IOException("the token supplier failed with " + cause.getClass().getName());
    } catch (TimeoutException e) {
      throw new IOException("the token supplier took too long", e);
    } finally {
      call.cancel(true);
    }
  }
}
