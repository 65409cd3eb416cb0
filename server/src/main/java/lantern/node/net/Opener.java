package lantern.node.net;

import java.util.TreeMap;
import lantern.base.cluster.ReplicaId;
import lantern.node.net.Signal.Udp;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a UDP path under one key: lets in authentic packets, and says what arrives.
 */
final class Opener {
  private static final long NEVER = Long.MIN_VALUE;

  final ReplicaId peer;
  final DatagramKey key;
  final long givenAtNanos;

  private final ReplayWindow opened = new ReplayWindow();

  /** The newest packet of each size, less those that a larger and newer one has made needless. */
  private final TreeMap<Integer, Long> numbersBySize = new TreeMap<>();

  private long newestNumber;
  private long udpBytes;
  private long missedProbes;
  private long heardAtNanos = NEVER;
  private long missingSinceNanos = NEVER;

  private long newestBeforeTick;
  private int packetsThisTick;
  private boolean datagramThisTick;
  private boolean escortThisTick;

  Opener(ReplicaId peer, DatagramKey key, long nowNanos) {
    this.peer = peer;
    this.key = key;
    this.givenAtNanos = nowNanos;
  }

  long heardAtNanos() {
    return heardAtNanos;
  }

  /** Says whether datagrams came in the tick, and three in four of the packets that were sent. */
  boolean endTick() {
    long sent = newestNumber / 2 - newestBeforeTick / 2;
    boolean flows = datagramThisTick && 4L * packetsThisTick >= 3 * sent;
    newestBeforeTick = newestNumber;
    packetsThisTick = 0;
    datagramThisTick = false;
    escortThisTick = false;
    return flows;
  }

  /** The datagram in a packet. Null for a probe, a repeat or a forgery. */
  byte @Nullable [] open(byte[] packet, long nowNanos) {
    long number = DatagramKey.numberOf(packet);
    byte[] payload = opened.isNew(number / 2) ? key.open(packet) : null;
    if (payload == null) return null;
    opened.add(number / 2);
    noteSize(payload.length, number);
    newestNumber = Math.max(newestNumber, number);
    heardAtNanos = nowNanos;
    packetsThisTick++;
    udpBytes += payload.length;
    if (payload.length >= PathMtu.BASE_BYTES) missedProbes = 0;
    if (number % 2 == 0) {
      datagramThisTick = true;
      return payload;
    }
    if (payload.length == PathMtu.ESCORT_BYTES) noteEscort(number);
    return null;
  }

  Signal.Receipt receipt(Signal.Report report, long tcpBytes, long nowNanos) {
    int largestBytes = -1;
    for (var each : numbersBySize.entrySet()) {
      if (each.getValue() < report.expected().fromNumber()) break;
      largestBytes = each.getKey();
    }
    return new Signal.Receipt(
        report, judge(report, nowNanos), largestBytes, missedProbes, nowNanos, udpBytes, tcpBytes);
  }

  /**
   * Holds what TCP says was sent against what UDP brought. A cut stops both, so it changes nothing.
   * When it heals either may come first, so UDP is given until the next report.
   */
  private Udp judge(Signal.Report report, long nowNanos) {
    if (newestNumber < report.sinceNumber()) {
      if (missingSinceNanos == NEVER) missingSinceNanos = nowNanos;
      boolean lasts = nowNanos - missingSinceNanos >= DatagramSession.TICK_NANOS * 3 / 4;
      return lasts ? Udp.BLOCKED : Udp.IN_DOUBT;
    }
    missingSinceNanos = NEVER;
    return heardAtNanos == NEVER ? Udp.IN_DOUBT : Udp.ARRIVES;
  }

  /** One burst of loss may take several probes, so a tick counts once. */
  private void noteEscort(long number) {
    var large = numbersBySize.ceilingEntry(PathMtu.BASE_BYTES);
    if (escortThisTick || (large != null && large.getValue() >= number - 2)) return;
    escortThisTick = true;
    missedProbes++;
  }

  private void noteSize(int bytes, long number) {
    var larger = numbersBySize.ceilingEntry(bytes);
    if (larger != null && larger.getValue() > number) return;
    numbersBySize.put(bytes, number);
    for (var smaller = numbersBySize.lowerEntry(bytes);
        smaller != null && smaller.getValue() < number;
        smaller = numbersBySize.lowerEntry(bytes)) numbersBySize.remove(smaller.getKey());
  }
}
