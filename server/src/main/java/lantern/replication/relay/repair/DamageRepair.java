package lantern.replication.relay.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.LaneLog;
import lantern.base.peer.Link;
import lantern.base.peer.Service;
import lantern.base.topic.Epoch;
import lantern.replication.relay.message.RelayMessage.Fetch;
import lantern.replication.relay.message.RelayMessage.Fetched;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.RelayContext;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a lane's damaged entries again: from a neighbour, or failing all, another region. The end
 * of a backup comes only from another region, since a neighbour's is copied in any case.
 */
public final class DamageRepair {
  private static final int FETCH_BYTES = 1 << 20;
  private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(100);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(2);

  /** Enough for a connection with TLS, even if the donor has to be asked to call. */
  private static final int PATIENCE_ROUND_TRIPS = 10;

  private record Asked(Link link, Fetch fetch, long untilNanos) {}

  private final RelayContext context;
  private final LocalLane localLane;
  private final LaneLog log;
  private final Donors donors;
  private final GapSearch gap;
  private final EndSearch end;
  private final CopySearch copy;

  /** The latest request of each peer, if its entries are still on their way from the disk. */
  private final Map<ReplicaId, Asked> loading = new LinkedHashMap<>();

  private @Nullable Link link;

  /** Ours when the link was made. Answers on it are good only for that history. */
  private Epoch epoch;

  private boolean hasAnswered;

  /** An answer is on its way. To ask again would only queue a second copy behind it. */
  private boolean isAwaited;

  /** No answer for this position has come yet, so any bytes that arrive are progress. */
  private boolean isFirstAnswer;

  private long wantedPosition;
  private long dialledAtNanos;
  private long askAtNanos;
  private long giveUpAtNanos;

  public DamageRepair(RelayContext context, LocalLane localLane) {
    this.context = context;
    this.localLane = localLane;
    this.epoch = localLane.mark().epoch();
    this.log = localLane.lane().log();
    this.donors = new Donors(context, localLane.id());
    this.gap = new GapSearch(context, localLane.lane());
    this.end = new EndSearch(context, localLane.lane());
    this.copy = new CopySearch(context, localLane.lane());
  }

  /**
   * Answers now, or on the turn that the entries have been loaded. An answer with no entries names
   * the last position that is trimmed here, or 0 if this replica cannot help for another reason.
   */
  public void answer(Link from, Fetch fetch, long nowNanos) {
    var asked = new Asked(from, fetch, nowNanos + PATIENCE_NANOS);
    if (tryToAnswer(asked, nowNanos)) loading.remove(from.peer());
    else loading.put(from.peer(), asked);
  }

  private boolean tryToAnswer(Asked asked, long nowNanos) {
    long position = asked.fetch.position();
    // Old entries show nothing of whose history they are, since a new epoch may keep them.
    boolean canHelp =
        position >= 1
            && position <= localLane.position()
            && asked.fetch.newest().epoch().equals(localLane.mark().epoch());
    var answer =
        !canHelp
            ? new Fetched(localLane.id(), 0, List.of())
            : switch (log.read(position, FETCH_BYTES)) {
              case LaneLog.Read.Entries(var entries) ->
                  new Fetched(localLane.id(), position, entries);
              case LaneLog.Read.Trimmed _ ->
                  new Fetched(localLane.id(), log.firstPosition() - 1, List.of());
              case LaneLog.Read.Pending _ -> null;
            };
    if (answer != null) answer.sendOn(asked.link, nowNanos);
    return answer != null;
  }

  public void receive(Link from, Fetched fetched, long nowNanos) {
    if (!from.equals(link)) return;
    if (fetched.entries().isEmpty() || fetched.position() == wantedPosition) isAwaited = false;
    var damaged = log.damagedPosition();
    if (damaged.isEmpty()) {
      if (localLane.lane().awaitsItsEnd()) receiveEnd(from, fetched);
      else if (lacksItsStart()) receiveStart(from, fetched, nowNanos);
      return;
    }
    if (!fetched.entries().isEmpty()) {
      if (fetched.position() != damaged.getAsLong()) return;
      localLane.lane().repair(epoch, fetched.entries());
      hasAnswered = true;
      return;
    }
    if (isOurs()) gap.noteLack(from.peer(), fetched.position(), nowNanos);
    boolean isBetterCopy = localLane.isHome() && copy.canReplaceDamage(from.peer());
    if (isOurs() && localLane.lane().doWithout(fetched.position(), isBetterCopy)) {
      localLane.timeline().clear();
    }
    if (log.damagedPosition().equals(damaged)) from.close();
  }

  private void receiveEnd(Link from, Fetched fetched) {
    if (!context.wan().isOfOtherRegion(from.peer())) {
      from.close();
    } else if (fetched.entries().isEmpty()) {
      end.noteLack(from.peer());
      from.close();
    } else if (context.home().wantsCatchUp(localLane.id())) {
      end.noteOffer();
      localLane.lane().restoreEnd(fetched.entries());
      hasAnswered = true;
    }
  }

  /** The entries are of no use but as proof, since a log cannot grow at its start. */
  private void receiveStart(Link from, Fetched fetched, long nowNanos) {
    if (localLane.isHome()) copy.noteAnswer(from.peer(), fetched, nowNanos);
    from.close();
  }

  private boolean lacksItsStart() {
    return localLane.lane().index().lacksItsStart();
  }

  private Optional<ReplicaId> nextDonor(boolean isDamaged, long nowNanos) {
    if (isDamaged) return donors.next();
    if (localLane.lane().awaitsItsEnd()) return donors.nextRemote();
    return copy.isQuestionDue(nowNanos) ? donors.nextNeighbour() : Optional.empty();
  }

  /** The first position to fetch, or 0. */
  private long missingPosition() {
    var damaged = log.damagedPosition();
    if (damaged.isPresent()) return damaged.getAsLong();
    if (localLane.lane().awaitsItsEnd()) return log.committedThrough() + 1;
    return lacksItsStart() ? log.firstPosition() - 1 : 0;
  }

  /** Now and then: looks for damage, and dials the next donor if there is any. */
  public void tick(long nowNanos) {
    boolean isDamaged = log.damagedPosition().isPresent();
    if (link != null && (isFirstAnswer || !link.isUp()) && link.heardAtNanos() != dialledAtNanos) {
      giveUpAtNanos = Math.max(giveUpAtNanos, link.heardAtNanos() + patienceNanos(link.peer()));
    }
    isFirstAnswer &= isAwaited;
    // Damage is found a stretch at a time, so a donor that has helped is kept for the next.
    if (link != null && (nowNanos > giveUpAtNanos || link.isClosed() || !isOurs())) {
      link.close();
      link = null;
    }
    gap.tick(link == null, nowNanos);
    end.tick(link == null, donors.countRemote(), nowNanos);
    if (localLane.isHome()) copy.tick(nowNanos);
    if (link != null || missingPosition() == 0) return;
    var donor = nextDonor(isDamaged, nowNanos);
    if (donor.isEmpty()) return;
    link = context.network().dial(donor.get(), Service.RELAY);
    gap.noteCall(donor.get());
    hasAnswered = false;
    epoch = localLane.mark().epoch();
    wantedPosition = 0;
    isFirstAnswer = false;
    dialledAtNanos = link.heardAtNanos();
    giveUpAtNanos = nowNanos + PATIENCE_NANOS;
  }

  /** For a donor that has shown life on this link. */
  private long patienceNanos(ReplicaId donor) {
    var wan = context.wan();
    long roundTripNanos = wan.isOfOtherRegion(donor) ? wan.link(donor).roundTripNanos() : 0;
    return PATIENCE_NANOS + PATIENCE_ROUND_TRIPS * roundTripNanos;
  }

  /** On every turn, so that a repair keeps pace with the disks at both ends. */
  public void turn(long nowNanos) {
    if (!loading.isEmpty()) {
      loading
          .values()
          .removeIf(it -> !it.link.isUp() || nowNanos > it.untilNanos || tryToAnswer(it, nowNanos));
    }
    if (link == null || !link.isUp()) return;
    long position = missingPosition();
    boolean isNew = position != wantedPosition;
    wantedPosition = position;
    if (isNew && hasAnswered) donors.helped(link.peer());
    if (position == 0 || (!isNew && (isAwaited || nowNanos < askAtNanos))) return;
    if (isNew) giveUpAtNanos = nowNanos + patienceNanos(link.peer());
    isFirstAnswer = isNew;
    isAwaited = true;
    askAtNanos = nowNanos + ASK_AGAIN_NANOS + link.roundTripNanos();
    new Fetch(localLane.id(), localLane.mark(), position).sendOn(link, nowNanos);
  }

  private boolean isOurs() {
    return epoch.equals(localLane.mark().epoch());
  }
}
