package lantern.index;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Keeps one lane's files in step with its history. One background thread drives all of them. */
final class Keeper {
  private static final System.Logger LOG = System.getLogger(Keeper.class.getName());

  /** A restart reads the postings since the checkpoint: no more than these, or its topics. */
  private static final long MIN_POSTINGS_BETWEEN = 1 << 17;

  private static final long MIN_MILLIS_BETWEEN = 5_000;

  /** However short the retention, a lane's checkpoints cost about 240 KB a second at most. */
  private static final long TOPICS_PER_MILLI_BETWEEN = 10;

  private record Saved(History history, long throughPosition, long postings, long clockMillis) {}

  private final Shelf shelf;
  private final Checkpoints checkpoints;

  /** The history that the files belong to. */
  private @Nullable History kept;

  private volatile @Nullable Saved saved;
  private boolean isFailing;

  Keeper(Shelf shelf) {
    this.shelf = shelf;
    this.checkpoints = new Checkpoints(shelf.folder());
  }

  void adopt(FoundIndex found) {
    kept = found.history();
    saved = new Saved(found.history(), found.checkpointedThrough(), 0, 0);
  }

  /** A restart can rebuild this history's heads without the entries through this position. */
  long checkpointedThrough(History history) {
    var newest = saved;
    return newest != null && newest.history.equals(history) ? newest.throughPosition : 0;
  }

  /** Does what is due. On a disk that is full or failing, the next call tries again. */
  void tend(History history) {
    try {
      if (!history.equals(kept)) startOver(history);
      // Each of these frees disk space, so one's failure must not stop the other.
      try {
        if (isCheckpointDue(history)) checkpoint(history);
      } finally {
        history.runs.tend();
      }
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        LOG.log(System.Logger.Level.WARNING, "Cannot write the index of {0}: {1}", shelf.lane(), e);
      }
      isFailing = true;
    }
  }

  private void startOver(History history) throws IOException {
    for (var file : shelf.folder().list()) shelf.folder().delete(file);
    kept = history;
  }

  private boolean isCheckpointDue(History history) {
    var newest = saved;
    if (newest == null || !newest.history.equals(history)) {
      if (shelf.log().firstPosition() > 1) return history.appliedThrough() > 0;
      newest = new Saved(history, 0, 0, 0);
    }
    if (!history.isServing()) return false;
    var last = history.last();
    long topics = history.heads.size();
    boolean holdsBackTrimming = last.expiredThrough() > newest.throughPosition;
    boolean slowsRestart =
        history.postingsApplied() - newest.postings > Math.max(MIN_POSTINGS_BETWEEN, topics);
    long restMillis = MIN_MILLIS_BETWEEN + topics / TOPICS_PER_MILLI_BETWEEN;
    return (holdsBackTrimming || slowsRestart)
        && last.clockMillis() - newest.clockMillis >= restMillis;
  }

  private void checkpoint(History history) throws IOException {
    var next =
        new Saved(
            history,
            history.appliedThrough(),
            history.postingsApplied(),
            history.last().clockMillis());
    if (checkpoints.write(history.copyHeads())) saved = next;
  }
}
