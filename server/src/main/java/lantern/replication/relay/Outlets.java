package lantern.replication.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Link;
import lantern.replication.relay.Message.Credit;
import lantern.replication.relay.Message.Pull;
import lantern.replication.relay.Message.Stop;
import org.jspecify.annotations.Nullable;

/**
 * All who copy one lane from this replica over streams: neighbours, and regions starting afresh.
 */
final class Outlets {
  private final Context context;
  private final LocalLane localLane;
  private final List<Outlet> outlets = new ArrayList<>();

  Outlets(Context context, LocalLane localLane) {
    this.context = context;
    this.localLane = localLane;
  }

  void open(Link link, Pull pull, long nowNanos) {
    boolean isFar = !context.topology().regionOf(link.peer()).equals(context.region());
    for (var other : outlets) if (other.link().peer().equals(link.peer())) other.end(nowNanos);
    outlets.add(new Outlet(link, pull, localLane, context, isFar, nowNanos));
  }

  void receive(Link link, Credit credit) {
    var outlet = find(link, credit.id());
    if (outlet != null) outlet.credit(credit.takenBytes(), credit.windowBytes());
  }

  void receive(Link link, Stop stop, long nowNanos) {
    var outlet = find(link, stop.id());
    if (outlet != null) outlet.end(nowNanos);
  }

  void tend() {
    outlets.removeIf(Outlet::isOver);
  }

  /** Adds the replicas that were sent something to {@code reached}. */
  void pump(Set<ReplicaId> reached, long nowNanos) {
    for (var outlet : outlets) if (outlet.pump(nowNanos)) reached.add(outlet.link().peer());
  }

  boolean hasWork() {
    for (var outlet : outlets) if (outlet.hasWork()) return true;
    return false;
  }

  private @Nullable Outlet find(Link link, long id) {
    for (var outlet : outlets) if (outlet.is(link, id)) return outlet;
    return null;
  }
}
