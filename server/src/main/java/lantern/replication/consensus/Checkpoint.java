package lantern.replication.consensus;

import lantern.base.log.Entry;
import lantern.base.log.Lane;

/**
 * The entry of a lane to seal: the first that has committed in the latest second of the lane's
 * clock. Every replica chooses the same ones, so a process knows the seals that others gave out.
 */
final class Checkpoint {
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
      if (secondOf(next) != secondOf(entry) || !next.epoch().equals(entry.epoch())) entry = next;
    }
  }

  /** Call it when the lane has been dropped. */
  void forget() {
    entry = Entry.NONE;
    seenThrough = 0;
  }

  private static long secondOf(Entry entry) {
    return entry.clockMillis() / 1000;
  }
}
