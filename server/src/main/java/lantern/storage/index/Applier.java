package lantern.storage.index;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import lantern.base.batch.Batch;
import lantern.base.batch.Dictionary;
import lantern.base.batch.TopicDigest;
import lantern.base.batch.Unpacker;
import lantern.base.log.Entry;
import lantern.base.log.LaneIndex;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.serve.Watchers;
import org.jspecify.annotations.Nullable;

/**
 * Adds one lane's committed entries to the history that it is given, and tells the watchers. It
 * belongs to the lane's apply thread, except where a method says otherwise.
 */
final class Applier implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Applier.class.getName());

  /** A job stops after the entry that passes this, so that other lanes get their turn. */
  private static final long TOLD_BYTES_AT_A_TIME = 4 << 20;

  private record Packed(byte[] body, List<Numbered> events) {}

  private final LaneFiles laneFiles;
  private final Watches watches;
  private final LiveFeed feed;

  /** The last few batches that were encoded here, oldest first. Guarded by itself. */
  private final Deque<Packed> packed = new ArrayDeque<>();

  /** The history that the feed's dictionary is from. */
  private @Nullable History fed;

  /** Its log ends before its heads do, so it cannot yet tell how far the lane has expired. */
  private @Nullable History checksStartOnceWhole;

  /** As found on opening. See {@link FoundIndex#unreadableThrough}. */
  private long unreadableThrough;

  private boolean startsAsCopied;

  /** Watchers that have yet to hear of a new history. Each entry tries them again. */
  private List<Watchers> untold = new ArrayList<>();

  Applier(LaneFiles laneFiles, Watches watches, Unpacker unpacker) {
    this.laneFiles = laneFiles;
    this.watches = watches;
    this.feed = new LiveFeed(unpacker);
  }

  static @Nullable Batch batchIn(Entry entry) {
    return entry.kind() == Entry.Kind.BATCH ? Batch.ofCommitted(entry) : null;
  }

  /**
   * Takes up a history that was just restored, before the apply thread has had a job.
   *
   * @param dictionaryPosition of the entry that carries the newest dictionary that was named, or 0
   */
  void resume(History restored, long dictionaryPosition) throws IOException {
    long committed = laneFiles.log().committedThrough();
    unreadableThrough = FoundIndex.unreadableThrough(laneFiles);
    startsAsCopied = CopiedStart.isWhereTheLogStarts(laneFiles);
    if (restored.wholeAtPosition() > committed) checksStartOnceWhole = restored;
    else FoundIndex.entryAt(laneFiles, committed).ifPresent(last -> checkStart(restored, last));
    fed = restored;
    if (dictionaryPosition > 0 && restored.appliedThrough() > 0) {
      FoundIndex.entryAt(laneFiles, dictionaryPosition).ifPresent(feed::takeDictionary);
    }
  }

  /** It may stop short of the last entry. */
  void apply(History target, List<Entry> entries) {
    long untilBytes = feed.toldBytes() + TOLD_BYTES_AT_A_TIME;
    for (var entry : entries) {
      if (!apply(target, entry) || feed.toldBytes() > untilBytes) return;
    }
  }

  /** The newest among the applied entries. For the append thread. */
  @Nullable Dictionary dictionary() {
    return feed.dictionary();
  }

  /** From the append thread, so that the batch need not be decompressed if it commits. */
  void expect(byte[] body, List<Numbered> events) {
    synchronized (packed) {
      packed.add(new Packed(body, events));
      if (packed.size() > LaneIndex.MAX_UNAPPLIED_BATCHES) packed.removeFirst();
    }
  }

  @Override
  public void close() {
    feed.close();
  }

  /** False if the history takes no more. */
  private boolean apply(History target, Entry entry) {
    if (!target.equals(fed)) feed.close();
    fed = target;
    if (target.equals(checksStartOnceWhole) && entry.position() >= target.wholeAtPosition()) {
      checkStart(target, entry);
    }
    var batch = batchIn(entry);
    boolean flows = target.isServing() && target.last().epoch().equals(entry.epoch());
    List<LiveFeed.Watched> watched = List.of();
    synchronized (target) {
      if (!target.apply(entry, batch)) return false;
      if (flows && batch != null) watched = watches.in(batch);
    }
    if (!flows) untold = target.isServing() ? new ArrayList<>(watches.all()) : new ArrayList<>();
    untold.removeIf(watchers -> tellHead(target, watchers));
    if (batch == null) return true;
    if (batch.carriesDictionary()) feed.takeDictionary(entry);
    var events = takePacked(entry);
    for (var next : watched) feed.tell(entry, batch, next, events);
    return true;
  }

  /** The entry's events if they were encoded here, and otherwise none. */
  private List<Numbered> takePacked(Entry entry) {
    synchronized (packed) {
      while (packed.pollFirst() instanceof Packed(byte[] body, var events)) {
        if (Arrays.equals(
            entry.bytes(), Entry.HEADER_BYTES, entry.sizeBytes(), body, 0, body.length))
          return events;
      }
      return List.of();
    }
  }

  /** False if the head cannot be read just now. If that is for damage, the history is replaced. */
  private static boolean tellHead(History target, Watchers watchers) {
    var view = target.view(TopicDigest.of(watchers.topic()));
    view.ifPresent(it -> watchers.jump(it.head()));
    return view.isPresent();
  }

  /**
   * If the log's start is lost, readers here and the replicas that copy this one would be told that
   * it had expired. So it is not served while another voter may have more.
   */
  private void checkStart(History target, Entry newest) {
    checksStartOnceWhole = null;
    if (unreadableThrough <= target.expiredThrough(newest)) return;
    if (!laneFiles.log().isOnlyVoter() && !startsAsCopied) {
      LOG.log(System.Logger.Level.WARNING, "The start of {0} is missing here", laneFiles.lane());
      target.lacksItsStart = true;
    } else {
      giveUpStart(target);
    }
  }

  /** Counts the events that the log has lost as expired, and serves the rest. */
  void giveUpStart(History target) {
    LOG.log(
        System.Logger.Level.WARNING,
        "The oldest events of {0} are lost, and count as expired",
        laneFiles.lane());
    target.lostThrough = FoundIndex.unreadableThrough(laneFiles);
    target.lacksItsStart = false;
  }
}
