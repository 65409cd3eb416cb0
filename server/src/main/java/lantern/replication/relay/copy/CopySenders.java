package lantern.replication.relay.copy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Link;
import lantern.replication.relay.message.RelayMessage.Credit;
import lantern.replication.relay.message.RelayMessage.Pull;
import lantern.replication.relay.message.RelayMessage.Stop;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.RelayContext;
import org.jspecify.annotations.Nullable;

/**
 * All who copy one lane from this replica over streams: neighbours, and regions starting afresh.
 */
public final class CopySenders {
  private final RelayContext context;
  private final LocalLane localLane;
  private final List<CopySender> outlets = new ArrayList<>();

  public CopySenders(RelayContext context, LocalLane localLane) {
    this.context = context;
    this.localLane = localLane;
  }

  public void open(Link link, Pull pull, long nowNanos) {
    boolean isFar = !context.topology().regionOf(link.peer()).equals(context.region());
    for (var other : outlets) if (other.link().peer().equals(link.peer())) other.end(nowNanos);
    outlets.add(new CopySender(link, pull, localLane, context, isFar, nowNanos));
  }

  public void receive(Link link, Credit credit) {
    var outlet = find(link, credit.id());
    if (outlet != null) outlet.credit(credit.takenBytes(), credit.windowBytes());
  }

  public void receive(Link link, Stop stop, long nowNanos) {
    var outlet = find(link, stop.id());
    if (outlet != null) outlet.end(nowNanos);
  }

  public void tick() {
    outlets.removeIf(CopySender::isOver);
  }

  /** Adds the replicas that were sent something to {@code reached}. */
  public void pump(Set<ReplicaId> reached, long nowNanos) {
    for (var outlet : outlets) if (outlet.pump(nowNanos)) reached.add(outlet.link().peer());
    int awaited = 0;
    for (var outlet : outlets) if (outlet.isAwaited()) awaited++;
    localLane.setAwaited(2 * awaited > outlets.size());
  }

  public boolean hasWork() {
    for (var outlet : outlets) if (outlet.hasWork()) return true;
    return false;
  }

  private @Nullable CopySender find(Link link, long id) {
    for (var outlet : outlets) if (outlet.is(link, id)) return outlet;
    return null;
  }
}
