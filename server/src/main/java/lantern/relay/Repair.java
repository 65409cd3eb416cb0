package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import lantern.cluster.ReplicaId;
import lantern.log.Entry;
import lantern.log.LaneLog;
import lantern.peer.Link;
import lantern.peer.Service;
import lantern.relay.Message.Fetch;
import lantern.relay.Message.Fetched;
import org.jspecify.annotations.Nullable;

/** Fetches a lane's damaged entries again: from a neighbour, or failing all, another region. */
final class Repair {
  private static final int FETCH_BYTES = 512 << 10;
  private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(100);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(2);

  private final Context context;
  private final Supply supply;
  private final LaneLog log;
  private final List<ReplicaId> donors;

  private @Nullable Link link;
  private int nextDonor;
  private long wantedPosition;
  private long askAtNanos;
  private long giveUpAtNanos;

  Repair(Context context, Supply supply) {
    this.context = context;
    this.supply = supply;
    this.log = supply.lane().log();
    var topology = context.topology();
    this.donors = new ArrayList<>(topology.succession(context.region(), supply.id()).reversed());
    donors.remove(context.self());
    for (var region : topology.regions()) {
      if (!region.equals(context.region())) donors.addAll(topology.replicas(region));
    }
  }

  /** If the entries are not at hand, it says nothing and is asked again. */
  void answer(Link from, Fetch fetch, long nowNanos) {
    if (fetch.position() < 1 || fetch.position() > supply.position()) return;
    var entries =
        switch (log.read(fetch.position(), FETCH_BYTES)) {
          case LaneLog.Read.Entries(var found) -> found;
          case LaneLog.Read.Pending _ -> null;
          case LaneLog.Read.Trimmed _ ->
              fetch.newest().epoch().equals(supply.mark().epoch()) ? List.<Entry>of() : null;
        };
    if (entries != null) new Fetched(supply.id(), fetch.position(), entries).sendOn(from, nowNanos);
  }

  void receive(Link from, Fetched fetched) {
    if (!from.equals(link) || fetched.position() != log.damagedPosition().orElse(0)) return;
    if (!fetched.entries().isEmpty()) {
      log.repair(fetched.entries());
    } else if (isStuckBehindExpired(fetched.position())) {
      supply.lane().clear();
      supply.timeline().clear();
    } else if (fetched.position() <= supply.lane().committed().expiredThrough()) {
      // Left for the lane to trim, it would hide later damage, which may be what holds the lane up.
      log.trimBefore(fetched.position() + 1);
    }
  }

  void tend(long nowNanos) {
    var damaged = log.damagedPosition();
    if (link != null && (damaged.isEmpty() || link.isClosed() || nowNanos > giveUpAtNanos)) {
      link.close();
      link = null;
    }
    if (damaged.isEmpty()) nextDonor = 0;
    if (damaged.isEmpty() || donors.isEmpty()) return;
    if (link == null || damaged.getAsLong() != wantedPosition) {
      wantedPosition = damaged.getAsLong();
      askAtNanos = nowNanos;
      giveUpAtNanos = nowNanos + PATIENCE_NANOS;
    }
    if (link == null) {
      link = context.network().dial(donors.get(nextDonor), Service.RELAY);
      nextDonor = (nextDonor + 1) % donors.size();
    }
    if (link.isUp() && nowNanos >= askAtNanos) {
      askAtNanos = nowNanos + ASK_AGAIN_NANOS + link.roundTripNanos();
      new Fetch(supply.id(), supply.mark(), wantedPosition).sendOn(link, nowNanos);
    }
  }

  /**
   * If the index still needs expired entries, the lane can only start over from another's heads.
   */
  private boolean isStuckBehindExpired(long damagedPosition) {
    return supply.lane().index().appliedThrough() < damagedPosition;
  }
}
