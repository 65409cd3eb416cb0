package lantern.edge.port.wire;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture.AsynchronousCompletionTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Stands in for the spill file's thread, so that a seed decides when it works and is heard. */
final class SteppedDisk extends AbstractExecutorService {
  private final Thread owner = Thread.currentThread();
  private final Queue<Runnable> jobs = new ArrayDeque<>();
  private final Queue<Runnable> answers = new ArrayDeque<>();
  private final BlockingQueue<Runnable> fromTimer = new LinkedBlockingQueue<>();

  /** Takes what is meant for the port's loop. */
  void answer(Runnable task) {
    (Thread.currentThread().equals(owner) ? answers : fromTimer).add(task);
  }

  void work() throws InterruptedException {
    if (!(jobs.poll() instanceof Runnable job)) return;
    job.run();
    // SpillFile.afterWrites answers after a rest, which must not let later steps overtake it.
    if (job instanceof AsynchronousCompletionTask) answers.add(fromTimer.take());
  }

  void passOnAnswer() {
    if (answers.poll() instanceof Runnable answer) answer.run();
  }

  boolean isIdle() {
    return jobs.isEmpty() && answers.isEmpty();
  }

  @Override
  public void execute(Runnable job) {
    jobs.add(job);
  }

  @Override
  public void shutdown() {}

  @Override
  public List<Runnable> shutdownNow() {
    return List.of();
  }

  @Override
  public boolean isShutdown() {
    return true;
  }

  @Override
  public boolean isTerminated() {
    return true;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return true;
  }
}
