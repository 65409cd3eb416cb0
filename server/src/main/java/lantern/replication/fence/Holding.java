package lantern.replication.fence;

import java.util.List;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Epoch;
import lantern.replication.history.Tenure;

/**
 * The history of its own home that a replica's folder holds.
 *
 * @param works the home has just committed, as this replica sees it
 * @param isSuspect the folder is known to be a copy, or cut short
 */
public record Holding(
    Tenure tenure, Epoch epoch, List<ReplicaId> voters, boolean works, boolean isSuspect) {
  public static final Holding EMPTY =
      new Holding(Tenure.UNNAMED, Epoch.NONE, List.of(), false, true);

  boolean isEmpty() {
    return tenure.id() == 0;
  }

  static Holding read(WireReader in) {
    return in.nested(
        () ->
            new Holding(
                Tenure.read(in),
                new Epoch(in.int64()),
                in.packed(() -> new ReplicaId(in.text())),
                in.flag(),
                in.flag()));
  }

  void write(WireWriter out) {
    out.nested(
        () -> {
          tenure.write(out);
          out.int64(epoch.value()).packed(voters, id -> out.text(id.name()));
          out.flag(works).flag(isSuspect);
        });
  }
}
