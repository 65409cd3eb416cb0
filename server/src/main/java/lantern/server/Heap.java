package lantern.server;

import java.lang.ref.Reference;
import java.util.ArrayList;

/**
 * Grows the heap to its working size while a replica starts. A small heap is collected often, and
 * one that grows under load touches its new pages inside pauses.
 *
 * <p>{@code -Xms} cannot be the default: the JVM refuses to start under a smaller {@code -Xmx}, and
 * takes that much even in a small container. See journal/jvm-settings.md.
 */
final class Heap {
  private static final long WORKING_BYTES = 1L << 30;

  /** A heap that may never pass this is on a small machine, which has better uses for memory. */
  private static final long SMALL_BYTES = 2L << 30;

  /** No collection can begin while a piece is being zeroed. With its header it fills 4 regions. */
  private static final int PIECE_BYTES = (16 << 20) - 64;

  private Heap() {}

  static void growInBackground() {
    long bytes = bytesToTouch(Runtime.getRuntime().maxMemory());
    Thread.ofPlatform().name("heap").daemon().start(() -> touch(bytes));
  }

  static long bytesToTouch(long maxHeapBytes) {
    return Math.clamp(maxHeapBytes - SMALL_BYTES, 0, WORKING_BYTES);
  }

  /** The next collection frees the pieces, and jvm.options keeps their pages in the heap. */
  private static void touch(long bytes) {
    var pieces = new ArrayList<byte[]>();
    for (long left = bytes; left >= PIECE_BYTES; left -= PIECE_BYTES) {
      pieces.add(new byte[PIECE_BYTES]);
    }
    Reference.reachabilityFence(pieces);
  }
}
