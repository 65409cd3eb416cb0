package lantern.replication.consensus;

import java.util.Optional;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Testimony;
import lantern.replication.history.Mandates;

/** Who writes each home lane, by its number. */
public interface Leaders {
  /** The leader that this replica has heard lately. */
  Optional<ReplicaId> leader(int lane, long nowNanos);

  /** Present while this replica leads the lane. */
  Optional<? extends Appender> appender(int lane);

  Mandates mandates();

  /** Passes it to the lane's leader, if one is known. */
  void testify(int lane, Testimony testimony, long nowNanos);
}
