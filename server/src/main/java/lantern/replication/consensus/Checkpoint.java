package lantern.replication.consensus;

import lantern.base.log.Entry;
import lantern.base.log.Lane;

/**
 * The entry of a lane to seal: the first that has committed in the latest period of the lane's
 * clock, or in its latest term or epoch. Every replica chooses the same ones, so a process knows
 * the seals that others gave out.
 */
final class Checkpoint {
  /** Long enough for a desk that is two steps away to see each one. */
  private static final long PERIOD_MILLIS = 2_000;

  private final Lane lane;
  private Entry entry = Entry.NONE;
  private long seenThrough;

  Checkpoint(Lane lane) {
    this.lane = lane;
  }

  Entry entry() {
    return entry;
  }

  /** Looks at what has committed since the last call, unless that has left memory. */
  void advance() {
    var log = lane.log();
    long position = seenThrough + 1;
    seenThrough = log.committedThrough();
    if (log.recent(position).isEmpty()) position = seenThrough;
    for (; position <= seenThrough; position++) {
      var next = log.recent(position).orElse(entry);
      if (!isAlike(entry, next)) entry = next;
    }
  }

  /** Call it when the lane has been dropped. */
  void forget() {
    entry = Entry.NONE;
    seenThrough = 0;
  }

  private static boolean isAlike(Entry one, Entry other) {
    return one.clockMillis() / PERIOD_MILLIS == other.clockMillis() / PERIOD_MILLIS
        && one.term() == other.term()
        && one.epoch().equals(other.epoch());
  }
}
