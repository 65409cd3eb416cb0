package lantern.node.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.base.peer.Tempo.HURRIED_NANOS;

import lantern.base.peer.Metronome;
import lantern.base.peer.Tempo;

/**
 * When a replica reads its sockets, and which of its turns are whole. A turn costs about the same
 * whatever it finds, and among many neighbours some packet has always just come. So there the core
 * runs everything once a beat. Its other turns only carry commits forward, and it reads for those
 * only while its home has some. See journal/one-turn-a-beat.md.
 */
final class Rhythm {
  /** Within one beat. Many more could overflow a socket's default buffer. */
  private static final int MANY_DATAGRAM_BYTES = 48 << 10;

  /** For so long after that, more are expected. */
  private static final long FLOOD_NANOS = MILLISECONDS.toNanos(30);

  private final Metronome beat;
  private final Metronome hurried;
  private final boolean isKept;
  private long datagramBytes;
  private long floodUntilNanos = Long.MIN_VALUE;
  private long wholeAtNanos = Long.MIN_VALUE;
  private long readAtNanos = Long.MIN_VALUE;

  /**
   * @param isKept if not, every turn is whole, and input is read as it comes
   */
  Rhythm(Tempo tempo, boolean isKept) {
    this.beat = tempo.metronome();
    this.hurried = tempo.hurried();
    this.isKept = isKept;
  }

  boolean isKept() {
    return isKept;
  }

  boolean isWholeTurnDue(long nowNanos) {
    return nowNanos >= wholeAtNanos;
  }

  /** Until then, what peers send waits in the sockets. */
  long readAtNanos() {
    return readAtNanos;
  }

  void noteDatagram(int bytes, long nowNanos) {
    datagramBytes += bytes;
    if (datagramBytes > MANY_DATAGRAM_BYTES) floodUntilNanos = nowNanos + FLOOD_NANOS;
  }

  /**
   * @param relayDueNanos if that is soon, the relay is pacing a link, which may drop larger bursts
   */
  void noteWholeTurn(long relayDueNanos, long nowNanos) {
    if (!isKept) return;
    if (beat.isDue(nowNanos)) datagramBytes = 0;
    beat.spend(nowNanos);
    boolean isHurried = relayDueNanos < nowNanos + HURRIED_NANOS || nowNanos < floodUntilNanos;
    wholeAtNanos = isHurried ? Metronome.next(HURRIED_NANOS, nowNanos) : beat.dueAtNanos();
  }

  /**
   * Ends a turn, and returns the latest time for the next.
   *
   * @param commitsDueNanos when a commit next needs a turn
   * @param restDueNanos when anything else does. That waits for a whole turn
   * @param awaitsAnswers a commit or an election here waits for what neighbours say
   */
  long finish(long commitsDueNanos, long restDueNanos, boolean awaitsAnswers, long nowNanos) {
    if (!isKept) return Math.min(commitsDueNanos, restDueNanos);
    readAtNanos = Math.min(wholeAtNanos, commitsDueNanos);
    if (awaitsAnswers) readAtNanos = Math.min(readAtNanos, hurried.after(nowNanos));
    long restAtNanos = restDueNanos <= wholeAtNanos ? wholeAtNanos : beat.after(restDueNanos - 1);
    return Math.min(commitsDueNanos, restAtNanos);
  }
}
