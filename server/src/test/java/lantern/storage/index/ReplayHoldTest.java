package lantern.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;

import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.Test;

class ReplayHoldTest {
  private static final long NO_DICTIONARY = Long.MAX_VALUE;

  private final ReplayHold hold = new ReplayHold(clockMillis -> Math.max(0, clockMillis / 1_000));

  @Test
  void aBacklogKeepsWhatWasUnexpiredWhenItBeganButNotForEver() {
    for (int second = 0; second <= 135; second += 15) assertEquals(1, neededAt(second, true));
    assertEquals(16, neededAt(150, true));
    assertEquals(31, neededAt(165, false));
    assertEquals(NO_DICTIONARY, neededAt(180, false));
  }

  @Test
  void aDictionaryStaysThroughTheGraceOfTheLastBatchThatNeedsIt() {
    assertEquals(5, neededAt(15, 5, false));
    assertEquals(5, neededAt(30, 22, false));
    assertEquals(22, neededAt(45, 39, false));
  }

  @Test
  void aReplayFromANeighbourKeepsAsMuchInAProcessThatHasJustStarted() {
    hold.holdForReader(entryAt(500));
    assertEquals(366, neededAt(500, false));
    assertEquals(381, neededAt(515, false));
    assertEquals(NO_DICTIONARY, neededAt(530, false));
  }

  private long neededAt(int second, boolean isBacklogged) {
    return neededAt(second, NO_DICTIONARY, isBacklogged);
  }

  private long neededAt(int second, long oldestDictionary, boolean isBacklogged) {
    return hold.oldestNeeded(entryAt(second), oldestDictionary, isBacklogged);
  }

  /** One entry expires each second. */
  private static Entry entryAt(int second) {
    var stamp = new Entry.Stamp(new Epoch(1), 1, second * 1_000L, second, second, second);
    return Entry.NONE.next(Entry.Kind.NO_OP, stamp, 0, new byte[0]);
  }
}
