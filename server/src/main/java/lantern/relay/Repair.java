package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.cluster.ReplicaId;
import lantern.log.LaneLog;
import lantern.peer.Link;
import lantern.peer.Service;
import lantern.relay.Message.Fetch;
import lantern.relay.Message.Fetched;
import lantern.topic.Epoch;
import org.jspecify.annotations.Nullable;

/** Fetches a lane's damaged entries again: from a neighbour, or failing all, another region. */
final class Repair {
  private static final int FETCH_BYTES = 1 << 20;
  private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(100);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(2);

  private record Asked(Link link, Fetch fetch, long untilNanos) {}

  private final Context context;
  private final Supply supply;
  private final LaneLog log;
  private final List<ReplicaId> donors;

  /** The latest request of each peer, if its entries are still on their way from the disk. */
  private final Map<ReplicaId, Asked> loading = new LinkedHashMap<>();

  private @Nullable Link link;

  /** Ours when the link was made. Answers on it are good only for that history. */
  private Epoch epoch;

  private int nextDonor;
  private long wantedPosition;
  private long askAtNanos;
  private long giveUpAtNanos;

  Repair(Context context, Supply supply) {
    this.context = context;
    this.supply = supply;
    this.epoch = supply.mark().epoch();
    this.log = supply.lane().log();
    var topology = context.topology();
    this.donors = new ArrayList<>(topology.succession(context.region(), supply.id()).reversed());
    donors.remove(context.self());
    for (var region : topology.regions()) {
      if (!region.equals(context.region())) donors.addAll(topology.replicas(region));
    }
  }

  /** Answers now, or on the turn that the entries have been loaded. */
  void answer(Link from, Fetch fetch, long nowNanos) {
    if (fetch.position() < 1 || fetch.position() > supply.position()) return;
    var asked = new Asked(from, fetch, nowNanos + PATIENCE_NANOS);
    if (tryToAnswer(asked, nowNanos)) loading.remove(from.peer());
    else loading.put(from.peer(), asked);
  }

  private boolean tryToAnswer(Asked asked, long nowNanos) {
    // Old entries show nothing of whose history they are, since a new epoch may keep them.
    if (!asked.fetch.newest().epoch().equals(supply.mark().epoch())) return true;
    long position = asked.fetch.position();
    switch (log.read(position, FETCH_BYTES)) {
      case LaneLog.Read.Entries(var entries) -> {
        if (!entries.isEmpty())
          new Fetched(supply.id(), position, entries).sendOn(asked.link, nowNanos);
      }
      case LaneLog.Read.Pending _ -> {
        return false;
      }
      case LaneLog.Read.Trimmed _ ->
          new Fetched(supply.id(), log.firstPosition() - 1, List.of()).sendOn(asked.link, nowNanos);
    }
    return true;
  }

  void receive(Link from, Fetched fetched) {
    var damaged = log.damagedPosition();
    if (!from.equals(link) || damaged.isEmpty()) return;
    if (fetched.entries().isEmpty()) {
      if (fetched.position() >= damaged.getAsLong() && epoch.equals(supply.mark().epoch())) {
        giveUp(damaged.getAsLong(), fetched.position());
      }
    } else if (fetched.position() == damaged.getAsLong()) {
      log.repair(epoch, fetched.entries());
    }
  }

  void tend(long nowNanos) {
    if (!loading.isEmpty()) {
      loading
          .values()
          .removeIf(it -> !it.link.isUp() || nowNanos > it.untilNanos || tryToAnswer(it, nowNanos));
    }
    var damaged = log.damagedPosition();
    if (link != null
        && (damaged.isEmpty()
            || link.isClosed()
            || nowNanos > giveUpAtNanos
            || !supply.mark().epoch().equals(epoch))) {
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
      epoch = supply.mark().epoch();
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
