package lantern.replication.relay.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Lane;
import lantern.base.meter.Streak;
import lantern.replication.relay.message.RelayMessage.Fetched;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import lantern.replication.relay.state.RelayContext;

/**
 * Finds out whether a neighbour has a better copy of a home lane that is flawed here. Backups, and
 * replicas that were filled from one, share their flaws, so nothing else lets the lane be dropped.
 */
final class CopySearch {
  /** For a neighbour that is silent, or has stopped copying this lane. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  private static final long BETWEEN_QUESTIONS_NANOS = MILLISECONDS.toNanos(100);

  /** A neighbour that has the lane's start is asked again after half of this. */
  private static final long OFFER_NANOS = SECONDS.toNanos(4);

  private final RelayContext context;
  private final Lane lane;

  /** For each neighbour that has answered, whether it lacks the start too. */
  private final Map<ReplicaId, Boolean> lacks = new HashMap<>();

  private final Streak inVain = new Streak();
  private final Streak notCopied = new Streak();
  private long offeredUntilNanos = Long.MIN_VALUE;
  private long askAtNanos = Long.MIN_VALUE;

  /** What had committed here when the lane was found unusable, or 0. */
  private long ownPosition;

  private long bestPosition;

  /** Where the log ended when it was last seen without damage. */
  private long undamagedEnd;

  CopySearch(RelayContext context, Lane lane) {
    this.context = context;
    this.lane = lane;
    this.undamagedEnd = lane.log().last().position();
  }

  boolean isQuestionDue(long nowNanos) {
    return nowNanos >= askAtNanos;
  }

  /** Takes the answer to a request for the entry before this log's first. */
  void noteAnswer(ReplicaId from, Fetched answer, long nowNanos) {
    askAtNanos = nowNanos + BETWEEN_QUESTIONS_NANOS;
    if (!(peers().get(from) instanceof Peer peer)) return;
    long wanted = lane.log().firstPosition() - 1;
    if (answer.entries().isEmpty()) {
      // Otherwise it is in another epoch, and has not looked.
      if (answer.position() >= wanted || peer.status().mark().position() < wanted) {
        lacks.put(from, true);
      }
    } else if (answer.position() == wanted) {
      lacks.put(from, false);
      if (peer.status().isRefilling()) return;
      offeredUntilNanos = nowNanos + OFFER_NANOS;
      askAtNanos = nowNanos + OFFER_NANOS / 2;
    }
  }

  /** Whether a neighbour's copy is whole, and has all that this one had before its damage. */
  boolean canReplaceDamage(ReplicaId neighbour) {
    return peers().get(neighbour) instanceof Peer peer
        && !peer.status().isRefilling()
        && peer.status().mark().position() >= undamagedEnd;
  }

  void tick(long nowNanos) {
    if (lane.log().damagedPosition().isEmpty()) undamagedEnd = lane.log().last().position();
    boolean hasWholeCopy = seekWholeCopy(nowNanos);
    boolean hasStart = seekStart(nowNanos);
    lane.noteBetterCopy(hasWholeCopy || hasStart);
  }

  /** A whole copy that is behind is given time to take the entries that only this one has. */
  private boolean seekWholeCopy(long nowNanos) {
    if (!lane.isUnusable()) {
      ownPosition = 0;
      notCopied.reset();
      return false;
    }
    if (ownPosition == 0) ownPosition = lane.log().committedThrough();
    long best =
        peers().all().stream()
            .filter(peer -> !peer.status().isRefilling())
            .mapToLong(peer -> peer.status().mark().position())
            .max()
            .orElse(0);
    notCopied.note(best == bestPosition, nowNanos);
    bestPosition = best;
    return best > 0 && (best >= ownPosition || notCopied.hasLasted(PATIENCE_NANOS, nowNanos));
  }

  /**
   * The start is given up once every neighbour lacks it. If most voters do, and the lane has a
   * leader, the rest are not awaited for long: that would cost the home its majority.
   */
  private boolean seekStart(long nowNanos) {
    if (!lane.index().lacksItsStart()) return false;
    boolean isOffered = nowNanos < offeredUntilNanos;
    var neighbours = context.topology().neighbours(context.self());
    boolean isHopeless =
        neighbours.stream().allMatch(this::cannotHelp)
            || (!context.home().wantsCatchUp(lane.id()) && areMostVotersOfNoHelp());
    inVain.note(!isOffered && isHopeless, nowNanos);
    boolean doAllLack = neighbours.stream().allMatch(id -> lacks.getOrDefault(id, false));
    if (doAllLack || inVain.hasLasted(PATIENCE_NANOS, nowNanos)) lane.giveUpItsStart();
    return isOffered && !doAllLack;
  }

  /** One that has the start and falls silent may only be cut off. */
  private boolean cannotHelp(ReplicaId id) {
    if (!(lacks.get(id) instanceof Boolean lacksIt)) return false;
    return lacksIt || (peers().get(id) instanceof Peer peer && peer.status().isRefilling());
  }

  private boolean areMostVotersOfNoHelp() {
    var voters =
        context.topology().replicas(context.region()).stream()
            .filter(context.home()::isVoter)
            .toList();
    long answered =
        voters.stream().filter(id -> id.equals(context.self()) || cannotHelp(id)).count();
    return 2 * answered > voters.size();
  }

  private Peers peers() {
    return Peers.of(context.self(), lane.id(), context.neighbourhood().heard())
        .without(peer -> context.home().isRival(lane.id(), peer.id()));
  }
}
