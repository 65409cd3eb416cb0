package lantern.storage.disk;

import java.util.List;
import java.util.function.Consumer;

/**
 * The threads and the clock of everything that touches a {@link Volume}. The simulator runs them
 * all on one thread, so a task never waits for another, nor holds a lock while it syncs a file.
 */
public interface Workers {
  /** Real threads, and the system's monotonic clock. */
  static Workers threads() {
    return new ThreadWorkers();
  }

  /** Starts a thread. */
  SerialExecutor executor(String name);

  /** Returns once all are done. For opening, when nothing else wants the cores. */
  default <T> void forEachInParallel(List<T> items, Consumer<T> action) {
    items.forEach(action);
  }

  long nanoTime();
}
