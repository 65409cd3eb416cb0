package lantern.node.net;

import java.util.ArrayDeque;

/** The sending end of a UDP path under one key: numbers the packets, and says what it has sent. */
final class Sealer {
  /** Loss over this many ticks in a row is not taken for chance. */
  private static final int EVIDENCE_TICKS = 3;

  final DatagramKey key;
  final long expiresAtNanos;

  /** The first packet of each of the last ticks in which any was sent. */
  private final ArrayDeque<Long> firstNumbers = new ArrayDeque<>();

  private boolean sentThisTick;
  private long nextNumber = 2;

  Sealer(DatagramKey key, long expiresAtNanos) {
    this.key = key;
    this.expiresAtNanos = expiresAtNanos;
  }

  /** The number that the next datagram will have. */
  long nextNumber() {
    return nextNumber;
  }

  /** Datagrams have even numbers. */
  byte[] seal(byte[] datagram) {
    return seal(nextNumber, datagram);
  }

  /** A probe has an odd number, and is only there to be heard. */
  byte[] probe(int payloadBytes) {
    return seal(nextNumber + 1, new byte[payloadBytes]);
  }

  boolean hasSentThisTick() {
    return sentThisTick;
  }

  void endTick() {
    sentThisTick = false;
  }

  Signal.Report report(PathMtu.Expectation expected, long nowNanos) {
    long since = firstNumbers.size() == EVIDENCE_TICKS ? firstNumbers.getFirst() : 0;
    return new Signal.Report(nowNanos, key.id(), since, expected);
  }

  private byte[] seal(long number, byte[] payload) {
    nextNumber += 2;
    if (!sentThisTick) {
      if (firstNumbers.size() == EVIDENCE_TICKS) firstNumbers.removeFirst();
      firstNumbers.add(number);
    }
    sentThisTick = true;
    return key.seal(number, payload);
  }
}
