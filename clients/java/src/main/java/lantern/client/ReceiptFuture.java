package lantern.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A receipt, or a future that depends on one. A receipt completes on a virtual thread, but before
 * Java 24 callbacks that block in {@code synchronized} can keep every carrier. So one for which a
 * thread is waiting gets a platform thread if it must. There are no more of those than waiters.
 */
final class ReceiptFuture<T> extends CompletableFuture<T> {
  private static final Executor IN_A_MOMENT =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

  private final ReceiptFuture<?> receipt;

  /** What completes the receipt, from when that is known until a thread takes it. */
  private final AtomicReference<@Nullable Runnable> completion;

  private volatile boolean isAwaited;

  ReceiptFuture() {
    this.receipt = this;
    this.completion = new AtomicReference<>();
  }

  private ReceiptFuture(ReceiptFuture<?> receipt) {
    this.receipt = receipt;
    this.completion = receipt.completion;
  }

  /** Its task among those threads lasts until the step is over, whichever thread takes that. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void completeOn(ExecutorService virtualThreads, Runnable step) {
    var task = new FutureTask<>(step, true);
    completion.set(task);
    virtualThreads.submit(
        () -> {
          handTo(Runnable::run);
          return task.get();
        });
    if (isAwaited) rescueIfLate();
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ReceiptFuture<>(receipt);
  }

  @Override
  public T join() {
    noteWaiter();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    noteWaiter();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    noteWaiter();
    return super.get(timeout, unit);
  }

  private void noteWaiter() {
    if (isDone() || receipt.isAwaited) return;
    receipt.isAwaited = true;
    rescueIfLate();
  }

  private void rescueIfLate() {
    if (completion.get() == null) return;
    IN_A_MOMENT.execute(() -> handTo(Thread.ofPlatform().daemon().name("lantern-receipt")::start));
  }

  private void handTo(Executor thread) {
    var step = completion.getAndSet(null);
    if (step != null) thread.execute(step);
  }
}
