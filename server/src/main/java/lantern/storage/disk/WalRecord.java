package lantern.storage.disk;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.base.log.Entry;
import lantern.base.log.HardState;

/**
 * What the write-ahead log says about a home lane: its state at one moment, less what was said
 * before.
 *
 * @param generation rises whenever the lane drops all its entries
 * @param fromPosition the entries replace all from here on. In a generation's first change in a
 *     file, those before it are safe in segments.
 * @param configurations those before {@code fromPosition}; only in such a first change
 */
record WalRecord(
    int lane,
    long generation,
    HardState hardState,
    long firstPosition,
    long committedThrough,
    long fromPosition,
    List<Entry> configurations,
    List<Entry> entries) {
  private static final int FIXED_BYTES = 3 * Integer.BYTES + 7 * Long.BYTES;

  static WalRecord decode(ByteBuffer in) {
    return new WalRecord(
        in.getInt(),
        in.getLong(),
        new HardState(in.getLong(), in.getLong(), in.getLong()),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        Envelope.takeCounted(in),
        Envelope.takeCounted(in));
  }

  void encode(ByteBuffer out) {
    out.putInt(lane).putLong(generation);
    out.putLong(hardState.term()).putLong(hardState.incarnation()).putLong(hardState.joinToken());
    out.putLong(firstPosition).putLong(committedThrough).putLong(fromPosition);
    Envelope.put(out.putInt(configurations.size()), configurations);
    Envelope.put(out.putInt(entries.size()), entries);
  }

  int sizeBytes() {
    return FIXED_BYTES + Envelope.sizeBytes(configurations) + Envelope.sizeBytes(entries);
  }

  long lastPosition() {
    return fromPosition + entries.size() - 1;
  }

  Optional<Entry> newestConfiguration() {
    return Stream.concat(configurations.stream(), entries.stream())
        .filter(entry -> entry.kind() == Entry.Kind.CONFIGURATION)
        .max(Comparator.comparingLong(Entry::position));
  }

  /** This change and the next as one. It takes over this one's list of entries. */
  WalRecord absorb(WalRecord next) {
    if (next.generation != generation) return next;
    entries.subList((int) (next.fromPosition - fromPosition), entries.size()).clear();
    entries.addAll(next.entries);
    return new WalRecord(
        lane,
        generation,
        next.hardState,
        next.firstPosition,
        next.committedThrough,
        fromPosition,
        configurations,
        entries);
  }
}
