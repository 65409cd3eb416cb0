package lantern.node.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/** Prints lines on a thread of its own, so that no caller waits for a full pipe. Any thread. */
final class LineWriter {
  static final int MAX_WAITING_CHARS = 1 << 20;
  private static final Duration FLUSH_WITHIN = Duration.ofSeconds(1);

  private final PrintStream out;
  private final Semaphore roomChars = new Semaphore(MAX_WAITING_CHARS);
  private final Executor thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log").daemon().factory());

  LineWriter(PrintStream out) {
    this.out = out;
  }

  /** False if too much is waiting, so that the line is dropped. */
  boolean offer(String line) {
    if (!roomChars.tryAcquire(line.length())) return false;
    thread.execute(
        () -> {
          out.println(line);
          roomChars.release(line.length());
        });
    return true;
  }

  /** Waits for the lines so far, but for a second at most. */
  void flush() {
    CompletableFuture.runAsync(out::flush, thread)
        .completeOnTimeout(null, FLUSH_WITHIN.toMillis(), MILLISECONDS)
        .join();
  }
}
