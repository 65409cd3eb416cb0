package lantern.base.serve;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import lantern.base.topic.Topics.Change;

/** The queues from one source to each of the port's threads. Safe on any thread. */
public final class TapQueues {
  private final List<TapQueue> queues = new CopyOnWriteArrayList<>();
  private final long maxBytesEach;

  public TapQueues(long maxBytesEach) {
    this.maxBytesEach = maxBytesEach;
  }

  public TapQueue open(Consumer<List<Change>> sink) {
    var queue = new TapQueue(sink, maxBytesEach);
    queues.add(queue);
    return queue;
  }

  /** Hands the taps what has changed. */
  public void flush() {
    for (var queue : queues) queue.flush();
  }

  /** Whether no tap has more than this that it is yet to take. */
  public boolean areWithin(long untakenBytes) {
    for (var queue : queues) if (queue.untakenBytes() > untakenBytes) return false;
    return true;
  }

  /** Whether some tap would drop more events, each of which would then cost a read. */
  public boolean isAnyBusy() {
    for (var queue : queues) if (queue.isBusy) return true;
    return false;
  }
}
