package lantern.outbox;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Repeats a step on its own thread. A step that fails is logged, and tried again ever later. */
final class Loop {
  private static final System.Logger LOG = System.getLogger(Loop.class.getName());
  private static final long FIRST_BACKOFF_MILLIS = 500;
  static final long LONGEST_BACKOFF_MILLIS = 4_000;

  interface Step {
    /** Returns the pause before the next run. */
    Duration run() throws SQLException, IOException, InterruptedException;
  }

  private final String job;
  private final Step step;
  private final Thread thread = Thread.ofVirtual().unstarted(this::repeat);
  private volatile boolean stopped;
  private volatile @Nullable String trouble;
  private long backoffMillis = FIRST_BACKOFF_MILLIS;

  /**
   * @param job completes "cannot …"
   */
  Loop(String job, Step step) {
    this.job = job;
    this.step = step;
  }

  void start() {
    thread.start();
  }

  void stop() {
    stopped = true;
    thread.interrupt();
  }

  private void repeat() {
    try {
      while (!stopped) Thread.sleep(attempt());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Why the last run failed, if it did. */
  Optional<String> trouble() {
    return Optional.ofNullable(trouble);
  }

  private Duration attempt() throws InterruptedException {
    try {
      var pause = step.run();
      if (trouble != null) LOG.log(INFO, "can " + job + " again");
      trouble = null;
      backoffMillis = FIRST_BACKOFF_MILLIS;
      return pause;
    } catch (SQLException | IOException e) {
      var now = "cannot " + job + ": " + e.getMessage();
      if (!now.equals(trouble)) LOG.log(WARNING, now);
      trouble = now;
    } catch (RuntimeException e) {
      LOG.log(ERROR, "cannot " + job, e);
      trouble = "cannot " + job + ": " + e;
    }
    backoffMillis = Math.min(2 * backoffMillis, LONGEST_BACKOFF_MILLIS);
    return jittered(backoffMillis);
  }

  /** From half of this to all of it, so that relays that failed together do not retry together. */
  static Duration jittered(long millis) {
    return Duration.ofMillis(ThreadLocalRandom.current().nextLong(millis / 2, millis));
  }
}
