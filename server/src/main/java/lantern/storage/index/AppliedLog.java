package lantern.storage.index;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lantern.base.batch.AppliedLane;
import lantern.base.batch.TopicDigest;
import lantern.base.batch.Unpacker;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.storage.disk.LaneReader;
import lantern.storage.replay.Runs;
import org.jspecify.annotations.Nullable;

/** One lane's log and heads, as gateways' slices are cut from them. */
final class AppliedLog implements AppliedLane {
  /** The live end of a lane needs one, and each gateway that lags far needs another. */
  private static final int MAX_DICTIONARIES = 4;

  private final Supplier<History> history;
  private final LaneReader log;
  private final HeadFetcher fetcher;
  private final Executor loader;

  /** The longest unused first. Guarded by itself. */
  private final SequencedMap<Carrier, byte[]> dictionaries = new LinkedHashMap<>(8, 0.75f, true);

  /** An entry that carries a dictionary, in one history of the lane. */
  private record Carrier(Object history, long position) {}

  private interface EntrySource {
    List<Entry> read(long fromPosition, int maxBytes);
  }

  /**
   * @param loader may wait for the disk
   */
  AppliedLog(Supplier<History> history, LaneReader log, HeadFetcher fetcher, Executor loader) {
    this.history = history;
    this.log = log;
    this.fetcher = fetcher;
    this.loader = loader;
  }

  @Override
  public Optional<Tip> tip() {
    return history.get().tip();
  }

  @Override
  public boolean fetch(TopicDigest topic, Runnable then) {
    return !fetcher.start(history.get(), topic, then);
  }

  @Override
  public Optional<Head> head(TopicDigest topic) {
    return history.get().peek(topic);
  }

  @Override
  public List<Parsed> recent(long fromPosition, int maxBytes) {
    return parse(log::readMemory, fromPosition, maxBytes);
  }

  @Override
  public void load(long fromPosition, int maxBytes, Consumer<List<Parsed>> answer) {
    loader.execute(() -> answer.accept(parse(this::readWaiting, fromPosition, maxBytes)));
  }

  private List<Entry> readWaiting(long fromPosition, int maxBytes) {
    return log.read(fromPosition, maxBytes) instanceof LaneLog.Read.Entries(var entries)
        ? entries
        : List.of();
  }

  /** Stops at a batch whose dictionary that source cannot give. */
  private List<Parsed> parse(EntrySource source, long fromPosition, int maxBytes) {
    var runs = history.get().runs;
    var parsed = new ArrayList<Parsed>();
    for (var entry : source.read(fromPosition, maxBytes)) {
      var batch = Applier.batchIn(entry);
      byte[] dictionary = null;
      if (batch != null && batch.dictionaryPosition() > 0) {
        dictionary = dictionaryAt(runs, batch.dictionaryPosition(), source);
        if (dictionary == null) break;
      }
      parsed.add(new Parsed(entry, batch == null ? List.of() : batch.groups(), dictionary));
    }
    // A replaced lane retires its runs before the log takes a second entry of another history.
    return runs.isRetired() ? List.of() : parsed;
  }

  private byte @Nullable [] dictionaryAt(Runs runs, long position, EntrySource source) {
    var carrier = new Carrier(runs.identity(), position);
    synchronized (dictionaries) {
      if (dictionaries.get(carrier) instanceof byte[] known) return known;
    }
    var entries = source.read(position, 0);
    if (entries.isEmpty() || runs.isRetired()) return null;
    try (var unpacker = new Unpacker()) {
      byte[] bytes = unpacker.dictionaryIn(entries.getFirst()).bytes();
      synchronized (dictionaries) {
        dictionaries.put(carrier, bytes);
        if (dictionaries.size() > MAX_DICTIONARIES) dictionaries.pollFirstEntry();
      }
      return bytes;
    }
  }
}
