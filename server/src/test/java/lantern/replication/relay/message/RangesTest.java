package lantern.replication.relay.message;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.SplittableRandom;
import lantern.replication.relay.message.Ranges.Range;
import org.junit.jupiter.api.Test;

class RangesTest {
  private static final int SIZE = 60;

  @Test
  void itAgreesWithASetOfBits() {
    var random = new SplittableRandom(1);
    var ranges = new Ranges();
    var bits = new BitSet();
    for (int step = 0; step < 20_000; step++) {
      int from = random.nextInt(SIZE);
      int until = from + random.nextInt(12);
      boolean adds = random.nextBoolean();
      if (adds) ranges.add(from, until);
      else ranges.remove(from, until);
      bits.set(from, until, adds);

      int start = random.nextInt(SIZE);
      var gaps = new ArrayList<Range>();
      for (int at = bits.nextClearBit(start); at < SIZE; ) {
        int end = bits.nextSetBit(at) < 0 ? SIZE : Math.min(SIZE, bits.nextSetBit(at));
        gaps.add(new Range(at, end));
        at = bits.nextClearBit(end);
      }
      assertEquals(gaps, ranges.gaps(start, SIZE));
      int first = bits.nextSetBit(0);
      assertEquals(first < 0 ? null : new Range(first, bits.nextClearBit(first)), ranges.first());
    }
  }
}
