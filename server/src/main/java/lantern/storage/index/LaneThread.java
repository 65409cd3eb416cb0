package lantern.storage.index;

import java.util.ArrayList;
import java.util.List;
import lantern.storage.disk.SerialExecutor;

/**
 * Does bulk work for some of the lanes, off the core thread. What the core asks for in one turn
 * runs as one round, so that the lanes share a wake-up each way, and then a packet and an fsync.
 */
final class LaneThread implements AutoCloseable {
  /** One lane's part of a round. */
  interface Job {
    void run();

    /** Shows the result to the core, once every job of the round has run. */
    void finish();
  }

  private final SerialExecutor executor;
  private final Runnable beforeFinishing;
  private final Runnable wakeCore;
  private List<Job> gathered = new ArrayList<>();

  LaneThread(SerialExecutor executor, Runnable beforeFinishing, Runnable wakeCore) {
    this.executor = executor;
    this.beforeFinishing = beforeFinishing;
    this.wakeCore = wakeCore;
  }

  /** On the core thread. A lane has one job here at a time, which is what bounds the queue. */
  void add(Job job) {
    gathered.add(job);
  }

  /** On the core thread, at the end of its turn. */
  void flush(boolean wakesCore) {
    if (gathered.isEmpty()) return;
    var round = gathered;
    gathered = new ArrayList<>();
    executor.execute(
        () -> {
          round.forEach(Job::run);
          beforeFinishing.run();
          round.forEach(Job::finish);
          if (wakesCore) wakeCore.run();
        });
  }

  @Override
  public void close() {
    executor.close();
  }
}
