package lantern.replication.relay.serve;

import java.util.List;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.replication.relay.state.LocalLane;
import org.jspecify.annotations.Nullable;

/** Finds the committed entries that a sender is cutting into pieces, and keeps them at hand. */
final class EntryCursor {
  private static final int EIGHTH_READ_BYTES = 256 << 10;

  private final LaneLog log;
  private final int readBytes;
  private List<Entry> atHand = List.of();

  EntryCursor(LocalLane lane) {
    this.log = lane.lane().log();
    this.readBytes = lane.weight() * EIGHTH_READ_BYTES;
  }

  boolean holds(long position) {
    return position >= log.firstPosition() && position <= log.committedThrough();
  }

  boolean isToCome(long position) {
    return position > log.committedThrough();
  }

  /** Null while an entry that the log {@link #holds} is being loaded. */
  @Nullable Entry get(long position) {
    long index = atHand.isEmpty() ? -1 : position - atHand.getFirst().position();
    if (index >= 0 && index < atHand.size()) return atHand.get((int) index);
    atHand = log.recent(position).map(List::of).orElse(List.of());
    if (atHand.isEmpty() && log.read(position, readBytes) instanceof LaneLog.Read.Entries(var read))
      atHand = read;
    return atHand.isEmpty() ? null : atHand.getFirst();
  }

  void release() {
    atHand = List.of();
  }
}
