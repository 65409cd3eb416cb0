package lantern.replication.relay.state;

import java.util.ArrayDeque;
import lantern.base.log.Entry;
import lantern.base.log.Lane;

/** Counts what the relay has stored of a lane, and the index has yet to apply. */
final class UnappliedEntries {
  /**
   * Enough to keep the index busy, and so little that it is still in memory when its turn comes.
   */
  private static final long EIGHTH_BYTES = 512 << 10;

  private record Stored(long position, int bytes) {}

  private final Lane lane;
  private final ArrayDeque<Stored> entries = new ArrayDeque<>();
  private final long maxBytes;
  private long bytes;
  private long drops;

  UnappliedEntries(Lane lane, int weight) {
    this.lane = lane;
    this.maxBytes = weight * EIGHTH_BYTES;
  }

  void add(Entry entry) {
    forgetApplied();
    entries.add(new Stored(entry.position(), entry.sizeBytes()));
    bytes += entry.sizeBytes();
  }

  boolean areTooMany() {
    forgetApplied();
    return bytes > maxBytes;
  }

  /** A lane that cannot be applied here is still stored, since others may copy it from here. */
  private void forgetApplied() {
    boolean isInVain =
        drops != lane.drops() || lane.isStuck() || lane.log().damagedPosition().isPresent();
    drops = lane.drops();
    long through = isInVain ? Long.MAX_VALUE : lane.index().appliedThrough();
    while (!entries.isEmpty() && entries.element().position <= through)
      bytes -= entries.remove().bytes;
  }
}
