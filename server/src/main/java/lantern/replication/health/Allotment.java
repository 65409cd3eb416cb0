package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * What a host has lately given its replica.
 *
 * @param withheldNanos of each second, the replica waited for a processor that it was not using
 *     itself
 * @param arrivalsPerSecond how many more viewers the processor time that is left could take
 */
record Allotment(long withheldNanos, int arrivalsPerSecond) {
  /** A host that withholds more than this is starved. */
  static final long STARVED_NANOS = MILLISECONDS.toNanos(250);

  /** However much time it has to spare. */
  static final int MOST_ARRIVALS = 500;

  /** Of a neighbour whose release does not say. */
  static final Allotment UNTOLD = new Allotment(0, MOST_ARRIVALS);

  private static final long WITHHELD_NEWS_NANOS = STARVED_NANOS / 4;
  private static final int ARRIVALS_NEWS = MOST_ARRIVALS / 4;

  boolean isStarved() {
    return withheldNanos > STARVED_NANOS;
  }

  /** Whether the change is too small to be worth a heartbeat to every neighbour. */
  boolean isNear(Allotment told, Waits.Tolerance within) {
    return within.allows(withheldNanos, told.withheldNanos, WITHHELD_NEWS_NANOS)
        && within.allows(arrivalsPerSecond, told.arrivalsPerSecond, ARRIVALS_NEWS);
  }

  void write(WireWriter out) {
    out.number(withheldNanos).number(arrivalsPerSecond);
  }

  static Allotment read(WireReader in) {
    return new Allotment(Waits.readFigure(in), in.below(Integer.MAX_VALUE));
  }
}
