package lantern.storage.disk;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Runs one kind of round on an executor, whenever it is woken and at least once a period. */
public final class Worker implements AutoCloseable {
  /** When the next round runs. */
  public enum Next {
    AT_ONCE,
    WHEN_WOKEN,
    /** Wakes are ignored meanwhile, so that a failing disk is not hammered. */
    AFTER_A_PAUSE
  }

  private static final Duration PAUSE = Duration.ofMillis(100);

  private final SerialExecutor executor;
  private final Duration period;

  /** Whether a round is on its way, or the worker has not been started. */
  private final AtomicBoolean isDue = new AtomicBoolean(true);

  private final Runnable runRound = this::runRound;
  private Supplier<Next> round = () -> Next.WHEN_WOKEN;

  public Worker(SerialExecutor executor, Duration period) {
    this.executor = executor;
    this.period = period;
  }

  public void start(Supplier<Next> round) {
    this.round = round;
    executor.execute(runRound);
    executor.schedule(this::tick, period);
  }

  /** From any thread. */
  public void wake() {
    if (!isDue.get() && !isDue.getAndSet(true)) executor.execute(runRound);
  }

  public void wakeAfter(Duration delay) {
    executor.schedule(this::wake, delay);
  }

  /** Waits for the round under way, and closes the executor. */
  @Override
  public void close() {
    executor.close();
  }

  private void tick() {
    if (!isDue.getAndSet(true)) runRound();
    executor.schedule(this::tick, period);
  }

  private void runRound() {
    isDue.set(false);
    switch (round.get()) {
      case AT_ONCE -> wake();
      case WHEN_WOKEN -> {}
      case AFTER_A_PAUSE -> pause();
    }
  }

  private void pause() {
    Supplier<Next> resumed = round;
    round = () -> Next.WHEN_WOKEN;
    executor.schedule(
        () -> {
          round = resumed;
          wake();
        },
        PAUSE);
  }
}
