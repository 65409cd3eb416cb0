package lantern.replication.relay.pull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import lantern.replication.plan.Routing;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanMessage.Shedding;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the holes in a lane from whichever region has them and would send them soonest. The same
 * serves loss, a cut, and a feed that no one link has room for: the parent then skips a share.
 *
 * <p>A puller that the home feeds also keeps a <b>fallback</b>: a region that is nearer to the home
 * and could pass the whole lane on. When the home's link overflows, holes are asked for there
 * before that region has them, and it sends them the moment that it does.
 */
final class GapRequests {
  /** What asking over a full link costs beside its queue, since much of it will be lost again. */
  private static final long FULL_NANOS = RelayTiming.POLL_NANOS;

  /** Holes that show close together share a request. */
  private static final long GATHER_NANOS = RelayTiming.FAST_NANOS / 5;

  private static final double MIN_SHARE = 1.0 / 8;

  /** Two regions that measure their distances from the home may differ by this much by chance. */
  private static final long NEARER_NANOS = RelayTiming.FAST_NANOS / 5;

  /** What fills the holes from an offset on may still be on its way over a link. */
  private record Doubt(WanLink link, long from, long untilNanos) {}

  private final Routing routing;
  private final LocalLane localLane;
  private final RemoteSources sources;

  /** The links that have passed bytes in this turn, while they missed a datagram. */
  private final Set<WanLink> doubted = new LinkedHashSet<>();

  private final List<Doubt> doubts = new ArrayList<>();

  /** No hole from here on is requested yet. */
  private long doubtedFrom = Offsets.END;

  private @Nullable RemoteSource fallback;
  private long askAtNanos;
  private long waitingHole = Offsets.END;
  private long waitingSinceNanos;

  GapRequests(Routing routing, LocalLane localLane, RemoteSources sources, long nowNanos) {
    this.routing = routing;
    this.localLane = localLane;
    this.sources = sources;
    this.askAtNanos = nowNanos;
  }

  /** The nearest to the home will itself be sent the lane. Nearness also rules out a loop. */
  void chooseFallback(long nowNanos) {
    var kept = fallback;
    fallback = null;
    var home =
        sources.all().stream()
            .filter(it -> it.isHome() && it.subscription() != null)
            .findAny()
            .orElse(null);
    if (home == null) return;
    long nearestNanos = home.link().steadyDelayNanos() - NEARER_NANOS;
    for (var source : helpers(home, nowNanos)) {
      var advert = source.advert();
      if (advert == null || !advert.path().upstream().equals(List.of(home.region()))) continue;
      // Once it carries the lane its link will queue, and the home's egress will be known as full.
      boolean isInUse = source.equals(kept) && shedding(home) == Shedding.THIS_PULLER;
      boolean hasRoom =
          !source.link().inbound().limited()
              && sources.behindNanos(source, nowNanos) == 0
              && routing.hasRoom(source.region(), advert.rate());
      if ((isInUse || hasRoom) && advert.path().delayNanos() < nearestNanos) {
        nearestNanos = advert.path().delayNanos();
        fallback = source;
      }
    }
  }

  boolean mayBeShed(RemoteSource parent) {
    return fallback != null && parent.isHome();
  }

  /** A link has told of bytes that it has passed, so any that are missing become holes. */
  void notePassed(WanLink link, long nowNanos) {
    if (link.isInDoubt(nowNanos)) doubted.add(link);
  }

  /** Returns when to call again. */
  long ask(Reassembly reassembly, @Nullable RemoteSource parent, long nowNanos) {
    reviewDoubts(reassembly.takeFirstReleased(), nowNanos);
    long firstHole = reassembly.firstHole();
    if (firstHole != waitingHole) waitingSinceNanos = nowNanos;
    waitingHole = firstHole;
    if (firstHole == Offsets.END) return Long.MAX_VALUE;
    if (nowNanos < askAtNanos) return askAtNanos;
    askAtNanos = nowNanos + GATHER_NANOS;
    if (firstHole >= doubtedFrom) return askAtNanos;

    if (duringOverflow(nowNanos) instanceof RemoteSource only) {
      request(only, reassembly, Offsets.END, false, nowNanos);
    } else {
      askQuickest(reassembly, parent, nowNanos);
    }
    return reassembly.firstHole() == Offsets.END
        ? Long.MAX_VALUE
        : nowNanos + RelayTiming.FAST_NANOS;
  }

  /** Each hole has its own wait, so a real loss before it does not get it requested too. */
  private void reviewDoubts(long firstNewHole, long nowNanos) {
    if (firstNewHole != Offsets.END) {
      for (var link : doubted)
        doubts.add(new Doubt(link, firstNewHole, nowNanos + RelayTiming.PAUSE_NANOS));
    }
    doubted.clear();
    doubts.removeIf(it -> nowNanos >= it.untilNanos || !it.link.isInDoubt(nowNanos));
    doubtedFrom = Offsets.END;
    for (var doubt : doubts) doubtedFrom = Math.min(doubtedFrom, doubt.from);
  }

  /** Whom to ask for everything, if the home is shedding or may be about to. */
  private @Nullable RemoteSource duringOverflow(long nowNanos) {
    for (var source : sources.all()) {
      if (!source.isHome() || source.subscription() == null) continue;
      var only =
          switch (shedding(source)) {
            case THIS_PULLER -> fallback;
            case OTHERS -> source;
            case NOBODY -> source.link().inbound().overflowing() ? fallback : null;
          };
      return only != null && sources.offer(only, nowNanos) != null ? only : null;
    }
    return null;
  }

  private static Shedding shedding(RemoteSource source) {
    var subscription = source.subscription();
    return subscription == null ? Shedding.NOBODY : subscription.shedding();
  }

  private void askQuickest(Reassembly reassembly, @Nullable RemoteSource parent, long nowNanos) {
    var helpers = helpers(parent, nowNanos);
    boolean hasOtherWay = helpers.size() > 1;
    boolean willServe = parent != null && willServe(parent, nowNanos);
    // A link that is full is better left to the regions that have no other.
    if (willServe) helpers.removeIf(it -> it.isFull() && !routing.hasRoom(it.region(), 0));
    helpers.sort(Comparator.comparingLong(source -> costNanos(source, parent, nowNanos)));
    long waitedNanos = nowNanos - waitingSinceNanos;
    long bestNanos = Long.MAX_VALUE;
    for (var source : helpers) {
      // A better source may not have the bytes yet. It is waited for until that has cost as much
      // as asking this one would.
      long costNanos = costNanos(source, parent, nowNanos);
      if (waitedNanos < Math.min(FULL_NANOS, costNanos - Math.min(bestNanos, costNanos))) break;
      long lacksFrom = Offsets.startOf(source.position() + 1);
      request(source, reassembly, lacksFrom, hasOtherWay, nowNanos);
      if (reassembly.firstHole() >= lacksFrom) bestNanos = Math.min(bestNanos, costNanos);
    }
    // If nobody has them, the parent sends them the moment that it does.
    if (parent != null
        && willServe
        && parent.isSubscribed()
        && waitedNanos >= RelayTiming.SLOW_NANOS) {
      request(parent, reassembly, Offsets.END, false, nowNanos);
    }
  }

  /**
   * The room that other regions' links have for what the parent's has none for. A backlog that is
   * shrinking anyway is spread only over those that the plan leaves free.
   */
  long skipRate(RemoteSource parent, long nowNanos) {
    if (!parent.link().inbound().limited()) return 0;
    long rate = 0;
    for (var source : helpers(parent, nowNanos)) {
      var advert = source.advert();
      if (advert == null || !sources.keepsUpBeside(source, parent, nowNanos)) continue;
      boolean isFree = source.stripesRate() == 0 && routing.hasRoom(source.region(), advert.rate());
      boolean isWanted = parent.isFull() || isFree;
      if (isWanted) rate += laneShare(source);
    }
    return rate;
  }

  /**
   * A request that is given back has lost a round trip. So a link with a limit is asked only for
   * what it can send at once, and the rest waits here for whichever link has room first.
   */
  private void request(
      RemoteSource source, Reassembly reassembly, long before, boolean hasOtherWay, long nowNanos) {
    boolean isMetered = hasOtherWay && source.link().inbound().limited();
    if (isMetered && source.requestWaitNanos(nowNanos) > RelayTiming.POLL_NANOS) return;
    long rate = laneShare(source);
    var holes =
        reassembly.takeHoles(
            Math.min(before, doubtedFrom),
            isMetered ? source.allowance(rate, nowNanos) : Long.MAX_VALUE);
    if (holes.ranges().isEmpty()) return;
    if (isMetered) source.spend(holes.bytes(), rate);
    source.request(holes.ranges(), reassembly, nowNanos);
  }

  private boolean willServe(RemoteSource parent, long nowNanos) {
    var advert = sources.offer(parent, nowNanos);
    return advert != null && LocalLane.isFed(advert.unfedNanos()) && !parent.isFull();
  }

  /**
   * A little over this lane's part of the link's rate, so that the rate is pressed to rise, less
   * what its stripes take.
   */
  private static long laneShare(RemoteSource source) {
    var advert = source.advert();
    long own = advert == null ? 1 : Math.max(1, advert.rate());
    long demand = Math.max(source.link().peerDemand(), own);
    double share = Math.max(MIN_SHARE, (double) own / demand);
    double rate =
        1.1 * share * source.link().inbound().backlogRate(demand, source.link().roundTripNanos());
    return (long) Math.max(MIN_SHARE * rate, rate - (double) source.stripesRate());
  }

  /**
   * A region that has a backlog of its own to send has no room for this one. Swapping shares would
   * only bring both out of order, and nothing behind a hole can be stored.
   */
  private List<RemoteSource> helpers(@Nullable RemoteSource parent, long nowNanos) {
    var helpers = sources.helpers(parent, localLane.mark().epoch(), nowNanos);
    if (parent != null && localLane.hasBacklog(nowNanos) && willServe(parent, nowNanos))
      helpers.removeIf(it -> !it.region().equals(parent.region()) && it.link().carriesOwnBacklog());
    return helpers;
  }

  /** A parent with no room would send a hole only in place of what follows it. */
  private long costNanos(RemoteSource source, @Nullable RemoteSource parent, long nowNanos) {
    boolean displaces = source.equals(parent) && source.link().inbound().limited();
    return source.link().roundTripNanos()
        + source.requestWaitNanos(nowNanos)
        + sources.behindNanos(source, nowNanos)
        + (displaces ? FULL_NANOS : 0)
        + (source.isFull() ? FULL_NANOS : 0);
  }
}
