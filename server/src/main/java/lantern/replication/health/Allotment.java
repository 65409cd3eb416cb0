package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * What a host has lately given its replica. A figure that a neighbour's release does not tell is
 * {@link Waits#UNKNOWN}: that host sets no standard for others, and is not blamed either.
 *
 * @param withheldNanos of each second, the replica waited for a processor that it was not using
 *     itself
 * @param stolenNanos of each second, a hypervisor kept the host's processors waiting
 * @param delayNanos of each second, over about ten, the core thread waited for any reason, or the
 *     host had stolen
 * @param arrivalsPerSecond how many more viewers the processor time that is left could take
 */
record Allotment(long withheldNanos, long stolenNanos, long delayNanos, int arrivalsPerSecond) {
  /** A host that loses more than this is starved. */
  static final long STARVED_NANOS = MILLISECONDS.toNanos(250);

  /** However much time it has to spare. */
  static final int MOST_ARRIVALS = 500;

  static final Allotment UNTOLD =
      new Allotment(Waits.UNKNOWN, Waits.UNKNOWN, Waits.UNKNOWN, MOST_ARRIVALS);

  private static final long LOSS_NEWS_NANOS = STARVED_NANOS / 4;
  private static final long DELAY_NEWS_NANOS = MILLISECONDS.toNanos(20);
  private static final int ARRIVALS_NEWS = MOST_ARRIVALS / 4;

  /** The two figures overlap, so the greater counts. */
  long lostNanos() {
    return excessNanos(0, 0);
  }

  boolean isStarved() {
    return lostNanos() > STARVED_NANOS;
  }

  /** The most by which a figure is known to be over its limit. */
  long excessNanos(long mostWithheldNanos, long mostStolenNanos) {
    return Math.max(known(withheldNanos) - mostWithheldNanos, known(stolenNanos) - mostStolenNanos);
  }

  private static long known(long nanos) {
    return nanos == Waits.UNKNOWN ? 0 : nanos;
  }

  /** Whether the change is too small to be worth a heartbeat to every neighbour. */
  boolean isNear(Allotment told, Waits.Tolerance within) {
    return within.allows(withheldNanos, told.withheldNanos, LOSS_NEWS_NANOS)
        && within.allows(stolenNanos, told.stolenNanos, LOSS_NEWS_NANOS)
        && within.allows(delayNanos, told.delayNanos, DELAY_NEWS_NANOS)
        && within.allows(arrivalsPerSecond, told.arrivalsPerSecond, ARRIVALS_NEWS);
  }
}
