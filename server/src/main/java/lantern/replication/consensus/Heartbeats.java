package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.OptionalLong;

/**
 * Keeps proving that a leader still leads, which is what bounds every reader's lag. An entry that
 * commits proves it as of the time that it was written. So does a <b>round</b> of empty appends, as
 * of the time that it began, once a majority has answered in the leader's term. That is Raft's read
 * index: it needs no disk, and trusts no clock.
 */
final class Heartbeats {
  private static final long BEAT_NANOS = MILLISECONDS.toNanos(100);

  /** Only entries move the lane's clock, expire events, and find out that a disk hangs. */
  private static final long NO_OP_NANOS = 5 * BEAT_NANOS;

  enum Due {
    NOTHING,
    ROUND,
    NO_OP
  }

  private OptionalLong asOfNanos = OptionalLong.empty();
  private long committedAtNanos;
  private long provedAtNanos;
  private boolean wasCommitQuick;
  private long round;
  private OptionalLong roundBeganAtNanos = OptionalLong.empty();

  Heartbeats(long nowNanos) {
    this.committedAtNanos = nowNanos;
    this.provedAtNanos = nowNanos;
  }

  /** No other leader had committed anything by then. Empty until this one has. */
  OptionalLong asOfNanos() {
    return asOfNanos;
  }

  long committedAtNanos() {
    return committedAtNanos;
  }

  /** The latest that has begun, from 1 in each term. */
  long round() {
    return round;
  }

  boolean isRoundOpen() {
    return roundBeganAtNanos.isPresent();
  }

  /**
   * Ask when all that was written has committed. Slow commits get no rounds between them, since
   * replicas judge by {@link #asOfNanos} how patient an election must be.
   *
   * @param batchWaits a batch is about to be written, and will serve as well
   */
  Due due(boolean batchWaits, long nowNanos) {
    long waitNanos = batchWaits ? 3 * BEAT_NANOS : BEAT_NANOS / 2;
    if (nowNanos < roundUp(provedAtNanos + waitNanos, BEAT_NANOS)) return Due.NOTHING;
    if (!wasCommitQuick || nowNanos >= roundUp(committedAtNanos, NO_OP_NANOS)) return Due.NO_OP;
    return isRoundOpen() ? Due.NOTHING : Due.ROUND;
  }

  void beginRound(long nowNanos) {
    round++;
    roundBeganAtNanos = OptionalLong.of(nowNanos);
  }

  /** A majority has answered it. */
  void endRound(long nowNanos) {
    prove(roundBeganAtNanos.orElseThrow(), nowNanos);
  }

  void noteCommit(long writtenAtNanos, long nowNanos) {
    committedAtNanos = nowNanos;
    wasCommitQuick = nowNanos - writtenAtNanos < BEAT_NANOS / 2;
    prove(writtenAtNanos, nowNanos);
  }

  private void prove(long sinceNanos, long nowNanos) {
    asOfNanos = OptionalLong.of(sinceNanos);
    provedAtNanos = nowNanos;
    roundBeganAtNanos = OptionalLong.empty();
  }

  /** To a common beat, so that one replica's lanes share packets and fsyncs. */
  private static long roundUp(long nanos, long beatNanos) {
    return Math.ceilDiv(nanos, beatNanos) * beatNanos;
  }
}
