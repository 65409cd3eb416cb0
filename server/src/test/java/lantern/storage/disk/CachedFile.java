package lantern.storage.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/** A file as the page cache has it, and as the disk does. */
final class CachedFile {
  private static final int SECTOR_BYTES = 64;

  final long birth;

  /** Reading a sector here fails, until it is written again. */
  private final BitSet unreadable = new BitSet();

  private final BitSet dirty = new BitSet();
  private byte[] cached;
  private int length;

  /** Null while the disk holds just the start of what is cached, as it does for most files. */
  private byte[] stored;

  private int storedLength;

  /** The bytes are on the disk. */
  CachedFile(long birth, byte[] bytes) {
    this.birth = birth;
    cached = bytes.clone();
    length = bytes.length;
    storedLength = length;
  }

  int length() {
    return length;
  }

  /** Good until the next change. */
  ByteBuffer slice(long offset, int maxBytes) {
    int from = (int) Math.min(offset, length);
    return ByteBuffer.wrap(cached, from, Math.min(maxBytes, length - from)).slice();
  }

  byte[] bytes() {
    return Arrays.copyOf(cached, length);
  }

  boolean isReadable(long offset, int bytes) {
    int bad = unreadable.nextSetBit((int) (offset / SECTOR_BYTES));
    return bad < 0 || (long) bad * SECTOR_BYTES >= Math.min(length, offset + bytes);
  }

  void spoilSectorAt(int offset) {
    unreadable.set(offset / SECTOR_BYTES);
  }

  void write(int offset, ByteBuffer bytes) {
    int end = offset + bytes.remaining();
    if (offset < storedLength) separate();
    if (end > cached.length) cached = Arrays.copyOf(cached, Math.max(end, length * 3 / 2));
    bytes.get(bytes.position(), cached, offset, bytes.remaining());
    length = Math.max(length, end);
    dirty.set(offset / SECTOR_BYTES, (end - 1) / SECTOR_BYTES + 1);
    unreadable.clear(offset / SECTOR_BYTES, (end - 1) / SECTOR_BYTES + 1);
  }

  void truncate(int size) {
    if (size >= length) return;
    if (size < storedLength) separate();
    Arrays.fill(cached, size, length, (byte) 0);
    length = size;
    dirty.clear(Math.ceilDiv(size, SECTOR_BYTES), Integer.MAX_VALUE);
  }

  void sync() {
    if (stored != null) storeDirty(() -> true);
    if (stored != null && storedLength > length)
      Arrays.fill(stored, length, storedLength, (byte) 0);
    dirty.clear();
    storedLength = length;
    if (stored != null && stored.length < length) stored = Arrays.copyOf(stored, length);
  }

  /** Some dirty sectors reach the disk, and all count as clean. */
  void storeDirty(BooleanSupplier reachesDisk) {
    if (dirty.isEmpty()) return;
    separate();
    for (int sector = dirty.nextSetBit(0); sector >= 0; sector = dirty.nextSetBit(sector + 1)) {
      if (!reachesDisk.getAsBoolean()) continue;
      int from = sector * SECTOR_BYTES;
      int to = Math.min(length, from + SECTOR_BYTES);
      if (to > stored.length) stored = Arrays.copyOf(stored, cached.length);
      System.arraycopy(cached, from, stored, from, to - from);
      storedLength = Math.max(storedLength, to);
    }
    dirty.clear();
  }

  /** Forgets all that is not on the disk. */
  void dropCache() {
    cached = Arrays.copyOf(stored == null ? cached : stored, storedLength);
    length = storedLength;
    stored = null;
    dirty.clear();
  }

  /** Damage, which is on the disk at once. */
  void replace(byte[] bytes) {
    stored = bytes;
    storedLength = bytes.length;
    dropCache();
  }

  private void separate() {
    if (stored == null) stored = Arrays.copyOf(cached, storedLength);
  }
}
