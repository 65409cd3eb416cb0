package lantern.storage.index;

import static lantern.base.cluster.Invariants.check;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lantern.base.batch.Dictionary;
import lantern.base.batch.Packer;
import lantern.base.batch.TopicDigest;
import lantern.base.batch.Unpacker;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.log.Entry;
import lantern.base.log.LaneIndex;
import lantern.base.log.LaneLog;
import lantern.base.log.LogId;
import lantern.base.meter.Usage;
import lantern.base.serve.TapQueue;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.storage.replay.View;
import org.jspecify.annotations.Nullable;

/**
 * One lane's index. The core thread hands it entries, the lane's apply thread adds them to the
 * history, and its append thread prepares batches from that.
 *
 * <p>Only the core thread replaces the history. Another that finds it unfit {@linkplain
 * History#condemn condemns} it. So the core can always tell whether a worker's result came from the
 * history that is still in use.
 */
final class Indexer implements LaneIndex, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Indexer.class.getName());
  static final int RESTORE_READ_BYTES = 1 << 20;

  /** An operator makes it. It holds for one run of the process, and one loss of the lane. */
  private static final String START_OVER_FILE = "start-over";

  /** What the lanes of a replica have in common. */
  record Shared(
      Executor background,
      Runnable wakeCore,
      int workers,
      int dictionaryReachBytes,
      Supplier<Usage> keys,
      Supplier<Usage> topics,
      Predicate<LaneId> isReplayBacklogged) {}

  /**
   * @param unpacker the apply thread's
   */
  record Threads(LaneThread apply, Unpacker unpacker, LaneThread append) {}

  private final LaneFiles laneFiles;
  private final Shared shared;
  private final Threads threads;
  private final Transfers transfers;
  private final IndexFlusher flusher;
  private final Watches watches = new Watches();
  private final Applier applier;

  /** The home's first lane, whose dictionary this one may carry. Null if this is the first. */
  private final @Nullable Indexer lender;

  /** Written by the core thread, or by {@link #restore} before that starts. */
  private volatile History history;

  private volatile boolean isApplying;
  private boolean hasStopped;
  private boolean mayStartOver;
  private @Nullable Prepared<?> lastPrepared;
  private ReplayHold replayHold;

  /** The append thread's. */
  private @Nullable Packer packer;

  /** What the work that is being prepared must see besides the history. */
  private volatile Unapplied unapplied = Unapplied.NONE;

  /** The append thread keeps the last one, since the next work may follow the same entries. */
  private Unapplied lastUnapplied = Unapplied.NONE;

  private volatile LongSupplier batchClock = () -> TopicEvent.NO_TIME;

  Indexer(
      LaneFiles laneFiles,
      Shared shared,
      Threads threads,
      Transfers transfers,
      @Nullable Indexer lender) {
    this.lender = lender;
    this.laneFiles = laneFiles;
    this.shared = shared;
    this.threads = threads;
    this.transfers = transfers;
    this.flusher = new IndexFlusher(laneFiles);
    this.applier = new Applier(laneFiles, watches, threads.unpacker);
    this.history = laneFiles.newHistory(new TopicHeads(), 0);
    this.replayHold = newReplayHold();
  }

  /** Reads the lane's files and then its log, as far as that is committed and sound. */
  void restore() throws IOException {
    var found = FoundIndex.of(laneFiles);
    if (found.isPresent()) {
      history = found.get().history();
      flusher.adopt(found.get());
    } else if (laneFiles.log().firstPosition() > 1) {
      history.notWholeBefore(laneFiles.log().committedThrough());
    }
    mayStartOver = laneFiles.folder().list().contains(START_OVER_FILE);
    if (mayStartOver) laneFiles.folder().delete(START_OVER_FILE);
    long dictionaryPosition = 0;
    while (!hasStopped()
        && laneFiles.log().read(history.appliedThrough() + 1, RESTORE_READ_BYTES)
            instanceof LaneLog.Read.Entries(var entries)
        && !entries.isEmpty()) {
      for (var entry : entries) {
        var batch = Applier.batchIn(entry);
        if (!history.apply(entry, batch)) {
          startOverIfUnfit();
          break;
        }
        if (batch != null)
          dictionaryPosition = Math.max(dictionaryPosition, batch.dictionaryPosition());
      }
      // With no checkpoint to start from, the log may name more topics than fit in memory.
      if (history.heads.recent.size() > shared.topics.get().max() / 2) flusher.spill(history.heads);
    }
    history.shownThrough = history.appliedThrough();
    if (history.keys != null) history.keys.settle();
    history.foundPositions = NamedPosition.read(laneFiles.folder(), history.last().epoch());
    history.heardExpiry = found(NamedPosition.EXPIRED);
    applier.resume(history, dictionaryPosition);
    startOverIfUnfit();
  }

  @Override
  public void startOverIfUnfit() {
    if (!(history.flaw() instanceof History.Flaw flaw) || hasStopped) return;
    if (flaw.stopsLane()) {
      LOG.log(
          System.Logger.Level.ERROR,
          flaw.message + "; it is not served until a sound copy can be fetched",
          laneFiles.lane());
      hasStopped = true;
      return;
    }
    LOG.log(System.Logger.Level.WARNING, flaw.message + "; starting over", laneFiles.lane());
    var fresh = laneFiles.newHistory(new TopicHeads(), 0);
    // Until it is level again its heads are old ones, and a good cursor would seem to lie ahead.
    fresh.notWholeBefore(laneFiles.log().committedThrough());
    replace(fresh);
  }

  @Override
  public boolean hasStopped() {
    return hasStopped;
  }

  @Override
  public boolean isUnreadable() {
    return history.heads.isUnreadable();
  }

  @Override
  public long appliedThrough() {
    return history.shownThrough;
  }

  @Override
  public void apply(List<Entry> entries) {
    var target = history;
    check(entries.getFirst().position() == target.shownThrough + 1, "entries come in order");
    startApplying(target, () -> applier.apply(target, entries));
  }

  private void startApplying(History target, Runnable work) {
    isApplying = true;
    threads.apply.add(
        new LaneThread.Job() {
          @Override
          public void run() {
            work.run();
          }

          @Override
          public void finish() {
            target.shownThrough = target.appliedThrough();
            isApplying = false;
          }
        });
  }

  @Override
  public boolean skipLostStart(long first) {
    var target = history;
    target.lostThrough = first - 1;
    // An index that never got past the hole cannot make a checkpoint, and has numbered nothing.
    if (flusher.savedThrough(target) < first - 1) return target.appliedThrough() < first - 1;
    target.skipThrough(first - 1, laneFiles.log().committedThrough());
    threads.apply.add(
        new LaneThread.Job() {
          @Override
          public void run() {
            target.lostThrough = FoundIndex.unreadableThrough(laneFiles);
          }

          @Override
          public void finish() {}
        });
    return true;
  }

  @Override
  public boolean lacksItsStart() {
    return history.lacksItsStart;
  }

  @Override
  public void giveUpItsStart() {
    var target = history;
    startApplying(target, () -> applier.giveUpStart(target));
  }

  @Override
  public boolean hasGivenUpItsStart() {
    return history.lostThrough > 0;
  }

  @Override
  public boolean mayStartOver() {
    return mayStartOver;
  }

  @Override
  public boolean canDoWithoutAllBefore(long position) {
    return Math.max(flusher.savedThrough(history), history.appliedThrough()) >= position - 1;
  }

  @Override
  public boolean isApplying() {
    return isApplying;
  }

  @Override
  public <T> Prepared<T> prepare(List<Entry> after, Supplier<T> work) {
    // The apply thread may have finished some of them since they were listed.
    long applied = appliedThrough();
    check(after.isEmpty() || after.getFirst().position() <= applied + 1, "work misses no entry");
    long seenThrough = after.isEmpty() ? applied : after.getLast().position();
    var preparation = new Preparation<>(() -> runAfter(after, work), this::history, seenThrough);
    threads.append.add(preparation);
    lastPrepared = preparation;
    return preparation;
  }

  private <T> T runAfter(List<Entry> entries, Supplier<T> work) {
    unapplied = lastUnapplied = lastUnapplied.movedTo(entries);
    T result = work.get();
    unapplied = Unapplied.NONE;
    return result;
  }

  @Override
  public Optional<Prepared<?>> preparing() {
    if (lastPrepared != null && lastPrepared.isDone()) lastPrepared = null;
    return Optional.ofNullable(lastPrepared);
  }

  @Override
  public int workers() {
    return shared.workers;
  }

  @Override
  public long wholeAtPosition() {
    return history.wholeAtPosition();
  }

  @Override
  public LogId loadedMark() {
    return history.loadedMark();
  }

  @Override
  public long durableThrough() {
    var last = history.last();
    long needed = history.runs.oldestNeededDictionary(expiredThrough(), last.clockMillis());
    // That hold ends by the lane's clock, which stands still while there is no room.
    if (laneFiles.log().hasRoom()) {
      noteReaders();
      if (replayHold.isForReaders(last) && laneFiles.log().isDiskHalfFull())
        replayHold.giveUpOnReaders();
      needed =
          replayHold.oldestNeeded(last, needed, shared.isReplayBacklogged.test(laneFiles.lane()));
    }
    needed = Math.min(needed, transfers.oldestNeededPosition());
    // What is needed may be gone already, or may never have been copied here.
    long unneededThrough = Math.max(needed, laneFiles.log().firstPosition()) - 1;
    return Math.min(flusher.checkpointedThrough(history), unneededThrough);
  }

  @Override
  public long expiredThrough() {
    return history.expiredThrough(history.last());
  }

  @Override
  public void hearExpiry(Epoch epoch, long throughPosition) {
    var last = history.last();
    long through = new NamedPosition(epoch, throughPosition).throughPositionIn(last);
    if (through > Math.max(expiredThrough(), history.unstoredExpiry.throughPositionIn(last))) {
      history.unstoredExpiry = new NamedPosition(epoch, through);
    }
  }

  @Override
  public void storeReturn(Region region, Epoch epoch, long throughPosition) {
    var heard = new NamedPosition(epoch, throughPosition);
    history.unstoredReturns.put(NamedPosition.returned(region), heard);
  }

  @Override
  public long storedReturn(Region region) {
    return found(NamedPosition.returned(region)).throughPositionIn(history.last());
  }

  private NamedPosition found(String subject) {
    return history.foundPositions.getOrDefault(subject, NamedPosition.NONE);
  }

  @Override
  public boolean isReplayingExpired() {
    noteReaders();
    return replayHold.hasOwnReader(history.last());
  }

  @Override
  public void expectReplay() {
    replayHold.holdForReader(history.last());
  }

  private ReplayHold newReplayHold() {
    return new ReplayHold(
        millis -> laneFiles.log().reachedAsOf(millis - laneFiles.retention().toMillis()));
  }

  private void noteReaders() {
    if (history.runs.takeHasReplay()) replayHold.noteOwnReader(history.last());
  }

  @Override
  public long lastSeq(Topic topic) {
    var digest = TopicDigest.of(topic);
    long seq = unapplied.lastSeq(digest);
    return seq > 0 ? seq : history.heads.get(digest);
  }

  @Override
  public OptionalLong seqOfKey(KeyDigest key) {
    long seq = unapplied.seqOf(key);
    if (seq > 0) return OptionalLong.of(seq);
    var keys = history.keys;
    return keys == null ? OptionalLong.empty() : keys.seqOf(key);
  }

  @Override
  public void prefetch(List<Topic> topics, List<KeyDigest> keys) {
    var current = history;
    current.heads.recent.touch(topics, Topic::digestHigh);
    if (current.keys != null) current.keys.touch(keys);
  }

  @Override
  public Usage keys() {
    return shared.keys.get();
  }

  @Override
  public Usage topics() {
    return shared.topics.get();
  }

  @Override
  public long keptBytes() {
    return history.heads.kept.costBytes() + unapplied.keptBytes();
  }

  @Override
  public long keptBytesOf(String project) {
    return history.heads.kept.costBytesOf(project) + unapplied.keptBytesOf(project);
  }

  @Override
  public int keptBytes(Topic topic) {
    var digest = TopicDigest.of(topic);
    return unapplied.lastSeq(digest) > 0
        ? unapplied.keptBytes(digest)
        : history.heads.kept.costBytes(digest);
  }

  @Override
  public byte[] encode(List<Numbered> events) {
    if (packer == null) packer = new Packer(shared.background, shared.dictionaryReachBytes);
    if (lender != null) lender.lendTo(packer, history.last());
    long timeMillis =
        history.batchTimes.next(history.last(), unapplied.timeMillis(), batchClock.getAsLong());
    var dictionary = unapplied.dictionary() instanceof Dictionary it ? it : applier.dictionary();
    byte[] body = packer.pack(events, dictionary, unapplied.lastOr(history.last()), timeMillis);
    applier.expect(body, events);
    return body;
  }

  @Override
  public void noteLoggedRetention(Duration retention) {
    laneFiles.loggedRetention().set(retention);
  }

  @Override
  public void timeBatchesBy(LongSupplier wallMillis) {
    batchClock = wallMillis;
  }

  /** A lane that is being applied again from its start passes through old dictionaries. */
  private void lendTo(Packer borrower, Entry itsLast) {
    var own = history;
    borrower.offer(own.isServing() ? applier.dictionary() : null, own.last(), itsLast);
  }

  @Override
  public Export export() {
    return transfers.export(history.copyAllHeads());
  }

  @Override
  public Import startImport() {
    return transfers.startImport(this::install);
  }

  @Override
  public void clear() {
    mayStartOver = false;
    replace(laneFiles.newHistory(new TopicHeads(), 0));
  }

  /** The head that a new watcher is given, and the changes that follow, leave no gap. */
  Optional<Cursor> watch(Topic topic, TapQueue tap) {
    return history.view(TopicDigest.of(topic), _ -> watches.add(topic, tap)).map(View::head);
  }

  void unwatch(Topic topic, TapQueue tap) {
    watches.remove(topic, tap);
  }

  History history() {
    return history;
  }

  long topicsInMemory() {
    return history.heads.recent.size() + transfers.topicsInMemory();
  }

  /** Looks after the lane's files. Call it on the background thread. */
  void tick() {
    var current = history;
    transfers.forgetAbandoned();
    // The files may be all that is left of the lane's numbers and kept values.
    if (current.appliedThrough() == 0 && laneFiles.log().firstPosition() > 1) return;
    laneFiles.resize(current);
    current.heads.retryFailedReads();
    current.heads.kept.expire(current.last().clockMillis());
    if (current.flaw() == null) flusher.tick(current);
    else shared.wakeCore.run();
    flusher.sweep(allHeads());
  }

  /** Moves its largest table of heads to disk, on the background thread. False if it cannot. */
  boolean spill() {
    return flusher.spill(
        Collections.max(allHeads(), Comparator.comparingLong(it -> it.recent.size())));
  }

  @Override
  public void close() {
    history.close();
    transfers.close();
    applier.close();
    if (packer != null) packer.close();
  }

  private List<TopicHeads> allHeads() {
    var all = new ArrayList<>(transfers.beingImported());
    // Read second, so that an import which is installed meanwhile is not missed.
    all.add(history.heads);
    return all;
  }

  private void install(Optional<HeadsReader.Copy> found, long firstPosition, long wholeAtPosition) {
    // Heads that began before a trimmed entry may lack its events.
    var copy = found.filter(it -> it.fromPosition() >= firstPosition - 1).orElse(null);
    if (copy == null) {
      found.ifPresent(unfit -> unfit.heads().close());
      clear();
      history.notWholeBefore(firstPosition);
      return;
    }
    var imported = laneFiles.newHistory(copy.heads(), firstPosition - 1);
    imported.expect(copy.mark());
    imported.notWholeBefore(wholeAtPosition);
    if (!laneFiles.isHome()) imported.copiedFrom = firstPosition;
    replace(imported);
    shared.background.execute(this::tick);
  }

  /** A closed history knows no topic, so the next one is published first. */
  private void replace(History next) {
    var old = history;
    history = next;
    old.close();
    hasStopped = false;
    replayHold = newReplayHold();
  }
}
