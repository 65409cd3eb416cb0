package lantern.replication.relay.pull;

import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.LogId;
import lantern.base.peer.Link;
import lantern.base.topic.Epoch;
import lantern.replication.history.Mandate;
import lantern.replication.relay.message.Bequest;
import lantern.replication.relay.message.Bulletin;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.RelayMessage;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanCodec;
import lantern.replication.relay.message.WanMessage.Advert;
import lantern.replication.relay.message.WanMessage.Downstream;
import lantern.replication.relay.message.WanMessage.Head;
import lantern.replication.relay.message.WanMessage.Path;
import lantern.replication.relay.message.WanMessage.Piece;
import lantern.replication.relay.message.WanMessage.Progress;
import lantern.replication.relay.message.WanMessage.Report;
import lantern.replication.relay.message.WanMessage.Served;
import lantern.replication.relay.message.WanMessage.Stop;
import lantern.replication.relay.message.WanMessage.Verdict;
import lantern.replication.relay.message.WanMessage.Watermark;
import lantern.replication.relay.pull.RoutePolicy.Reason;
import lantern.replication.relay.state.Bulletins;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.RelayContext;
import lantern.replication.relay.state.RelayCounters;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/**
 * Pulls a lane into this region. It subscribes to one parent, and requests from any region what
 * that one's link loses. No link owns data: a sender never sends anything again by itself.
 */
public final class Puller {
  /** Where the lane is coming from. */
  private sealed interface State {}

  /** No subscription has the rest of the lane. */
  private record Unattached() implements State {}

  /** If the parent ends the subscription itself, as after a pause, it is asked again. */
  private record Following(RemoteSource parent) implements State {}

  /**
   * The parent has been told to stop. From its fence the lane comes from the successor, or from the
   * best there is by then.
   */
  private record Leaving(RemoteSource parent, @Nullable RemoteSource successor) implements State {}

  private record Snapshotting(SnapshotPull pull) implements State {}

  /** A lane that is no further behind needs its whole window, for bursts and for lost pieces. */
  private static final long LIVE_MILLIS = 1500;

  private final RelayContext context;
  private final LocalLane localLane;
  private final Bulletins bulletins;
  private final WanCodec codec;
  private final RemoteSources sources;
  private final RoutePolicy policy;
  private final GapRequests repairs;
  private final StripeRequests stripes;
  private final Reassembly reassembly;
  private final RouteChanges changes;
  private final Choke choke;

  private State state = new Unattached();

  /** While the lane ends here, it waits for a new epoch, and takes no snapshot of its own. */
  private @Nullable LogId contradicted;

  private int failedSnapshots;
  private boolean mayPull;

  /** Its subscription goes on though it may not pull. */
  private boolean mayKeep;

  private long reportedAtNanos;

  Puller(
      RelayContext context,
      LocalLane localLane,
      Reassembly reassembly,
      Bulletins bulletins,
      RelayCounters tally,
      long nowNanos) {
    this.context = context;
    this.localLane = localLane;
    this.reassembly = reassembly;
    this.bulletins = bulletins;
    this.codec = new WanCodec(localLane.id());
    this.sources = new RemoteSources(context, localLane.id(), codec);
    this.policy = new RoutePolicy(context, localLane, sources);
    this.repairs = new GapRequests(context.routing(), localLane, sources, nowNanos);
    this.stripes = new StripeRequests(context.routing(), localLane, sources);
    this.changes = new RouteChanges(localLane.id(), tally);
    this.choke = new Choke(context, localLane, sources);
    this.reportedAtNanos = nowNanos;
  }

  /** How much the lane grows in a round trip to its parent. */
  long bytesPerRoundTrip() {
    if (!(nextParent() instanceof RemoteSource parent && parent.advert() instanceof Advert advert))
      return 0;
    return (long) (advert.rate() * 2e-9 * parent.link().steadyDelayNanos());
  }

  /** Whether another region still owes it anything. */
  boolean isPulling() {
    if (state instanceof Snapshotting) return true;
    for (var source : sources.all()) if (source.owesAnything()) return true;
    return false;
  }

  /** The replica that feeds this one, once it has accepted. */
  public @Nullable ReplicaId parent() {
    var parent = presentParent();
    return parent != null && isAcceptedBy(parent) ? parent.link().peer() : null;
  }

  /** Whether that replica has this copy's entries, though it may have gone on to a later epoch. */
  public boolean isContinuedBy(WanLink link) {
    return sources.on(link) instanceof RemoteSource source
        && source.subscription() instanceof ParentSubscription subscription
        && subscription.wasAcceptedIn(localLane.mark().epoch());
  }

  public @Nullable Epoch homeEpoch(long nowNanos) {
    return sources.homeEpoch(nowNanos);
  }

  public Path path() {
    return policy.path(nextParent());
  }

  /** The region that it pulls from, or is moving to. */
  public @Nullable Region nextParentRegion() {
    var next = nextParent();
    return next == null ? null : next.region();
  }

  public void receive(Link link, RelayMessage.Flow flow, long nowNanos) {
    if (!(state instanceof Snapshotting(var pull))) return;
    if (flow instanceof RelayMessage.Install install
        && link.peer().equals(pull.source().link().peer())
        && pull.source().isOfEpoch(localLane.mark().epoch())
        && context.home().contradicts(localLane.lane(), install.first(), install.roster())) {
      // The home went back within its epoch, and has trimmed the entries that would have shown it.
      detach(nowNanos);
      contradicted = localLane.mark();
      localLane.dispute();
    } else {
      pull.receive(link, flow, nowNanos);
    }
  }

  void receive(WanLink link, Downstream message, boolean late, long nowNanos) {
    var source = sources.on(link);
    if (source != null) source.spoke(nowNanos);
    if (!(message instanceof Advert || message instanceof Head)) repairs.notePassed(link, nowNanos);
    var subscription = source == null || late ? null : source.subscription();
    switch (message) {
      case Piece piece -> {
        reassembly.credit().noteArrived(piece.length(), nowNanos);
        if (subscription != null) subscription.receive(piece, reassembly, nowNanos);
      }
      case Progress progress -> {
        if (subscription == null || subscription.id() != progress.subscription()) return;
        subscription.receive(progress, reassembly, nowNanos);
        noteFed(link, progress.unfedNanos(), nowNanos);
        if (progress.watermark() instanceof Watermark(var mark, long asOfNanos)) {
          reassembly.add(new Watermark(mark, link.toLocalNanos(asOfNanos)));
        }
      }
      case Head head -> {
        if (source != null && !late) source.receive(head);
      }
      case Served served -> {
        if (source != null && !late) source.receive(served, reassembly);
      }
      case Advert advert -> {
        if (late) return;
        if (isBelieved(link, advert)) {
          sources.receive(link, advert, nowNanos);
          noteFed(link, advert.unfedNanos(), nowNanos);
        } else if (source != null) {
          shun(source, nowNanos);
        }
      }
    }
  }

  private boolean isBelieved(WanLink link, Advert advert) {
    return !(advert.mandate() instanceof Mandate mandate)
        || !link.region().equals(localLane.id().home())
        || context.home().mandates().accepts(link.peer(), localLane.id().number(), mandate);
  }

  /** It counts as silent, so the search goes on to the rest of its region. */
  private void shun(RemoteSource source, long nowNanos) {
    source.fellSilent();
    if (state instanceof Snapshotting(var pull) && pull.source().equals(source)) detach(nowNanos);
    else if (source.owesAnything()) writeOff(source, nowNanos);
  }

  /**
   * @param mayPull false while it only stands by, or should stop at a fence
   * @param mayKeep an inherited subscription goes on, though nothing else may be asked for yet
   */
  void tick(boolean mayPull, boolean mayKeep, long nowNanos) {
    this.mayPull = mayPull;
    this.mayKeep = mayKeep;
    var added = sources.tick(mayPull, nowNanos);
    boolean isDue = RelayTiming.isPollDue(reportedAtNanos, nowNanos);
    for (var source : isDue ? sources.all() : added) report(source, nowNanos);
    reportedAtNanos = nowNanos;
    if (state instanceof Snapshotting(var pull)) tick(pull, nowNanos);
    startOverIfNeeded(nowNanos);
    sources.allowFor(context.neighbourhood().health().graceNanos(nowNanos));
    policy.observe(nowNanos);
    choke.watch(mayPull ? presentParent() : null, nowNanos);
    repairs.chooseFallback(nowNanos);
    steer(nowNanos);
    // A backlog is spread by what each link has room for, and not in fixed shares.
    var parent = presentParent();
    stripes.chooseHelpers(mayPull && parent != null && isLive(parent) ? parent : null, nowNanos);
    if (mayPull && parent != null && localLane.hasBacklog(nowNanos)) paceLink(parent, nowNanos);
    if (!mayPull) for (var source : sources.all()) source.withdrawStripes(nowNanos);
  }

  private void tick(SnapshotPull pull, long nowNanos) {
    if (!mayPull) {
      detach(nowNanos);
    } else if (pull.tick(nowNanos)) {
      failedSnapshots = pull.hasMovedTheLane() ? 0 : failedSnapshots + 1;
      if (failedSnapshots > 0) sources.noteFailure(pull.source(), nowNanos);
      pull.close();
      state = new Unattached();
    }
  }

  /**
   * Acts on what has arrived, and returns the latest time for the next turn.
   *
   * @param hasDuty false while it only stands by, and so takes its entries from the puller
   */
  long turn(boolean hasDuty, long nowNanos) {
    startOverIfNeeded(nowNanos);
    long storeAtNanos = hasDuty ? reassembly.store(nowNanos) : Long.MAX_VALUE;
    sources.allowFor(context.neighbourhood().health().graceNanos(nowNanos));
    if (needsSteering(nowNanos)) steer(nowNanos);
    long nextNanos = mayPull ? repairs.ask(reassembly, nextParent(), nowNanos) : Long.MAX_VALUE;
    if (mayPull) stripes.ask(reassembly, nowNanos);
    for (var source : sources.all()) {
      source.dropSubscriptionIfDone();
      nextNanos = Math.min(nextNanos, source.repeatRequest(reassembly, nowNanos));
      var subscription = source.subscription();
      if (subscription == null) continue;
      order(source, subscription, nowNanos);
      nextNanos = Math.min(nextNanos, subscription.orderAtNanos());
      long silentAtNanos = sources.silentAtNanos(source, nowNanos);
      if (silentAtNanos > nowNanos) nextNanos = Math.min(nextNanos, silentAtNanos);
    }
    return Math.min(nextNanos, storeAtNanos);
  }

  /** Call it only once this puller has resigned. Null if no parent is feeding it. */
  @Nullable Bequest bequeath(ReplicaId heir) {
    return presentParent() instanceof RemoteSource parent
            && parent.subscription() instanceof ParentSubscription subscription
            && isAcceptedBy(parent)
        ? new Bequest(heir, parent.link().peer(), subscription.id())
        : null;
  }

  /** Subscribes where the neighbour did, and returns whether it could. */
  boolean inherit(Bequest bequest, long nowNanos) {
    if (isPulling() || !reassembly.followLane() || localLane.position() == 0) return false;
    for (var source : sources.all()) {
      if (source.link().peer().equals(bequest.parent()) && policy.isUsable(source, nowNanos)) {
        subscribe(source, nowNanos).succeed(bequest.subscription());
        return true;
      }
    }
    return false;
  }

  /** Expects nothing more from any source. What has arrived stays with the lane. */
  void detach(long nowNanos) {
    if (state instanceof Snapshotting(var pull)) pull.close();
    writeOffAll(nowNanos);
    state = new Unattached();
  }

  void withdrawOverdueRequests(long nowNanos) {
    for (var source : sources.all()) source.withdrawOverdueRequests(nowNanos);
  }

  private void writeOffAll(long nowNanos) {
    for (var source : sources.all()) if (source.owesAnything()) writeOff(source, nowNanos);
  }

  /** The one that holds the newest subscription. */
  private @Nullable RemoteSource presentParent() {
    return switch (state) {
      case Unattached _, Snapshotting _ -> null;
      case Following(var parent) -> parent;
      case Leaving(var parent, _) -> parent;
    };
  }

  private @Nullable RemoteSource nextParent() {
    return state instanceof Leaving(_, var successor) && successor != null
        ? successor
        : presentParent();
  }

  /** Calm turns are many, and leave the routes to {@link #tick}. */
  private boolean needsSteering(long nowNanos) {
    if (!mayPull || state instanceof Snapshotting) return false;
    var parent = presentParent();
    return parent == null || reassembly.wantsTail() || !sources.isHeard(parent, nowNanos);
  }

  private void steer(long nowNanos) {
    for (var source : sources.all()) if (source.owesAnything()) review(source, nowNanos);
    if (presentParent() instanceof RemoteSource parent && isAcceptedBy(parent)) {
      localLane.setDisputed(false);
      changes.acceptedBy(parent.region());
    }
    boolean isFenced = reassembly.wantsTail();
    switch (state) {
      case Snapshotting _ -> {}
      case Unattached _ -> attach(null, nowNanos);
      case Following(var parent) -> {
        if (isFenced) attach(parent, nowNanos);
      }
      case Leaving(var parent, var successor) -> {
        if (isFenced) attach(successor, nowNanos);
        else if (!mayPull) state = new Following(parent);
      }
    }
  }

  /** Gives the rest of the lane to this source if it will still do, and otherwise to the best. */
  private void attach(@Nullable RemoteSource preferred, long nowNanos) {
    state = new Unattached();
    if (!mayPull) return;
    boolean willDo =
        preferred != null
            && preferred.equals(sources.on(preferred.link()))
            && preferred.subscription() == null
            && policy.isUsable(preferred, nowNanos);
    var parent = willDo ? preferred : policy.chooseFirst(nowNanos);
    if (parent != null) subscribe(parent, nowNanos);
  }

  private ParentSubscription subscribe(RemoteSource parent, long nowNanos) {
    state = new Following(parent);
    report(parent, nowNanos); // The sender must know which side of the region is asking.
    int id = context.random().nextInt(1, Integer.MAX_VALUE);
    return parent.subscribe(id, localLane.mark().epoch(), reassembly.takeTail(), nowNanos);
  }

  /** Decides whether a source should go on with what it owes. */
  private void review(RemoteSource source, long nowNanos) {
    source.dropSubscriptionIfDone();
    boolean isOpen = mayPull && source.isSubscribed();
    var move = isOpen ? policy.review(source, nowNanos) : null;
    if (move != null) {
      state = new Leaving(source, move.to());
      changes.leaving(move.reason());
    }
    boolean stays = isOpen ? move == null : mayKeep && isLeading(source);
    if (!sources.isHeard(source, nowNanos) && !(stays && mayYetAnswer(source, nowNanos))) {
      if (isOpen) changes.leaving(Reason.SILENT);
      if (!source.dismiss(nowNanos)) return;
      source.fellSilent();
      writeOff(source, nowNanos);
    } else if (source.subscription() instanceof ParentSubscription subscription) {
      if (subscription.verdict() == Verdict.NEEDS_SNAPSHOT) startAfresh(source, nowNanos);
      else if (!stays) subscription.stop(whenToStop(source, subscription, nowNanos));
      else if (needsNewVerdict(source, subscription)) subscription.stop(Stop.NOW);
    }
  }

  /** Whether it is still open, and no neighbour's copy has taken the lane past it. */
  private boolean isLeading(RemoteSource source) {
    return source.isSubscribed()
        && source.subscription() instanceof ParentSubscription subscription
        && (!isAcceptedBy(source) || localLane.position() < Offsets.position(subscription.next()));
  }

  /** A lane with no room takes word of expiry from another epoch only on proof that it is later. */
  private boolean needsNewVerdict(RemoteSource parent, ParentSubscription subscription) {
    var own = localLane.mark().epoch();
    return !localLane.lane().log().hasRoom()
        && !parent.isOfEpoch(own)
        && isAcceptedBy(parent)
        && !subscription.wasAcceptedIn(own);
  }

  /**
   * An only parent keeps what it has in flight, in case its link has just grown longer. While no
   * other region offers the lane it is kept for longer, so that it starts as soon as a cut heals.
   */
  private boolean mayYetAnswer(RemoteSource parent, long nowNanos) {
    return parent.link().silenceNanos(nowNanos) < RelayTiming.FORGET_NANOS
        || !policy.allHaveAnswered(nowNanos);
  }

  /** A parent that has come to a standstill might never reach a fence that is set ahead. */
  private Stop whenToStop(RemoteSource parent, ParentSubscription subscription, long nowNanos) {
    boolean isCalm =
        mayPull
            && sources.behindNanos(parent, nowNanos) == 0
            && subscription.stalledNanos(nowNanos) < RelayTiming.LEASE_NANOS
            && !parent.link().inbound().limited();
    return isCalm && changes.reason() == Reason.PLANNED ? Stop.SOON : Stop.NOW;
  }

  /**
   * What is held past the snapshot, or requested and on its way, is still of use, unless the lane's
   * history is replaced.
   */
  private void startAfresh(RemoteSource source, long nowNanos) {
    boolean isReplaced = !source.isOfEpoch(localLane.mark().epoch());
    if (isReplaced) {
      detach(nowNanos);
      reassembly.clear();
    } else if (state instanceof Snapshotting) {
      unsubscribe(source, nowNanos); // A former parent, which was on its way to its fence.
      return;
    } else {
      for (var it : sources.all()) if (!isFinishing(it)) unsubscribe(it, nowNanos);
      state = new Unattached();
    }
    if (!mayPull || (!isReplaced && localLane.mark().equals(contradicted))) return;
    state =
        new Snapshotting(
            new SnapshotPull(
                context, source, localLane, reassembly.admissions(), failedSnapshots, nowNanos));
  }

  /** A former parent must go on to its fence, or its last bytes would be asked for twice. */
  private boolean isFinishing(RemoteSource source) {
    return !source.equals(presentParent()) && isAcceptedBy(source);
  }

  private void unsubscribe(RemoteSource source, long nowNanos) {
    if (source.subscription() == null) return;
    source.unsubscribe(reassembly);
    report(source, nowNanos);
  }

  private void order(RemoteSource source, ParentSubscription subscription, long nowNanos) {
    long roomBytes = roomBytes(source, subscription.next(), nowNanos);
    long skipRate = repairs.skipRate(source, nowNanos);
    var order =
        subscription.order(
            localLane.mark(),
            roomBytes,
            skipRate,
            repairs.mayBeShed(source),
            stripes.stripesToLeave(),
            nowNanos);
    if (order != null) codec.send(source.link(), order, nowNanos);
    if (order != null && !sources.isHeard(source, nowNanos))
      subscription.repeatOrder(nowNanos + RelayTiming.SLOW_NANOS);
  }

  private boolean isLive(RemoteSource source) {
    return source.clockMillis() - localLane.lane().committed().clockMillis() <= LIVE_MILLIS;
  }

  private long roomBytes(RemoteSource source, long next, long nowNanos) {
    long heldBytes = reassembly.heldBytesBefore(next);
    long roomBytes = reassembly.window().bytes() - heldBytes;
    if (isLive(source)) return roomBytes;
    long tripNanos = source.link().roundTripNanos();
    return Math.min(
        roomBytes, reassembly.credit().roomBytes(laneRate(source), tripNanos, heldBytes, nowNanos));
  }

  /** Credit alone would bring a backlog in bursts, at whatever rate the link has. */
  private void paceLink(RemoteSource parent, long nowNanos) {
    long spareRate = reassembly.credit().rate(laneRate(parent), nowNanos) - laneRate(parent);
    parent.link().wantBacklog(localLane.id(), spareRate, nowNanos);
  }

  private static long laneRate(RemoteSource source) {
    return source.advert() instanceof Advert advert ? advert.rate() : 0;
  }

  private void writeOff(RemoteSource source, long nowNanos) {
    source.writeOff(reassembly, nowNanos);
    report(source, nowNanos);
  }

  private void startOverIfNeeded(long nowNanos) {
    if (reassembly.followLane()) return;
    if (state instanceof Snapshotting) writeOffAll(nowNanos);
    else detach(nowNanos);
    reassembly.clear();
    mayPull = false; // Until it is known again that no neighbour has more.
  }

  /**
   * Waiting for a parent to pass the fence is lag, not a cut. But two regions may wait for each
   * other, so there the time in transit counts, and their word cannot keep itself fresh.
   */
  private void noteFed(WanLink link, long unfedNanos, long nowNanos) {
    var source = state instanceof Snapshotting(var pull) ? pull.source() : presentParent();
    if (source == null || !source.link().equals(link)) return;
    boolean isRooted = source.isHome() || isAcceptedBy(source);
    localLane.fedAt(nowNanos - unfedNanos - (isRooted ? 0 : link.roundTripNanos()));
  }

  private static boolean isAcceptedBy(RemoteSource source) {
    var subscription = source.subscription();
    return subscription != null && subscription.verdict() == Verdict.ACCEPTED;
  }

  private void report(RemoteSource source, long nowNanos) {
    var subscription = source.subscription();
    if (subscription != null) subscription.repeatOrder(nowNanos);
    var parent = presentParent();
    boolean isFedWhole = parent() != null && context.neighbourhood().side().isMajority();
    List<Bulletin> news =
        source.equals(parent)
            ? bulletins.all(nowNanos)
            : isFedWhole ? List.of() : bulletins.from(context.self());
    boolean wantsHeads =
        parent != null
            && !parent.equals(source)
            && !(parent.region().equals(source.region()) && parent.link().inbound().limited());
    var report =
        new Report(
            subscription == null ? 0 : subscription.id(),
            wantsHeads,
            news,
            sources.wantsStandIn(source, nowNanos));
    codec.send(source.link(), report, nowNanos);
  }
}
