package lantern.edge.port.protocol;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * A WebSocket message whose last frame has yet to come. Netty's aggregator will not do: in the
 * middle of a message it reads on from a paused socket, and it pins the buffer behind each
 * fragment.
 */
public final class Fragments {
  public static final int MESSAGE_MAX_BYTES = 32 * 1024;
  private static final byte[] NONE = {};

  public final boolean isDeflated;

  private byte[] bytes = NONE;
  private int length;

  public Fragments(boolean isDeflated) {
    this.isDeflated = isDeflated;
  }

  /** False if the message would be too long. */
  public boolean add(ByteBuf fragment) {
    int needed = length + fragment.readableBytes();
    if (needed > MESSAGE_MAX_BYTES) return false;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.clamp(2L * length, needed, MESSAGE_MAX_BYTES));
    }
    fragment.readBytes(bytes, length, needed - length);
    length = needed;
    return true;
  }

  public int heldBytes() {
    return bytes.length;
  }

  public byte[] whole() {
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }
}
