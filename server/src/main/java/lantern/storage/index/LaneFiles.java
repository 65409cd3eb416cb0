package lantern.storage.index;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import lantern.base.cluster.LaneId;
import lantern.storage.disk.LaneReader;
import lantern.storage.disk.Volume;
import lantern.storage.replay.Runs;
import org.jspecify.annotations.Nullable;

/** Where a lane's log and index files are, and what is kept for it. */
record LaneFiles(
    LaneId lane,
    Volume folder,
    HeadsStore store,
    LaneReader log,
    boolean isHome,
    Supplier<Sizing> sizing,
    AtomicReference<Duration> loggedRetention,
    LongSupplier nanoTime,
    Runnable hurry) {
  /** What follows from the config file. */
  record Sizing(Duration retention, long runsBytes) {}

  Duration retention() {
    return sizing.get().retention;
  }

  void resize(History history) {
    history.runs.resize(retention(), sizing.get().runsBytes);
  }

  Runs newRuns() {
    return new Runs(folder, log, retention(), sizing.get().runsBytes, nanoTime, hurry);
  }

  @Nullable IdempotencyKeys newKeys() {
    return isHome ? new IdempotencyKeys(this::retentionOfKeys) : null;
  }

  /** A replica that was away applies its backlog before its own settings have caught up. */
  private Duration retentionOfKeys() {
    var logged = requireNonNull(loggedRetention.get());
    return logged.compareTo(retention()) > 0 ? logged : retention();
  }

  History newHistory(TopicHeads heads, long appliedThrough) {
    return new History(heads, appliedThrough, newRuns(), newKeys(), appliedThrough);
  }
}
