package lantern.storage.index;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import lantern.base.batch.TopicDigest;
import org.jspecify.annotations.Nullable;

/** Keeps one lane's files in step with its history. One background thread drives all of them. */
final class IndexFlusher {
  private static final System.Logger LOG = System.getLogger(IndexFlusher.class.getName());

  /** A restart reads the postings since the checkpoint: no more than these, or its topics. */
  private static final long MIN_POSTINGS_BETWEEN = 1 << 17;

  private static final long MIN_MILLIS_BETWEEN = 5_000;

  /** So a lane's checkpoints cost about 240 KB a second, unless erasing needs more of them. */
  private static final long TOPICS_PER_MILLI_BETWEEN = 10;

  /** With the other delays in deleting an entry, this must stay under five minutes. */
  private static final long MAX_MILLIS_BEFORE_TRIM = 60_000;

  private record Saved(
      History history,
      long throughPosition,
      long postings,
      long clockMillis,
      List<HeadsFile.Id> files) {}

  private final LaneFiles laneFiles;
  private final Checkpoints checkpoints;

  /** The history that the files belong to. */
  private @Nullable History kept;

  private volatile @Nullable Saved saved;

  /** The files of heads that were needed at the last sweep. Null if there may be others. */
  private @Nullable Set<HeadsFile.Id> swept;

  private boolean isFailing;

  // What KeptValues.removals was as each of the two checkpoints began.
  private long newerRemovals;
  private long olderRemovals;

  /** The process that wrote the checkpoint may have died before its name was synced. */
  private volatile boolean isAdoptedUnsynced;

  IndexFlusher(LaneFiles laneFiles) {
    this.laneFiles = laneFiles;
    this.checkpoints = new Checkpoints(laneFiles.folder(), laneFiles.store());
  }

  void adopt(FoundIndex found) {
    kept = found.history();
    isAdoptedUnsynced = true;
    boolean hasEverKept = kept.heads.peek(TopicDigest.KEPT_MARK).orElse(1) > 0;
    if (hasEverKept) olderRemovals = newerRemovals = -1;
    saved =
        new Saved(
            found.history(), found.checkpointedThrough(), 0, 0, found.history().heads.fileIds());
  }

  /** A restart can rebuild this history's heads without the entries through this position. */
  long checkpointedThrough(History history) {
    return isAdoptedUnsynced ? 0 : savedThrough(history);
  }

  /** The same, though the checkpoint that was found on opening may not survive a power cut yet. */
  long savedThrough(History history) {
    var newest = saved;
    return newest != null && newest.history.equals(history) ? newest.throughPosition : 0;
  }

  /** Does what is due. On a disk that is full or failing, the next call tries again. */
  void tick(History history) {
    boolean isDone =
        attempt(
            () -> {
              if (!history.equals(kept)) startOver(history);
              if (isAdoptedUnsynced) laneFiles.folder().syncNames();
              isAdoptedUnsynced = false;
              // Each of these frees disk space, so one's failure must not stop the other.
              try {
                storeHeardExpiry(history);
                if (isCheckpointDue(history)) checkpoint(history);
              } finally {
                history.runs.tick();
              }
              storeReturns(history);
              if (laneFiles.log().hasRoom()) laneFiles.store().merge(history.heads);
            });
    if (isDone) isFailing = false;
  }

  /** Moves heads from memory to disk. False if the disk would not take them. */
  boolean spill(TopicHeads heads) {
    return attempt(() -> laneFiles.store().spill(heads));
  }

  /** Deletes the files of heads that neither these nor the newest checkpoint need. */
  void sweep(List<TopicHeads> inUse) {
    if (isAdoptedUnsynced) return;
    var needed = new HashSet<HeadsFile.Id>();
    inUse.forEach(heads -> needed.addAll(heads.fileIds()));
    if (saved instanceof Saved newest) needed.addAll(newest.files);
    if (!needed.equals(swept) && attempt(() -> laneFiles.store().keepOnly(needed))) swept = needed;
  }

  private interface FileWork {
    void run() throws IOException;
  }

  private boolean attempt(FileWork work) {
    try {
      work.run();
      return true;
    } catch (IOException e) {
      if (!isFailing) {
        LOG.log(
            System.Logger.Level.WARNING, "Cannot write the index of {0}: {1}", laneFiles.lane(), e);
      }
      isFailing = true;
      swept = null;
      return false;
    }
  }

  private void startOver(History history) throws IOException {
    for (var file : laneFiles.folder().list()) {
      if (!file.endsWith(HeadsFile.SUFFIX)) laneFiles.folder().delete(file);
    }
    if (history.copiedFrom > 1) CopiedStart.store(laneFiles, history.copiedFrom);
    kept = history;
    saved = null;
    olderRemovals = newerRemovals = 0;
    swept = null;
  }

  private void storeHeardExpiry(History history) throws IOException {
    var heard = history.unstoredExpiry;
    if (heard.equals(NamedPosition.NONE) || heard.equals(history.heardExpiry)) return;
    heard.store(NamedPosition.EXPIRED, laneFiles.folder());
    history.heardExpiry = heard;
  }

  private void storeReturns(History history) throws IOException {
    for (var heard : new TreeMap<>(history.unstoredReturns).entrySet()) {
      heard.getValue().store(heard.getKey(), laneFiles.folder());
      history.unstoredReturns.remove(heard.getKey(), heard.getValue());
    }
  }

  private boolean isCheckpointDue(History history) {
    var newest = saved;
    if (newest == null || !newest.history.equals(history)) {
      if (laneFiles.log().firstPosition() > 1) return history.appliedThrough() > 0;
      newest = new Saved(history, 0, 0, 0, List.of());
    }
    if (!history.heads.fileIds().equals(newest.files)) return true;
    if (!history.isServing()) return false;
    long lostThrough = Math.min(history.lostThrough, history.appliedThrough());
    if (lostThrough > newest.throughPosition) return true;
    var last = history.last();
    boolean holdsRemovedValues = olderRemovals != history.heads.kept.removals();
    if (holdsRemovedValues && last.clockMillis() - newest.clockMillis >= MAX_MILLIS_BEFORE_TRIM)
      return true;
    long topics =
        history.heads.recent.size() + history.heads.kept.costBytes() / HeadsWriter.HEAD_BYTES;
    boolean holdsBackTrimming = history.expiredThrough(last) > newest.throughPosition;
    // The lane's clock stands still while it takes no entries, so a rest would never end.
    if (holdsBackTrimming && !laneFiles.log().hasRoom()) return true;
    boolean slowsRestart =
        history.postingsApplied() - newest.postings > Math.max(MIN_POSTINGS_BETWEEN, topics);
    long restMillis = MIN_MILLIS_BETWEEN + topics / TOPICS_PER_MILLI_BETWEEN;
    if (holdsBackTrimming) restMillis = Math.min(restMillis, MAX_MILLIS_BEFORE_TRIM);
    return (holdsBackTrimming || slowsRestart)
        && last.clockMillis() - newest.clockMillis >= restMillis;
  }

  private void checkpoint(History history) throws IOException {
    var next =
        new Saved(
            history,
            history.appliedThrough(),
            history.postingsApplied(),
            history.last().clockMillis(),
            history.heads.fileIds());
    long removals = history.heads.kept.removals();
    if (!checkpoints.write(next.files, history.copyRecentHeads())) return;
    saved = next;
    olderRemovals = newerRemovals;
    newerRemovals = removals;
  }
}
