package lantern.replication.history;

import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * On whose behalf a replica speaks for a lane of its home.
 *
 * @param listed how many replicas its config file lists in the home
 * @param voters how many its log gives the lane or, if more hold that log, how many do
 * @param lineage the end of its own, if the voters are not most of those listed. Otherwise none.
 * @param seats how many its log gives the lane. For 0.6.0, which leaves it out, {@code voters}.
 */
public record Mandate(int listed, int voters, Lineage lineage, int seats) {
  public Mandate(int listed, int voters, Lineage lineage) {
    this(listed, voters, lineage, voters);
  }

  public static Mandate read(WireReader in) {
    int listed = in.below(Integer.MAX_VALUE);
    if (!in.hasMore()) return new Mandate(listed, listed, Lineage.NONE);
    int voters = in.below(Integer.MAX_VALUE);
    var lineage = Lineage.read(in);
    return new Mandate(
        listed, voters, lineage, in.hasMore() ? in.below(Integer.MAX_VALUE) : voters);
  }

  /** It must end its message. The usual one is a single byte, since every advert carries it. */
  public void write(WireWriter out) {
    out.number(listed);
    if (voters == listed && seats == voters && lineage.equals(Lineage.NONE)) return;
    lineage.write(out.number(voters));
    if (seats != voters) out.number(seats);
  }
}
