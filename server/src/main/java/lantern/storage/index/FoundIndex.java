package lantern.storage.index;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import lantern.base.batch.Batch;
import lantern.base.batch.Dictionary;
import lantern.base.batch.TopicDigest;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.base.log.LogId;

/**
 * What a lane's files give back after a restart: the best checkpoint, raised by the runs that were
 * stored after it. The log supplies the rest, and has the last word.
 *
 * @param checkpointedThrough the log before this position is not needed for the heads
 */
record FoundIndex(History history, long checkpointedThrough) {
  /** Empty if no checkpoint belongs to this log, so that only a log with its start can do. */
  static Optional<FoundIndex> of(LaneFiles laneFiles) throws IOException {
    var log = laneFiles.log();
    if (log.committedThrough() == 0) return Optional.empty();
    var committed = entryAt(laneFiles, log.committedThrough());
    var checkpoint = bestCheckpoint(laneFiles).orElse(null);
    if (checkpoint == null) return Optional.empty();

    var heads = checkpoint.heads();
    long expiredThrough = committed.map(Entry::expiredThrough).orElse(0L);
    var runs = laneFiles.newRuns();
    var sawKeptMark = new AtomicBoolean();
    var runsEnd =
        runs.restore(
            Math.max(log.firstPosition(), Math.min(checkpoint.fromPosition(), expiredThrough) + 1),
            checkpoint.fromPosition(),
            group -> {
              heads.recent.raise(group.topic().high(), group.topic().low(), group.lastSeq());
              heads.kept.dropIfReplaced(group);
              if (group.topic().equals(TopicDigest.KEPT_MARK)) sawKeptMark.set(true);
            });

    // Entries are applied again from early enough to check each mark, and to find every key.
    long runsThrough = runsEnd.map(LogId::position).orElse(0L);
    long from = runsThrough;
    long markPosition = checkpoint.mark().position();
    if (markPosition >= log.firstPosition() && chainAt(laneFiles, markPosition).isEmpty()) {
      from = Math.min(from, markPosition);
    }
    var keys = laneFiles.newKeys();
    if (keys != null) {
      long clockMillis = committed.map(Entry::clockMillis).orElse(0L);
      var recent = runs.since(clockMillis - keys.lifeMillis());
      from = Math.min(from, recent.firstPosition());
      keys.expect(recent.postings());
    }
    if (committed.isPresent() && lacksEpochMarks(laneFiles, checkpoint, committed.get())) {
      from = Math.min(from, checkpoint.fromPosition());
    }
    // Runs hold no data, so only the log has the values that were kept since the checkpoint.
    if (sawKeptMark.get()) from = Math.min(from, checkpoint.fromPosition());
    long headsThrough = Math.max(runsThrough, checkpoint.fromPosition());
    var history =
        new History(heads, headsThrough, runs, keys, Math.max(from, log.firstPosition()) - 1);
    history.expect(checkpoint.mark());
    runsEnd.ifPresent(history::expect);
    if (laneFiles.isHome()) recallLastBatch(laneFiles, history);
    return Optional.of(new FoundIndex(history, checkpoint.fromPosition()));
  }

  /** In a quiet lane, no batch may be among the entries that are applied again. */
  private static void recallLastBatch(LaneFiles laneFiles, History history) {
    long next = history.runs.lastEventsFrom().orElse(Long.MAX_VALUE);
    while (next <= history.appliedThrough()
        && laneFiles.log().read(next, Indexer.RESTORE_READ_BYTES)
            instanceof LaneLog.Read.Entries(var entries)
        && !entries.isEmpty()) {
      for (var entry : entries) {
        if (Applier.batchIn(entry) instanceof Batch batch)
          history.batchTimes.standAt(batch.timeMillis(), entry.position());
      }
      next += entries.size();
    }
  }

  /** Whether entries after the checkpoint make {@link EpochMarks}, which runs do not hold. */
  private static boolean lacksEpochMarks(
      LaneFiles laneFiles, HeadsReader.Copy checkpoint, Entry committed) {
    long position = Math.max(checkpoint.fromPosition(), laneFiles.log().firstPosition());
    var oldest = entryAt(laneFiles, position).orElse(null);
    if (oldest == null) return false;
    var marks = new EpochMarks(checkpoint.heads());
    var start = marks.startOf(oldest, Entry.NONE);
    if (!start.hasInherited()) marks.add(start, position, null);
    return start.hasInherited() || !start.epoch().equals(committed.epoch());
  }

  /**
   * The last position whose events are gone with the log's start: they lay before it, or they are
   * unexpired and their dictionary did.
   */
  static long unreadableThrough(LaneFiles laneFiles) {
    long first = laneFiles.log().firstPosition();
    var committed = entryAt(laneFiles, laneFiles.log().committedThrough());
    long next = Math.max(first, committed.map(Entry::expiredThrough).orElse(0L) + 1);
    long unreadable = first - 1;
    long untilMillis = Long.MAX_VALUE;
    while (entryAt(laneFiles, next++).orElse(null) instanceof Entry entry) {
      if (entry.kind() == Entry.Kind.BATCH) {
        long dictionary = Batch.ofCommitted(entry).dictionaryPosition();
        if (dictionary == 0 || dictionary >= first) break;
        unreadable = entry.position();
      }
      untilMillis = Math.min(untilMillis, entry.clockMillis() + Dictionary.LIFE_MILLIS);
      if (entry.clockMillis() >= untilMillis) break;
    }
    return unreadable;
  }

  /**
   * Prefers heads that the log has reached. Heads that are ahead of it are the last resort: they
   * cannot be served until the missing entries have been fetched again.
   */
  private static Optional<HeadsReader.Copy> bestCheckpoint(LaneFiles laneFiles) throws IOException {
    var log = laneFiles.log();
    Optional<HeadsReader.Copy> ahead = Optional.empty();
    var checkpoints = new Checkpoints(laneFiles.folder(), laneFiles.store());
    for (var file : Checkpoints.NEWEST_FIRST) {
      var copy = checkpoints.read(file).orElse(null);
      if (copy == null) continue;
      if (!mayBelong(copy, laneFiles)) {
        copy.heads().close();
        continue;
      }
      ahead.ifPresent(newer -> newer.heads().close());
      if (copy.mark().position() <= log.committedThrough()) return Optional.of(copy);
      ahead = Optional.of(copy);
    }
    if (log.firstPosition() > 1) return ahead;
    ahead.ifPresent(newer -> newer.heads().close());
    return Optional.of(HeadsReader.Copy.empty());
  }

  private static boolean mayBelong(HeadsReader.Copy copy, LaneFiles laneFiles) {
    var mark = copy.mark();
    if (copy.fromPosition() < laneFiles.log().firstPosition() - 1) return false;
    if (mark.position() > laneFiles.log().committedThrough()) return true;
    return chainAt(laneFiles, mark.position()).map(chain -> chain == mark.chain()).orElse(true);
  }

  private static Optional<Long> chainAt(LaneFiles laneFiles, long position) {
    return entryAt(laneFiles, position)
        .map(Entry::chain)
        .or(() -> entryAt(laneFiles, position + 1).map(Entry::previousChain));
  }

  static Optional<Entry> entryAt(LaneFiles laneFiles, long position) {
    return laneFiles.log().read(position, 0) instanceof LaneLog.Read.Entries(var entries)
        ? entries.stream().findFirst()
        : Optional.empty();
  }
}
