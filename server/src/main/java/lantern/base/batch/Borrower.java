package lantern.base.batch;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.function.ToLongBiFunction;
import lantern.base.log.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a lane carries the dictionary of its home's first lane in place of its own. Most
 * of the time that an event takes to decompress is spent waiting for its dictionary to reach the
 * CPU's cache, so every reader gains if there are few. See journal/one-dictionary-a-home.md.
 */
final class Borrower {
  /** A lane whose clock has stood still for longer may have a dictionary of any age. */
  private static final long FRESH_MILLIS = 2_000;

  /** A lane may carry a dictionary for this much longer than its lender does. */
  static final long EXTRA_AGE_MILLIS = Dictionary.LIFE_MILLIS + 2 * FRESH_MILLIS;

  private static final int SAMPLE_BYTES = 64 << 10;

  /** How much larger the lane's events may become. */
  private static final double TOLERANCE = 1.03;

  private final ArrayDeque<byte[]> samples = new ArrayDeque<>();
  private int sampledBytes;
  private @Nullable Dictionary offered;
  private long lenderPosition;
  private long lookedAtMillis;
  private long freshUntilMillis = Long.MIN_VALUE;

  /**
   * @param theirLast the last entry that the lender has applied
   * @param clockMillis the borrowing lane's
   */
  void offer(@Nullable Dictionary theirs, Entry theirLast, long clockMillis) {
    offered = theirs != null && theirs.isAliveAfter(theirLast) ? theirs : null;
    long sinceMillis = clockMillis - lookedAtMillis;
    if (lenderPosition == 0 || sinceMillis < 0 || sinceMillis > FRESH_MILLIS) {
      freshUntilMillis = Long.MIN_VALUE;
    } else if (theirLast.position() > lenderPosition) {
      freshUntilMillis = clockMillis + FRESH_MILLIS;
    }
    lenderPosition = theirLast.position();
    lookedAtMillis = clockMillis;
  }

  void see(byte[] data) {
    if (!Trainer.isSample(data)) return;
    samples.addLast(data);
    sampledBytes += data.length;
    while (sampledBytes > SAMPLE_BYTES) sampledBytes -= samples.removeFirst().length;
  }

  /**
   * @param packedBytes the size of some events, compressed with a dictionary
   */
  byte[] choose(
      byte[] own, long clockMillis, ToLongBiFunction<byte[], Collection<byte[]>> packedBytes) {
    if (offered == null || clockMillis >= freshUntilMillis) return own;
    long ownBytes = packedBytes.applyAsLong(own, samples);
    boolean fits = packedBytes.applyAsLong(offered.bytes(), samples) <= TOLERANCE * ownBytes;
    return fits ? offered.bytes() : own;
  }
}
