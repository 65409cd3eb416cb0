package lantern.storage.index;

import static lantern.base.cluster.Invariants.check;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import lantern.base.batch.AppliedLane;
import lantern.base.batch.Batch;
import lantern.base.batch.TopicDigest;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.storage.replay.Runs;
import lantern.storage.replay.View;
import org.jspecify.annotations.Nullable;

/**
 * What one unbroken series of a lane's entries adds up to. A lane that is cleared or imported gets
 * a new one.
 *
 * <p>Heads may start out ahead of the applied entries. Applying an entry again only raises them, so
 * they are exact, and the history whole, once the entries have caught up.
 */
final class History implements AutoCloseable {
  /** Why a history has to be replaced. */
  enum Flaw {
    OTHER_HISTORY("The index of {0} is of another history"),
    UNREADABLE_HEADS("Some heads of {0} cannot be read"),
    BROKEN_CHAIN("The log of {0} is not of one history"),
    WRONG_NUMBERS("A number in the log of {0} skips or repeats");

    /** Its argument is the lane. */
    final String message;

    Flaw(String message) {
      this.message = message;
    }

    /** The log itself may be at fault, on every replica, so starting over could destroy it. */
    boolean stopsLane() {
      return this == BROKEN_CHAIN || this == WRONG_NUMBERS;
    }
  }

  final TopicHeads heads;
  final EpochMarks epochMarks;
  final Runs runs;
  final @Nullable IdempotencyKeys keys;

  /** Where the heads and runs came from, in order. The log must pass through the same marks. */
  private final List<LogId> expected = new ArrayList<>();

  /** Events through here cannot be read, and nobody can supply them. */
  volatile long lostThrough;

  /** See {@link lantern.base.log.LaneIndex#lacksItsStart}. Set only before it first serves. */
  volatile boolean lacksItsStart;

  /** See {@link CopiedStart}. It is 0 unless this process installed such a snapshot. */
  volatile long copiedFrom;

  /** The core thread hears of expiry, and the background thread stores that before it counts. */
  volatile NamedPosition unstoredExpiry = NamedPosition.NONE;

  volatile NamedPosition heardExpiry = NamedPosition.NONE;

  /** By subject, the returns of regions that the core thread has heard of. */
  final Map<String, NamedPosition> unstoredReturns = new ConcurrentHashMap<>();

  /** What was stored as this process started. */
  volatile Map<String, NamedPosition> foundPositions = Map.of();

  private final long headsThrough;
  private volatile @Nullable Flaw flaw;

  // Changed under the lock, which the core thread must not wait for.
  private volatile long wholeAtPosition;
  private volatile LogId loadedMark = Entry.NONE.logId();
  private volatile long appliedThrough;
  private volatile Entry last = Entry.NONE;
  private volatile long postingsApplied;
  private volatile long lastBatchPosition;

  final BatchTimes batchTimes = new BatchTimes();

  /** The last applied entry that the taps have heard of. */
  volatile long shownThrough;

  /** The heads already have every event through {@code headsThrough}. */
  History(
      TopicHeads heads,
      long headsThrough,
      Runs runs,
      @Nullable IdempotencyKeys keys,
      long appliedThrough) {
    this.headsThrough = headsThrough;
    this.heads = heads;
    this.epochMarks = new EpochMarks(heads);
    this.runs = runs;
    this.keys = keys;
    this.appliedThrough = appliedThrough;
    this.shownThrough = appliedThrough;
  }

  /** Says that the heads may reflect entries up to a mark that is yet to be applied. */
  synchronized void expect(LogId mark) {
    if (mark.position() <= appliedThrough) return;
    expected.add(mark);
    expected.sort(Comparator.comparingLong(LogId::position));
    loadedMark = expected.getLast();
    notWholeBefore(mark.position());
  }

  LogId loadedMark() {
    return loadedMark;
  }

  synchronized void notWholeBefore(long position) {
    wholeAtPosition = Math.max(wholeAtPosition, position);
  }

  /**
   * From any thread. It answers and applies nothing more, and the core thread will deal with it.
   */
  void condemn(Flaw why) {
    flaw = why;
  }

  /** Null while it is fit for use. */
  @Nullable Flaw flaw() {
    return heads.isDamaged() ? Flaw.UNREADABLE_HEADS : flaw;
  }

  /** False, with nothing shown, if it is closed or unfit, or if this entry shows it to be. */
  boolean apply(Entry entry, @Nullable Batch batch) {
    // That may wait for the disk, so no lock is held.
    return isInUse() && apply(entry, batch, epochMarks.startOf(entry, last));
  }

  private synchronized boolean apply(Entry entry, @Nullable Batch batch, EpochMarks.Start epoch) {
    if (!isInUse()) return false;
    check(entry.position() == appliedThrough + 1, "entries are applied in order");
    if (!expected.isEmpty() && expected.stream().anyMatch(mark -> rulesOut(entry, mark))) {
      condemn(Flaw.OTHER_HISTORY);
      return false;
    }
    if (last.position() > 0 && !entry.follows(last)) {
      condemn(Flaw.BROKEN_CHAIN);
      return false;
    }
    if (batch != null && entry.position() > headsThrough && !raiseHeads(batch)) {
      condemn(Flaw.WRONG_NUMBERS);
      return false;
    }
    if (batch != null) heads.kept.apply(batch, entry.clockMillis());
    batchTimes.apply(entry, batch);
    expected.removeIf(mark -> mark.position() == entry.position());
    if (keys != null) keys.advanceTo(entry.clockMillis());
    if (batch != null && keys != null) keys.rememberAll(batch.keys());
    epochMarks.add(epoch, entry.position(), batch);
    runs.add(entry, batch);
    if (batch != null) lastBatchPosition = entry.position();
    last = entry;
    appliedThrough = entry.position();
    return true;
  }

  /** Passes over entries that are gone, unless the heads lack some of their events. */
  synchronized void skipThrough(long position, long committedThrough) {
    if (position <= appliedThrough || position > headsThrough) return;
    notWholeBefore(committedThrough);
    expected.removeIf(mark -> mark.position() <= position);
    runs.endRun();
    last = Entry.NONE;
    appliedThrough = position;
    shownThrough = position;
  }

  long appliedThrough() {
    return appliedThrough;
  }

  /** The newest entry that this process has applied, or {@link Entry#NONE}. */
  Entry last() {
    return last;
  }

  /** How far the log that ends with this entry is known to have expired. */
  long expiredThrough(Entry newest) {
    return Math.max(newest.expiredThrough(), heardExpiry.throughPositionIn(newest));
  }

  long postingsApplied() {
    return postingsApplied;
  }

  /** Of the newest batch that this process has applied, or 0. */
  long lastBatchPosition() {
    return lastBatchPosition;
  }

  long wholeAtPosition() {
    return wholeAtPosition;
  }

  boolean isWhole() {
    return appliedThrough >= wholeAtPosition;
  }

  /** Whether subscribers can be answered, which takes an epoch as well as exact heads. */
  boolean isServing() {
    return isWhole() && !lacksItsStart && last.position() > 0;
  }

  /** See {@link AppliedLane#tip}. */
  Optional<AppliedLane.Tip> tip() {
    // Asked first, since a history that is serving stays so at every later entry.
    if (!isServing() || !isInUse()) return Optional.empty();
    var newest = last;
    long expiredThrough = Math.max(expiredThrough(newest), lostThrough);
    return Optional.of(
        new AppliedLane.Tip(
            newest.logId(), newest.term(), expiredThrough, runs.timeline().epochBeganByNanos()));
  }

  /** See {@link AppliedLane#head}. */
  synchronized Optional<AppliedLane.Head> peek(TopicDigest topic) {
    var seq = isServing() && isInUse() ? heads.peek(topic) : OptionalLong.empty();
    if (seq.isEmpty()) return Optional.empty();
    return Optional.of(
        new AppliedLane.Head(seq.getAsLong(), last.logId(), epochMarks.quietSince(topic)));
  }

  /** See {@link lantern.base.topic.Topics#quietSince}. */
  Epoch quietSince(TopicDigest topic, Epoch epoch) {
    if (epochMarks.quietSince(topic).equals(Epoch.NONE)) return Epoch.NONE;
    // An entry raises its heads before its marks, so only the lock makes such a claim safe.
    synchronized (this) {
      return epoch.equals(last.epoch()) ? epochMarks.quietSince(topic) : Epoch.NONE;
    }
  }

  /** Whether {@link #view} needs no read. */
  boolean isFetched(TopicDigest topic) {
    return !isInUse()
        || (heads.peek(topic).isPresent()
            && heads.peek(topic.resets()).isPresent()
            && epochMarks.isFetched(topic));
  }

  /** May wait for the disk. False if it cannot be read. */
  boolean fetch(TopicDigest topic) {
    try {
      heads.fetch(topic);
      heads.fetch(topic.resets());
      epochMarks.fetch(topic);
      return true;
    } catch (UncheckedIOException unreadable) {
      return false;
    }
  }

  /** Waits for the disk, with no lock held, if the topic is idle and was not fetched just now. */
  Optional<View> view(TopicDigest topic) {
    return view(topic, _ -> {});
  }

  /** {@code action} runs before any further entry is applied. */
  Optional<View> view(TopicDigest topic, Consumer<View> action) {
    do {
      synchronized (this) {
        if (!isServing() || !isInUse()) break;
        var head = heads.peek(topic);
        var reset = heads.peek(topic.resets());
        if (head.isEmpty() || reset.isEmpty()) continue;
        var at = new Cursor(last.epoch(), head.getAsLong());
        // No entry here says when the heard expiry came, so it holds for every cursor alike.
        long goneThrough = Math.max(heardExpiry.throughPositionIn(last), lostThrough);
        long expiredThrough = Math.max(last.expiredThrough(), goneThrough);
        var view =
            new View(
                at,
                reset.getAsLong(),
                expiredThrough,
                goneThrough,
                last.clockMillis(),
                runs,
                heads.kept::dataOf);
        action.accept(view);
        return Optional.of(view);
      }
    } while (fetch(topic));
    return Optional.empty();
  }

  HeadsWriter copyAllHeads() {
    return HeadsWriter.ofAll(heads, appliedThrough, this::newestMark);
  }

  HeadsWriter copyRecentHeads() {
    return HeadsWriter.ofRecent(heads, appliedThrough, this::newestMark);
  }

  /** Frees the tables, and leaves the files. */
  @Override
  public synchronized void close() {
    runs.retire();
    heads.close();
    if (keys != null) keys.close();
  }

  private boolean isInUse() {
    return !runs.isRetired() && flaw() == null;
  }

  /** A log never returns to an epoch, so one that leaves the mark's will not come to the mark. */
  private boolean rulesOut(Entry next, LogId mark) {
    return mark.position() == next.position()
        ? !mark.equals(next.logId())
        : last.epoch().equals(mark.epoch()) && !next.epoch().equals(mark.epoch());
  }

  /** False if a topic's numbers have a gap or a repeat. */
  private boolean raiseHeads(Batch batch) {
    var groups = batch.groups();
    boolean areExact = isWhole();
    heads.recent.touch(groups, group -> group.topic().high());
    for (var group : groups) {
      long old = heads.recent.raise(group.topic().high(), group.topic().low(), group.lastSeq());
      boolean follows =
          old == group.firstSeq() - 1 || (batch.isReset(group) && old < group.firstSeq());
      boolean mayBeOnDisk = old == 0 && !heads.files().isEmpty();
      if (areExact && !follows && !mayBeOnDisk && !isKeptMark(group)) return false;
    }
    postingsApplied = postingsApplied() + groups.size();
    return true;
  }

  /** Its numbers mean nothing, and may repeat. */
  private static boolean isKeptMark(Batch.Group group) {
    return group.topic().high() == TopicDigest.KEPT_MARK.high();
  }

  private synchronized Optional<LogId> newestMark() {
    if (!isInUse()) return Optional.empty();
    return Optional.of(expected.isEmpty() ? last.logId() : expected.getLast());
  }
}
