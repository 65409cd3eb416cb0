package lantern.base.log;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import lantern.base.cluster.Region;
import lantern.base.meter.Usage;
import lantern.base.topic.Epoch;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/**
 * What one lane's committed entries add up to: each topic's last number and, in the home, the
 * recent keys. The core thread calls it, and never waits for a disk or for bulk work: that is done
 * by workers, which wake the core afterwards.
 */
public interface LaneIndex {
  /** A leader has at most so many batches in its log, or being prepared, that are not applied. */
  int MAX_UNAPPLIED_BATCHES = 4;

  /** The last position that subscribers can see; never past the log's committed position. */
  long appliedThrough();

  /** Starts applying the committed entries that come next. It may stop short of the last. */
  void apply(List<Entry> entries);

  /** While true, {@link #apply} takes no more. */
  boolean isApplying();

  /**
   * Counts all before a position as expired, and passes over it if a checkpoint allows. Call it
   * only while nothing is being applied.
   *
   * @return false while the log must not yet be trimmed there, since a checkpoint is on its way
   */
  boolean skipLostStart(long first);

  /** Whether the topics' numbers would still be known with no entry before this position. */
  boolean canDoWithoutAllBefore(long position);

  /**
   * False while the heads are ahead of the applied entries, or lack those that were trimmed, and
   * while it {@link #lacksItsStart}.
   */
  default boolean isWhole() {
    return appliedThrough() >= wholeAtPosition() && !lacksItsStart();
  }

  /**
   * The log that was found on opening has lost unexpired events, which another replica may have.
   * Entries are applied, but nothing is served.
   */
  boolean lacksItsStart();

  /** Serves the rest, with those events as expired. Call it only while nothing is being applied. */
  void giveUpItsStart();

  /** Some events count as expired only because they are lost. */
  boolean hasGivenUpItsStart();

  /** Whether an operator had agreed, on opening, to lose the lane if it cannot be used. */
  boolean mayStartOver();

  /**
   * The heads may reflect entries through here, so the lane is known to have committed that far.
   */
  long wholeAtPosition();

  /** The newest entry that the heads reflected when they were loaded, or position 0. */
  LogId loadedMark();

  /** A restart needs no entry through this position to rebuild the heads. */
  long durableThrough();

  /** How far the applied entries have expired, by their own word or by {@link #hearExpiry}. */
  long expiredThrough();

  /** Takes word of expiry from a replica that has later entries. It counts once it is stored. */
  void hearExpiry(Epoch epoch, long throughPosition);

  /** Soon stores that an absent region was back and had this much, for the next process. */
  void storeReturn(Region region, Epoch epoch, long throughPosition);

  /** What an earlier process so stored of the applied entries, or 0. */
  long storedReturn(Region region);

  /** Whether a replay has lately read expired events here. */
  boolean isReplayingExpired();

  /** Keeps expired entries for a while, since such a replay may move here from a neighbour. */
  void expectReplay();

  /**
   * Has a worker number and encode a batch. Call it with nothing else being prepared.
   *
   * @param after the entries from {@link #appliedThrough} to the batch's place, all of the applied
   *     ones' epoch. The work sees the lane as they will leave it, though they may not have
   *     committed
   */
  <T> Prepared<T> prepare(List<Entry> after, Supplier<T> work);

  /** The same, for a log that has all been applied. */
  default <T> Prepared<T> prepare(Supplier<T> work) {
    return prepare(List.of(), work);
  }

  /** The work that a worker has yet to finish preparing, if any. */
  Optional<Prepared<?>> preparing();

  /** How many workers prepare the batches of all the lanes. */
  int workers();

  /** Work that was done from the heads and keys as they stood. */
  interface Prepared<T> {
    boolean isDone();

    /** Once it is done. Empty if a batch that it did not see, or a new epoch, has been applied. */
    Optional<T> result();
  }

  /**
   * A topic's last number, or 0. For work being prepared, since it may wait for the disk.
   *
   * @throws java.io.UncheckedIOException if the disk cannot say
   */
  long lastSeq(Topic topic);

  /** The number stored under this key, if it is still remembered. Only in the lane's home. */
  OptionalLong seqOfKey(KeyDigest key);

  /** Says what is about to be looked up, so that the CPU's cache misses overlap. */
  void prefetch(List<Topic> topics, List<KeyDigest> keys);

  /** The keys that the replica remembers, in all lanes. */
  Usage keys();

  /** The heads that the replica has in memory, in all lanes. */
  Usage topics();

  /** What the lane's kept values count as, at most. For work being prepared. */
  long keptBytes();

  long keptBytesOf(String project);

  /** What that topic's kept value counts as, or 0. For work being prepared. */
  int keptBytes(Topic topic);

  /**
   * An event that has been given its number. With no data it is a reset, which may skip some.
   *
   * @param places its numbers in the feeds that show it
   */
  record Numbered(
      Topic topic,
      long seq,
      @Nullable KeyDigest key,
      byte[] data,
      int keepSeconds,
      List<Place> places) {
    public record Place(Topic part, long seq) {}

    public Numbered(Topic topic, long seq, @Nullable KeyDigest key, byte[] data, int keepSeconds) {
      this(topic, seq, key, data, keepSeconds, List.of());
    }

    public Numbered(Topic topic, long seq, @Nullable KeyDigest key, byte[] data) {
      this(topic, seq, key, data, 0);
    }

    public Numbered in(List<Place> parts) {
      return new Numbered(topic, seq, key, data, keepSeconds, parts);
    }

    public boolean isLabelled() {
      return !places.isEmpty();
    }

    public boolean isReset() {
      return data.length == 0;
    }
  }

  /** A batch's body, for work being prepared. It is smallest with each topic's events together. */
  byte[] encode(List<Numbered> events);

  /** The time in the log's newest settings. No key is forgotten sooner than that allows. */
  default void noteLoggedRetention(Duration retention) {}

  /** Batches carry this clock's time from now on, except while it gives 0. Any thread reads it. */
  void timeBatchesBy(LongSupplier wallMillis);

  /**
   * Starts copying the heads for a replica that needs entries which were trimmed. Entries may be
   * applied meanwhile: every topic is copied as of some moment between the start and the end.
   */
  Export export();

  /** A copy of the heads, in pieces. */
  interface Export {
    /** False while the next piece is being read, so that {@link #next} would wait for it. */
    boolean isReady();

    /** The next piece, of at most 256 KiB, or empty at the end. */
    Optional<byte[]> next();
  }

  /** Starts taking another replica's export. An import that is never finished has no effect. */
  Import startImport();

  /** The receiving end of an export. */
  interface Import {
    /** False while earlier pieces wait for the disk, so that the sender should pause. */
    boolean hasRoom();

    /** False if the piece is malformed, or came long after there was room. */
    boolean add(byte[] piece);

    /**
     * Keeps the pieces for {@link #finish}. False if they have waited so long that they are gone.
     */
    boolean renew();

    /**
     * Replaces all that the index held. The next entry applied is {@code firstPosition}, and the
     * index is whole again at {@code wholeAtPosition}, the exporter's position at its end.
     */
    void finish(long firstPosition, long wholeAtPosition);
  }

  /**
   * Forgets everything if a worker has found the index damaged, or of another history. Its applied
   * position goes back only here, in {@link #clear} and in {@link Import#finish}.
   */
  void startOverIfUnfit();

  /**
   * It met an entry that does not follow the last, or whose numbers do not, and neither applies nor
   * answers until it is cleared. {@link #startOverIfUnfit} brings this up to date.
   */
  boolean hasStopped();

  /** Reading some heads has been failing for seconds, though nothing shows them to be damaged. */
  boolean isUnreadable();

  /** Forgets everything. The next entry applied is position 1. */
  void clear();
}
