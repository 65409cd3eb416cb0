package lantern.lab.dev.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;

/**
 * One direction of a link. Traffic passes its region's egress and the link's own cap, and arrives
 * one delay later. UDP packets are dropped at a full queue, by loss and in a cut. TCP flows lose
 * nothing: they take turns to keep the queue half full, a loss costs them a round trip, and a cut
 * holds everything where it is.
 */
final class EmulatedLink {
  static final int PACKET_BYTES = 1_500;

  private static final int UDP_HEADER_BYTES = 28;
  private static final long REORDER_NANOS = MILLISECONDS.toNanos(10);
  private static final int WAITING_MAX_BYTES = 64 << 10;

  /** Like TCP's window: the most that a flow may have sent and its receiver not yet taken. */
  private static final int WINDOW_BYTES = 4 << 20;

  private static final long TRAVELLING_MAX_BYTES = 256 << 20;

  /** What a flow joins. */
  interface Ends {
    void arrive(ByteBuffer bytes);

    /** The sender closed, and all that it sent has arrived. */
    void finish();

    /** Whether to read on from the sender. */
    void allowSending(boolean allowed);
  }

  /**
   * @param udpBytes 0 for part of a flow
   */
  private record Packet(long leavesAtNanos, long order, int udpBytes, Runnable arrive) {}

  private final Bottleneck egress;
  private final Bottleneck link;
  private final RandomGenerator random;
  private final ArrayDeque<Flow> turns = new ArrayDeque<>();
  private final PriorityQueue<Packet> travelling =
      new PriorityQueue<>(
          Comparator.comparingLong(Packet::leavesAtNanos).thenComparingLong(Packet::order));
  private Conditions conditions;
  private long packets;
  private long travellingUdpBytes;
  private long lastLeavesAtNanos;

  /**
   * @param egress shared by all wires from one region
   */
  EmulatedLink(Conditions conditions, Bottleneck egress, RandomGenerator random, long nowNanos) {
    this.conditions = conditions;
    this.egress = egress;
    this.link = new Bottleneck(nowNanos);
    this.random = random;
    this.lastLeavesAtNanos = nowNanos;
    set(conditions);
  }

  Conditions conditions() {
    return conditions;
  }

  void set(Conditions conditions) {
    this.conditions = conditions;
    link.set(conditions.capMbit(), conditions.queueMs());
    if (!conditions.cut()) return;
    travelling.removeIf(packet -> packet.udpBytes > 0);
    travellingUdpBytes = 0;
  }

  Flow open(Ends ends) {
    return new Flow(ends);
  }

  /** Sends a UDP packet with a payload of this size, which may never arrive. */
  void sendPacket(int payloadBytes, Runnable arrive, long nowNanos) {
    int bytes = payloadBytes + UDP_HEADER_BYTES;
    if (bytes > PACKET_BYTES || !egress.hasRoom(nowNanos)) return;
    long leavesAtNanos = egress.pass(bytes, nowNanos);
    if (conditions.cut() || !link.hasRoom(leavesAtNanos)) return;
    leavesAtNanos = jitter(link.pass(bytes, leavesAtNanos));
    if (happens(conditions.lossPercent()) || travellingUdpBytes > TRAVELLING_MAX_BYTES) return;
    if (happens(conditions.reorderPercent())) leavesAtNanos += REORDER_NANOS;
    travellingUdpBytes += bytes;
    travelling.add(new Packet(leavesAtNanos, packets++, bytes, arrive));
  }

  /** Moves what is due, and says when to be called next. Call it after any change, too. */
  OptionalLong advance(long nowNanos) {
    if (conditions.cut()) return OptionalLong.empty();
    long nextNanos = admitFlows(nowNanos);
    while (!travelling.isEmpty() && arrivalNanos(travelling.element()) <= nowNanos) {
      var packet = travelling.remove();
      travellingUdpBytes -= packet.udpBytes;
      packet.arrive.run();
    }
    if (!travelling.isEmpty()) nextNanos = Math.min(nextNanos, arrivalNanos(travelling.element()));
    return nextNanos == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(nextNanos);
  }

  /** A flow may always have one packet in the queue, so UDP cannot starve it. */
  private long admitFlows(long nowNanos) {
    long nextNanos = Long.MAX_VALUE;
    for (int passed = 0; passed < turns.size(); ) {
      var flow = turns.remove();
      long roomAtNanos = Math.max(egress.halfEmptyAtNanos(), link.halfEmptyAtNanos());
      long mayAtNanos = Math.min(roomAtNanos, flow.queuedUntilNanos);
      if (mayAtNanos <= nowNanos) {
        admit(flow, nowNanos);
        passed = 0;
        nextNanos = Long.MAX_VALUE;
      } else {
        passed++;
        nextNanos = Math.min(nextNanos, mayAtNanos);
      }
      if (!flow.waiting.isEmpty()) turns.add(flow);
    }
    return nextNanos;
  }

  /** No bytes are the end of the flow. */
  private void admit(Flow flow, long nowNanos) {
    int quantumBytes = Math.min(egress.quantumBytes(), link.quantumBytes());
    var bytes = flow.next(Math.max(PACKET_BYTES, quantumBytes));
    long leavesAtNanos = link.pass(bytes.remaining(), egress.pass(bytes.remaining(), nowNanos));
    flow.queuedUntilNanos = leavesAtNanos + 1;
    leavesAtNanos = jitter(leavesAtNanos);
    if (happens(conditions.lossPercent() * Math.ceilDiv(bytes.remaining(), PACKET_BYTES)))
      leavesAtNanos += MILLISECONDS.toNanos(2L * conditions.delayMs());
    flow.leftAtNanos = Math.max(flow.leftAtNanos, leavesAtNanos);
    Runnable arrive = bytes.hasRemaining() ? () -> flow.ends.arrive(bytes) : flow.ends::finish;
    travelling.add(new Packet(flow.leftAtNanos, packets++, 0, arrive));
  }

  private long jitter(long leavesAtNanos) {
    long extraNanos = random.nextLong(MILLISECONDS.toNanos(conditions.jitterMs()) + 1);
    lastLeavesAtNanos = Math.max(lastLeavesAtNanos, leavesAtNanos + extraNanos);
    return lastLeavesAtNanos;
  }

  private boolean happens(double percent) {
    return random.nextDouble(100) < percent;
  }

  private long arrivalNanos(Packet packet) {
    return packet.leavesAtNanos + MILLISECONDS.toNanos(conditions.delayMs());
  }

  /** One direction of one connection. */
  final class Flow {
    private final Ends ends;
    private final ArrayDeque<ByteBuffer> waiting = new ArrayDeque<>();
    private int waitingBytes;
    private int untakenBytes;
    private long queuedUntilNanos = Long.MIN_VALUE;
    private long leftAtNanos = Long.MIN_VALUE;

    private Flow(Ends ends) {
      this.ends = ends;
    }

    /** Sends bytes or, given none, closes the flow. */
    void send(byte[] bytes) {
      if (waiting.isEmpty()) turns.add(this);
      waiting.add(ByteBuffer.wrap(bytes));
      waitingBytes += bytes.length;
      untakenBytes += bytes.length;
      throttle();
    }

    /** The receiver has taken bytes that arrived. */
    void taken(int bytes) {
      untakenBytes -= bytes;
      throttle();
    }

    private ByteBuffer next(int maxBytes) {
      var first = waiting.element();
      var bytes = first.slice(first.position(), Math.min(maxBytes, first.remaining()));
      first.position(first.position() + bytes.remaining());
      if (!first.hasRemaining()) waiting.remove();
      waitingBytes -= bytes.remaining();
      throttle();
      return bytes;
    }

    private void throttle() {
      ends.allowSending(waitingBytes < WAITING_MAX_BYTES && untakenBytes < WINDOW_BYTES);
    }
  }
}
