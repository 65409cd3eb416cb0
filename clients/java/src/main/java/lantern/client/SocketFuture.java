package lantern.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A future that only one socket's thread completes, and for which that thread may not wait. */
final class SocketFuture<T> extends CompletableFuture<T> {
  private final Supplier<@Nullable Thread> completer;

  /** Futures that depend on it are ordinary ones, since other threads may complete those. */
  @SuppressWarnings("FutureReturnValueIgnored")
  SocketFuture(CompletableFuture<T> source, Supplier<@Nullable Thread> completer) {
    this.completer = completer;
    source
        .copy()
        .whenComplete(
            (value, failure) -> {
              if (failure == null) complete(value);
              else completeExceptionally(failure);
            });
  }

  @Override
  public T join() {
    requireMayWait();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    requireMayWait();
    return super.get();
  }

  private void requireMayWait() {
    if (!isDone() && Thread.currentThread().equals(completer.get())) {
      throw new IllegalStateException(
          "a listener cannot wait for a subscription on its own socket; use started().thenRun()");
    }
  }
}
