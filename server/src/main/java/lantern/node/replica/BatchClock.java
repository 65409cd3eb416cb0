package lantern.node.replica;

import java.util.function.LongSupplier;
import lantern.base.log.Lane;

/** The time that a leader writes in a batch. */
record BatchClock(LongSupplier wallMillis) {
  Lane giveTo(Lane lane) {
    lane.index().timeBatchesBy(this::millis);
    return lane;
  }

  private long millis() {
    return Math.max(1, wallMillis.getAsLong());
  }
}
