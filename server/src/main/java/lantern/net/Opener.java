package lantern.net;

import java.util.Optional;
import lantern.cluster.ReplicaId;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a UDP path under one key: lets in authentic packets, and judges the path.
 */
final class Opener {
  private static final long NEVER = Long.MIN_VALUE;

  final ReplicaId peer;
  final DatagramKey key;

  private final ReplayWindow window = new ReplayWindow();

  // The newest number heard in a packet of at least that size.
  private long newestSmall;
  private long newestFull;
  private long newestJumbo;

  private int largestBytes;
  private long heardAtNanos = NEVER;
  private long datagramAtNanos = NEVER;
  private long missingSinceNanos = NEVER;

  Opener(ReplicaId peer, DatagramKey key) {
    this.peer = peer;
    this.key = key;
  }

  long heardAtNanos() {
    return heardAtNanos;
  }

  boolean isFlowing(long nowNanos) {
    return datagramAtNanos != NEVER && nowNanos - datagramAtNanos <= Session.TICK_NANOS;
  }

  /** The datagram in a packet. Null for a probe, a repeat or a forgery. */
  byte @Nullable [] open(byte[] packet, long nowNanos) {
    long number = DatagramKey.numberOf(packet);
    byte[] payload = window.isNew(number / 2) ? key.open(packet) : null;
    if (payload == null) return null;
    window.add(number / 2);
    // What a cut lost says nothing about the sizes that the path carries.
    boolean afterCut =
        heardAtNanos != NEVER && nowNanos - heardAtNanos > Session.TICK_NANOS * 3 / 2;
    var size = Size.of(payload.length);
    newestSmall = Math.max(newestSmall, number);
    if (size != Size.SMALL || afterCut) newestFull = Math.max(newestFull, number);
    if (size == Size.JUMBO) newestJumbo = Math.max(newestJumbo, number);
    largestBytes = Math.max(largestBytes, payload.length);
    heardAtNanos = nowNanos;
    if (number % 2 != 0) return null;
    datagramAtNanos = nowNanos;
    return payload;
  }

  /**
   * Holds what TCP says was sent against what UDP brought. A cut stops both, so it changes nothing.
   * When it heals either may come first, so UDP is given until the next report. Empty while in
   * doubt.
   */
  Optional<Carriage> judge(Signal.Report sent, long nowNanos) {
    if (newestSmall < sent.since(Size.SMALL) || newestFull < sent.since(Size.FULL)) {
      if (missingSinceNanos == NEVER) missingSinceNanos = nowNanos;
      boolean lasts = nowNanos - missingSinceNanos >= Session.TICK_NANOS * 3 / 4;
      return lasts ? Optional.of(Carriage.TCP) : Optional.empty();
    }
    missingSinceNanos = NEVER;
    if (heardAtNanos == NEVER) return Optional.empty();
    boolean jumbo =
        largestBytes >= Carriage.JUMBO_UDP.maxBytes && newestJumbo >= sent.since(Size.JUMBO);
    return Optional.of(jumbo ? Carriage.JUMBO_UDP : Carriage.UDP);
  }
}
