package lantern.index;

import java.time.Duration;
import java.util.function.LongSupplier;
import lantern.cluster.LaneId;
import lantern.disk.LaneReader;
import lantern.disk.Volume;
import lantern.replay.Runs;
import org.jspecify.annotations.Nullable;

/** Where a lane's log and index files are, and what is kept for it. */
record Shelf(
    LaneId lane,
    Volume folder,
    HeadsStore store,
    LaneReader log,
    boolean isHome,
    boolean isOnlyCopy,
    Duration retention,
    LongSupplier nanoTime) {
  Runs newRuns() {
    return new Runs(folder, log, retention, nanoTime);
  }

  @Nullable Keys newKeys() {
    return isHome ? new Keys(retention) : null;
  }

  History newHistory(Heads heads, long appliedThrough) {
    return new History(heads, appliedThrough, newRuns(), newKeys(), appliedThrough);
  }
}
