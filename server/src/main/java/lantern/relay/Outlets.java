package lantern.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import lantern.cluster.ReplicaId;
import lantern.peer.Link;
import lantern.relay.Message.Credit;
import lantern.relay.Message.Pull;
import lantern.relay.Message.Stop;
import org.jspecify.annotations.Nullable;

/** All who pull one lane from this replica: each neighbour, and one porter for each region. */
final class Outlets {
  private final Context context;
  private final Supply supply;
  private final Bulletins bulletins;
  private final List<Outlet> near = new ArrayList<>();
  private final List<Outlet> far = new ArrayList<>();

  Outlets(Context context, Supply supply, Bulletins bulletins) {
    this.context = context;
    this.supply = supply;
    this.bulletins = bulletins;
  }

  boolean servesRegions() {
    return !far.isEmpty();
  }

  /** The replicas of other regions whose requests have been accepted. */
  List<ReplicaId> children() {
    return far.stream().filter(Outlet::isAccepted).map(outlet -> outlet.link().peer()).toList();
  }

  /**
   * @param servesRegions this replica may serve the lane to other regions
   */
  void open(Link link, Pull pull, boolean servesRegions, long nowNanos) {
    var region = context.topology().regionOf(link.peer());
    boolean isFar = !region.equals(context.region());
    var outlet = new Outlet(link, pull, supply, context, isFar, nowNanos);
    if (isFar && (!servesRegions || bulletins.isOutranked(link.peer(), nowNanos))) {
      outlet.end(nowNanos);
      return;
    }
    for (var other : isFar ? far : near) {
      var peer = other.link().peer();
      boolean replaced =
          isFar ? context.topology().regionOf(peer).equals(region) : peer.equals(link.peer());
      if (replaced) other.end(nowNanos);
    }
    (isFar ? far : near).add(outlet);
  }

  void receive(Link link, Credit credit) {
    var outlet = find(link, credit.id());
    if (outlet != null) outlet.credit(credit.takenBytes(), credit.windowBytes());
  }

  void receive(Link link, Stop stop, long nowNanos) {
    var outlet = find(link, stop.id());
    if (outlet != null) outlet.end(nowNanos);
  }

  /** A subscription between regions dies with either porter, or the tree could close a loop. */
  void tend(boolean servesRegions, long nowNanos) {
    for (var outlet : far) {
      if (!servesRegions || bulletins.isOutranked(outlet.link().peer(), nowNanos)) {
        outlet.end(nowNanos);
      }
    }
    near.removeIf(Outlet::isOver);
    far.removeIf(Outlet::isOver);
  }

  void pumpFar(long nowNanos) {
    for (var outlet : far) outlet.pump(nowNanos);
  }

  /** Adds the neighbours that were sent something to {@code reached}. */
  void pumpNear(Set<ReplicaId> reached, long nowNanos) {
    for (var outlet : near) if (outlet.pump(nowNanos)) reached.add(outlet.link().peer());
  }

  boolean hasWork() {
    for (var outlet : near) if (outlet.hasWork()) return true;
    for (var outlet : far) if (outlet.hasWork()) return true;
    return false;
  }

  private @Nullable Outlet find(Link link, long id) {
    for (var outlet : near) if (outlet.is(link, id)) return outlet;
    for (var outlet : far) if (outlet.is(link, id)) return outlet;
    return null;
  }
}
