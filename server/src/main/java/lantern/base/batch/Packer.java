package lantern.base.batch;

import static lantern.base.cluster.Invariants.check;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import lantern.base.log.Entry;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Keep;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import org.jspecify.annotations.Nullable;

/** Writes one lane's batch bodies, for its leader. */
public final class Packer implements AutoCloseable {
  /**
   * A dictionary is carried again after so much. A disk with no room can trim nothing past the
   * newest, since the entries that it has yet to take may name that.
   */
  public static final int DICTIONARY_REACH_BYTES = 4 << 20;

  private static final int LEVEL = 1;

  /**
   * Each lane's table of its dictionary must stay small, or every lookup misses the CPU's cache.
   */
  private static final int HASH_LOG = 13;

  /** With its headers, a frame would be no shorter than data that is shorter than this. */
  private static final int MIN_COMPRESSED_BYTES = 10;

  private static final int MAX_FRAMING_BYTES = 64;
  private static final byte[] NONE = {};

  /**
   * Ends another dictionary's reach, also after that has lapsed, since replicas hold it for longer.
   * To carry that one again would keep its text for too long.
   */
  private static final byte[] BLANK = new byte[16];

  private final Trainer trainer;
  private final Borrower borrower = new Borrower();
  private final int reachBytes;
  private final ZstdCompressCtx context =
      new ZstdCompressCtx()
          .setLevel(LEVEL)
          .setHashLog(HASH_LOG)
          .setMagicless(true)
          .setContentSize(false)
          .setDictID(false);
  private byte[] loaded = NONE;
  private byte[] scratch = NONE;
  private long namedPosition;
  private long bytesSinceNamed;

  /** Dictionaries are trained on {@code background}; that takes some tenths of a second. */
  public Packer(Executor background) {
    this(background, DICTIONARY_REACH_BYTES);
  }

  public Packer(Executor background, int reachBytes) {
    this.trainer = new Trainer(background);
    this.reachBytes = reachBytes;
  }

  /**
   * Offers the dictionary of the home's first lane. Call it before each batch.
   *
   * @param theirLast the last entry that that lane has applied
   * @param applied the same for this lane
   */
  public void offer(@Nullable Dictionary theirs, Entry theirLast, Entry applied) {
    borrower.offer(theirs, theirLast, applied.clockMillis());
  }

  /**
   * The batch has the events in the order given.
   *
   * @param committed the newest dictionary among the lane's applied entries
   * @param applied the last of those entries
   */
  public byte[] pack(List<Numbered> events, @Nullable Dictionary committed, Entry applied) {
    return pack(events, committed, applied, TopicEvent.NO_TIME);
  }

  /** The same, with the time that readers are shown. Release 0.5.0 cannot read such a batch. */
  public byte[] pack(
      List<Numbered> events, @Nullable Dictionary committed, Entry applied, long timeMillis) {
    long clockMillis = applied.clockMillis();
    if (committed != null && committed.position() != namedPosition) {
      namedPosition = committed.position();
      bytesSinceNamed = 0;
    }
    var alive = committed != null && committed.isAliveAfter(applied) ? committed : null;
    boolean isSpent = committed != null && bytesSinceNamed >= reachBytes;
    var next = trainer.dictionaryAt(clockMillis);
    if (alive == null || isSpent) {
      next = next.map(own -> borrower.choose(own, clockMillis, this::packedBytes));
    }
    byte[] trained = next.orElse(isSpent ? BLANK : NONE);
    int maxBytes = 2 * MAX_FRAMING_BYTES + trained.length;
    boolean keepsAny = false;
    boolean labelsAny = false;
    for (var event : events) {
      trainer.see(event.data(), clockMillis);
      borrower.see(event.data());
      maxBytes += MAX_FRAMING_BYTES + event.data().length;
      keepsAny |= event.keepSeconds() > 0;
      labelsAny |= event.isLabelled();
      if (event.isLabelled()) maxBytes += Label.maxBytes(event.topic());
    }
    byte unkeeping = timeMillis == TopicEvent.NO_TIME ? Batch.PLAIN_VERSION : Batch.TIMED_VERSION;
    byte unlabelled = keepsAny ? Batch.KEEPING_VERSION : unkeeping;
    byte version = labelsAny ? Batch.VERSION : unlabelled;
    var out = ByteBuffer.allocate(maxBytes).put(version);
    if (version > Batch.PLAIN_VERSION) BatchTime.put(out, timeMillis);
    if (alive != null && !isSpent) {
      Batch.putNumber(out, alive.position() + 1);
      load(alive.bytes());
    } else if (trained.length > 0) {
      Batch.putNumber(out, Batch.CARRIES_DICTIONARY);
      load(NONE);
      putBlob(out, trained, null, true);
      load(trained);
    } else {
      Batch.putNumber(out, Batch.NO_DICTIONARY);
      load(NONE);
    }
    for (int start = 0, end = 1; start < events.size(); end++) {
      if (end < events.size() && continues(events.get(end - 1), events.get(end))) continue;
      putSeries(out, events.subList(start, end), Batch.hasKeepField(version), timeMillis);
      start = end;
    }
    if (keepsAny) putKeptMark(out, applied.position() + 1);
    bytesSinceNamed += out.position();
    return Arrays.copyOf(out.array(), out.position());
  }

  @Override
  public void close() {
    context.close();
  }

  private long packedBytes(byte[] dictionary, Collection<byte[]> samples) {
    load(dictionary);
    return samples.stream().mapToLong(data -> Math.min(data.length, compress(data))).sum();
  }

  private void load(byte[] dictionary) {
    if (!Arrays.equals(dictionary, loaded)) context.loadDict(dictionary);
    loaded = dictionary;
  }

  private static boolean continues(Numbered event, Numbered next) {
    return event.topic().equals(next.topic()) && !standsAlone(event) && !standsAlone(next);
  }

  private static boolean standsAlone(Numbered event) {
    return event.isReset() || event.isLabelled();
  }

  /** A series of one reset, which is not itself kept. */
  private static void putKeptMark(ByteBuffer out, long seq) {
    out.putLong(TopicDigest.KEPT_MARK.high()).putLong(TopicDigest.KEPT_MARK.low());
    Batch.putNumber(out, seq);
    Batch.putNumber(out, 1);
    Batch.putNumber(out, 0);
    out.put(Batch.plainBlob(NONE));
  }

  private void putSeries(
      ByteBuffer out, List<Numbered> events, boolean hasKeepField, long timeMillis) {
    Topic topic = events.getFirst().topic();
    long seq = events.getFirst().seq();
    out.putLong(topic.digestHigh()).putLong(topic.digestLow());
    Batch.putNumber(out, seq);
    Batch.putNumber(out, events.size());
    if (hasKeepField) Batch.putNumber(out, keepOf(events.getLast()));
    if (events.getFirst().isLabelled()) Label.put(out, events.getFirst(), timeMillis);
    for (var event : events) {
      check(event.seq() == seq++, "a batch numbers a topic's events consecutively");
      putBlob(out, event.data(), event.key(), event.keepSeconds() == 0);
    }
  }

  private static long keepOf(Numbered event) {
    if (event.keepSeconds() == 0) return 0;
    return event.keepSeconds() + Batch.KEEP_TAG_UNIT * Keep.tagOf(event.topic().project());
  }

  private void putBlob(ByteBuffer out, byte[] data, @Nullable KeyDigest key, boolean mayCompress) {
    check(data.length <= Batch.MAX_DATA_BYTES, "oversized data is refused before it is numbered");
    int length = mayCompress && data.length >= MIN_COMPRESSED_BYTES ? compress(data) : data.length;
    boolean isCompressed = length < data.length;
    if (!isCompressed) length = data.length;
    int flags = (isCompressed ? Batch.IS_COMPRESSED : 0) | (key == null ? 0 : Batch.HAS_KEY);
    Batch.putNumber(out, (long) length << Batch.FLAG_BITS | flags);
    if (key != null) out.putLong(key.high()).putInt(key.low());
    out.put(isCompressed ? scratch : data, 0, length);
  }

  private int compress(byte[] data) {
    if (scratch.length < 2 * data.length + MAX_FRAMING_BYTES) {
      scratch = new byte[(int) Zstd.compressBound(2L * data.length + MAX_FRAMING_BYTES)];
    }
    return context.compressByteArray(scratch, 0, scratch.length, data, 0, data.length);
  }
}
