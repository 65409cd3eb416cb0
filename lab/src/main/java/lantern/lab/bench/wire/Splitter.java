package lantern.lab.bench.wire;

import java.io.IOException;
import java.util.Arrays;

/** Cuts a stream into units, such as records or lines. It copies only a unit that is unfinished. */
public abstract class Splitter implements ByteSink {
  /** Twice the largest frame that any of the servers sends. */
  private static final int HELD_MAX_BYTES = 2 << 20;

  private static final byte[] NOTHING = {};

  private byte[] held = NOTHING;
  private int heldBytes;

  /** Handles the unit at {@code from}, and returns its end, or {@code from} if it is unfinished. */
  protected abstract int take(byte[] bytes, int from, int to) throws IOException;

  @Override
  public final void accept(byte[] bytes, int from, int to) throws IOException {
    if (heldBytes == 0) {
      hold(bytes, takeAll(bytes, from, to), to);
      return;
    }
    hold(bytes, from, to);
    int taken = takeAll(held, 0, heldBytes);
    if (taken == 0) return;
    heldBytes -= taken;
    System.arraycopy(held, taken, held, 0, heldBytes);
    if (heldBytes == 0) held = NOTHING;
  }

  /** The index of the first such byte, or -1. */
  public static int indexOf(char wanted, byte[] bytes, int from, int to) {
    for (int at = from; at < to; at++) {
      if (bytes[at] == wanted) return at;
    }
    return -1;
  }

  /** An unsigned number, with its highest byte first. */
  static long number(byte[] bytes, int from, int length) {
    long value = 0;
    for (int at = from; at < from + length; at++) value = value << 8 | (bytes[at] & 0xff);
    return value;
  }

  private int takeAll(byte[] bytes, int from, int to) throws IOException {
    int at = from;
    while (at < to) {
      int end = take(bytes, at, to);
      if (end == at) break;
      at = end;
    }
    return at;
  }

  private void hold(byte[] bytes, int from, int to) throws IOException {
    if (from == to) return;
    int total = heldBytes + to - from;
    if (total > HELD_MAX_BYTES) throw new IOException("a frame is too long");
    if (total > held.length) held = Arrays.copyOf(held, 2 * total);
    System.arraycopy(bytes, from, held, heldBytes, to - from);
    heldBytes = total;
  }
}
