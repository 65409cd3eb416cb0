package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import lantern.cluster.Region;
import lantern.relay.WanMessage.Advert;
import lantern.relay.WanMessage.Path;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a lane's parent: the quickest way from the home that is not behind. No choice is urgent
 * for the events that a link has already lost, since those are requested from any region.
 */
final class RoutePolicy {
  /** Why a lane leaves its parent. */
  enum Reason {
    SILENT("the link went silent"),
    FULL("the link was full"),
    BEHIND("it had fallen behind"),
    GONE("it stopped serving the lane"),
    QUICKER("the new way is quicker");

    final String text;

    Reason(String text) {
      this.text = text;
    }
  }

  /** Leave the parent, for this source or else for the best there is by then. */
  record Move(@Nullable Source to, Reason reason) {}

  /** What passing through a region, or a replica that is not its best, adds; and the least gain. */
  private static final long HOP_NANOS = MILLISECONDS.toNanos(20);

  /** A route that is held down must be this much better. */
  private static final long HELD_NANOS = SECONDS.toNanos(2);

  private final Region region;
  private final Supply supply;
  private final Sources sources;
  private final HoldDowns holdDowns;
  private final Streak offered = new Streak();
  private final Streak full = new Streak();
  private Set<Region> heard = Set.of();

  RoutePolicy(Context context, Supply supply, Sources sources) {
    this.region = context.region();
    this.supply = supply;
    this.sources = sources;
    this.holdDowns = new HoldDowns(context.random());
  }

  /** Call it often, whether or not the lane is being pulled. */
  void observe(long nowNanos) {
    var nowHeard = new HashSet<Region>();
    boolean anyOffer = false;
    for (var source : sources.all()) {
      if (!sources.isHeard(source, nowNanos)) continue;
      nowHeard.add(source.region());
      anyOffer |= isUsable(source, nowNanos);
      if (source.owesAnything() && source.isFull()) holdDowns.wasFull(source.region(), nowNanos);
    }
    for (var known : heard) if (!nowHeard.contains(known)) holdDowns.fellSilent(known, nowNanos);
    heard = nowHeard;
    offered.note(anyOffer, nowNanos);
  }

  /** Nearer regions answer first after a start or a cut, so the home gets time to answer too. */
  @Nullable Source chooseFirst(long nowNanos) {
    var best = best(null, _ -> true, nowNanos);
    var home = sources.homeLink();
    long waitNanos = home.isUp() ? home.roundTripNanos() + 2 * Beats.POLL_NANOS : HELD_NANOS;
    return best != null && (best.link().equals(home) || offered.hasLasted(waitNanos, nowNanos))
        ? best
        : null;
  }

  @Nullable Move review(Source parent, long nowNanos) {
    if (!sources.isHeard(parent, nowNanos)) {
      // If nobody has more, it is the home that has paused, and no other way would help.
      var other = best(parent, source -> hasMoreThan(source, parent), nowNanos);
      if (other != null) holdDowns.fellSilent(parent.region(), nowNanos);
      return other == null ? null : new Move(other, Reason.SILENT);
    }
    if (!isOpen(parent, nowNanos)) return new Move(null, Reason.GONE);
    if (isStuck(parent, nowNanos)) {
      holdDowns.fellSilent(parent.region(), nowNanos);
      return new Move(null, Reason.BEHIND);
    }
    if (isShortOfRoom(parent, nowNanos)) {
      holdDowns.wasFull(parent.region(), nowNanos);
      var other = best(parent, source -> hasRoom(source, parent, nowNanos), nowNanos);
      if (other != null) return new Move(other, Reason.FULL);
    }
    if (!isFed(parent) && !parent.isAheadOf(supply.mark())) {
      // While the home is down, regions level up from whichever has more.
      var other = best(parent, source -> hasMoreThan(source, parent), nowNanos);
      return other == null ? null : new Move(other, Reason.BEHIND);
    }
    boolean isBehind = sources.behindNanos(parent, nowNanos) > 0;
    var best = best(parent, source -> !isBehind || hasMoreThan(source, parent), nowNanos);
    if (best == null || cost(best, parent, nowNanos) + HOP_NANOS > cost(parent, parent, nowNanos)) {
      return null;
    }
    return new Move(best, isBehind ? Reason.BEHIND : Reason.QUICKER);
  }

  boolean isUsable(Source source, long nowNanos) {
    return isOpen(source, nowNanos) && (isFed(source) || source.isAheadOf(supply.mark()));
  }

  /** How the lane gets here through this parent, if there is one. */
  Path path(@Nullable Source parent, long nowNanos) {
    var upstream = new ArrayList<Region>();
    long delayNanos = 0;
    var advert = parent == null ? null : parent.advert();
    if (parent != null && advert != null) {
      upstream.add(parent.region());
      for (var next : advert.path().upstream()) if (!upstream.contains(next)) upstream.add(next);
      delayNanos = delayNanos(parent, advert);
    }
    return new Path(upstream, delayNanos, homeDelayNanos());
  }

  private @Nullable Source best(@Nullable Source parent, Predicate<Source> among, long nowNanos) {
    boolean homeIsOpen = false;
    for (var source : sources.all()) homeIsOpen |= source.isHome() && isUsable(source, nowNanos);
    Source best = null;
    long bestNanos = Long.MAX_VALUE;
    for (var source : sources.all()) {
      if (!isUsable(source, nowNanos) || !among.test(source)) continue;
      // One that is still finishing a subscription cannot start another.
      if (source.subscription() != null || (homeIsOpen && !mayLead(source))) continue;
      long costNanos = cost(source, parent, nowNanos);
      if (costNanos < bestNanos) {
        best = source;
        bestNanos = costNanos;
      }
    }
    return best;
  }

  /**
   * When the home's whole egress is full, every region wants to leave it at once. The nearest must
   * stay, so a region follows a farther one only if that is plainly doing better.
   */
  private boolean mayLead(Source source) {
    var advert = source.advert();
    if (advert == null || source.isHome()) return true;
    long nearerNanos = homeDelayNanos() - advert.path().homeDelayNanos();
    boolean isTie = Math.abs(nearerNanos) < HOP_NANOS / 4;
    if (isTie ? source.region().name().compareTo(region.name()) < 0 : nearerNanos > 0) return true;
    long aheadMillis = source.clockMillis() - supply.lane().committed().clockMillis();
    return source.isAheadOf(supply.mark()) && MILLISECONDS.toNanos(aheadMillis) > Beats.POLL_NANOS;
  }

  private long cost(Source source, @Nullable Source parent, long nowNanos) {
    var advert = source.advert();
    if (advert == null) return Long.MAX_VALUE;
    boolean isPresentWay = parent != null && parent.region().equals(source.region());
    boolean isHeld = !isPresentWay && holdDowns.isHeld(source.region(), nowNanos);
    boolean hasWayHome = source.isHome() || isPresentWay || !advert.path().upstream().isEmpty();
    return delayNanos(source, advert)
        + sources.behindNanos(source, nowNanos)
        + (source.link().peer().equals(advert.puller()) ? 0 : 3 * HOP_NANOS / 2)
        + (isHeld || !hasWayHome ? HELD_NANOS : 0);
  }

  private static long delayNanos(Source source, Advert advert) {
    long linkNanos = source.link().steadyDelayNanos();
    return source.isHome() ? linkNanos : advert.path().delayNanos() + HOP_NANOS + linkNanos;
  }

  private long homeDelayNanos() {
    var link = sources.homeLink();
    return link.isUp() ? link.steadyDelayNanos() : HELD_NANOS;
  }

  private boolean isOpen(Source source, long nowNanos) {
    var advert = sources.offer(source, nowNanos);
    return advert != null && !advert.path().upstream().contains(region);
  }

  private static boolean isFed(Source source) {
    var advert = source.advert();
    return advert != null && Supply.isFed(advert.unfedNanos());
  }

  /** Skipping covers a slight and brief shortage, and a light lane gets its share regardless. */
  private boolean isShortOfRoom(Source parent, long nowNanos) {
    var advert = parent.advert();
    var grant = parent.link().inbound();
    boolean isLight = advert != null && advert.rate() < grant.rate() / 16;
    full.note(parent.isFull() && !isLight, nowNanos);
    boolean isSevere = grant.isFull(parent.link().peerDemand() * 3 / 4);
    return full.hasLasted(isSevere ? 0 : 2 * Beats.POLL_NANOS, nowNanos);
  }

  private boolean hasRoom(Source source, Source parent, long nowNanos) {
    var grant = source.link().inbound();
    return !source.region().equals(parent.region())
        && !grant.isFull(2 * parent.link().peerDemand())
        && !holdDowns.isHeld(source.region(), nowNanos)
        && sources.behindNanos(source, nowNanos) < HELD_NANOS;
  }

  /** A working home in another epoch counts as more, whatever its position. */
  private boolean hasMoreThan(Source source, Source parent) {
    var advert = source.advert();
    var parents = parent.advert();
    if (advert == null || parents == null) return false;
    if (!advert.epoch().equals(parents.epoch())) return isFed(source);
    return source.position() > parent.position();
  }

  /** It has more and sends none of it, as when its log is damaged or of another history. */
  private static boolean isStuck(Source parent, long nowNanos) {
    var subscription = parent.subscription();
    return subscription != null
        && parent.position() > Offsets.position(subscription.next())
        && subscription.stalledNanos(nowNanos)
            > Beats.FORGET_NANOS + parent.link().roundTripNanos();
  }
}
