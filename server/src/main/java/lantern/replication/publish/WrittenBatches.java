package lantern.replication.publish;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.admission.QueueGauge;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import org.jspecify.annotations.Nullable;

/**
 * The batches that this replica has written to a lane, until their proposals are answered. Whoever
 * leads by then, the entry that committed in a batch's place tells its fate.
 */
final class WrittenBatches {
  private final class Written {
    final List<Proposal> proposals;
    final List<List<Outcome>> outcomes;
    final Entry entry;
    final long takenAtNanos;
    final long atNanos;
    final long bytes;
    final long loadBytes;

    /** How long it has waited for this replica's own disk. */
    long syncNanos;

    boolean isSynced;
    boolean isStored;

    Written(
        List<Proposal> proposals,
        List<List<Outcome>> outcomes,
        Entry entry,
        long takenAtNanos,
        long atNanos) {
      this.proposals = proposals;
      this.outcomes = outcomes;
      this.entry = entry;
      this.takenAtNanos = takenAtNanos;
      this.atNanos = atNanos;
      this.bytes = proposals.stream().mapToLong(it -> it.sizeBytes).sum();
      this.loadBytes = gauge.noteWritten(bytes);
    }

    void answer(long nowNanos) {
      gauge.noteSettled(bytes);
      gauge.noteCommit(nowNanos - takenAtNanos, syncNanos, loadBytes);
      for (int i = 0; i < proposals.size(); i++) {
        int queuedMillis = gauge.queuedMillis(proposals.get(i).ageNanos(nowNanos));
        proposals.get(i).answer(outcomes.get(i), _ -> queuedMillis);
      }
    }

    void giveUp() {
      gauge.noteSettled(bytes);
      proposals.forEach(Proposal::giveUp);
    }
  }

  private final Lane lane;
  private final QueueGauge gauge;

  /** Oldest first. */
  private final Deque<Written> batches = new ArrayDeque<>();

  private long commitNanos;

  WrittenBatches(Lane lane, QueueGauge gauge) {
    this.gauge = gauge;
    this.lane = lane;
  }

  /**
   * @param outcomes a list for each proposal, which becomes true if the entry commits
   */
  void add(
      List<Proposal> proposals,
      List<List<Outcome>> outcomes,
      Entry entry,
      long takenAtNanos,
      long nowNanos) {
    // The lane was replaced under these, so their positions will never tell.
    while (!batches.isEmpty() && batches.getLast().entry.position() >= entry.position())
      batches.removeLast().giveUp();
    batches.add(new Written(proposals, outcomes, entry, takenAtNanos, nowNanos));
  }

  /** How long the last one took from being written to being answered. */
  long commitNanos() {
    return commitNanos;
  }

  /** Answers wait until the batch is applied, so that a publisher can read here what it wrote. */
  void settle(long nowNanos) {
    if (batches.isEmpty()) return;
    noteSyncs(nowNanos);
    noteCommits();
    while (batches.peekFirst() instanceof Written batch
        && batch.entry.position() <= lane.index().appliedThrough()) {
      batches.removeFirst();
      commitNanos = nowNanos - batch.atNanos;
      // A backup may hold a batch that was overwritten, so it must never be called not stored.
      if (batch.isStored) batch.answer(nowNanos);
      else batch.giveUp();
    }
  }

  private void noteSyncs(long nowNanos) {
    for (var batch : batches) {
      if (batch.isSynced) continue;
      batch.syncNanos = nowNanos - batch.atNanos;
      batch.isSynced = batch.entry.position() <= lane.log().syncedThrough();
    }
  }

  /** Only the newest committed entry is sure to be in memory. It vouches for those it follows. */
  private void noteCommits() {
    var log = lane.log();
    @Nullable Written next = null;
    for (var batch : batches.reversed()) {
      if (batch.entry.position() > log.committedThrough()) continue;
      var committed = log.recent(batch.entry.position());
      if (committed.isPresent()) batch.isStored = committed.get().chain() == batch.entry.chain();
      else batch.isStored |= next != null && next.isStored && next.entry.follows(batch.entry);
      next = batch;
    }
  }
}
