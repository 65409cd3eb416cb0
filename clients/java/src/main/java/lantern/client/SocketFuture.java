package lantern.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A future that only one socket's thread completes, and for which that thread may not wait. */
final class SocketFuture<T> extends CompletableFuture<T> {
  private final Supplier<@Nullable Thread> completer;

  SocketFuture(Supplier<@Nullable Thread> completer) {
    this.completer = completer;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return isDone() ? new CompletableFuture<>() : new SocketFuture<>(completer);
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
