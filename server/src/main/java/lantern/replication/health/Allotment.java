package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * What a host has lately given its replica. Both figures are nanoseconds in each second.
 *
 * @param withheldNanos the replica waited for a processor, and was not using that itself
 * @param spareNanos processor time that it could still have for more viewers
 */
record Allotment(long withheldNanos, long spareNanos) {
  /** A host that withholds more than this is starved. */
  static final long STARVED_NANOS = MILLISECONDS.toNanos(250);

  /** Of a neighbour whose release does not say. */
  static final Allotment UNTOLD = new Allotment(0, MILLISECONDS.toNanos(1000));

  private static final long WITHHELD_NEWS_NANOS = STARVED_NANOS / 4;
  private static final long SPARE_NEWS_NANOS = MILLISECONDS.toNanos(200);

  boolean isStarved() {
    return withheldNanos > STARVED_NANOS;
  }

  /** Whether the change is too small to be worth a heartbeat to every neighbour. */
  boolean isNear(Allotment told, Waits.Tolerance within) {
    return within.allows(withheldNanos, told.withheldNanos, WITHHELD_NEWS_NANOS)
        && within.allows(spareNanos, told.spareNanos, SPARE_NEWS_NANOS);
  }

  void write(WireWriter out) {
    out.number(withheldNanos).number(spareNanos);
  }

  static Allotment read(WireReader in) {
    return new Allotment(Waits.readFigure(in), Waits.readFigure(in));
  }
}
