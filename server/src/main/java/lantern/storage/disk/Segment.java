package lantern.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lantern.base.log.Entry;

/**
 * One file of a lane's committed entries, end to end, after a header with the configuration then in
 * force. A position's bytes and place never change, so any part may safely be written twice.
 */
final class Segment {
  /** The header starts with the length of its configuration, which is 0 if there is none. */
  static final int CONFIGURATION_OFFSET = Integer.BYTES;

  private static final int COPY_BYTES = 512 << 10;

  private final Volume volume;
  private final SegmentName name;
  private final String file;
  private final OffsetIndex map;
  private volatile boolean isSealed;

  Segment(Volume volume, SegmentName name, OffsetIndex map, boolean isSealed) {
    this.volume = volume;
    this.name = name;
    this.file = name.logFile();
    this.map = map;
    this.isSealed = isSealed;
  }

  static Segment create(Volume volume, SegmentName name, List<Entry> configurationBefore) {
    int offset = CONFIGURATION_OFFSET + Envelope.sizeBytes(configurationBefore);
    var map = new OffsetIndex(name.firstPosition(), offset, configurationBefore);
    return new Segment(volume, name, map, false);
  }

  /** Durably, so that a power loss cannot bring it back after the next one is gone. */
  static void delete(Volume volume, SegmentName name) throws IOException {
    deleteInAnyOrder(volume, List.of(name));
  }

  /** With one sync. A power loss before it returns may bring back any of them. */
  static void deleteInAnyOrder(Volume volume, List<SegmentName> names) throws IOException {
    if (names.isEmpty()) return;
    for (SegmentName name : names) {
      // In this order, an offset index never describes a file that was deleted on purpose.
      volume.delete(name.mapFile());
      volume.delete(name.logFile());
    }
    volume.syncNames();
  }

  /** Takes the entry at the buffer's position, if it is whole and the expected one. */
  static Optional<Entry> take(ByteBuffer in, long position) {
    int before = in.position();
    Optional<Entry> entry = Entry.read(in).filter(found -> found.position() == position);
    if (entry.isEmpty()) in.position(before);
    return entry;
  }

  SegmentName name() {
    return name;
  }

  OffsetIndex map() {
    return map;
  }

  long firstPosition() {
    return name.firstPosition();
  }

  /** Short of the next segment's start if the end of the file was lost. */
  long lastPosition() {
    return map.lastPosition();
  }

  int sizeBytes() {
    return map.offsetOf(Long.MAX_VALUE);
  }

  /** Whether the file is complete and synced, and its offset index is stored beside it. */
  boolean isSealed() {
    return isSealed;
  }

  void append(List<Entry> entries) throws IOException {
    write(entries);
    entries.forEach(map::add);
  }

  /** Writes again those of the entries that are here. */
  void rewrite(List<Entry> entries) throws IOException {
    List<Entry> own =
        entries.stream()
            .filter(entry -> entry.position() >= firstPosition())
            .filter(entry -> entry.position() <= lastPosition())
            .toList();
    if (!own.isEmpty()) write(own);
  }

  void rewriteFromCache() throws IOException {
    for (long at = 0; at < sizeBytes(); at += COPY_BYTES) {
      ByteBuffer cached;
      try {
        cached = volume.read(file, at, COPY_BYTES);
      } catch (IOException unreadable) {
        continue; // What is on the disk stays, for a read to judge.
      }
      volume.write(file, at, cached);
    }
  }

  /** Call it only once the file and its name are durable. A torn offset index is merely rebuilt. */
  void seal() throws IOException {
    volume.release(file);
    volume.write(name.mapFile(), 0, map.encode());
    volume.release(name.mapFile());
    isSealed = true;
  }

  /** For opening. Empty if the entry is damaged, or is not here. */
  Optional<Entry> entryAt(long position) throws ReadFailure.Unreadable {
    try {
      return read(position, 0).stream().findFirst();
    } catch (IOException failure) {
      ReadFailure.refuseUnlessDamage(volume, file, failure);
      return Optional.empty();
    }
  }

  /**
   * Entries from a position on, up to the limit or the first that cannot be had. Empty if the first
   * is damaged, and fails if that cannot be read.
   */
  List<Entry> read(long fromPosition, int maxBytes) throws IOException {
    if (fromPosition < firstPosition() || fromPosition > lastPosition()) return List.of();
    int offset = map.offsetOf(fromPosition);
    long through = Math.max(fromPosition, map.lastEndingBy((long) offset + maxBytes));
    var in = ByteBuffer.allocate(map.offsetOf(through + 1) - offset);
    try {
      volume.fill(file, offset, in);
    } catch (IOException failure) {
      if (through == fromPosition) throw failure;
      // A bad sector fails the whole call, and must not be blamed on the entries before it.
      return read(fromPosition, in.capacity() / 2);
    }
    in.flip();
    var entries = new ArrayList<Entry>();
    while (true) {
      Optional<Entry> entry = take(in, fromPosition + entries.size());
      if (entry.isEmpty()) return entries;
      entries.add(entry.get());
    }
  }

  /** Fills a buffer from inside an entry, unchecked. False if that is impossible. */
  boolean readPart(long position, int offset, ByteBuffer into) {
    long from = (long) map.offsetOf(position) + offset;
    return from + into.remaining() <= map.offsetOf(position + 1) && fill(from, into);
  }

  /** The entries of a range that are here. Empty if there is none, or they cannot be read. */
  Optional<EntryParts> mapped(long fromPosition, long throughPosition, Arena arena) {
    long from = Math.max(fromPosition, firstPosition());
    long through = Math.min(throughPosition, lastPosition());
    if (from > through) return Optional.empty();
    int start = map.offsetOf(from);
    try {
      ByteBuffer bytes = volume.map(file, start, map.offsetOf(through + 1) - start, arena);
      return Optional.of(
          (position, offset, into) -> {
            if (position < from || position > through) return false;
            int at = map.offsetOf(position) - start + offset;
            if (into.remaining() > bytes.limit() - at) return false;
            into.put(bytes.slice(at, into.remaining()));
            return true;
          });
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  /** Writes an entry over damage, or just past the end. False if it does not fit its place. */
  boolean applyRepair(Entry entry) throws IOException {
    long position = entry.position();
    if (position == lastPosition() + 1) {
      append(List.of(entry));
    } else {
      if (map.offsetOf(position + 1) - map.offsetOf(position) != entry.sizeBytes()) return false;
      write(List.of(entry));
      map.addIfConfiguration(entry);
    }
    isSealed = false;
    return true;
  }

  private boolean fill(long offset, ByteBuffer into) {
    try {
      volume.fill(file, offset, into);
      return !into.hasRemaining();
    } catch (IOException unreadable) {
      return false; // The caller reads the whole entry, which finds out why.
    }
  }

  private void write(List<Entry> entries) throws IOException {
    int offset = map.offsetOf(entries.getFirst().position());
    int headerBytes = entries.getFirst().position() == firstPosition() ? offset : 0;
    var out = Staging.of(headerBytes + Envelope.sizeBytes(entries));
    if (headerBytes > 0) {
      out.putInt(headerBytes - CONFIGURATION_OFFSET);
      Envelope.put(out, map.configurationBefore(firstPosition()));
      // Damage may have taken the configuration, and the buffer still holds other lanes' events.
      out.put(new byte[Math.max(0, headerBytes - out.position())]);
    }
    Envelope.put(out.position(headerBytes), entries);
    volume.write(file, offset - headerBytes, out.flip());
  }
}
