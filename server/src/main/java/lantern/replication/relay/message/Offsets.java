package lantern.replication.relay.message;

import lantern.base.log.Entry;

/**
 * Numbers every byte of a lane, the same in every region: an entry's position, then the byte's
 * place in it. The numbers between an entry's end and the next entry's start are unused.
 */
public final class Offsets {
  /** Past every byte. */
  public static final long END = 1L << 61;

  private static final int ENTRY_BITS = Integer.numberOfTrailingZeros(Entry.MAX_BYTES);

  private Offsets() {}

  public static long startOf(long position) {
    return Math.min(position, END >> ENTRY_BITS) << ENTRY_BITS;
  }

  public static long position(long offset) {
    return offset >> ENTRY_BITS;
  }

  public static int inEntry(long offset) {
    return (int) (offset & (Entry.MAX_BYTES - 1));
  }

  /** The start of the first entry that has no byte before this offset. */
  public static long roundUp(long offset) {
    return startOf(position(offset + Entry.MAX_BYTES - 1));
  }

  /** What follows so many bytes of an entry, which may be its last. */
  public static long after(long offset, int bytes, int entryBytes) {
    return inEntry(offset) + bytes < entryBytes ? offset + bytes : startOf(position(offset) + 1);
  }
}
