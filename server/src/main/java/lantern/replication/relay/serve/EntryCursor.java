package lantern.replication.relay.serve;

import java.util.List;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.replication.relay.state.BacklogPace;
import lantern.replication.relay.state.BacklogPace.PaceGate;
import lantern.replication.relay.state.LocalLane;
import org.jspecify.annotations.Nullable;

/** Finds the committed entries that a sender is cutting into pieces, and keeps them at hand. */
final class EntryCursor {
  private static final int EIGHTH_READ_BYTES = 256 << 10;

  private final LaneLog log;
  private final int readBytes;
  private final PaceGate gate;
  private List<Entry> atHand = List.of();
  private long passedThrough;

  EntryCursor(LocalLane lane, BacklogPace pace) {
    this.log = lane.lane().log();
    this.readBytes = lane.weight() * EIGHTH_READ_BYTES;
    this.gate = pace.new PaceGate();
  }

  boolean holds(long position) {
    return position >= log.firstPosition() && position <= log.committedThrough();
  }

  boolean isToCome(long position) {
    return position > log.committedThrough();
  }

  /** Null while an entry that the log {@link #holds} is being loaded, or waits for the pace. */
  @Nullable Entry get(long position, long nowNanos) {
    long index = atHand.isEmpty() ? -1 : position - atHand.getFirst().position();
    if (index < 0 || index >= atHand.size()) {
      load(position);
      index = 0;
    }
    if (atHand.isEmpty()) return null;
    var entry = atHand.get((int) index);
    if (position > passedThrough) {
      if (!gate.mayRead(nowNanos)) return null;
      gate.read(entry, nowNanos);
      passedThrough = position;
    }
    return entry;
  }

  /** What is still in memory has only just come here, so it is live or has been paced already. */
  private void load(long position) {
    atHand = log.recent(position).map(List::of).orElse(List.of());
    passedThrough = position - 1 + atHand.size();
    if (atHand.isEmpty() && log.read(position, readBytes) instanceof LaneLog.Read.Entries(var read))
      atHand = read;
  }

  void release() {
    atHand = List.of();
  }
}
