package lantern.replication.health;

import java.util.LinkedHashMap;
import java.util.Map;
import lantern.base.cluster.LaneId;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * How long a replica's work has been waiting lately. Neighbours trade these, and each judges itself
 * against the usual ones.
 *
 * @param processorNanos for a turn of the core thread, or for a worker
 * @param diskNanos for an fsync, or for room to write
 * @param lagNanos how far it is behind each home of which it has every lane, by the home's name,
 *     and behind its column's lanes of each other
 */
record Waits(long processorNanos, long diskNanos, Map<String, Long> lagNanos) {
  static final Waits NONE = new Waits(0, 0, Map.of());

  /** In place of a home's name, for how far most of its viewers are behind their stalest home. */
  static final String VIEWERS = "at its viewers";

  /** Stands for a figure that a neighbour has not given. Nobody is worse than this. */
  static final long UNKNOWN = Long.MAX_VALUE / 16;

  /**
   * How much figures may change before the neighbours should be told.
   *
   * @param percent of the smaller, besides the margin for each kind of figure
   */
  record Tolerance(int percent, long processorNanos, long diskNanos, long lagNanos) {
    boolean allows(long one, long other, long marginNanos) {
      return Math.abs(one - other) <= Math.min(one, other) / 100 * percent + marginNanos;
    }
  }

  /** A column's lanes of one home go by the first of them. No region's name has a slash. */
  static String columnKey(LaneId first) {
    return first.home().name() + "/" + first.number();
  }

  static boolean isColumnKey(String key) {
    return key.contains("/");
  }

  long lagNanos(String home) {
    return lagNanos.getOrDefault(home, UNKNOWN);
  }

  boolean isNear(Waits other, Tolerance within) {
    return within.allows(processorNanos, other.processorNanos, within.processorNanos)
        && within.allows(diskNanos, other.diskNanos, within.diskNanos)
        && lagNanos.size() == other.lagNanos.size()
        && lagNanos.keySet().stream()
            .allMatch(home -> within.allows(lagNanos(home), other.lagNanos(home), within.lagNanos));
  }

  /** For the log. */
  @Override
  public String toString() {
    var lags = new StringBuilder();
    lagNanos.forEach((home, nanos) -> lags.append(", behind ").append(home).append(millis(nanos)));
    return "for a processor" + millis(processorNanos) + ", for the disk" + millis(diskNanos) + lags;
  }

  private static String millis(long nanos) {
    return nanos >= UNKNOWN ? " unknown" : " " + Math.round(nanos / 1e5) / 10.0 + " ms";
  }

  void write(WireWriter out) {
    out.number(processorNanos).number(diskNanos);
    out.list(lagNanos.entrySet(), lag -> out.text(lag.getKey()).number(lag.getValue()));
  }

  static Waits read(WireReader in) {
    long processorNanos = readFigure(in);
    long diskNanos = readFigure(in);
    var lagNanos = new LinkedHashMap<String, Long>();
    in.list(() -> Map.entry(in.text(), readFigure(in)))
        .forEach(lag -> lagNanos.put(lag.getKey(), lag.getValue()));
    return new Waits(processorNanos, diskNanos, lagNanos);
  }

  static long readFigure(WireReader in) {
    return Math.min(in.count(), UNKNOWN);
  }
}
