package lantern.index;

import static lantern.cluster.Invariants.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import lantern.batch.Batch;
import lantern.batch.TopicDigest;
import lantern.log.Entry;
import lantern.log.Mark;
import lantern.replay.Runs;
import lantern.replay.View;
import lantern.topic.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * What one unbroken series of a lane's entries adds up to. A lane that is cleared or imported gets
 * a new one.
 *
 * <p>Heads may start out ahead of the applied entries. Applying an entry again only raises them, so
 * they are exact, and the history whole, once the entries have caught up.
 */
final class History implements AutoCloseable {
  final DigestTable heads;
  final Runs runs;
  final @Nullable Keys keys;

  /** Where the heads and runs came from, in order. The log must pass through the same marks. */
  private final List<Mark> expected = new ArrayList<>();

  private final long headsThrough;
  private long wholeAtPosition;
  private long appliedThrough;
  private Entry last = Entry.NONE;
  private long postingsApplied;

  /** The heads already have every event through {@code headsThrough}. */
  History(
      DigestTable heads, long headsThrough, Runs runs, @Nullable Keys keys, long appliedThrough) {
    this.headsThrough = headsThrough;
    this.heads = heads;
    this.runs = runs;
    this.keys = keys;
    this.appliedThrough = appliedThrough;
  }

  /** Says that the heads may reflect entries up to a mark that is yet to be applied. */
  synchronized void expect(Mark mark) {
    if (mark.position() <= appliedThrough) return;
    expected.add(mark);
    expected.sort(Comparator.comparingLong(Mark::position));
    notWholeBefore(mark.position());
  }

  synchronized void notWholeBefore(long position) {
    wholeAtPosition = Math.max(wholeAtPosition, position);
  }

  /** False, with nothing changed, if the entry shows that the log has another history. */
  synchronized boolean apply(Entry entry, @Nullable Batch batch) {
    check(entry.position() == appliedThrough + 1, "entries are applied in order");
    while (!expected.isEmpty() && expected.getFirst().position() == entry.position()) {
      if (!expected.getFirst().equals(entry.mark())) return false;
      expected.removeFirst();
    }
    if (keys != null) keys.advanceTo(entry.clockMillis());
    if (batch != null && keys != null) keys.rememberAll(batch.keys());
    if (batch != null && entry.position() > headsThrough) raiseHeads(batch);
    runs.add(entry, batch);
    last = entry;
    appliedThrough = entry.position();
    return true;
  }

  synchronized long appliedThrough() {
    return appliedThrough;
  }

  /** The newest entry that this process has applied, or {@link Entry#NONE}. */
  synchronized Entry last() {
    return last;
  }

  synchronized long postingsApplied() {
    return postingsApplied;
  }

  synchronized long wholeAtPosition() {
    return wholeAtPosition;
  }

  synchronized boolean isWhole() {
    return appliedThrough >= wholeAtPosition;
  }

  /** Whether subscribers can be answered, which takes an epoch as well as exact heads. */
  synchronized boolean isServing() {
    return isWhole() && last.position() > 0;
  }

  long lastSeq(TopicDigest topic) {
    return heads.get(topic.high(), topic.low());
  }

  synchronized Optional<View> view(TopicDigest topic) {
    if (!isServing() || runs.isRetired()) return Optional.empty();
    var head = new Cursor(last.epoch(), lastSeq(topic));
    return Optional.of(
        new View(head, lastSeq(topic.resets()), last.expiredThrough(), last.clockMillis(), runs));
  }

  synchronized HeadsWriter copyHeads() {
    return new HeadsWriter(heads, appliedThrough, this::newestMark);
  }

  /** Frees the tables, and leaves the files. */
  @Override
  public synchronized void close() {
    runs.retire();
    heads.close();
    if (keys != null) keys.close();
  }

  private void raiseHeads(Batch batch) {
    var groups = batch.groups();
    boolean areExact = isWhole();
    for (var group : groups) heads.touch(group.topic().high());
    for (var group : groups) {
      long old = heads.raise(group.topic().high(), group.topic().low(), group.lastSeq());
      boolean follows =
          old == group.firstSeq() - 1 || (batch.isReset(group) && old < group.firstSeq());
      check(!areExact || follows, "a topic's numbers have no gap or repeat");
    }
    postingsApplied += groups.size();
  }

  private synchronized Optional<Mark> newestMark() {
    if (runs.isRetired()) return Optional.empty();
    return Optional.of(expected.isEmpty() ? last.mark() : expected.getLast());
  }
}
