package lantern.index;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import lantern.batch.Batch;
import lantern.batch.Dictionary;
import lantern.batch.KeyDigest;
import lantern.batch.Packer;
import lantern.batch.TopicDigest;
import lantern.batch.Unpacker;
import lantern.cluster.LaneId;
import lantern.index.Watches.Watch;
import lantern.log.Entry;
import lantern.log.LaneIndex;
import lantern.log.LaneLog;
import lantern.replay.View;
import lantern.topic.Cursor;
import lantern.topic.Topic;
import lantern.topic.Topics.Change;
import org.jspecify.annotations.Nullable;

/**
 * One lane's index. Its lock puts each new watcher either before an entry or after it, so that the
 * head it is given and the changes that follow neither overlap nor leave a gap.
 */
final class Indexer implements LaneIndex, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Indexer.class.getName());
  private static final int RESTORE_READ_BYTES = 1 << 20;

  /** How long past their time events are kept for a crowd of replays that came in time. */
  private static final Duration BACKLOG_HOLD = Duration.ofMinutes(3);

  /** The hold outlasts the wait, since the last to be served must then read what they lack. */
  private static final Duration HOLD_AFTER_BACKLOG = Duration.ofSeconds(30);

  /** What the lanes of a replica have in common. */
  record Shared(
      Unpacker unpacker,
      Executor background,
      BooleanSupplier hasRoomForKeys,
      BooleanSupplier hasRoomForTopics,
      Predicate<LaneId> isReplayBacklogged) {}

  private record Watched(List<Watch> watches, Batch.Group group) {}

  private final Shelf shelf;
  private final Shared shared;
  private final Keeper keeper;
  private final Watches watches = new Watches();
  private volatile History history;
  private @Nullable Dictionary dictionary;
  private @Nullable Packer packer;
  private long holdUntilMillis;

  /** The log ends before the heads do, so it cannot yet tell how far the lane has expired. */
  private boolean checksStartOnceWhole;

  /** As found on opening. See {@link FoundIndex#unreadableThrough}. */
  private long unreadableThrough;

  Indexer(Shelf shelf, Shared shared) {
    this.shelf = shelf;
    this.shared = shared;
    this.keeper = new Keeper(shelf);
    this.history = shelf.newHistory(DigestTable.permanent(), 0);
  }

  /** Reads the lane's files and then its log, as far as that is committed and sound. */
  void restore() throws IOException {
    var found = FoundIndex.of(shelf);
    if (found.isPresent()) {
      history = found.get().history();
      keeper.adopt(found.get());
    }
    long dictionaryPosition = 0;
    while (shelf.log().read(appliedThrough() + 1, RESTORE_READ_BYTES)
            instanceof LaneLog.Read.Entries(var entries)
        && !entries.isEmpty()) {
      for (var entry : entries) {
        var batch = batchIn(entry);
        if (!advance(entry, batch)) break;
        if (batch != null) dictionaryPosition = batch.dictionaryPosition();
      }
    }
    if (history.keys != null) history.keys.settle();
    long committed = shelf.log().committedThrough();
    unreadableThrough = FoundIndex.unreadableThrough(shelf);
    if (wholeAtPosition() > committed) checksStartOnceWhole = true;
    else FoundIndex.entryAt(shelf, committed).ifPresent(this::clearIfStartIsLost);
    if (dictionaryPosition > 0 && appliedThrough() > 0) {
      FoundIndex.entryAt(shelf, dictionaryPosition).ifPresent(this::takeDictionary);
    }
  }

  @Override
  public long appliedThrough() {
    return history.appliedThrough();
  }

  @Override
  public void apply(Entry entry) {
    // After starting over, ignore the rest of the entries that the lane had in hand.
    if (appliedThrough() == 0 && entry.position() > 1) return;
    if (checksStartOnceWhole
        && entry.position() >= wholeAtPosition()
        && clearIfStartIsLost(entry)) {
      return;
    }
    var batch = batchIn(entry);
    var watched = new ArrayList<Watched>();
    synchronized (this) {
      boolean flows = history.isServing() && history.last().epoch().equals(entry.epoch());
      if (!advance(entry, batch)) return;
      if (flows && batch != null) findWatched(batch, watched);
      if (!flows && history.isServing()) watches.forEach(this::tellJumped);
    }
    if (batch == null) return;
    if (batch.carriesDictionary()) takeDictionary(entry);
    for (var next : watched) tellPublished(entry, batch, next);
  }

  @Override
  public long wholeAtPosition() {
    return history.wholeAtPosition();
  }

  @Override
  public long durableThrough() {
    var last = history.last();
    long needed = history.runs.oldestNeededDictionary(last);
    if (shared.isReplayBacklogged.test(shelf.lane())) {
      holdUntilMillis = last.clockMillis() + HOLD_AFTER_BACKLOG.toMillis();
    }
    if (last.clockMillis() < holdUntilMillis) {
      var held =
          history.runs.since(last.clockMillis() - shelf.retention().plus(BACKLOG_HOLD).toMillis());
      needed = Math.min(needed, Math.min(held.firstPosition(), held.oldestDictionary()));
    }
    // What is needed may be gone already, or may never have been copied here.
    long unneededThrough = Math.max(needed, shelf.log().firstPosition()) - 1;
    return Math.min(keeper.checkpointedThrough(history), unneededThrough);
  }

  @Override
  public long lastSeq(Topic topic) {
    return history.lastSeq(TopicDigest.of(topic));
  }

  @Override
  public OptionalLong seqOfKey(Topic topic, byte[] key) {
    var keys = history.keys;
    return keys == null ? OptionalLong.empty() : keys.seqOf(KeyDigest.of(topic, key));
  }

  @Override
  public boolean hasRoomForKeys() {
    return shared.hasRoomForKeys.getAsBoolean();
  }

  @Override
  public boolean hasRoomForTopics() {
    return shared.hasRoomForTopics.getAsBoolean();
  }

  @Override
  public byte[] encode(List<Numbered> events) {
    if (packer == null) packer = new Packer(shared.background);
    return packer.pack(events, dictionary, history.last());
  }

  @Override
  public Export export() {
    return history.copyHeads();
  }

  @Override
  public Import startImport() {
    var reader = new HeadsReader();
    return new Import() {
      @Override
      public boolean add(byte[] piece) {
        return reader.add(piece);
      }

      @Override
      public void finish(long firstPosition, long wholeAtPosition) {
        // Heads that began before a trimmed entry may lack its events.
        reader
            .finish()
            .filter(copy -> copy.fromPosition() >= firstPosition - 1)
            .ifPresentOrElse(
                copy -> install(copy, firstPosition, wholeAtPosition), Indexer.this::clear);
      }
    };
  }

  @Override
  public void clear() {
    replace(shelf.newHistory(DigestTable.permanent(), 0));
  }

  Optional<View> view(Topic topic) {
    return history.view(TopicDigest.of(topic));
  }

  synchronized Optional<Cursor> watch(Topic topic, Outbox outbox) {
    var head = view(topic).map(View::head);
    if (head.isPresent()) watches.add(new Watch(topic, outbox));
    return head;
  }

  synchronized void unwatch(Topic topic, Outbox outbox) {
    watches.remove(new Watch(topic, outbox));
  }

  History history() {
    return history;
  }

  /** Looks after the lane's files. Call it on the background thread. */
  void tend() {
    keeper.tend(history);
  }

  @Override
  public void close() {
    history.close();

    dropDictionary();
    if (packer != null) packer.close();
  }

  /** Readers here, and the replicas that copy this one, would be told that it had expired. */
  private boolean clearIfStartIsLost(Entry newest) {
    checksStartOnceWhole = false;
    if (unreadableThrough <= newest.expiredThrough()) return false;
    LOG.log(System.Logger.Level.WARNING, "The start of {0} is lost; starting over", shelf.lane());
    clear();
    return true;
  }

  private boolean advance(Entry entry, @Nullable Batch batch) {
    if (history.apply(entry, batch)) return true;
    LOG.log(
        System.Logger.Level.WARNING,
        "The index of {0} is of another history; starting over",
        shelf.lane());
    clear();
    return false;
  }

  private void install(HeadsReader.Copy copy, long firstPosition, long wholeAtPosition) {
    var imported = shelf.newHistory(copy.heads(), firstPosition - 1);
    imported.expect(copy.mark());
    imported.notWholeBefore(wholeAtPosition);
    replace(imported);
    shared.background.execute(this::tend);
  }

  private synchronized void replace(History next) {
    history.close();
    history = next;
    holdUntilMillis = 0;
    checksStartOnceWhole = false;
    dropDictionary();
  }

  private void takeDictionary(Entry carrier) {
    dropDictionary();
    // Lanes are restored side by side, and share the unpacker.
    synchronized (shared.unpacker) {
      dictionary = shared.unpacker.dictionaryIn(carrier);
    }
  }

  private void dropDictionary() {
    if (dictionary != null) dictionary.close();
    dictionary = null;
  }

  private void findWatched(Batch batch, List<Watched> found) {
    for (var group : batch.groups()) {
      var watching = watches.of(group.topic());
      if (!watching.isEmpty()) found.add(new Watched(watching, group));
    }
  }

  private void tellPublished(Entry entry, Batch batch, Watched watched) {
    var needed = batch.dictionaryPosition() == 0 ? null : dictionary;
    // Replay can fetch a missing dictionary; the live feed may not wait for it.
    if (batch.isReset(watched.group)
        || batch.dictionaryPosition() != (needed == null ? 0 : needed.position())) {
      var head = new Cursor(entry.epoch(), watched.group.lastSeq());
      for (var watch : watched.watches) watch.outbox().add(new Change.Jumped(watch.topic(), head));
      return;
    }
    shared.unpacker.unpack(
        batch.bytesOf(watched.group),
        watched.group,
        needed,
        watched.watches.getFirst().topic(),
        watched.group.firstSeq(),
        event -> {
          var change = new Change.Published(entry.epoch(), event);
          for (var watch : watched.watches) watch.outbox().add(change);
          return true;
        });
  }

  private void tellJumped(Watch watch) {
    view(watch.topic())
        .ifPresent(view -> watch.outbox().add(new Change.Jumped(watch.topic(), view.head())));
  }

  private static @Nullable Batch batchIn(Entry entry) {
    return entry.kind() == Entry.Kind.BATCH ? Batch.ofCommitted(entry) : null;
  }
}
