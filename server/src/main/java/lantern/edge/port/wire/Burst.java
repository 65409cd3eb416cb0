package lantern.edge.port.wire;

import java.nio.ByteBuffer;

/**
 * Small writes to many clients, which wait for each other for a few microseconds. All are sealed,
 * and then all are sent. The kernel's TCP, the TLS library and delivery each have more code than
 * the processor keeps at hand, so taking turns for every write makes all three slow.
 */
final class Burst {
  private static final int MAX_WRITES = 64;
  private static final int PLAIN_BYTES = 32 * 1024;

  private final ClientWire[] wires = new ClientWire[MAX_WRITES];

  /** Where each write starts in its buffer, and so where the one before it ends. */
  private final int[] plainAt = new int[MAX_WRITES + 1];

  private final int[] recordsAt = new int[MAX_WRITES + 1];

  private final ByteBuffer plain = ByteBuffer.allocateDirect(PLAIN_BYTES);
  private final ByteBuffer[] plainAlone = {plain};

  /** The second half is for the last write, with the records that TLS adds of its own. */
  private final ByteBuffer records = ByteBuffer.allocateDirect(2 * PLAIN_BYTES);

  private int writes;

  /** Copies the bytes. The wire must not write again until it has been called back. */
  void add(ClientWire wire, ByteBuffer bytes) {
    if (writes == MAX_WRITES || bytes.remaining() > plain.remaining()) send();
    plain.put(bytes);
    wires[writes++] = wire;
    plainAt[writes] = plain.position();
  }

  void send() {
    for (int from = 0, to; from < writes; from = to) {
      to = seal(from);
      for (int i = from; i < to; i++) {
        wires[i].writeFromBurst(cut(plain, plainAt, i), cut(records, recordsAt, i));
        wires[i] = null;
      }
    }
    writes = 0;
    plain.clear();
  }

  /** Returns the first write that it had no room to seal. */
  private int seal(int from) {
    records.clear();
    recordsAt[from] = 0;
    int next = from;
    while (next < writes && records.position() < PLAIN_BYTES) {
      cut(plain, plainAt, next);
      if (!wires[next].sealForBurst(plainAlone, records)) records.position(recordsAt[next]);
      recordsAt[++next] = records.position();
    }
    return next;
  }

  private static ByteBuffer cut(ByteBuffer buffer, int[] starts, int write) {
    return buffer.limit(starts[write + 1]).position(starts[write]);
  }
}
