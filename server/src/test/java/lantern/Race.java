package lantern;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs tasks on real threads, all starting at once. The first failure fails the test. */
public final class Race {
  /** One thread's part. */
  public interface Task {
    void run() throws Exception;
  }

  private Race() {}

  /** Runs each task once. */
  public static void run(Task... tasks) {
    var start = new Phaser(tasks.length);
    var all = new CompletableFuture<Void>();
    var ends = new ArrayList<CompletableFuture<Void>>();
    for (var task : tasks) {
      var end = new CompletableFuture<Void>();
      ends.add(end);
      Runnable part =
          () -> {
            start.arriveAndAwaitAdvance();
            try {
              task.run();
              end.complete(null);
            } catch (Exception | AssertionError failure) {
              all.completeExceptionally(failure);
            }
          };
      Thread.ofPlatform().daemon().start(part);
    }
    var _ =
        CompletableFuture.allOf(ends.toArray(CompletableFuture[]::new))
            .thenRun(() -> all.complete(null));
    all.orTimeout(1, MINUTES).join();
  }

  /** Runs one task once, and each of the others again and again until that has ended. */
  public static void during(Task main, Task... repeated) {
    var isOver = new AtomicBoolean();
    var tasks = new ArrayList<Task>();
    tasks.add(
        () -> {
          main.run();
          isOver.set(true);
        });
    for (var task : repeated) {
      tasks.add(
          () -> {
            do task.run();
            while (!isOver.get());
          });
    }
    try {
      run(tasks.toArray(Task[]::new));
    } finally {
      isOver.set(true);
    }
  }
}
