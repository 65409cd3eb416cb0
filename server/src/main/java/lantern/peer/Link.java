package lantern.peer;

import java.nio.ByteBuffer;
import lantern.cluster.ReplicaId;

/**
 * A pipe that also bounds the peer's monotonic clock, so that deadlines and ages can cross it
 * without wall clocks. Each frame carries the time it was sent, and the sender's own bound.
 */
public final class Link {
  public static final int MAX_FRAME_BYTES = 16 << 20;

  private static final int HEAD_BYTES = 16;
  private static final long UNKNOWN = Long.MIN_VALUE;
  private static final byte[] NOTHING = {};

  /** Two clocks are taken to drift apart by at most one part in this many. */
  private static final long DRIFT = 2_000;

  /** Bounds that cross by more than this mean that a clock has jumped, or stood still. */
  private static final long CROSSED_NANOS = 10_000_000;

  private final Pipe pipe;

  // The peer's clock minus ours lies between these two.
  private long aheadAtLeastNanos = UNKNOWN;
  private long aheadAtMostNanos = UNKNOWN;

  private long receivedAtNanos;
  private long sentAtNanos;
  private long peerSentAtNanos;

  public Link(Pipe pipe) {
    this.pipe = pipe;
  }

  public ReplicaId peer() {
    return pipe.peer();
  }

  /** Both ends have heard each other. Messages may be sent, and clocks compared, only then. */
  public boolean isUp() {
    return aheadAtMostNanos != UNKNOWN && !pipe.isClosed();
  }

  public boolean isClosed() {
    return pipe.isClosed();
  }

  public void close() {
    pipe.close();
  }

  /** Sends a message that is not empty. The same array may be sent on many links. */
  public void send(byte[] message, long nowNanos) {
    long bound = aheadAtLeastNanos == UNKNOWN ? UNKNOWN : aheadAtLeastNanos - driftNanos(nowNanos);
    sentAtNanos = nowNanos;
    pipe.send(ByteBuffer.allocate(HEAD_BYTES).putLong(nowNanos).putLong(bound).array(), message);
  }

  /** Sends an empty frame. The dialling edge does so once, to start the link. */
  public void ping(long nowNanos) {
    send(NOTHING, nowNanos);
  }

  /** Pings if nothing was sent for this long. */
  public void keepAlive(long intervalNanos, long nowNanos) {
    if (isUp() && nowNanos - sentAtNanos >= intervalNanos) ping(nowNanos);
  }

  public long queuedBytes() {
    return pipe.queuedBytes();
  }

  public void limitUnsent(int bytes) {
    pipe.limitUnsent(bytes);
  }

  public void hurry(boolean hurried) {
    pipe.hurry(hurried);
  }

  /** How long no bytes have arrived. */
  public long silenceNanos(long nowNanos) {
    return nowNanos - pipe.heardAtNanos();
  }

  /** The round trip when nothing queues. */
  public long roundTripNanos() {
    return Math.max(0, aheadAtMostNanos - aheadAtLeastNanos);
  }

  /** How much longer the latest frame took than the quickest. */
  public long queueDelayNanos() {
    return aheadAtLeastNanos - (peerSentAtNanos - receivedAtNanos);
  }

  /** A time on the peer's clock that comes no later than this local time. For deadlines. */
  public long toPeerNanos(long localNanos) {
    return localNanos + aheadAtLeastNanos - driftNanos(localNanos);
  }

  /** A local time that comes no later than this time on the peer's clock. For ages. */
  public long toLocalNanos(long peerNanos) {
    return peerNanos - aheadAtMostNanos - Math.abs(peerSentAtNanos - peerNanos) / DRIFT;
  }

  /** The edge hands over each frame that arrives. */
  public void deliver(byte[] frame, Endpoint endpoint, long nowNanos) {
    try {
      var in = new WireReader(frame);
      boolean wasUp = isUp();
      learnClock(in.int64(), in.int64(), nowNanos);
      if (isUp() && aheadAtLeastNanos - aheadAtMostNanos > CROSSED_NANOS) close();
      if (!wasUp) ping(nowNanos);
      if (isUp() && in.hasMore()) endpoint.receive(this, in, nowNanos);
    } catch (WireReader.Malformed e) {
      close();
    }
  }

  private void learnClock(long sentAtNanos, long peersBoundNanos, long nowNanos) {
    long seen = sentAtNanos - nowNanos;
    aheadAtLeastNanos =
        aheadAtLeastNanos == UNKNOWN
            ? seen
            : Math.max(seen, aheadAtLeastNanos - driftNanos(nowNanos));
    if (peersBoundNanos != UNKNOWN) aheadAtMostNanos = -peersBoundNanos;
    peerSentAtNanos = sentAtNanos;
    receivedAtNanos = nowNanos;
  }

  private long driftNanos(long nowNanos) {
    return Math.abs(nowNanos - receivedAtNanos) / DRIFT;
  }
}
