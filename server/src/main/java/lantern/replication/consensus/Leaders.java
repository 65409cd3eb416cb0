package lantern.replication.consensus;

import java.util.Optional;
import lantern.base.cluster.ReplicaId;
import lantern.replication.history.Mandates;

/** Who writes each home lane, by its number. */
public interface Leaders {
  /** The leader that this replica has heard lately. */
  Optional<ReplicaId> leader(int lane, long nowNanos);

  /** Present while this replica leads the lane. */
  Optional<? extends Appender> appender(int lane);

  Mandates mandates();
}
