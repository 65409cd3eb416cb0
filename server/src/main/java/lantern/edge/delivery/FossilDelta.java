package lantern.edge.delivery;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes one value as copies from another, in Fossil's delta format and as a JSON string. No piece
 * splits a character, so the string is UTF-8 as the values are.
 */
final class FossilDelta {
  private static final byte[] DIGITS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz~".getBytes(US_ASCII);

  /** The base is indexed in blocks of this size. A shorter copy would save next to nothing. */
  private static final int BLOCK_BYTES = 16;

  /** Most edits change a word or a number, so the base is first searched where the edit began. */
  private static final int NEAR_BYTES = 16;

  /** That search is made only so many bytes apart. A match grows backwards over what it skipped. */
  private static final int NEAR_STRIDE_BYTES = 8;

  /** A shorter match may be of some other row's field names. */
  private static final int SURE_BYTES = 64;

  private static final long MIXER = 0x9e3779b97f4a7c15L;

  private final byte[] base;
  private final byte[] target;
  private final ByteBuffer baseWords;
  private final ByteBuffer targetWords;
  private final byte[] out;

  /** Past the end of {@link #out} once the delta has grown too long. */
  private int length;

  /** A block's place in the base, by its hash. */
  private int @Nullable [] blocks;

  /** The target is written up to here. */
  private int written;

  /** From a place in the target to the same place in the base, as of the last copy in step. */
  private int shift;

  // The longest match that has been found for the current place.
  private int matchAt;
  private int matchBytes;

  private FossilDelta(byte[] base, byte[] target, int maxBytes) {
    this.base = base;
    this.target = target;
    this.baseWords = ByteBuffer.wrap(base);
    this.targetWords = ByteBuffer.wrap(target);
    this.out = new byte[maxBytes];
  }

  /** Null once what it has written, and what it has yet to find a match for, pass that size. */
  static byte @Nullable [] between(byte[] base, byte[] target, int maxBytes) {
    return new FossilDelta(base, target, maxBytes).write();
  }

  private byte @Nullable [] write() {
    put('"');
    putNumber(target.length, '\\');
    put('n');
    for (int at = 0; at + BLOCK_BYTES <= target.length; ) {
      if (length + at - written > out.length) return null;
      // Steps lengthen through new text. Odd ones still meet the start of some block.
      at = tryCopy(at) ? written : at + ((at - written) / 128 | 1);
    }
    insertUpTo(target.length);
    putNumber(checksum(), ';');
    put('"');
    return length > out.length ? null : Arrays.copyOf(out, length);
  }

  private boolean tryCopy(int at) {
    matchBytes = 0;
    consider(at, at + shift);
    boolean isNear = at - written <= 4 * NEAR_BYTES && (at - written) % NEAR_STRIDE_BYTES == 1;
    for (int by = 1; isNear && by <= NEAR_BYTES && matchBytes < SURE_BYTES; by++) {
      consider(at, at + shift + by);
      consider(at, at + shift - by);
    }
    boolean isInStep = matchBytes >= BLOCK_BYTES;
    if (!isInStep) consider(at, blocks()[slotOf(targetWords, at)]);
    if (matchBytes < BLOCK_BYTES) return false;

    int offset = matchAt - at;
    int from = at;
    int to = at + matchBytes;
    while (from > written && from + offset > 0 && target[from - 1] == base[from + offset - 1])
      from--;
    while (from < to && isInsideCharacter(from)) from++;
    while (from < to && isInsideCharacter(to)) to--;
    if (to <= at || from == to) return false;
    if (isInStep || to - from >= SURE_BYTES) shift = offset;
    insertUpTo(from);
    putNumber(to - from, '@');
    putNumber(from + offset, ',');
    written = to;
    return true;
  }

  private void consider(int at, int inBase) {
    if (inBase < 0 || inBase + BLOCK_BYTES > base.length) return;
    if (targetWords.getLong(at) != baseWords.getLong(inBase)) return;
    int same = Arrays.mismatch(target, at, target.length, base, inBase, base.length);
    if (same < 0) same = target.length - at;
    if (same <= matchBytes) return;
    matchBytes = same;
    matchAt = inBase;
  }

  private int[] blocks() {
    if (blocks != null) return blocks;
    blocks = new int[slots()];
    for (int at = 0; at + BLOCK_BYTES <= base.length; at += BLOCK_BYTES) {
      blocks[slotOf(baseWords, at)] = at;
    }
    return blocks;
  }

  private int slots() {
    return 4 * Integer.highestOneBit(base.length / BLOCK_BYTES + 1);
  }

  private int slotOf(ByteBuffer words, int at) {
    long hash = (words.getLong(at) * MIXER + words.getLong(at + Long.BYTES)) * MIXER;
    return (int) (hash >>> Long.numberOfLeadingZeros(slots() - 1L));
  }

  private boolean isInsideCharacter(int at) {
    return at < target.length && (target[at] & 0xc0) == 0x80;
  }

  /** Stored data has no control characters, so only these two need an escape. */
  private void insertUpTo(int end) {
    if (end > written) putNumber(end - written, ':');
    for (; written < end; written++) {
      if (target[written] == '"' || target[written] == '\\') put('\\');
      put(target[written]);
    }
  }

  /** The sum of the target's 32-bit words, most significant byte first and padded with zeros. */
  private long checksum() {
    int sum = 0;
    int at = 0;
    for (; at + Integer.BYTES <= target.length; at += Integer.BYTES) sum += targetWords.getInt(at);
    for (; at < target.length; at++) sum += (target[at] & 0xff) << (24 - 8 * (at & 3));
    return Integer.toUnsignedLong(sum);
  }

  private void putNumber(long number, char then) {
    int highestBit = 63 - Long.numberOfLeadingZeros(number | 1);
    for (int bit = highestBit / 6 * 6; bit >= 0; bit -= 6) put(DIGITS[(int) (number >> bit) & 63]);
    put(then);
  }

  private void put(int oneByte) {
    if (length < out.length) out[length] = (byte) oneByte;
    length++;
  }
}
