package lantern.replication.relay.copy;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.LogId;
import lantern.base.meter.Streak;
import lantern.base.peer.Link;
import lantern.base.topic.Epoch;
import lantern.replication.health.Health;
import lantern.replication.relay.message.LaneStatus.Fitness;
import lantern.replication.relay.message.RelayMessage;
import lantern.replication.relay.message.RelayMessage.Flow;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.state.HomeLanes;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import lantern.replication.relay.state.RelayContext;
import lantern.replication.relay.state.Turns;
import org.jspecify.annotations.Nullable;

/** Pulls a lane from a neighbour, and knows whether this replica is level with them. */
public final class Copier {
  private static final long STALL_NANOS = SECONDS.toNanos(3);
  private static final long SHUN_NANOS = SECONDS.toNanos(10);
  private static final long LEVEL_WITHIN_NANOS = SECONDS.toNanos(2);
  private static final long LEVEL_WITHIN_ENTRIES = 1000;

  private final LocalLane localLane;
  private final HomeLanes home;
  private final Health health;
  private final CopyTree tree;
  private final long maxWindowBytes;
  private final Streak owed = new Streak();

  /** The same neighbour's copies have ended, one after another, and left the lane where it was. */
  private final Streak fruitless = new Streak();

  /** Neighbours that said they were ahead and sent nothing, such as those of another history. */
  private final Map<ReplicaId, Long> shunnedUntilNanos = new HashMap<>();

  private @Nullable CopyReceiver inlet;
  private CopyWindow window;
  private long inletFromPosition;
  private boolean isSourceInOwnEpoch;

  /** A snapshot has shown this copy to be lost history, so it waits for the home's next epoch. */
  private final Streak witnessing = new Streak();

  private @Nullable Epoch homeEpoch;

  /** While no keeper hears the home, the latest epoch by its date that a neighbour is in. */
  private Epoch likeliestEpoch = Epoch.NONE;

  /** It is empty, and a neighbour that it has yet to hear may be in a later one. */
  private boolean isTooSoonToChoose;

  // A lane under load is never quite level, so it chases what the neighbours had a moment ago.
  private long targetPosition = Long.MAX_VALUE;
  private long targetAtNanos;
  private long reachedPosition;
  private long reachedAsOfNanos;
  private boolean level;
  private boolean mayBeFinishedHere = true;

  public Copier(RelayContext context, LocalLane localLane, long nowNanos) {
    this.localLane = localLane;
    this.home = context.home();
    this.health = context.neighbourhood().health();
    this.tree = new CopyTree(localLane, new Turns(context.topology(), context.region()));
    this.maxWindowBytes = context.reserve().fitInHeap(CopyWindow.maxBytes(localLane.weight()));
    this.window = new CopyWindow(maxWindowBytes);
    this.targetAtNanos = nowNanos;
    this.reachedAsOfNanos = nowNanos - LEVEL_WITHIN_NANOS;
  }

  /**
   * A longer copy of a lost history must neither be copied nor make this one look behind. Its own
   * epoch would not tell, since a new history may begin with entries of the old.
   *
   * @param epoch the one that the home is writing, if this replica hears of it first-hand
   */
  public void heed(@Nullable Epoch epoch) {
    homeEpoch = epoch;
  }

  /** For another home's lane. While nobody hears that home, dates are all there is to go by. */
  public void compareEpochs(Peers peers, boolean areAllHeard) {
    likeliestEpoch = Epoch.NONE;
    isTooSoonToChoose = false;
    if (homeEpoch != null) return;
    for (var peer : peers.all()) if (peer.status().hasSource()) return;
    isTooSoonToChoose = !areAllHeard && localLane.position() == 0;
    for (var peer : peers.all()) {
      var its = peer.status().mark().epoch();
      if (its.isLikelyLaterThan(likeliestEpoch)) likeliestEpoch = its;
    }
  }

  /** A puller that hands over may be the only one with its last entries, however slow it was. */
  public void stopShunning(ReplicaId neighbour) {
    shunnedUntilNanos.remove(neighbour);
  }

  public boolean isLevel() {
    return level;
  }

  /**
   * Level, and subscribers can see it. A copy of another home's lane that no neighbour can finish
   * counts too: it refuses its own topics, and may wait for as long as that home is out of reach.
   */
  public boolean isCaughtUp() {
    var index = localLane.lane().index();
    boolean waitsForOtherRegion = !localLane.isHome() && !mayBeFinishedHere;
    return level
        && (index.isWhole() ? index.appliedThrough() >= reachedPosition : waitsForOtherRegion);
  }

  /** The neighbour that a puller collects from. */
  public @Nullable Peer aheadInEpoch(Peers peers) {
    var own = localLane.mark();
    return pick(
        peers,
        peer ->
            hasMore(peer)
                && (own.position() == 0 || own.epoch().equals(peer.status().mark().epoch())));
  }

  /** The neighbour to catch up from, and then to stay with. */
  public @Nullable Peer aheadOrPresent(Peers peers) {
    var ahead = pick(peers, this::hasMore);
    return ahead != null ? ahead : present(peers);
  }

  /**
   * The neighbour through which the puller's entries should come. A shunned puller is left only for
   * a neighbour that does better, since it may be the only one with anything to send.
   */
  public @Nullable Peer upstream(Peers peers, int ownTurn, long nowNanos) {
    var puller = peers.puller();
    var source = puller == null ? peers.bridge() : puller;
    if (source != null && !isShunned(source) && !hasNothingToGive(source)) {
      var forwarder = tree.forwarder(source, peers, ownTurn, nowNanos);
      if (forwarder == null || isShunned(forwarder)) return source;
      health.watch(forwarder.id(), nowNanos);
      return forwarder;
    }
    var other = aheadOrPresent(peers);
    boolean doesBetter =
        other != null && (hasMore(other) || (inlet != null && isFlowing(inlet, nowNanos)));
    if (source == null || doesBetter) return other;
    return localLane.position() == 0 && seemsStale(source) ? null : source;
  }

  /** Where nobody is fit, the duty may fall to one that is behind and can store nothing. */
  private boolean hasNothingToGive(Peer puller) {
    return seemsStale(puller)
        || (!localLane.isHome() && puller.status().fitness() == Fitness.BEHIND && !hasMore(puller));
  }

  private boolean seemsStale(Peer peer) {
    var mark = peer.status().mark();
    return mark.position() > 0
        && (isTooSoonToChoose || likeliestEpoch.isLikelyLaterThan(mark.epoch()));
  }

  /** Copies within a region are cheap, so a change of source needs no fence. */
  public void follow(@Nullable Peer source, long nowNanos) {
    if (inlet != null && (source == null || !inlet.link().equals(source.link()))) stop(nowNanos);
    if (source == null) return;
    isSourceInOwnEpoch = source.status().mark().epoch().equals(localLane.mark().epoch());
    if (!isSourceInOwnEpoch || witnessing.hasLasted(SHUN_NANOS, nowNanos)) witnessing.reset();
    if (witnessing.holds()) return;
    if (inlet != null && inlet.isOver()) noteEnd(source, nowNanos);
    if (inlet == null) {
      window = new CopyWindow(maxWindowBytes);
      inlet =
          new CopyReceiver(
              source.link(),
              localLane,
              CopyReceiver.Tally.NONE,
              window.bytes(0, nowNanos),
              nowNanos);
      inletFromPosition = localLane.position();
    }
    inlet.store(nowNanos);
    grant(inlet, nowNanos);
    if (localLane.position() != inletFromPosition) fruitless.reset();
    if (owed.note(hasMore(source) && !willServeLater(source), nowNanos)
            .hasLasted(STALL_NANOS, nowNanos)
        && inlet.stalledNanos(nowNanos) > STALL_NANOS) {
      shunnedUntilNanos.put(source.id(), nowNanos + SHUN_NANOS);
    } else if (isFlowing(inlet, nowNanos) && !fruitless.holds()) {
      shunnedUntilNanos.remove(source.id());
    }
  }

  /** Stores what has waited for the index, and returns when to call again. */
  public long turn(long nowNanos) {
    if (inlet == null) return Long.MAX_VALUE;
    inlet.store(nowNanos);
    grant(inlet, nowNanos);
    return inlet.waitsForIndex() ? nowNanos + RelayTiming.RETRY_NANOS : Long.MAX_VALUE;
  }

  private void grant(CopyReceiver inlet, long nowNanos) {
    inlet.grant(window.bytes(inlet.takenBytes(), nowNanos), nowNanos);
  }

  /** A copy that this replica had no room for is not the neighbour's failure. */
  private void noteEnd(Peer source, long nowNanos) {
    boolean hasFailed =
        localLane.position() == inletFromPosition
            && localLane.lane().mayTakeMore()
            && localLane.isBehind(source.status().mark())
            && !willServeLater(source);
    if (fruitless.note(hasFailed, nowNanos).hasLasted(STALL_NANOS, nowNanos))
      shunnedUntilNanos.put(source.id(), nowNanos + SHUN_NANOS);
    endInlet(nowNanos);
  }

  /** Whoever gave up on it would count as level, and take over a lane that it cannot go on with. */
  private boolean willServeLater(Peer peer) {
    return !localLane.isHome()
        && peer.isPuller()
        && peer.status().isRefilling()
        && peer.status().hasSource();
  }

  private static boolean isFlowing(CopyReceiver inlet, long nowNanos) {
    return inlet.takenBytes() > 0 && inlet.stalledNanos(nowNanos) < RelayTiming.LEASE_NANOS;
  }

  public void stop(long nowNanos) {
    endInlet(nowNanos);
    fruitless.reset();
  }

  private void endInlet(long nowNanos) {
    if (inlet != null) inlet.abandon(nowNanos);
    inlet = null;
    owed.reset();
  }

  public void receive(Link link, Flow flow, long nowNanos) {
    if (inlet == null || !inlet.owns(link, flow)) return;
    if (isSourceInOwnEpoch
        && !localLane.isHome()
        && flow instanceof RelayMessage.Install install
        && home.contradicts(localLane.lane(), install.first(), install.roster())) {
      endInlet(nowNanos);
      witnessing.note(true, nowNanos);
      localLane.dispute();
    } else {
      inlet.receive(flow, nowNanos);
      grant(inlet, nowNanos);
    }
  }

  public void measure(Peers peers, long nowNanos) {
    shunnedUntilNanos.values().removeIf(untilNanos -> nowNanos > untilNanos);
    long position = localLane.position();
    long furthest = position;
    // Only the puller is asked, so a neighbour of another epoch would look ahead for ever.
    var pulled = peers.puller() instanceof Peer puller ? puller.status().mark() : null;
    mayBeFinishedHere = localLane.lane().index().wholeAtPosition() <= position;
    for (var peer : peers.all()) {
      if (isOfOtherEpoch(peer, pulled) || !hasMore(peer)) continue;
      furthest = Math.max(furthest, peer.status().mark().position());
      mayBeFinishedHere |= !peer.status().isRefilling();
    }
    targetPosition = Math.min(targetPosition, furthest);
    if (position >= targetPosition) {
      reachedPosition = targetPosition;
      reachedAsOfNanos = position == furthest ? nowNanos : targetAtNanos;
      targetPosition = furthest;
      targetAtNanos = nowNanos;
    }
    level =
        nowNanos - reachedAsOfNanos < LEVEL_WITHIN_NANOS
            && furthest - position < LEVEL_WITHIN_ENTRIES;
  }

  private boolean isOfOtherEpoch(Peer peer, @Nullable LogId pulled) {
    return !localLane.isHome()
        && pulled != null
        && pulled.position() > 0
        && !pulled.epoch().equals(peer.status().mark().epoch());
  }

  /** The present source if it will do, or else one that is not busy being the puller. */
  private @Nullable Peer pick(Peers peers, Predicate<Peer> among) {
    var present = present(peers);
    if (present != null && among.test(present)) return present;
    var idle = peers.best(among.and(peer -> !peer.isPuller()));
    return idle != null ? idle : peers.best(among);
  }

  private @Nullable Peer present(Peers peers) {
    var present = inlet == null ? null : peers.get(inlet.link().peer());
    return present == null || isShunned(present) ? null : present;
  }

  private boolean hasMore(Peer peer) {
    var mark = peer.status().mark();
    boolean isLost = homeEpoch != null && !homeEpoch.equals(mark.epoch());
    return localLane.isBehind(mark) && !isLost && !seemsStale(peer) && !isShunned(peer);
  }

  private boolean isShunned(Peer peer) {
    return shunnedUntilNanos.containsKey(peer.id());
  }
}
