package lantern.base.peer;

import java.nio.ByteBuffer;
import lantern.base.cluster.ReplicaId;

/**
 * A pipe that also bounds the peer's monotonic clock, so that deadlines and ages can cross it
 * without wall clocks. Each frame carries the time it was sent, and the sender's own bound.
 */
public final class Link {
  public static final int MAX_FRAME_BYTES = 16 << 20;

  private static final int HEAD_BYTES = 16;
  private static final byte[] NOTHING = {};

  private final byte[] tag;
  private Pipe pipe;
  private PeerClock clock;

  /** The link that this one's messages are said to have come by. */
  private Link front = this;

  public Link(Pipe pipe) {
    this(pipe, new PeerClock(), NOTHING);
  }

  private Link(Pipe pipe, PeerClock clock, byte[] tag) {
    this.pipe = pipe;
    this.clock = clock;
    this.tag = tag;
  }

  /** The same connection, for one of several users: each message is led by this number. */
  Link tagged(int number) {
    return new Link(pipe, clock, new WireWriter().number(number).toBytes());
  }

  /** This link, which was handed out before it had a connection, takes the other's for good. */
  public void standFor(Link connected) {
    pipe = connected.pipe;
    clock = connected.clock;
    connected.front = this;
  }

  public ReplicaId peer() {
    return pipe.peer();
  }

  public Pipe pipe() {
    return pipe;
  }

  /** Both ends have heard each other. Messages may be sent, and clocks compared, only then. */
  public boolean isUp() {
    return clock.isKnown() && !pipe.isClosed();
  }

  public boolean isClosed() {
    return pipe.isClosed();
  }

  public void close() {
    pipe.close();
  }

  /** Sends a message that is not empty. The same array may be sent on many links. */
  public void send(byte[] message, long nowNanos) {
    var head = ByteBuffer.allocate(HEAD_BYTES + (message.length == 0 ? 0 : tag.length));
    head.putLong(nowNanos).putLong(clock.tell(nowNanos));
    if (message.length > 0) head.put(tag);
    pipe.send(head.array(), message);
  }

  /** Sends an empty frame. The dialling edge does so once, to start the link. */
  public void ping(long nowNanos) {
    send(NOTHING, nowNanos);
  }

  /** Pings if nothing was sent for this long. */
  public void keepAlive(long intervalNanos, long nowNanos) {
    if (isUp() && idleNanos(nowNanos) >= intervalNanos) ping(nowNanos);
  }

  /** How long nothing has been sent. */
  public long idleNanos(long nowNanos) {
    return nowNanos - clock.toldAtNanos();
  }

  public long queuedBytes() {
    return pipe.queuedBytes();
  }

  /** See {@link Pipe#heardAtNanos}. */
  public long heardAtNanos() {
    return pipe.heardAtNanos();
  }

  /** How long no bytes have arrived. */
  public long silenceNanos(long nowNanos) {
    return nowNanos - pipe.heardAtNanos();
  }

  /** How long the bytes that came last had been queued, even if their frame is not whole yet. */
  public long behindNanos() {
    return Math.max(0, pipe.heardAtNanos() - clock.receivedAtNanos()) + queueDelayNanos();
  }

  /** The round trip when nothing queues. */
  public long roundTripNanos() {
    return clock.roundTripNanos();
  }

  /** How much longer the latest frame took than the quickest. */
  public long queueDelayNanos() {
    return clock.queueDelayNanos();
  }

  /** A time on the peer's clock that comes no later than this local time. For deadlines. */
  public long toPeerNanos(long localNanos) {
    return clock.toPeerNanos(localNanos);
  }

  /** A local time that comes no later than this time on the peer's clock. For ages. */
  public long toLocalNanos(long peerNanos) {
    return clock.toLocalNanos(peerNanos);
  }

  /** Whether a frame only shows that the peer lives, so that no turn need follow it. */
  public boolean isOnlySignOfLife(ByteBuffer frame) {
    return frame.remaining() == HEAD_BYTES && isUp();
  }

  public void deliver(byte[] frame, Endpoint endpoint, long nowNanos) {
    deliver(ByteBuffer.wrap(frame), endpoint, nowNanos);
  }

  /** The edge hands over each frame that arrives. No endpoint may keep its reader. */
  public void deliver(ByteBuffer frame, Endpoint endpoint, long nowNanos) {
    try {
      var in = new WireReader(frame);
      boolean wasUp = isUp();
      clock.learn(in.int64(), in.int64(), nowNanos);
      if (isUp() && clock.hasJumped()) close();
      if (!wasUp) ping(nowNanos);
      if (isUp() && in.hasMore())
        in.readOrSkip(message -> endpoint.receive(front, message, nowNanos));
    } catch (WireReader.Malformed e) {
      close();
    }
  }
}
