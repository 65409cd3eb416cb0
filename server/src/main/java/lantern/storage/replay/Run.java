package lantern.storage.replay;

import java.io.IOException;
import java.util.function.Predicate;
import lantern.base.batch.TopicDigest;
import lantern.base.log.LogId;

/** The postings of a stretch of a lane. */
sealed interface Run permits OpenRun, StoredRun {
  long NO_DICTIONARY = Long.MAX_VALUE;

  /**
   * @param previousChain the lane's chain hash before {@code firstPosition}
   * @param clockMillis the lane's clock at {@code last}
   * @param oldestDictionary the first position that carries a dictionary which these batches need
   */
  record Span(
      long firstPosition, long previousChain, LogId last, long clockMillis, long oldestDictionary) {
    boolean follows(Span earlier) {
      return firstPosition == earlier.last.position() + 1 && previousChain == earlier.last.chain();
    }
  }

  Span span();

  int count();

  /** Gives a topic's postings, oldest first, for as long as {@code wantsMore} says so. */
  void scan(TopicDigest topic, RunFiles files, Predicate<Posting> wantsMore) throws IOException;
}
