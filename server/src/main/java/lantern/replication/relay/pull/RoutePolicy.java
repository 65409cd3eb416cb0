package lantern.replication.relay.pull;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.function.Predicate;
import lantern.base.cluster.Region;
import lantern.base.meter.Streak;
import lantern.replication.health.Health;
import lantern.replication.plan.Routing;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanMessage.Advert;
import lantern.replication.relay.message.WanMessage.Path;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.RelayContext;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a lane's parent. It follows the plan, and acts alone only on what cannot wait for one: a
 * parent that refuses, or that is silent, slow or stuck while another region has more.
 */
final class RoutePolicy {
  /** Why a lane leaves its parent. */
  enum Reason {
    SILENT("the link went silent"),
    SLOW("the link had grown slow"),
    THIN("its own way here was too thin"),
    BEHIND("it had fallen behind"),
    GONE("it stopped serving the lane"),
    PLANNED("the plan has a better way");

    final String text;

    Reason(String text) {
      this.text = text;
    }
  }

  /** Leave the parent, for this source or else for the best there is by then. */
  record Move(@Nullable RemoteSource to, Reason reason) {}

  /** What passing through a region adds, or using a replica that is not its region's puller. */
  private static final long HOP_NANOS = MILLISECONDS.toNanos(20);

  /** Far more than rate control lets stand. */
  private static final long MAX_QUEUE_NANOS = MILLISECONDS.toNanos(150);

  /** Longer than any usual way from the home. */
  private static final long FAR_NANOS = SECONDS.toNanos(2);

  private final Region region;
  private final Routing routing;
  private final Health health;
  private final LocalLane localLane;
  private final RemoteSources sources;
  private final Streak offered = new Streak();
  private final Streak outrun = new Streak();

  RoutePolicy(RelayContext context, LocalLane localLane, RemoteSources sources) {
    this.region = context.region();
    this.routing = context.routing();
    this.health = context.neighbourhood().health();
    this.localLane = localLane;
    this.sources = sources;
  }

  /** Call it often, whether or not the lane is being pulled. */
  void observe(long nowNanos) {
    boolean anyOffer = false;
    for (var source : sources.all()) anyOffer |= isUsable(source, nowNanos);
    offered.note(anyOffer, nowNanos);
  }

  /** Nearer regions answer first after a start or a cut, so the advised one gets time to answer. */
  @Nullable RemoteSource chooseFirst(long nowNanos) {
    var best = best(_ -> true, nowNanos);
    if (best != null && isAdvised(best) && isPuller(best)) return best;
    return allHaveAnswered(nowNanos) ? best : null;
  }

  /** Whether some region has offered the lane for so long that the furthest could have too. */
  boolean allHaveAnswered(long nowNanos) {
    var home = sources.homeLink();
    long waitNanos = home.isUp() ? home.roundTripNanos() + 2 * RelayTiming.POLL_NANOS : FAR_NANOS;
    return offered.hasLasted(waitNanos, nowNanos);
  }

  @Nullable Move review(RemoteSource parent, long nowNanos) {
    Predicate<RemoteSource> hasMore = source -> hasMoreThan(source, parent);
    // If nobody has more, it is the home that has paused, and no other way would help.
    if (!sources.isHeard(parent, nowNanos)) {
      // After a long cut it takes an order for a new one, and nearer regions are heard before it.
      boolean mayStartAgain = parent.link().silenceNanos(nowNanos) >= RelayTiming.FORGET_NANOS;
      if (mayStartAgain && !allHaveAnswered(nowNanos)) return null;
      // One that went quiet at the same moment is behind the same cut.
      long dueAtNanos = parent.dueAtNanos(nowNanos);
      return move(
          hasMore.and(it -> it.heardAtNanos(nowNanos) > dueAtNanos), Reason.SILENT, nowNanos);
    }
    if (!isOpen(parent, nowNanos)) return new Move(null, Reason.GONE);
    // The plan itself may be waiting in that queue. If this replica stalls, all links look slow.
    if (queueNanos(parent) > MAX_QUEUE_NANOS && health.graceNanos(nowNanos) == 0) {
      var quick = hasMore.and(it -> queueNanos(it) < MAX_QUEUE_NANOS / 2);
      if (move(quick, Reason.SLOW, nowNanos) instanceof Move away) return away;
    }
    if (sources.isAvoided(parent)) {
      Predicate<RemoteSource> better =
          it -> it.region().equals(parent.region()) && !sources.isAvoided(it);
      if (move(better, Reason.THIN, nowNanos) instanceof Move away) return away;
    }
    if (isStuck(parent, nowNanos)) {
      sources.noteFailure(parent, nowNanos);
      return new Move(best(it -> !it.region().equals(parent.region()), nowNanos), Reason.BEHIND);
    }
    // While the home is down, regions level up from whichever has more. But when it comes back, it
    // is heard before the tree has begun to flow, and must not draw every region to itself.
    var ahead = isUsable(parent, nowNanos) ? null : move(hasMore, Reason.BEHIND, nowNanos);
    if (outrun.note(ahead != null, nowNanos).hasLasted(FAR_NANOS, nowNanos)) return ahead;

    // Links come back from a cut one by one, so the first plans know only of some.
    if (nowNanos - parent.link().resumedAtNanos() < RelayTiming.LEASE_NANOS) return null;
    var route = routing.route(localLane.id());
    var wanted = route.present().equals(parent.region()) ? route.advised() : parent.region();
    if (wanted.equals(parent.region())) {
      if (isPuller(parent)) return null;
      return move(it -> it.region().equals(wanted) && isPuller(it), Reason.PLANNED, nowNanos);
    }
    return move(
        it -> it.region().equals(wanted) && !hasSlowed(it, parent) && !sources.hasFailed(it),
        Reason.PLANNED,
        nowNanos);
  }

  /** The plan takes a longer delay for a passing queue until it has lasted for seconds. */
  private static boolean hasSlowed(RemoteSource source, RemoteSource parent) {
    return source.link().inbound().extraDelayNanos() > MAX_QUEUE_NANOS
        && !parent.isFull()
        && presentDelayNanos(source) > presentDelayNanos(parent);
  }

  private static long presentDelayNanos(RemoteSource source) {
    var advert = source.advert();
    return advert == null ? Long.MAX_VALUE : delayNanos(source, advert) + queueNanos(source);
  }

  boolean isUsable(RemoteSource source, long nowNanos) {
    return isOpen(source, nowNanos) && (isFed(source) || source.isAheadOf(localLane.mark()));
  }

  /** How the lane gets here through this parent, if there is one. */
  Path path(@Nullable RemoteSource parent) {
    var advert = parent == null ? null : parent.advert();
    if (parent == null || advert == null) return Path.NONE;
    var upstream = new ArrayList<Region>();
    upstream.add(parent.region());
    for (var next : advert.path().upstream()) if (!upstream.contains(next)) upstream.add(next);
    return new Path(upstream, delayNanos(parent, advert));
  }

  private @Nullable Move move(Predicate<RemoteSource> among, Reason reason, long nowNanos) {
    var best = best(among, nowNanos);
    return best == null ? null : new Move(best, reason);
  }

  private @Nullable RemoteSource best(Predicate<RemoteSource> among, long nowNanos) {
    RemoteSource best = null;
    long bestNanos = Long.MAX_VALUE;
    for (var source : sources.all()) {
      // One that is still finishing a subscription cannot start another.
      if (source.subscription() != null || !isUsable(source, nowNanos)) continue;
      long costNanos = among.test(source) ? cost(source, nowNanos) : Long.MAX_VALUE;
      if (costNanos < bestNanos) {
        best = source;
        bestNanos = costNanos;
      }
    }
    return best;
  }

  private long cost(RemoteSource source, long nowNanos) {
    var advert = source.advert();
    if (advert == null) return Long.MAX_VALUE;
    boolean hasWayHome = source.isHome() || !advert.path().upstream().isEmpty();
    boolean hasRoom = routing.hasRoom(source.region(), advert.rate());
    return delayNanos(source, advert)
        + sources.behindNanos(source, nowNanos)
        + sources.failureCostNanos(source, nowNanos)
        + (isPuller(source) ? 0 : HOP_NANOS)
        + (sources.isAvoided(source) ? FAR_NANOS / 2 : 0)
        + (isAdvised(source) ? -FAR_NANOS : hasRoom ? 0 : FAR_NANOS / 2)
        + (hasWayHome ? 0 : FAR_NANOS);
  }

  private static long delayNanos(RemoteSource source, Advert advert) {
    long linkNanos = source.link().steadyDelayNanos();
    return source.isHome() ? linkNanos : advert.path().delayNanos() + HOP_NANOS + linkNanos;
  }

  private boolean isAdvised(RemoteSource source) {
    return routing.route(localLane.id()).advised().equals(source.region());
  }

  /** It would serve this region, and is not fed through it. */
  private boolean isOpen(RemoteSource source, long nowNanos) {
    var advert = sources.offer(source, nowNanos);
    return advert != null && !advert.path().upstream().contains(region);
  }

  private static long queueNanos(RemoteSource source) {
    return source.link().congestion().queueNanos();
  }

  /** Whether it is the one to use in its region. */
  private boolean isPuller(RemoteSource source) {
    var advert = source.advert();
    return advert != null
        && source.link().peer().equals(advert.puller())
        && !sources.isAvoided(source)
        && !sources.hasFailed(source);
  }

  private static boolean isFed(RemoteSource source) {
    var advert = source.advert();
    return advert != null && LocalLane.isFed(advert.unfedNanos());
  }

  /** A working home in another epoch counts as more, whatever its position. */
  private static boolean hasMoreThan(RemoteSource source, RemoteSource parent) {
    var advert = source.advert();
    var parents = parent.advert();
    if (advert == null || parents == null) return false;
    if (!advert.epoch().equals(parents.epoch())) return isFed(source);
    return source.position() > parent.position();
  }

  /** It has more and sends none of it, as when its log is damaged or of another history. */
  private static boolean isStuck(RemoteSource parent, long nowNanos) {
    var subscription = parent.subscription();
    return subscription != null
        && parent.position() > Offsets.position(subscription.next())
        && Math.min(subscription.stalledNanos(nowNanos), nowNanos - parent.link().resumedAtNanos())
            > RelayTiming.FORGET_NANOS + parent.link().roundTripNanos();
  }
}
