package lantern.storage.disk;

import java.time.Duration;
import java.util.concurrent.Executor;

/** Runs one task at a time, in order. A task that throws goes to the uncaught exception handler. */
public interface SerialExecutor extends Executor, AutoCloseable {
  void schedule(Runnable task, Duration delay);

  @Override
  default void execute(Runnable task) {
    schedule(task, Duration.ZERO);
  }

  /** Waits for the tasks that are due, and drops all others, now and later. */
  @Override
  void close();
}
