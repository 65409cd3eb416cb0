package lantern.storage.index;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lantern.base.batch.TopicDigest;
import lantern.storage.disk.SerialExecutor;

/**
 * Reads idle topics' heads for threads that may not wait for the disk. All who wait for one topic
 * share a read. Safe on any thread.
 */
final class HeadFetcher {
  /** One that waits may keep a connection that has closed, which takes over 2 KiB. */
  static final int WAITER_BYTES = 2048;

  /** After a read has failed for want of a file descriptor, say, and not because of damage. */
  private static final Duration REST = Duration.ofSeconds(1);

  private record Wanted(History history, TopicDigest topic) {}

  private final List<SerialExecutor> readers;
  private final long maxWaiting;
  private final Map<Wanted, List<Runnable>> waiters = new HashMap<>();
  private volatile int waiting;
  private volatile boolean isResting;

  HeadFetcher(List<SerialExecutor> readers, long budgetBytes) {
    this.readers = readers;
    this.maxWaiting = budgetBytes / WAITER_BYTES;
  }

  /** Whether the topic cannot be answered for now: it needs a read, and none would be started. */
  boolean refuses(History history, TopicDigest topic) {
    return isRefusing() && !history.isFetched(topic);
  }

  /** Whether {@code then} will run, after a read. False if none is needed, or if it is refused. */
  boolean start(History history, TopicDigest topic, Runnable then) {
    if (history.isFetched(topic)) return false;
    var wanted = new Wanted(history, topic);
    synchronized (this) {
      if (isRefusing()) return false;
      waiting++;
      var others = waiters.computeIfAbsent(wanted, _ -> new ArrayList<>(1));
      others.add(then);
      if (others.size() > 1) return true;
    }
    var reader = readers.get(Math.floorMod(topic.hashCode(), readers.size()));
    reader.execute(() -> read(wanted, reader));
    return true;
  }

  private boolean isRefusing() {
    return isResting || waiting >= maxWaiting;
  }

  private void read(Wanted wanted, SerialExecutor reader) {
    if (!isResting && !wanted.history.fetch(wanted.topic) && wanted.history.flaw() == null) {
      isResting = true;
      reader.schedule(() -> isResting = false, REST);
    }
    List<Runnable> done;
    synchronized (this) {
      done = Objects.requireNonNull(waiters.remove(wanted));
      waiting -= done.size();
    }
    done.forEach(Runnable::run);
  }
}
