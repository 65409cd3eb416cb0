package lantern.outbox;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;

/** Repeats a step on its own thread. A step that fails is logged, and tried again. */
final class Loop {
  static final Duration DONE = Duration.ofSeconds(-1);

  private static final System.Logger LOG = System.getLogger(Loop.class.getName());
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

  interface Step {
    /** Returns the pause before the next run, or {@link #DONE}. */
    Duration run() throws SQLException, IOException;
  }

  private Loop() {}

  static Thread start(Step step) {
    return Thread.startVirtualThread(
        () -> {
          try {
            for (var pause = attempt(step); !pause.equals(DONE); pause = attempt(step)) {
              Thread.sleep(pause);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private static Duration attempt(Step step) {
    try {
      return step.run();
    } catch (SQLException | IOException e) {
      LOG.log(WARNING, "trying again after " + e);
    } catch (RuntimeException e) {
      LOG.log(ERROR, "trying again", e);
    }
    return AFTER_FAILURE;
  }
}
