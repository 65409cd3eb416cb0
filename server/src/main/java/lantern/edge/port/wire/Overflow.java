package lantern.edge.port.wire;

import static lantern.base.cluster.Invariants.check;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The bytes for one client that did not fit on the write buffer, in order. Arrays are never copied.
 */
final class Overflow {
  private sealed interface Piece {
    record Small(ByteBuffer rest) implements Piece {}

    record Large(SpillBuffer.Item item, int offset) implements Piece {}
  }

  private final ArrayDeque<Piece> pieces = new ArrayDeque<>(4);
  private final SpillBuffer spillBuffer;

  Overflow(SpillBuffer spillBuffer) {
    this.spillBuffer = spillBuffer;
  }

  boolean isEmpty() {
    return pieces.isEmpty();
  }

  void add(byte[] bytes) {
    boolean isSmall = bytes.length <= WriteBuffer.SMALL_BYTES;
    pieces.addLast(
        isSmall
            ? new Piece.Small(ByteBuffer.wrap(bytes))
            : new Piece.Large(spillBuffer.hold(bytes), 0));
  }

  /** Moves bytes until the buffer is full, none is left, or the next have to be fetched. */
  void moveTo(ByteBuffer out) {
    while (!pieces.isEmpty() && out.hasRemaining()) {
      switch (pieces.getFirst()) {
        case Piece.Small(ByteBuffer rest) -> {
          int length = Math.min(rest.remaining(), out.remaining());
          out.put(rest.slice(rest.position(), length));
          if (!rest.position(rest.position() + length).hasRemaining()) pieces.removeFirst();
        }
        case Piece.Large large -> {
          byte[] array = large.item.array();
          if (array == null) return;
          int length = Math.min(array.length - large.offset, out.remaining());
          out.put(array, large.offset, length);
          advance(large, length);
        }
      }
    }
  }

  /** Brings the next bytes back from the disk, and later says whether that worked. */
  void fetch(int maxBytes, Consumer<Boolean> done) {
    var large = (Piece.Large) pieces.getFirst();
    large.item.fetch(
        large.offset,
        maxBytes,
        bytes -> {
          if (pieces.isEmpty()) return;
          if (bytes.isPresent()) {
            advance(large, bytes.get().remaining());
            pieces.addFirst(new Piece.Small(bytes.get()));
          }
          done.accept(bytes.isPresent());
        });
  }

  void discard() {
    while (!pieces.isEmpty()) {
      if (pieces.removeFirst() instanceof Piece.Large large) large.item.release();
    }
  }

  private void advance(Piece.Large first, int length) {
    check(pieces.getFirst().equals(first), "each stretch of a frame is sent once");
    pieces.removeFirst();
    int offset = first.offset + length;
    if (offset < first.item.length()) pieces.addFirst(new Piece.Large(first.item, offset));
    else first.item.release();
  }
}
