package lantern.base.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Whom a replica's client port is to send to other replicas.
 *
 * @param onlyMovable they go to even the region out, so only those who allow that are sent
 * @param publishersToo a publisher's connection ends with its next answer
 */
public record Dismissals(
    int viewersPerSecond, boolean onlyMovable, boolean publishersToo, LineLimit line) {
  public static final Dismissals NONE = new Dismissals(0, false, false, LineLimit.NONE);

  /** Each close takes the time of several writes, so a quicker pace would lengthen the line. */
  private static final long ALL_IN_A_SECOND_NANOS = SECONDS.toNanos(5);

  /**
   * How long viewers may wait for their turn at an unready port, before some are sent away.
   *
   * @param mostPerSecond how many the neighbours have time for
   */
  public record LineLimit(long borneNanos, int mostPerSecond) {
    public static final LineLimit NONE = new LineLimit(0, 0);
  }

  /** Those of an unready port, whose viewers wait that long for a turn. */
  public Dismissals withLine(long waitNanos, long viewers) {
    long wanted = viewers * (waitNanos - line.borneNanos) / ALL_IN_A_SECOND_NANOS;
    long forLine = Math.min(wanted, line.mostPerSecond);
    if (forLine <= viewersPerSecond) return this;
    return new Dismissals((int) forLine, false, publishersToo, line);
  }
}
