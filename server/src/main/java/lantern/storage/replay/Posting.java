package lantern.storage.replay;

import java.nio.LongBuffer;
import lantern.base.batch.Batch;
import lantern.base.batch.TopicDigest;

/**
 * Says where some of a topic's events lie, exactly enough to read and check just their bytes.
 *
 * @param dictionaryPosition as {@link Batch#dictionaryPosition}
 * @param checksum the CRC32C of the group's bytes
 */
record Posting(Batch.Group group, long position, long dictionaryPosition, int checksum) {
  /** Two of digest, the first number, then two of the bit fields below. */
  static final int WORDS = 5;

  /** Only this much of a position is stored, so a run spans fewer entries than it can count. */
  static final int POSITION_BITS = 21;

  private static final int OFFSET_BITS = 23;
  private static final int LENGTH_BITS = 19;

  static Posting of(Batch batch, Batch.Group group) {
    return new Posting(
        group, batch.position(), batch.dictionaryPosition(), batch.checksumOf(group));
  }

  static Posting read(LongBuffer words, int at, long runEnd) {
    var topic = new TopicDigest(words.get(at), words.get(at + 1));
    long place = words.get(at + 3);
    long extent = words.get(at + 4);
    long position = runEnd - low(runEnd - place, POSITION_BITS);
    int offset = low(place >>> POSITION_BITS, OFFSET_BITS);
    long dictionaryAge = place >>> (POSITION_BITS + OFFSET_BITS);
    int length = low(extent >>> Integer.SIZE, LENGTH_BITS);
    int count = (int) (extent >>> (Integer.SIZE + LENGTH_BITS));
    var group = new Batch.Group(topic, words.get(at + 2), count, offset, length);
    return new Posting(
        group, position, dictionaryAge == 0 ? 0 : position + 1 - dictionaryAge, (int) extent);
  }

  static boolean isOf(TopicDigest topic, LongBuffer words, int at) {
    return words.get(at) == topic.high() && words.get(at + 1) == topic.low();
  }

  void write(long[] words, int at) {
    long dictionaryAge = dictionaryPosition == 0 ? 0 : position + 1 - dictionaryPosition;
    words[at] = group.topic().high();
    words[at + 1] = group.topic().low();
    words[at + 2] = group.firstSeq();
    words[at + 3] =
        (dictionaryAge << OFFSET_BITS | group.offset()) << POSITION_BITS
            | low(position, POSITION_BITS);
    words[at + 4] =
        ((long) group.count() << LENGTH_BITS | group.length()) << Integer.SIZE
            | Integer.toUnsignedLong(checksum);
  }

  private static int low(long word, int bits) {
    return (int) word & ((1 << bits) - 1);
  }
}
