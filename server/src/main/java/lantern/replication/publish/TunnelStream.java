package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.base.cluster.Invariants.check;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;
import lantern.replication.publish.Packet.Ack;
import lantern.replication.publish.Packet.Segment;
import org.jspecify.annotations.Nullable;

/**
 * One end of one of a tunnel's streams. Its frames are cut into numbered segments. Each may go, and
 * go again, by any route, and the other end takes each number once: so a publish is never stored
 * twice, however often it is sent.
 */
final class TunnelStream {
  interface Carrier {
    void send(PublishRoute route, Packet.Body body, long nowNanos);
  }

  /** With its headers, a segment fills the smallest datagram. */
  private static final int SEGMENT_BYTES = 1000;

  private static final int WINDOW_SEGMENTS = 8192;

  /** Beyond the round trip: for parity to mend a loss, and for the acknowledgement's tick. */
  private static final long RESEND_NANOS = MILLISECONDS.toNanos(120);

  /** New frames are taken while those that wait would leave within this time. */
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(30);

  private static final class Unacknowledged {
    final Segment segment;
    final long firstSentAtNanos;
    PublishRoute route;
    long sentAtNanos;

    Unacknowledged(Segment segment, PublishRoute route, long nowNanos) {
      this.segment = segment;
      this.route = route;
      this.firstSentAtNanos = nowNanos;
      this.sentAtNanos = nowNanos;
    }
  }

  private final TrafficClass traffic;
  private final Carrier carrier;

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

  TunnelStream(TrafficClass traffic, Carrier carrier) {
    this.traffic = traffic;
    this.carrier = carrier;
  }

  void beat() {
    ackIsDue = true;
  }

  /** Whether a new frame would be slow to arrive, and had better be refused while it still can. */
  boolean isBackedUp(List<PublishRoute> routes, long nowNanos) {
    long rate = 0;
    for (var route : routes) {
      var grant = route.link().outbound();
      rate += grant.limited() ? grant.rate() : 20 * grant.rate();
    }
    var oldest = unacknowledged.firstEntry();
    return unsentBytes > rate * (QUEUE_NANOS / 1e9)
        || (oldest != null
            && nowNanos - oldest.getValue().firstSentAtNanos > 3 * resendNanos(routes.getFirst()));
  }

  /** Acknowledges, and finds what to send again. Call it every few tens of milliseconds. */
  void tick(List<PublishRoute> routes, long nowNanos) {
    if (ackIsDue) {
      early.keySet().forEach(number -> earlyBits.set((int) (number - nextToReceive)));
      carrier.send(routes.getFirst(), new Ack(traffic, nextToReceive, earlyBits), nowNanos);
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

  /** Sends what the links have room for, and returns when to call again: never, if all has gone. */
  long pump(List<PublishRoute> routes, long nowNanos) {
    while (!lost.isEmpty() || (!unsent.isEmpty() && hasWindow())) {
      var again = lost.peek();
      var route = again == null ? shortcutWithRoom(routes, nowNanos) : null;
      if (route == null) route = choose(routes, again == null ? null : again.route, nowNanos);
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
      carrier.send(route, one.segment, nowNanos);
    }
    return Long.MAX_VALUE;
  }

  /**
   * A heavy flow leaves up to half of itself on a quicker link that is full. If all of it moved, it
   * might overrun the next route too.
   */
  private @Nullable PublishRoute shortcutWithRoom(List<PublishRoute> routes, long nowNanos) {
    if (traffic != TrafficClass.HEAVY || nextToSend % 2 == 1) return null;
    for (var route : routes) {
      if (route.roundTripNanos() < routes.getFirst().roundTripNanos()
          && route.link().outbound().limited()
          && route.link().isReady(nowNanos)) return route;
    }
    return null;
  }

  /** What a full link has no room for spills onto the next route. What was lost tries another. */
  private static @Nullable PublishRoute choose(
      List<PublishRoute> routes, @Nullable PublishRoute lostOn, long nowNanos) {
    for (var route : routes) {
      if (lostOn != null && routes.size() > 1 && route.isSameWay(lostOn)) continue;
      if (route.link().isReady(nowNanos)) return route;
      if (!route.link().outbound().limited()) return null;
    }
    return lostOn == null ? null : choose(routes, null, nowNanos);
  }

  private boolean hasWindow() {
    return unacknowledged.isEmpty() || nextToSend - unacknowledged.firstKey() < WINDOW_SEGMENTS;
  }

  private Segment cut() {
    var bytes = ByteBuffer.allocate((int) Math.min(SEGMENT_BYTES, unsentBytes));
    check(bytes.hasRemaining(), "a tunnel counts the bytes that it has yet to send");
    unsentBytes -= bytes.capacity();
    while (bytes.hasRemaining()) {
      move(unsent.element(), bytes);
      if (!unsent.element().hasRemaining()) unsent.remove();
    }
    return new Segment(traffic, nextToSend++, bytes.array());
  }

  private static long resendNanos(PublishRoute route) {
    return route.roundTripNanos() + RESEND_NANOS;
  }

  void receive(Ack ack) {
    unacknowledged.headMap(ack.next()).clear();
    ack.beyond().stream().forEach(bit -> unacknowledged.remove(ack.next() + bit));
    lost.removeIf(one -> !unacknowledged.containsKey(one.segment.number()));
  }

  void receive(Segment segment, Consumer<byte[]> frames) {
    ackIsDue = true;
    long number = segment.number();
    if (number < nextToReceive || number - nextToReceive >= WINDOW_SEGMENTS) return;
    if (segment.bytes().length > SEGMENT_BYTES)
      throw new WireReader.Malformed("a segment is too long");
    early.put(number, segment.bytes());
    while (early.remove(nextToReceive) instanceof byte[] next) {
      nextToReceive++;
      join(ByteBuffer.wrap(next), frames);
    }
  }

  private void join(ByteBuffer bytes, Consumer<byte[]> frames) {
    while (bytes.hasRemaining()) {
      if (!filling.hasRemaining()) {
        move(bytes, length);
        if (length.hasRemaining()) return;
        int frameBytes = length.clear().getInt(0);
        if (frameBytes < 0 || frameBytes > Link.MAX_FRAME_BYTES)
          throw new WireReader.Malformed("a frame is too long");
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

  void send(byte[] head, byte[] body) {
    var lead = ByteBuffer.allocate(Integer.BYTES + head.length);
    unsent.add(lead.putInt(head.length + body.length).put(head).flip());
    if (body.length > 0) unsent.add(ByteBuffer.wrap(body));
    unsentBytes += lead.capacity() + body.length;
  }

  long unsentBytes() {
    return unsentBytes;
  }
}
