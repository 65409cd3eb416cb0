package lantern.replication.wan;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Two parity blocks over a group of datagram bodies, from which any two can be rebuilt: the P and Q
 * of RAID 6. Each body counts as its length followed by its bytes.
 */
final class Parity {
  static final int MAX_GROUP = 32;

  /** How much longer a parity block may be than the longest body: its length, and padding. */
  static final int OVERHEAD_BYTES = Short.BYTES + Long.BYTES - 1;

  /** The field is GF(2^8), modulo x^8 + x^4 + x^3 + x^2 + 1, in which 2 is a generator. */
  private static final int POLYNOMIAL = 0x1D;

  private static final int ORDER = 255;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final byte[] NOTHING = {};
  private static final int[] POWER = new int[ORDER];
  private static final int[] LOG = new int[ORDER + 1];

  static {
    long value = 1;
    for (int i = 0; i < ORDER; i++, value = doubled(value)) {
      POWER[i] = (int) value;
      LOG[(int) value] = i;
    }
  }

  private long[] first = {};
  private long[] second = {};
  private ByteBuffer block = ByteBuffer.allocate(0);
  private int words;
  private int count;

  int count() {
    return count;
  }

  void add(byte[] bytes, int offset, int length) {
    words = Math.max(words, Math.ceilDiv(Short.BYTES + length, Long.BYTES));
    if (words > first.length) {
      first = Arrays.copyOf(first, words);
      second = Arrays.copyOf(second, words);
      block = ByteBuffer.allocate(words * Long.BYTES);
    }
    block.clear().putShort((short) length).put(bytes, offset, length);
    Arrays.fill(block.array(), block.position(), words * Long.BYTES, (byte) 0);
    for (int i = 0; i < words; i++) {
      long word = block.getLong(i * Long.BYTES);
      first[i] ^= word;
      second[i] = doubled(second[i]) ^ word;
    }
    count++;
  }

  /** Gives the two blocks, and starts a new group. */
  List<byte[]> finish() {
    var blocks = List.of(toBytes(first), toBytes(second));
    Arrays.fill(first, 0);
    Arrays.fill(second, 0);
    words = 0;
    count = 0;
    return blocks;
  }

  /** Fills in the bodies that are null, if no more of them are than there are blocks. */
  static void rebuild(
      byte[] @Nullable [] bodies, byte @Nullable [] firstBlock, byte @Nullable [] secondBlock) {
    var known = new Parity();
    int[] missing = new int[bodies.length];
    int gaps = 0;
    for (int i = 0; i < bodies.length; i++) {
      byte[] body = bodies[i];
      if (body == null) missing[gaps++] = i;
      known.add(body == null ? NOTHING : body, 0, body == null ? 0 : body.length);
    }
    var sums = known.finish();
    byte[] plain = firstBlock == null ? null : sum(firstBlock, sums.getFirst());
    byte[] weighted = secondBlock == null ? null : sum(secondBlock, sums.getLast());
    int weight = gaps == 0 ? 1 : POWER[bodies.length - 1 - missing[0]];
    if (gaps == 1 && plain != null) {
      bodies[missing[0]] = unwrap(plain);
    } else if (gaps == 1 && weighted != null) {
      bodies[missing[0]] = unwrap(scaled(weighted, ORDER - LOG[weight]));
    } else if (gaps == 2 && plain != null && weighted != null) {
      int otherWeight = POWER[bodies.length - 1 - missing[1]];
      byte[] withoutOther = sum(weighted, scaled(plain, LOG[otherWeight]));
      byte[] one = scaled(withoutOther, ORDER - LOG[weight ^ otherWeight]);
      bodies[missing[0]] = unwrap(one);
      bodies[missing[1]] = unwrap(sum(plain, one));
    }
  }

  /** Doubles each of eight field elements. */
  private static long doubled(long word) {
    return ((word << 1) & ~LOW_BITS) ^ (((word >>> 7) & LOW_BITS) * POLYNOMIAL);
  }

  private static byte[] sum(byte[] one, byte[] other) {
    byte[] sum = Arrays.copyOf(one, Math.max(one.length, other.length));
    for (int i = 0; i < other.length; i++) sum[i] ^= other[i];
    return sum;
  }

  private static byte[] scaled(byte[] bytes, int logFactor) {
    byte[] scaled = new byte[bytes.length];
    for (int i = 0; i < bytes.length; i++) {
      int value = Byte.toUnsignedInt(bytes[i]);
      if (value != 0) scaled[i] = (byte) POWER[(LOG[value] + logFactor) % ORDER];
    }
    return scaled;
  }

  private static byte @Nullable [] unwrap(byte[] block) {
    int end = Short.BYTES + Short.toUnsignedInt(ByteBuffer.wrap(block).getShort());
    return end <= block.length ? Arrays.copyOfRange(block, Short.BYTES, end) : null;
  }

  private byte[] toBytes(long[] sum) {
    var out = ByteBuffer.allocate(words * Long.BYTES);
    for (int i = 0; i < words; i++) out.putLong(sum[i]);
    return out.array();
  }
}
