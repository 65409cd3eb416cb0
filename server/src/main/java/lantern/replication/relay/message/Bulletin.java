package lantern.replication.relay.message;

import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.log.RegionRoom;

/**
 * What a lane's puller said of its region, at {@code atNanos} or a little later.
 *
 * @param disputed the mark is not in the home's history
 */
public record Bulletin(
    Region region,
    ReplicaId puller,
    Side side,
    LogId mark,
    boolean disputed,
    RegionRoom room,
    long atNanos) {

  /** A region that holds a lost history shows nothing of the home's. */
  public LogId shownMark() {
    return disputed ? Entry.NONE.logId() : mark;
  }

  public Bulletin at(long nanos) {
    return new Bulletin(region, puller, side, mark, disputed, room, nanos);
  }
}
