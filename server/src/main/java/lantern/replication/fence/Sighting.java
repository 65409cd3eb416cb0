package lantern.replication.fence;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Epoch;

/**
 * What is known of one tenure of a home.
 *
 * @param epoch the first lane's, when it was last seen working. {@link Epoch#NONE} if it never was.
 * @param machines its voters then, and any other replica that has shown this tenure since its end
 * @param fenced those of them that have said that their fence is on disk
 */
public record Sighting(
    Region home, long tenure, Epoch epoch, List<ReplicaId> machines, List<ReplicaId> fenced) {
  private static final int MACHINES_MAX = 128;

  /** Every replica must break a tie in the same way, or they would tell each other for ever. */
  static final Comparator<Epoch> BY_DATE =
      Comparator.comparingLong(Epoch::second).thenComparingLong(Epoch::value);

  public Sighting {
    machines = machines.stream().distinct().sorted().limit(MACHINES_MAX).toList();
    fenced = fenced.stream().distinct().sorted().limit(MACHINES_MAX).toList();
  }

  static Sighting byHearsay(Region home, long tenure) {
    return new Sighting(home, tenure, Epoch.NONE, List.of(), List.of());
  }

  Sighting with(ReplicaId machine, boolean isFenced) {
    var one = List.of(machine);
    return mergedWith(new Sighting(home, tenure, epoch, one, isFenced ? one : List.of()));
  }

  Sighting mergedWith(Sighting other) {
    boolean isLater =
        !other.epoch.equals(Epoch.NONE)
            && (epoch.equals(Epoch.NONE) || BY_DATE.compare(other.epoch, epoch) > 0);
    return new Sighting(
        home,
        tenure,
        isLater ? other.epoch : epoch,
        Stream.concat(machines.stream(), other.machines.stream()).toList(),
        Stream.concat(fenced.stream(), other.fenced.stream()).toList());
  }

  static Sighting read(WireReader in) {
    return new Sighting(
        new Region(in.text()), in.int64(), new Epoch(in.int64()), readIds(in), readIds(in));
  }

  void write(WireWriter out) {
    out.text(home.name()).int64(tenure).int64(epoch.value());
    writeIds(machines, out);
    writeIds(fenced, out);
  }

  static List<ReplicaId> readIds(WireReader in) {
    return in.packed(() -> new ReplicaId(in.text()));
  }

  static void writeIds(List<ReplicaId> ids, WireWriter out) {
    out.packed(ids, id -> out.text(id.name()));
  }
}
