package lantern.storage.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;

/** Gives each executor a daemon thread. None is interrupted, which would close its open file. */
final class ThreadWorkers implements Workers {
  @Override
  public SerialExecutor executor(String name) {
    var pool =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return new SerialExecutor() {
      @Override
      public void schedule(Runnable task, Duration delay) {
        var _ = pool.schedule(() -> runLoudly(task), delay.toNanos(), NANOSECONDS);
      }

      @Override
      public void close() {
        pool.close();
      }
    };
  }

  @Override
  public <T> void forEachInParallel(List<T> items, Consumer<T> action) {
    items.parallelStream().forEach(action);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  /** The pool would keep the failure in a future that nobody reads. */
  private static void runLoudly(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      var thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
