package lantern.net;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/** The sending end of a UDP path under one key: numbers the packets, and says what it has sent. */
final class Sealer {
  /** Loss over this many ticks in a row is not taken for chance. */
  private static final int EVIDENCE_TICKS = 3;

  private final DatagramKey key;

  /** The first packet of each of the last ticks in which that size was sent. */
  private final Map<Size, ArrayDeque<Long>> firstNumbers = new EnumMap<>(Size.class);

  private final Set<Size> sentThisTick = EnumSet.noneOf(Size.class);
  private long sequence;

  Sealer(DatagramKey key) {
    this.key = key;
  }

  /** Datagrams have even numbers. */
  byte[] seal(byte[] datagram) {
    return seal(2 * ++sequence, datagram);
  }

  /** A probe has an odd number, and is only there to be heard. */
  byte[] probe(int payloadBytes) {
    return seal(2 * ++sequence + 1, new byte[payloadBytes]);
  }

  boolean hasSentThisTick() {
    return !sentThisTick.isEmpty();
  }

  void endTick() {
    sentThisTick.clear();
  }

  Signal.Report report(long nowNanos) {
    var since = new EnumMap<Size, Long>(Size.class);
    firstNumbers.forEach(
        (size, numbers) -> {
          if (numbers.size() == EVIDENCE_TICKS) since.put(size, numbers.getFirst());
        });
    return new Signal.Report(nowNanos, key.id(), since);
  }

  private byte[] seal(long number, byte[] payload) {
    // Any packet that arrives proves that small ones can.
    note(Size.SMALL, number);
    note(Size.of(payload.length), number);
    return key.seal(number, payload);
  }

  private void note(Size size, long number) {
    if (!sentThisTick.add(size)) return;
    var numbers = firstNumbers.computeIfAbsent(size, _ -> new ArrayDeque<>());
    if (numbers.size() == EVIDENCE_TICKS) numbers.removeFirst();
    numbers.add(number);
  }
}
