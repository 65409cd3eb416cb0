package lantern.replication.history;

import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * On whose behalf a replica speaks for a lane of its home.
 *
 * @param listed how many replicas its config file lists in the home
 * @param voters how many its log gives the lane or, if more hold that log, how many do
 * @param lineage the end of its own, if the voters are not most of those listed. Otherwise none.
 */
public record Mandate(int listed, int voters, Lineage lineage) {
  public static Mandate read(WireReader in) {
    int listed = in.below(Integer.MAX_VALUE);
    if (!in.hasMore()) return new Mandate(listed, listed, Lineage.NONE);
    return new Mandate(listed, in.below(Integer.MAX_VALUE), Lineage.read(in));
  }

  /** It must end its message. The usual one is a single byte, since every advert carries it. */
  public void write(WireWriter out) {
    out.number(listed);
    if (voters != listed || !lineage.equals(Lineage.NONE)) lineage.write(out.number(voters));
  }
}
