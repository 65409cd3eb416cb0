package lantern.storage.index;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import lantern.base.log.Entry;
import lantern.base.log.Lane;

/**
 * Keeps a lane's expired entries for replays that came in time, and still wait or read. It goes by
 * the lane's clock, and belongs to the core thread.
 */
final class ReplayHold {
  /** With the other delays in deleting an entry, this must stay under five minutes. */
  private static final long MAX_MILLIS = 135_000;

  /** The hold outlasts the wait, since the last to be served must then read what they lack. */
  private static final long AFTER_BACKLOG_MILLIS = 30_000;

  private static final long SAMPLE_EVERY_MILLIS = 5_000;

  /** A cursor that arrived then needs nothing before this position, nor an older dictionary. */
  private record Sample(long clockMillis, long position, long dictionary) {}

  private final List<Sample> samples = new ArrayList<>();
  private final LongUnaryOperator expiredAsOf;
  private long untilMillis;
  private long forReadersUntilMillis;
  private long ownReaderUntilMillis;

  /**
   * @param expiredAsOf a position that had expired by a lane time, for times before this process
   */
  ReplayHold(LongUnaryOperator expiredAsOf) {
    this.expiredAsOf = expiredAsOf;
  }

  /** A replay here has just read expired events, or waits for its turn. */
  void noteOwnReader(Entry applied) {
    ownReaderUntilMillis = applied.clockMillis() + AFTER_BACKLOG_MILLIS;
    holdForReader(applied);
  }

  /** Only these are told to neighbours, or they would keep up each other's holds for ever. */
  boolean hasOwnReader(Entry applied) {
    return applied.clockMillis() < ownReaderUntilMillis;
  }

  boolean isForReaders(Entry applied) {
    return applied.clockMillis() < forReadersUntilMillis;
  }

  /** A replay reads expired events, here or on a neighbour. */
  void holdForReader(Entry applied) {
    forReadersUntilMillis = applied.clockMillis() + AFTER_BACKLOG_MILLIS;
  }

  void giveUpOnReaders() {
    forReadersUntilMillis = 0;
  }

  /**
   * The oldest position that must not be trimmed, expired or not.
   *
   * @param oldestDictionary the oldest that an unexpired batch needs
   */
  long oldestNeeded(Entry applied, long oldestDictionary, boolean isBacklogged) {
    long nowMillis = applied.clockMillis();
    // The first is the last that was taken before the longest hold began.
    while (samples.size() > 1 && nowMillis - samples.get(1).clockMillis >= MAX_MILLIS) {
      samples.removeFirst();
    }
    if (samples.isEmpty() || nowMillis - samples.getLast().clockMillis >= SAMPLE_EVERY_MILLIS) {
      long position = Math.min(oldestDictionary, applied.expiredThrough() + 1);
      samples.add(new Sample(nowMillis, position, oldestDictionary));
    }
    if (isBacklogged) untilMillis = nowMillis + AFTER_BACKLOG_MILLIS;
    if (nowMillis >= Math.max(untilMillis, forReadersUntilMillis))
      return Math.min(oldestDictionary, dictionaryInGrace(nowMillis));
    var first = samples.getFirst();
    long held = Math.min(oldestDictionary, first.position);
    // A replay may be older than this process, if it has come from a neighbour.
    boolean reachesBack = nowMillis - first.clockMillis >= MAX_MILLIS;
    if (reachesBack || !isForReaders(applied)) return held;
    return Math.min(held, expiredAsOf.applyAsLong(nowMillis - MAX_MILLIS) + 1);
  }

  /** Entries that have only just expired stay, and are of no use without their dictionary. */
  private long dictionaryInGrace(long nowMillis) {
    for (var sample : samples.reversed()) {
      if (nowMillis - sample.clockMillis >= Lane.GRACE_MILLIS) return sample.dictionary;
    }
    return samples.getFirst().dictionary;
  }
}
