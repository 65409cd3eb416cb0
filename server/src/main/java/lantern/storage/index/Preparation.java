package lantern.storage.index;

import java.util.Optional;
import java.util.function.Supplier;
import lantern.base.log.LaneIndex;
import lantern.base.topic.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * Work for a lane's append thread. Its result holds only while the history stays in use and adds no
 * event that the work did not see, which the core thread checks as it takes the result.
 */
final class Preparation<T> implements LaneIndex.Prepared<T>, LaneThread.Job {
  private final Supplier<T> work;
  private final Supplier<History> current;
  private final History history;
  private final Epoch epoch;
  private final long seenThrough;
  private @Nullable T result;
  private volatile boolean isDone;

  Preparation(Supplier<T> work, Supplier<History> current, long seenThrough) {
    this.work = work;
    this.current = current;
    this.history = current.get();
    this.epoch = history.last().epoch();
    this.seenThrough = seenThrough;
  }

  @Override
  public void run() {
    result = work.get();
  }

  @Override
  public void finish() {
    isDone = true;
  }

  @Override
  public boolean isDone() {
    return isDone;
  }

  @Override
  public Optional<T> result() {
    boolean holds =
        history.equals(current.get())
            && history.last().epoch().equals(epoch)
            && history.lastBatchPosition() <= seenThrough;
    return Optional.ofNullable(result).filter(_ -> holds);
  }
}
