package lantern.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import lantern.cluster.ReplicaId;
import lantern.peer.Link;
import lantern.peer.Pipe;
import lantern.peer.WireReader;
import lantern.publish.Packet.Ack;
import lantern.publish.Packet.Segment;
import org.jspecify.annotations.Nullable;

/**
 * One end of a pipe to a replica of another region, which outlives any route. Its frames are cut
 * into numbered segments. Each may go, and go again, by any route, and the other end takes each
 * number once: so a publish is never stored twice, however often it is sent.
 */
final class Tunnel implements Pipe {
  interface Carrier {
    void send(Tunnel tunnel, Route route, Packet.Body body, long nowNanos);
  }

  /** With its headers, a segment fills the smallest datagram. */
  private static final int SEGMENT_BYTES = 1220;

  private static final int WINDOW_SEGMENTS = 8192;

  /** Beyond the round trip: for parity to mend a loss, and for the acknowledgement's tick. */
  private static final long RESEND_NANOS = MILLISECONDS.toNanos(120);

  /** New frames are taken while those that wait would leave within this time. */
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(200);

  private static final class Unacknowledged {
    final Segment segment;
    final long firstSentAtNanos;
    Route route;
    long sentAtNanos;

    Unacknowledged(Segment segment, Route route, long nowNanos) {
      this.segment = segment;
      this.route = route;
      this.firstSentAtNanos = nowNanos;
      this.sentAtNanos = nowNanos;
    }
  }

  final long id;
  final Link link = new Link(this);

  /** The other end's id, or 0 until it has been heard. */
  long peerId;

  private final ReplicaId peer;
  private final Carrier carrier;
  private List<Route> routes;
  private long heardAtNanos;
  private boolean closed;

  private final ArrayDeque<ByteBuffer> unsent = new ArrayDeque<>();
  private final TreeMap<Long, Unacknowledged> unacknowledged = new TreeMap<>();
  private final ArrayDeque<Unacknowledged> lost = new ArrayDeque<>();
  private long unsentBytes;
  private long nextToSend;

  private final Map<Long, byte[]> early = new HashMap<>();
  private final BitSet earlyBits = new BitSet();
  private final ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
  private byte[] frame = {};
  private ByteBuffer filling = ByteBuffer.wrap(frame);
  private long nextToReceive;
  private boolean ackIsDue;

  Tunnel(long id, Route route, Carrier carrier, long nowNanos) {
    this.id = id;
    this.peer = route.hops().getLast();
    this.routes = List.of(route);
    this.carrier = carrier;
    this.heardAtNanos = nowNanos;
  }

  Route route() {
    return routes.getFirst();
  }

  /**
   * The other end is told of a change, so that it answers the same way.
   *
   * @param routes at least one, the best first
   */
  void use(List<Route> routes) {
    ackIsDue |= !route().isSameWay(routes.getFirst());
    this.routes = routes;
  }

  void beat() {
    ackIsDue = true;
  }

  /** Whether a new frame would be slow to arrive, and had better be refused while it still can. */
  boolean isBackedUp(long nowNanos) {
    long rate = 0;
    for (var route : routes) {
      var grant = route.link().outbound();
      rate += grant.limited() ? grant.rate() : 20 * grant.rate();
    }
    var oldest = unacknowledged.firstEntry();
    return unsentBytes > rate * (QUEUE_NANOS / 1e9)
        || (oldest != null
            && nowNanos - oldest.getValue().firstSentAtNanos > 3 * resendNanos(route()));
  }

  /** Acknowledges, and finds what to send again. Call it every few tens of milliseconds. */
  void tick(long nowNanos) {
    if (ackIsDue) {
      early.keySet().forEach(number -> earlyBits.set((int) (number - nextToReceive)));
      carrier.send(this, route(), new Ack(nextToReceive, earlyBits), nowNanos);
      earlyBits.clear();
      ackIsDue = false;
    }
    lost.clear();
    for (var one : unacknowledged.values()) {
      long waitedNanos = nowNanos - one.sentAtNanos;
      long patienceNanos = resendNanos(one.route);
      if (waitedNanos < patienceNanos / 2) continue;
      var current = routes.stream().filter(one.route::isSameWay).findAny();
      if (current.isEmpty() || waitedNanos >= resendNanos(current.get())) lost.add(one);
    }
  }

  /** Sends what the links have room for, and returns when to call again. */
  long pump(long nowNanos) {
    while (!lost.isEmpty() || (!unsent.isEmpty() && hasWindow())) {
      var again = lost.peek();
      var route = choose(again == null ? null : again.route, nowNanos);
      if (route == null) {
        return routes.stream()
            .mapToLong(each -> each.link().readyAtNanos())
            .filter(at -> at > nowNanos)
            .min()
            .orElse(nowNanos);
      }
      var one = again == null ? new Unacknowledged(cut(), route, nowNanos) : lost.remove();
      if (again == null) unacknowledged.put(one.segment.number(), one);
      one.route = route;
      one.sentAtNanos = nowNanos;
      carrier.send(this, route, one.segment, nowNanos);
    }
    return Long.MAX_VALUE;
  }

  /** What a full link has no room for spills onto the next route. What was lost tries another. */
  private @Nullable Route choose(@Nullable Route lostOn, long nowNanos) {
    for (var route : routes) {
      if (lostOn != null && routes.size() > 1 && route.isSameWay(lostOn)) continue;
      if (route.link().isReady(nowNanos)) return route;
      if (!route.link().outbound().limited()) return null;
    }
    return lostOn == null ? null : choose(null, nowNanos);
  }

  private boolean hasWindow() {
    return unacknowledged.isEmpty() || nextToSend - unacknowledged.firstKey() < WINDOW_SEGMENTS;
  }

  private Segment cut() {
    var bytes = ByteBuffer.allocate((int) Math.min(SEGMENT_BYTES, unsentBytes));
    unsentBytes -= bytes.capacity();
    while (bytes.hasRemaining()) {
      move(unsent.element(), bytes);
      if (!unsent.element().hasRemaining()) unsent.remove();
    }
    return new Segment(nextToSend++, bytes.array());
  }

  private static long resendNanos(Route route) {
    return route.roundTripNanos() + RESEND_NANOS;
  }

  void receive(Packet.Body body, Consumer<byte[]> frames, long nowNanos) {
    heardAtNanos = nowNanos;
    switch (body) {
      case Packet.Close _ -> close();
      case Ack(long next, var beyond) -> {
        unacknowledged.headMap(next).clear();
        beyond.stream().forEach(bit -> unacknowledged.remove(next + bit));
        lost.removeIf(one -> !unacknowledged.containsKey(one.segment.number()));
      }
      case Segment(long number, var bytes) -> {
        ackIsDue = true;
        if (number < nextToReceive || number - nextToReceive >= WINDOW_SEGMENTS) return;
        if (bytes.length > SEGMENT_BYTES) throw new WireReader.Malformed("a segment is too long");
        early.put(number, bytes);
        while (early.remove(nextToReceive) instanceof byte[] next) {
          nextToReceive++;
          join(ByteBuffer.wrap(next), frames);
        }
      }
    }
  }

  private void join(ByteBuffer bytes, Consumer<byte[]> frames) {
    while (bytes.hasRemaining() && !closed) {
      if (!filling.hasRemaining()) {
        move(bytes, length);
        if (length.hasRemaining()) return;
        int frameBytes = length.clear().getInt(0);
        if (frameBytes < 0 || frameBytes > Link.MAX_FRAME_BYTES) {
          close();
          return;
        }
        frame = new byte[frameBytes];
        filling = ByteBuffer.wrap(frame);
      }
      move(bytes, filling);
      if (filling.hasRemaining()) return;
      frames.accept(frame);
      frame = new byte[0];
      filling = ByteBuffer.wrap(frame);
    }
  }

  private static void move(ByteBuffer from, ByteBuffer to) {
    int count = Math.min(from.remaining(), to.remaining());
    to.put(from.slice(from.position(), count));
    from.position(from.position() + count);
  }

  @Override
  public ReplicaId peer() {
    return peer;
  }

  @Override
  public void send(byte[] head, byte[] body) {
    if (closed) return;
    var lead = ByteBuffer.allocate(Integer.BYTES + head.length);
    unsent.add(lead.putInt(head.length + body.length).put(head).flip());
    if (body.length > 0) unsent.add(ByteBuffer.wrap(body));
    unsentBytes += lead.capacity() + body.length;
  }

  @Override
  public long queuedBytes() {
    return unsentBytes;
  }

  @Override
  public long heardAtNanos() {
    return heardAtNanos;
  }

  @Override
  public void close() {
    closed = true;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }
}
