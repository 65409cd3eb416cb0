package lantern.replication.consensus;

import lantern.base.log.HardState;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * Who is speaking for a replica id, as of one message.
 *
 * @param id names one unbroken life of the lane on one disk
 * @param joinToken the join that confirmed it; see {@link HardState}
 */
record Incarnation(long id, long joinToken) {
  static final Incarnation UNKNOWN = new Incarnation(0, 0);

  /** Its log is a copy, empty or cut short. */
  boolean isSuspect() {
    return joinToken == HardState.SUSPECT;
  }

  static Incarnation read(WireReader in) {
    return new Incarnation(in.int64(), in.int64());
  }

  void write(WireWriter out) {
    out.int64(id).int64(joinToken);
  }
}
