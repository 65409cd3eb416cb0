package lantern.replication.wan;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import lantern.base.peer.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The messages in a datagram's body, each led by its user and its length. A long one goes on in the
 * next datagram, and is lost with any of its parts.
 */
final class Frames {
  static final int HEAD_BYTES = 3;
  static final int MAX_MESSAGE_BYTES = 64 << 10;

  private static final Wan.User[] USERS = Wan.User.values();
  private static final int USER_BITS = 0x0F;
  private static final int CONTINUES = 0x10;
  private static final int UNFINISHED = 0x20;

  private byte @Nullable [] begun;

  /** Writes as much as fits, and returns how much that was. */
  static int write(ByteBuffer out, Wan.User user, byte[] message, int offset) {
    int length = Math.min(message.length - offset, out.remaining() - HEAD_BYTES);
    int flags = (offset > 0 ? CONTINUES : 0) | (offset + length < message.length ? UNFINISHED : 0);
    out.put((byte) (flags | user.ordinal())).putShort((short) length).put(message, offset, length);
    return length;
  }

  void dropUnfinished() {
    begun = null;
  }

  void read(byte[] body, BiConsumer<Wan.User, byte[]> sink) {
    for (var in = ByteBuffer.wrap(body); in.hasRemaining(); ) {
      int flags = in.get();
      int length = in.remaining() < Short.BYTES ? -1 : Short.toUnsignedInt(in.getShort());
      if (length < 0 || length > in.remaining()) {
        throw new WireReader.Malformed("a datagram's messages do not fit it");
      }
      byte[] before = (flags & CONTINUES) == 0 ? new byte[0] : begun;
      begun = null;
      if (before == null || before.length + length > MAX_MESSAGE_BYTES) {
        in.position(in.position() + length);
        continue;
      }
      byte[] message = Arrays.copyOf(before, before.length + length);
      in.get(message, before.length, length);
      if ((flags & UNFINISHED) != 0) begun = message;
      else if ((flags & USER_BITS) < USERS.length) sink.accept(USERS[flags & USER_BITS], message);
    }
  }
}
