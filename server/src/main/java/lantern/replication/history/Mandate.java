package lantern.replication.history;

import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * On whose behalf a replica speaks for a lane of its home.
 *
 * @param listed how many replicas its config file lists in the home
 * @param voters how many its log gives the lane
 * @param lineage the end of its own, if the voters are not most of those listed. Otherwise none.
 */
public record Mandate(int listed, int voters, Lineage lineage) {
  public static Mandate read(WireReader in) {
    return new Mandate(in.below(Integer.MAX_VALUE), in.below(Integer.MAX_VALUE), Lineage.read(in));
  }

  public void write(WireWriter out) {
    lineage.write(out.number(listed).number(voters));
  }
}
