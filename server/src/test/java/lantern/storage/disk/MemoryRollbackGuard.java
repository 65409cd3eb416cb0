package lantern.storage.disk;

import java.util.HashMap;
import java.util.Map;

/** A rollback guard that never lags. */
public final class MemoryRollbackGuard implements RollbackGuard {
  private final Map<History, Reading> readings = new HashMap<>();
  Runnable onAwait = () -> {};

  /** Stands for another path's file that was written later, until this one is written again. */
  public boolean isSuperseded;

  @Override
  public boolean isSuperseded() {
    return isSuperseded;
  }

  @Override
  public Reading reading(History history) {
    return readings.getOrDefault(history, Reading.NONE);
  }

  @Override
  public void set(History history, Reading reading) {
    readings.put(history, reading);
    isSuperseded = false;
  }

  @Override
  public long furthestDistance() {
    return readings.values().stream().mapToLong(Reading::distance).max().orElse(0);
  }

  @Override
  public void awaitWrite() {
    onAwait.run();
  }

  public void clear() {
    readings.clear();
  }
}
