package lantern.edge.port.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Small TLS writes that are all sealed before any is sent. The kernel and the cipher then do not
 * push each other's code out of the processor's caches for every write.
 */
public final class SealedBurst {
  private static final int MAX_WRITES = 16;

  /** The engine wants room for the largest record, however small this one is. */
  private static final int SPARE_BYTES = 20 * 1024;

  private final ByteBuffer records = ByteBuffer.allocateDirect(2 * SPARE_BYTES);

  private final List<ClientWire> wires = new ArrayList<>(MAX_WRITES);
  private final int[] ends = new int[MAX_WRITES];
  private boolean isOpen;

  /** No socket may be read until {@link #end}, since TLS might answer ahead of these records. */
  public void begin() {
    isOpen = true;
  }

  public void end() {
    isOpen = false;
    send();
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Where the next write is sealed. What a failed one left there is dropped. */
  ByteBuffer room() {
    return records.position(startOf(wires.size()));
  }

  /** The wire has just sealed its bytes into the {@link #room}. */
  void add(ClientWire wire) {
    ends[wires.size()] = records.position();
    wires.add(wire);
    if (wires.size() == MAX_WRITES || records.remaining() < SPARE_BYTES) send();
  }

  /** Call it before the wire writes again. */
  void sendIfItHolds(ClientWire wire) {
    if (wires.contains(wire)) send();
  }

  private int startOf(int write) {
    return write == 0 ? 0 : ends[write - 1];
  }

  private void send() {
    for (int i = 0; i < wires.size(); i++)
      wires.get(i).write(records.limit(ends[i]).position(startOf(i)));
    wires.clear();
    records.clear();
  }
}
