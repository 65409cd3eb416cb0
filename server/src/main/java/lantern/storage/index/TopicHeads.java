package lantern.storage.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.LongBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import lantern.base.batch.TopicDigest;
import lantern.storage.disk.ReadFailure;

/**
 * The last number of each of a lane's topics: a log-structured merge tree, with the recent in a
 * table and the rest in files. Numbers only rise, so the newest place that has a topic has its last
 * number, and raising one needs no read. Safe on any thread.
 */
final class TopicHeads implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(TopicHeads.class.getName());
  private static final int MAX_FETCHED = 4096;

  /** An error lasts once it has come back in so many background rounds, of half a second each. */
  private static final int LASTING_ROUNDS = 10;

  /**
   * @param files oldest first
   * @param fetched what these files said of the topics last asked for. Guarded by itself.
   */
  private record OnDisk(List<HeadsFile> files, SequencedMap<TopicDigest, Long> fetched) {
    OnDisk(List<HeadsFile> files) {
      this(List.copyOf(files), new LinkedHashMap<>());
    }
  }

  /** A topic leaves it only after its file is listed, so readers look here first. */
  final DigestTable recent = DigestTable.permanent();

  /** They are here so that they go wherever the heads go. */
  final KeptValues kept = new KeptValues();

  private volatile OnDisk onDisk = new OnDisk(List.of());
  private volatile boolean isDamaged;
  private volatile boolean isClosed;
  private volatile int failedRounds;

  /** The topic's number, or 0. Empty if that would take a read. */
  OptionalLong peek(TopicDigest topic) {
    long seq = recent.get(topic.high(), topic.low());
    if (seq > 0) return OptionalLong.of(seq);
    var seen = onDisk;
    for (var file : seen.files) {
      if (!file.mayHold(topic)) continue;
      synchronized (seen.fetched) {
        return seen.fetched.get(topic) instanceof Long known
            ? OptionalLong.of(known)
            : OptionalLong.empty();
      }
    }
    return OptionalLong.of(0);
  }

  /** The topic's number, or 0. It may wait for the disk. */
  long get(TopicDigest topic) {
    long seq = recent.get(topic.high(), topic.low());
    if (seq > 0) return seq;
    var seen = onDisk;
    return find(topic, seen).orElseGet(() -> get(topic));
  }

  /** Lets {@link #peek} answer for a while. It may wait for the disk. */
  void fetch(TopicDigest topic) {
    if (peek(topic).isPresent()) return;
    var seen = onDisk;
    var found = find(topic, seen);
    synchronized (seen.fetched) {
      found.ifPresent(seq -> seen.fetched.put(topic, seq));
      if (seen.fetched.size() > MAX_FETCHED) seen.fetched.pollFirstEntry();
    }
  }

  /** A slice's heads, as {@link DigestTable#copy} gives them. A topic's numbers come in order. */
  long[] copy(Slice slice) {
    long[] shard = recent.copy(slice.shard());
    var seen = onDisk;
    if (seen.files.isEmpty() && slice.count() == DigestTable.SHARDS) return shard;
    var words = new LongArrayList();
    try {
      for (var file : seen.files) file.copy(slice, words);
    } catch (IOException e) {
      if (seen.files.equals(files())) throw failure(e);
      return copy(slice);
    }
    slice.select(LongBuffer.wrap(shard), words);
    return words.toLongArray();
  }

  /** Oldest first. */
  List<HeadsFile> files() {
    return onDisk.files;
  }

  List<HeadsFile.Id> fileIds() {
    return files().stream().map(HeadsFile::id).toList();
  }

  synchronized void setFiles(List<HeadsFile> files) {
    if (isClosed) files.forEach(HeadsFile::dropFilters);
    else onDisk = new OnDisk(files);
  }

  /** Counts a topic once for each place that has it. */
  long size() {
    long topics = recent.size();
    for (var file : files()) topics += file.id().topics();
    return topics;
  }

  /** Notes that a file could not be read. */
  UncheckedIOException failure(IOException cause) {
    if (ReadFailure.of(cause) == ReadFailure.DAMAGE) isDamaged = true;
    return new UncheckedIOException(cause);
  }

  /** Finds out whether an error has passed. Call it in each round of the background thread. */
  void retryFailedReads() {
    for (var file : files()) {
      try {
        file.retry();
      } catch (IOException e) {
        int rounds = failedRounds + 1;
        failedRounds = rounds;
        if (rounds == LASTING_ROUNDS) {
          LOG.log(System.Logger.Level.WARNING, "Cannot read {0}; will keep trying: {1}", file, e);
        }
        return;
      }
    }
    failedRounds = 0;
  }

  /** A read has been failing for seconds. The numbers may still be sound. */
  boolean isUnreadable() {
    return failedRounds >= LASTING_ROUNDS;
  }

  /** Some numbers are lost, and only the log or another replica can give them back. */
  boolean isDamaged() {
    return isDamaged;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Frees the memory, and leaves the files. */
  @Override
  public synchronized void close() {
    files().forEach(HeadsFile::dropFilters);
    setFiles(List.of());
    isClosed = true;
    recent.close();
    kept.close();
  }

  /** Empty if the files were merged away meanwhile. */
  private OptionalLong find(TopicDigest topic, OnDisk seen) {
    long seq = 0;
    try {
      for (int i = seen.files.size() - 1; i >= 0 && seq == 0; i--)
        seq = seen.files.get(i).get(topic);
    } catch (IOException e) {
      if (seen.files.equals(files())) throw failure(e);
      return OptionalLong.empty();
    }
    return OptionalLong.of(seq);
  }
}
