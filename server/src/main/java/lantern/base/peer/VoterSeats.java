package lantern.base.peer;

import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;

/** Reads the list of voters with which the body of a configuration entry starts. */
public final class VoterSeats {
  /** Makes the caller's record of one voter. */
  public interface SeatMaker<T> {
    T of(long incarnation, long joinToken, boolean trusted);
  }

  private VoterSeats() {}

  public static Set<ReplicaId> idsIn(Entry configuration) {
    return read(new WireReader(configuration.body()), (incarnation, _, _) -> incarnation).keySet();
  }

  /** The voters run to the end, or to an empty name that the rest follows. */
  public static <T> SortedMap<ReplicaId, T> read(WireReader in, SeatMaker<T> seat) {
    var voters = new TreeMap<ReplicaId, T>();
    while (in.hasMore()) {
      String name = in.text();
      if (name.isEmpty()) break;
      voters.put(new ReplicaId(name), seat.of(in.int64(), in.int64(), in.flag()));
    }
    return voters;
  }
}
