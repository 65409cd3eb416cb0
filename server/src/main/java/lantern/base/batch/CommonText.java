package lantern.base.batch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Leaves only what many events have in common in the samples that a dictionary is trained on. A
 * dictionary stays on disk as long as the later events that it compressed, so anything peculiar to
 * an earlier event would outlive that event there.
 */
final class CommonText {
  /** Text is common if each stretch of this many bytes in it occurs in {@link #MIN_EVENTS}. */
  private static final int GRAM_BYTES = 6;

  private static final int MIN_EVENTS = 4;

  private CommonText() {}

  /**
   * Returns copies with noise in place of all other text. The noise is drawn from the bytes that it
   * replaces, because the dictionary also learns how often each byte occurs.
   */
  static byte[][] of(byte[][] samples) {
    long[] common = commonGrams(samples);
    var isRare = new BitSet[samples.length];
    var pool = ByteBuffer.allocate(Arrays.stream(samples).mapToInt(it -> it.length).sum());
    for (int i = 0; i < samples.length; i++) {
      byte[] sample = samples[i];
      isRare[i] = rareBytes(sample, common);
      isRare[i].stream().forEach(at -> pool.put(sample[at]));
    }
    var random = new SplittableRandom(Arrays.hashCode(pool.array()));
    byte[][] copies = new byte[samples.length][];
    for (int i = 0; i < samples.length; i++) {
      byte[] copy = copies[i] = samples[i].clone();
      isRare[i].stream().forEach(at -> copy[at] = pool.get(random.nextInt(pool.position())));
    }
    return copies;
  }

  /** Sorted. */
  private static long[] commonGrams(byte[][] samples) {
    long[] all =
        Arrays.stream(samples)
            .flatMapToLong(sample -> Arrays.stream(grams(sample)).distinct())
            .sorted()
            .toArray();
    return IntStream.range(MIN_EVENTS - 1, all.length)
        .filter(i -> all[i] == all[i - MIN_EVENTS + 1])
        .mapToLong(i -> all[i])
        .toArray();
  }

  private static BitSet rareBytes(byte[] sample, long[] common) {
    var isRare = new BitSet();
    isRare.set(0, sample.length);
    long[] grams = grams(sample);
    for (int at = 0; at < grams.length; at++) {
      if (Arrays.binarySearch(common, grams[at]) >= 0) isRare.clear(at, at + GRAM_BYTES);
    }
    return isRare;
  }

  /** The stretch that starts at each offset, as a number. */
  private static long[] grams(byte[] sample) {
    long[] grams = new long[sample.length - GRAM_BYTES + 1];
    for (int at = 0; at < grams.length; at++) {
      for (int i = 0; i < GRAM_BYTES; i++) grams[at] = grams[at] << 8 | (sample[at + i] & 0xFF);
    }
    return grams;
  }
}
