package lantern.relay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import lantern.cluster.Region;
import lantern.relay.WanMessage.Advert;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the holes in a lane from whichever region has them and would send them soonest. The same
 * serves loss, a cut, and a feed that no one link has room for: the parent then skips a share.
 */
final class Repairs {
  /** What asking over a full link costs beside its queue, since much of it will be lost again. */
  private static final long FULL_NANOS = Beats.POLL_NANOS;

  /** Holes that show close together share a request. */
  private static final long GATHER_NANOS = Beats.FAST_NANOS / 5;

  private final Supply supply;
  private final Sources sources;
  private long askAtNanos;
  private long waitingHole = Offsets.END;
  private long waitingSinceNanos;

  Repairs(Supply supply, Sources sources, long nowNanos) {
    this.supply = supply;
    this.sources = sources;
    this.askAtNanos = nowNanos;
  }

  /** Returns when to call again. */
  long ask(Reassembly reassembly, @Nullable Source parent, long nowNanos) {
    long firstHole = reassembly.firstHole();
    if (firstHole != waitingHole) waitingSinceNanos = nowNanos;
    waitingHole = firstHole;
    if (firstHole == Offsets.END) return Long.MAX_VALUE;
    if (nowNanos < askAtNanos) return askAtNanos;
    askAtNanos = nowNanos + GATHER_NANOS;

    // The best source may not have the bytes yet. It is waited for until that has cost as much as
    // asking the next would.
    var helpers = helpers(parent, nowNanos);
    helpers.sort(Comparator.comparingLong(source -> costNanos(source, parent, nowNanos)));
    long leastNanos = helpers.isEmpty() ? 0 : costNanos(helpers.getFirst(), parent, nowNanos);
    for (var source : helpers) {
      long extraNanos = Math.min(FULL_NANOS, costNanos(source, parent, nowNanos) - leastNanos);
      if (extraNanos > nowNanos - waitingSinceNanos) break;
      var holes = reassembly.takeHoles(Offsets.startOf(source.position() + 1), Source.MAX_RANGES);
      if (!holes.isEmpty()) source.request(holes, nowNanos);
    }
    return reassembly.firstHole() == Offsets.END ? Long.MAX_VALUE : nowNanos + Beats.FAST_NANOS;
  }

  /** Whether some source has more than the lane, and so could fill its first hole. */
  boolean canProgress(@Nullable Source parent, long nowNanos) {
    return helpers(parent, nowNanos).stream().anyMatch(it -> it.position() > supply.position());
  }

  /** The room that other regions' links have for what the parent's has none for. */
  long skipRate(Source parent, long nowNanos) {
    if (!parent.link().inbound().limited()) return 0;
    long rate = 0;
    for (var source : helpers(parent, nowNanos)) {
      var advert = source.advert();
      if (advert == null || source.region().equals(parent.region())) continue;
      boolean keepsUp =
          sources.behindNanos(source, nowNanos) == 0
              && !advert.path().upstream().contains(supply.region())
              && source.requestWaitNanos(nowNanos) < Beats.SLOW_NANOS;
      if (keepsUp) rate += laneShare(source, advert);
    }
    return rate;
  }

  /** A little over this lane's part of the link's rate, so that the rate is pressed to rise. */
  private static long laneShare(Source source, Advert advert) {
    long demand = Math.max(source.link().peerDemand(), advert.rate());
    double share = demand == 0 ? 1 : (double) advert.rate() / demand;
    return (long) (1.1 * share * source.link().inbound().backlogRate(demand));
  }

  /**
   * One in each region that seems to hold the history being pulled, since a region's replicas share
   * its link. Each entry is checked all the same.
   */
  private List<Source> helpers(@Nullable Source parent, long nowNanos) {
    var parents = parent == null ? null : parent.advert();
    var epoch = parents == null ? supply.mark().epoch() : parents.epoch();
    var helpers = new LinkedHashMap<Region, Source>();
    for (var source : sources.all()) {
      var advert = sources.offer(source, nowNanos);
      if (advert == null || !advert.epoch().equals(epoch)) continue;
      if (source.equals(parent)) helpers.put(source.region(), source);
      else helpers.putIfAbsent(source.region(), source);
    }
    return new ArrayList<>(helpers.values());
  }

  /** A parent with no room would send a hole only in place of what follows it. */
  private long costNanos(Source source, @Nullable Source parent, long nowNanos) {
    boolean displaces = source.equals(parent) && source.link().inbound().limited();
    return source.link().roundTripNanos()
        + source.requestWaitNanos(nowNanos)
        + sources.behindNanos(source, nowNanos)
        + (displaces ? FULL_NANOS : 0)
        + (source.isFull() ? FULL_NANOS : 0);
  }
}
