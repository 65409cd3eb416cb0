package lantern.relay;

import java.util.List;
import lantern.cluster.Region;
import lantern.cluster.ReplicaId;
import lantern.peer.Link;
import lantern.relay.RoutePolicy.Move;
import lantern.relay.RoutePolicy.Reason;
import lantern.relay.WanMessage.Advert;
import lantern.relay.WanMessage.Downstream;
import lantern.relay.WanMessage.Head;
import lantern.relay.WanMessage.Path;
import lantern.relay.WanMessage.Piece;
import lantern.relay.WanMessage.Progress;
import lantern.relay.WanMessage.Report;
import lantern.relay.WanMessage.Served;
import lantern.relay.WanMessage.Stop;
import lantern.relay.WanMessage.Verdict;
import lantern.relay.WanMessage.Watermark;
import lantern.topic.Epoch;
import lantern.wan.WanLink;
import org.jspecify.annotations.Nullable;

/**
 * Pulls a lane into this region. It subscribes to one parent, and requests from any region what
 * that one's link loses. No link owns data: a sender never sends anything again by itself.
 */
final class Puller {
  private static final System.Logger LOG = System.getLogger(Puller.class.getName());

  /**
   * What a replica's pullers may hold out of order or for a slow disk, if each has its usual lanes.
   */
  private static final long BUDGET_BYTES = 64 << 20;

  private static final long MIN_WINDOW_BYTES = 2 << 20;
  private static final long MAX_WINDOW_BYTES = 8 << 20;

  private final Context context;
  private final Supply supply;
  private final Bulletins bulletins;
  private final Tally tally;
  private final WanCodec codec;
  private final Sources sources;
  private final RoutePolicy policy;
  private final Repairs repairs;
  private final long windowBytes;

  private Reassembly reassembly;
  private @Nullable SnapshotPull snapshot;

  /** Holds the newest subscription. */
  private @Nullable Source parent;

  private @Nullable Move move;
  private @Nullable Region lastParent;
  private Reason reason = Reason.GONE;
  private boolean mayPull;
  private long reportedAtNanos;

  /** When it last might pull, or was sent a piece. */
  private long activeAtNanos;

  Puller(Context context, Supply supply, Bulletins bulletins, Tally tally, long nowNanos) {
    this.context = context;
    this.supply = supply;
    this.bulletins = bulletins;
    this.tally = tally;
    this.codec = new WanCodec(supply.id());
    this.sources = new Sources(context, supply.id(), codec);
    this.policy = new RoutePolicy(context, supply, sources);
    this.repairs = new Repairs(context.routing(), supply, sources, nowNanos);
    var topology = context.topology();
    long lanes = (topology.regions().size() - 1L) * topology.lanesPerHome();
    long share = BUDGET_BYTES * topology.replicas(context.region()).size() / lanes;
    this.windowBytes = Math.clamp(share, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    this.reassembly = newReassembly();
    this.reportedAtNanos = nowNanos;
    this.activeAtNanos = nowNanos;
  }

  /** Whether entries from another region may still be stored. */
  boolean isPulling(long nowNanos) {
    if (snapshot != null) return true;
    for (var source : sources.all()) if (source.owesAnything()) return true;
    return reassembly.isUnfinished()
        && (reassembly.hasNextEntry() || repairs.canProgress(parent, nowNanos));
  }

  /** The replica that feeds this one, once it has accepted. */
  @Nullable ReplicaId parent() {
    return parent != null && isAcceptedBy(parent) ? parent.link().peer() : null;
  }

  /** Whether some region that the home is feeding would serve this one. */
  boolean hasSource(long nowNanos) {
    return homeEpoch(nowNanos) != null;
  }

  @Nullable Epoch homeEpoch(long nowNanos) {
    return sources.homeEpoch(nowNanos);
  }

  Path path() {
    return policy.path(nextParent());
  }

  /** The region that it pulls from, or is moving to. */
  @Nullable Region nextParentRegion() {
    var next = nextParent();
    return next == null ? null : next.region();
  }

  void receive(Link link, Message.Flow flow, long nowNanos) {
    if (snapshot != null) snapshot.receive(link, flow, nowNanos);
  }

  void receive(WanLink link, Downstream message, boolean late, long nowNanos) {
    var source = sources.on(link);
    if (source != null) source.spoke(nowNanos);
    var subscription = source == null || late ? null : source.subscription();
    switch (message) {
      case Piece piece -> {
        context.routing().received(link.region(), piece.length());
        activeAtNanos = nowNanos;
        if (mayPull || isPulling(nowNanos)) reassembly.add(piece);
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
        sources.receive(link, advert, nowNanos);
        noteFed(link, advert.unfedNanos(), nowNanos);
      }
    }
  }

  /**
   * @param mayPull false while it only stands by, or should stop at a fence
   */
  void tend(boolean mayPull, long nowNanos) {
    this.mayPull = mayPull;
    if (mayPull) activeAtNanos = nowNanos;
    // Its holes may have been trimmed everywhere, and only a subscription would be told so.
    if (nowNanos - activeAtNanos > Beats.FORGET_NANOS && isPulling(nowNanos)) startOver(nowNanos);
    var added = sources.tend(mayPull, nowNanos);
    boolean isDue = Beats.isPollDue(reportedAtNanos, nowNanos);
    for (var source : isDue ? sources.all() : added) report(source, nowNanos);
    reportedAtNanos = nowNanos;
    if (snapshot != null && (!mayPull || snapshot.tend(nowNanos))) {
      snapshot.close();
      snapshot = null;
    }
    startOverIfNeeded(nowNanos);
    sources.allowFor(context.neighbourhood().health().graceNanos(nowNanos));
    policy.observe(nowNanos);
    steer(nowNanos);
  }

  /** Acts on what has arrived, and returns the latest time for the next turn. */
  long turn(long nowNanos) {
    startOverIfNeeded(nowNanos);
    reassembly.store();
    sources.allowFor(context.neighbourhood().health().graceNanos(nowNanos));
    if (needsSteering(nowNanos)) steer(nowNanos);
    long nextNanos = repairs.ask(reassembly, nextParent(), nowNanos);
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
    return nextNanos;
  }

  void close(long nowNanos) {
    if (snapshot != null) snapshot.close();
    for (var source : sources.all()) if (source.owesAnything()) writeOff(source, nowNanos);
  }

  private @Nullable Source nextParent() {
    return move != null && move.to() != null ? move.to() : parent;
  }

  /** Calm turns are many, and leave the routes to {@link #tend}. */
  private boolean needsSteering(long nowNanos) {
    if (!mayPull || snapshot != null) return false;
    return parent == null || reassembly.wantsTail() || !sources.isHeard(parent, nowNanos);
  }

  private void steer(long nowNanos) {
    for (var source : sources.all()) if (source.owesAnything()) review(source, nowNanos);
    if (parent != null && isAcceptedBy(parent)) accepted(parent.region());
    var former = parent;
    if (reassembly.wantsTail()) parent = null;
    if (!mayPull) move = null;
    if (parent != null || !mayPull || snapshot != null) return;

    // A parent that ended the subscription itself, as after a pause, is asked again.
    var chosen = move == null ? former : move.to();
    boolean stands =
        chosen != null && chosen.equals(sources.on(chosen.link())) && chosen.subscription() == null;
    parent =
        chosen != null && stands && policy.isUsable(chosen, nowNanos)
            ? chosen
            : policy.chooseFirst(nowNanos);
    move = null;
    if (parent == null) return;
    report(parent, nowNanos); // The sender must know which side of the region is asking.
    int id = context.random().nextInt(1, Integer.MAX_VALUE);
    parent.subscribe(id, reassembly.takeTail(), nowNanos);
  }

  /** Decides whether a source should go on with what it owes. */
  private void review(Source source, long nowNanos) {
    source.dropSubscriptionIfDone();
    var subscription = source.subscription();
    boolean isOpen = subscription != null && mayPull && !subscription.isStopping();
    if (isOpen) {
      move = policy.review(source, nowNanos);
      if (move != null) reason = move.reason();
    }
    // An only parent keeps what it has in flight, in case its link has just grown longer. While no
    // other region offers the lane it is kept for longer, so that it starts as soon as a cut heals.
    boolean mayAnswer =
        source.link().silenceNanos(nowNanos) < Beats.FORGET_NANOS
            || !policy.allHaveAnswered(nowNanos);
    boolean isWaitedFor = isOpen && move == null && mayAnswer;
    if (!sources.isHeard(source, nowNanos) && !isWaitedFor) {
      if (isOpen) reason = Reason.SILENT;
      source.fellSilent();
      writeOff(source, nowNanos);
    } else if (subscription == null) {
      return;
    } else if (subscription.verdict() == Verdict.NEEDS_SNAPSHOT) {
      startOver(nowNanos);
      if (mayPull) snapshot = new SnapshotPull(context, source, supply, tally, nowNanos);
    } else if (!isOpen || move != null) {
      boolean isCalm =
          mayPull
              && sources.behindNanos(source, nowNanos) == 0
              && !source.link().inbound().limited();
      subscription.stop(isCalm && reason == Reason.PLANNED ? Stop.SOON : Stop.NOW);
    }
  }

  private void order(Source source, Subscription subscription, long nowNanos) {
    long roomBytes = windowBytes - reassembly.heldBytesBefore(subscription.next());
    long skipRate = repairs.skipRate(source, nowNanos);
    var order = subscription.order(supply.mark(), roomBytes, skipRate, nowNanos);
    if (order != null) codec.send(source.link(), order, nowNanos);
    if (order != null && !sources.isHeard(source, nowNanos))
      subscription.repeatOrder(nowNanos + Beats.SLOW_NANOS);
  }

  private void writeOff(Source source, long nowNanos) {
    source.writeOff(reassembly, nowNanos);
    report(source, nowNanos);
  }

  private void startOverIfNeeded(long nowNanos) {
    if (reassembly.fitsLane()) return;
    startOver(nowNanos);
    mayPull = false; // Until it is known again that no neighbour has more.
  }

  private void startOver(long nowNanos) {
    for (var source : sources.all()) if (source.owesAnything()) writeOff(source, nowNanos);
    reassembly = newReassembly();
    parent = null;
  }

  private Reassembly newReassembly() {
    return new Reassembly(supply, tally, 3 * windowBytes);
  }

  /**
   * Waiting for a parent to pass the fence is lag, not a cut. But two regions may wait for each
   * other, so there the time in transit counts, and their word cannot keep itself fresh.
   */
  private void noteFed(WanLink link, long unfedNanos, long nowNanos) {
    var source = snapshot == null ? parent : snapshot.source();
    if (source == null || !source.link().equals(link)) return;
    boolean isRooted = source.isHome() || isAcceptedBy(source);
    supply.fedAt(nowNanos - unfedNanos - (isRooted ? 0 : link.roundTripNanos()));
  }

  private static boolean isAcceptedBy(Source source) {
    var subscription = source.subscription();
    return subscription != null && subscription.verdict() == Verdict.ACCEPTED;
  }

  private void accepted(Region region) {
    supply.setDisputed(false);
    if (lastParent != null && !region.equals(lastParent)) {
      tally.routeChanged();
      LOG.log(
          System.Logger.Level.INFO,
          "lane {0} now comes from {1}, not {2}: {3}",
          supply.id(),
          region,
          lastParent,
          reason.text);
    }
    lastParent = region;
  }

  private void report(Source source, long nowNanos) {
    var subscription = source.subscription();
    if (subscription != null) subscription.repeatOrder(nowNanos);
    boolean isFedWhole = parent() != null && context.neighbourhood().side().isMajority();
    List<Bulletin> news =
        source.equals(parent)
            ? bulletins.all(nowNanos)
            : isFedWhole ? List.of() : bulletins.from(context.self());
    boolean wantsHeads =
        parent != null
            && !parent.equals(source)
            && !(parent.region().equals(source.region()) && parent.link().inbound().limited());
    var report = new Report(subscription == null ? 0 : subscription.id(), wantsHeads, news);
    codec.send(source.link(), report, nowNanos);
  }
}
