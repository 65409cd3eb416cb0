package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import lantern.cluster.ReplicaId;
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
    switch (log.read(fetch.position(), FETCH_BYTES)) {
      case LaneLog.Read.Entries(var entries) ->
          new Fetched(supply.id(), fetch.position(), entries).sendOn(from, nowNanos);
      case LaneLog.Read.Pending _ -> {}
      case LaneLog.Read.Trimmed _ -> {
        if (!fetch.newest().epoch().equals(supply.mark().epoch())) return;
        // The first spares the asker a request for each entry. Version 0.1 heeds only the second.
        new Fetched(supply.id(), log.firstPosition() - 1, List.of()).sendOn(from, nowNanos);
        new Fetched(supply.id(), fetch.position(), List.of()).sendOn(from, nowNanos);
      }
    }
  }

  void receive(Link from, Fetched fetched) {
    var damaged = log.damagedPosition();
    if (!from.equals(link) || damaged.isEmpty()) return;
    if (fetched.entries().isEmpty()) {
      if (fetched.position() >= damaged.getAsLong()) {
        giveUp(damaged.getAsLong(), fetched.position());
      }
    } else if (fetched.position() == damaged.getAsLong()) {
      log.repair(fetched.entries());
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

  /** Does without damaged entries that the donor has trimmed. */
  private void giveUp(long damagedPosition, long trimmedThrough) {
    var lane = supply.lane();
    long applied = lane.index().appliedThrough();
    long unneededThrough = Math.min(applied, lane.committed().expiredThrough());
    if (applied < damagedPosition) {
      // The index still needs them, so the lane can only start over from another's heads.
      lane.clear();
      supply.timeline().clear();
    } else if (damagedPosition <= unneededThrough) {
      // Left for the lane to trim, they would hide later damage, and keep a run from being rebuilt.
      log.trimBefore(Math.min(trimmedThrough, unneededThrough) + 1);
    }
  }
}
