package lantern.consensus;

import lantern.log.Ballot;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;

/**
 * Who is speaking for a replica id, as of one message.
 *
 * @param boot one unbroken life of the lane on one disk
 * @param ticket the seat that this boot was confirmed in; see {@link Ballot}
 */
record Voter(long boot, long ticket) {
  static final Voter UNKNOWN = new Voter(0, 0);

  /** Its log is a copy, empty or cut short. */
  boolean isSuspect() {
    return ticket == Ballot.SUSPECT;
  }

  static Voter read(WireReader in) {
    return new Voter(in.int64(), in.int64());
  }

  void write(WireWriter out) {
    out.int64(boot).int64(ticket);
  }
}
