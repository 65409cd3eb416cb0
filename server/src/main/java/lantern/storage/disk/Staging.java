package lantern.storage.disk;

import java.nio.ByteBuffer;

/**
 * Where a thread lays out what it is about to write. The JDK would copy a heap buffer to a direct
 * one, so this saves a copy of every byte as well as the garbage.
 */
final class Staging {
  private static final int BYTES = 1 << 20;
  private static final ThreadLocal<ByteBuffer> OF_THREAD =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BYTES));

  private Staging() {}

  /**
   * A buffer of exactly that size, with stale contents. It is good until the thread asks again, so
   * write it before any other I/O: the simulator's workers share a thread, and take turns at each.
   */
  static ByteBuffer of(int bytes) {
    return bytes <= BYTES ? OF_THREAD.get().slice(0, bytes) : ByteBuffer.allocate(bytes);
  }
}
