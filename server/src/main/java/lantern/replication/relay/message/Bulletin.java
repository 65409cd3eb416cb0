package lantern.replication.relay.message;

import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.log.RegionRoom;
import lantern.base.log.ReportTimes;

/**
 * What a lane's puller said of its region, at {@code atNanos} or a little later.
 *
 * @param disputed the mark is not in the home's history
 * @param unheardNanos if its side is a majority, for how long it had had no word from most voters
 */
public record Bulletin(
    Region region,
    ReplicaId puller,
    Side side,
    LogId mark,
    boolean disputed,
    RegionRoom room,
    long atNanos,
    long unheardNanos) {

  /** A region that holds a lost history shows nothing of the home's. */
  public LogId shownMark() {
    return disputed ? Entry.NONE.logId() : mark;
  }

  public Bulletin at(long nanos) {
    return new Bulletin(region, puller, side, mark, disputed, room, nanos, unheardNanos);
  }

  public ReportTimes times() {
    return new ReportTimes(atNanos, atNanos - unheardNanos);
  }
}
