package lantern.storage.index;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import lantern.base.batch.Batch;
import lantern.base.topic.KeyDigest;

/** A home lane's recent idempotency keys. They age by the lane's clock. */
final class IdempotencyKeys implements AutoCloseable {
  private static final Duration PROMISED = Duration.ofMinutes(5);

  /** A batch is stamped before it commits, and its publisher counts from the answer. */
  private static final Duration SLACK = Duration.ofSeconds(5);

  private static final long SWEEP_SHARD_MILLIS = 200;
  private static final long DIGEST_BITS = 0xFFFF_FFFF_0000_0000L;

  /** The note beside each digest is the second in which it was stored. */
  private final DigestTable table = new DigestTable(DIGEST_BITS, this::isLive);

  private final Supplier<Duration> retention;
  private long lifeSeconds;
  private int nowSeconds;
  private long sweepAtMillis;
  private int nextShard;

  /**
   * @param retention is asked for each entry
   */
  IdempotencyKeys(Supplier<Duration> retention) {
    this.retention = retention;
    readRetention();
  }

  private void readRetention() {
    long millis = Math.min(PROMISED.toMillis(), retention.get().toMillis());
    lifeSeconds = Math.ceilDiv(millis, 1000) + SLACK.toSeconds();
  }

  /** No key older than this is remembered. */
  long lifeMillis() {
    return (lifeSeconds + 1) * 1000;
  }

  void advanceTo(long clockMillis) {
    readRetention();
    nowSeconds = (int) (clockMillis / 1000);
    if (table.size() == 0) sweepAtMillis = clockMillis + lifeMillis();
    if (clockMillis < sweepAtMillis) return;
    table.sweep(nextShard);
    nextShard = (nextShard + 1) % DigestTable.SHARDS;
    sweepAtMillis = clockMillis + SWEEP_SHARD_MILLIS;
  }

  /** Makes room for about this many keys at once. */
  void expect(long keys) {
    table.expect(keys);
  }

  /** Takes back {@link #expect}: the sweep soon frees the room that was not needed. */
  void settle() {
    table.expect(0);
    sweepAtMillis = 0;
  }

  void rememberAll(List<Batch.Key> keys) {
    table.touch(keys, key -> key.digest().high());
    // Taking its lock for each key would keep their cache misses from overlapping.
    synchronized (table) {
      for (var key : keys) table.raise(key.digest().high(), lowWord(key.digest()), key.seq());
    }
  }

  void touch(List<KeyDigest> keys) {
    table.touch(keys, KeyDigest::high);
  }

  OptionalLong seqOf(KeyDigest key) {
    long seq = table.get(key.high(), lowWord(key));
    return seq == 0 ? OptionalLong.empty() : OptionalLong.of(seq);
  }

  long size() {
    return table.size();
  }

  long sizeBytes() {
    return table.sizeBytes();
  }

  @Override
  public void close() {
    table.close();
  }

  private long lowWord(KeyDigest key) {
    return (long) key.low() << Integer.SIZE | Integer.toUnsignedLong(nowSeconds);
  }

  private boolean isLive(long lowWord) {
    return nowSeconds - (int) lowWord <= lifeSeconds;
  }
}
