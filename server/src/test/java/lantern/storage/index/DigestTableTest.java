package lantern.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import lantern.base.batch.Batch;
import lantern.base.topic.KeyDigest;
import org.junit.jupiter.api.Test;

final class DigestTableTest {
  @Test
  void holdsEveryDigestInUnder45Bytes() {
    int count = 500_000;
    try (var table = DigestTable.permanent()) {
      var digests = new SplittableRandom(1);
      for (int i = 1; i <= count; i++) assertEquals(0, table.raise(digests.nextLong(), i, i));
      digests = new SplittableRandom(1);
      for (int i = 1; i <= count; i++) {
        long high = digests.nextLong();
        assertEquals(i, table.raise(high, i, 1));
        assertEquals(i, table.get(high, i));
        assertEquals(0, table.get(high, i + 1));
      }
      assertEquals(count, table.size());
      assertTrue(table.sizeBytes() < 45L * count);
    }
  }

  @Test
  void anEntryThatIsRaisedAfterItsCopyIsNotDroppedWithTheRest() {
    try (var table = DigestTable.permanent()) {
      table.raise(0, 1, 5);
      table.raise(0, 2, 5);
      table.copyAndMark(0);
      table.raise(0, 2, 6);
      table.dropMarked(0);

      assertEquals(0, table.get(0, 1));
      assertEquals(6, table.get(0, 2));
    }
  }

  @Test
  void keysLastForAShortRetentionAndThenGiveTheirMemoryBack() {
    try (var keys = new IdempotencyKeys(() -> Duration.ofSeconds(10))) {
      var key = new KeyDigest(5, -6);
      keys.advanceTo(999);
      keys.rememberAll(List.of(new Batch.Key(key, 42)));
      keys.advanceTo(10_999);
      assertEquals(OptionalLong.of(42), keys.seqOf(key));
      assertEquals(OptionalLong.empty(), keys.seqOf(new KeyDigest(5, -7)));
      for (long millis = 11_000; millis < 100_000; millis += 100) keys.advanceTo(millis);
      assertEquals(OptionalLong.empty(), keys.seqOf(key));
      assertEquals(0, keys.sizeBytes());
    }
  }
}
