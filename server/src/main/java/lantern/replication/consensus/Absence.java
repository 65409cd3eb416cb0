package lantern.replication.consensus;

import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * A region that is cut off from a lane, or gets no further in it. It is in the log, and in the
 * lane's own time, so that every later leader ends the hold at the same moment.
 *
 * @param receivedThrough how far the region had confirmed the lane by then; see {@link Receipts}
 */
record Absence(Region region, long sinceClockMillis, long receivedThrough) {
  static Absence read(WireReader in) {
    return new Absence(new Region(in.text()), in.int64(), in.count());
  }

  void write(WireWriter out) {
    out.text(region.name()).int64(sinceClockMillis).number(receivedThrough);
  }
}
