package lantern.storage.index;

import java.util.Optional;
import java.util.function.Supplier;
import lantern.base.log.LaneIndex;
import lantern.base.topic.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * Work for a lane's append thread. Its result holds only while the history stays in use and adds no
 * event, which the core thread checks as it takes the result.
 */
final class Preparation<T> implements LaneIndex.Prepared<T>, LaneThread.Job {
  private record Basis(History history, Epoch epoch, long postings) {
    static Basis of(History history) {
      return new Basis(history, history.last().epoch(), history.postingsApplied());
    }
  }

  private final Supplier<T> work;
  private final Supplier<History> current;
  private final Basis basis;
  private @Nullable T result;
  private volatile boolean isDone;

  Preparation(Supplier<T> work, Supplier<History> current) {
    this.work = work;
    this.current = current;
    this.basis = Basis.of(current.get());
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
    return Optional.ofNullable(result).filter(_ -> basis.equals(Basis.of(current.get())));
  }
}
