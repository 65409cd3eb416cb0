package lantern.storage.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import lantern.base.log.Checksum;
import lantern.base.log.Entry;

/** Wraps a record in its length and checksum, and lays out the entries inside one. */
final class Envelope {
  static final int HEADER_BYTES = 8;

  private Envelope() {}

  static ByteBuffer wrap(int bodyBytes, Consumer<ByteBuffer> body) {
    return fill(ByteBuffer.allocate(HEADER_BYTES + bodyBytes), body);
  }

  /** Makes the whole of a buffer into one record. */
  static ByteBuffer fill(ByteBuffer out, Consumer<ByteBuffer> body) {
    int bodyBytes = out.capacity() - HEADER_BYTES;
    body.accept(out.putInt(bodyBytes).putInt(0));
    return out.putInt(4, Checksum.of(out.slice(HEADER_BYTES, bodyBytes))).rewind();
  }

  /** Takes the body of the record at the buffer's position. Empty if it is short or damaged. */
  static Optional<ByteBuffer> open(ByteBuffer in) {
    int length = in.remaining() < HEADER_BYTES ? 0 : in.getInt(in.position());
    if (length <= 0 || length > in.remaining() - HEADER_BYTES) return Optional.empty();
    ByteBuffer body = in.slice(in.position() + HEADER_BYTES, length);
    if (in.getInt(in.position() + 4) != Checksum.of(body.duplicate())) return Optional.empty();
    in.position(in.position() + HEADER_BYTES + length);
    return Optional.of(body);
  }

  static int sizeBytes(List<Entry> entries) {
    int bytes = 0;
    for (Entry entry : entries) bytes += entry.sizeBytes();
    return bytes;
  }

  static ByteBuffer put(ByteBuffer out, List<Entry> entries) {
    entries.forEach(entry -> out.put(entry.bytes()));
    return out;
  }

  /** Takes a count and that many entries, from a body whose checksum has held. */
  static List<Entry> takeCounted(ByteBuffer in) {
    var entries = new ArrayList<Entry>();
    for (int left = in.getInt(); left > 0; left--) entries.add(Entry.read(in).orElseThrow());
    return entries;
  }
}
