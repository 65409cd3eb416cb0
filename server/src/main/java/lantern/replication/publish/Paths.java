package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Residency;
import lantern.base.cluster.Topology;
import lantern.replication.publish.Packet.Offer;
import lantern.replication.publish.Packet.Reach;
import lantern.replication.wan.Priority;
import lantern.replication.wan.Wan;
import lantern.replication.wan.WanLink;

/**
 * Finds the routes to each home, by path vectors. The replicas that this one watches offer their
 * best way to each home, and say when they last knew it to be committing. That time only ages as it
 * travels, so a home that falls silent is given up everywhere at the same moment.
 *
 * <p>Only a region that keeps a home is a way to it. No other offers one, and no other is taken.
 */
final class Paths {
  /** Just inside the promise that an unreachable home is refused at once from 2 s on. */
  static final long GIVEN_UP_NANOS = MILLISECONDS.toNanos(1900);

  static final long TELL_NANOS = MILLISECONDS.toNanos(100);

  /** How often a watch is renewed, and a tunnel shows that it is alive. */
  static final long BEAT_NANOS = 4 * TELL_NANOS;

  private static final long SILENT_NANOS = 3 * TELL_NANOS;

  /** What a lost segment costs, and so what it is worth to avoid a full or lossy link. */
  private static final long STRAIN_NANOS = MILLISECONDS.toNanos(400);

  private static final Comparator<PublishRoute> BEST_FIRST =
      Comparator.comparingLong(
          route ->
              route.roundTripNanos()
                  + route.hops().size() * TELL_NANOS / 2
                  + (route.strained() ? STRAIN_NANOS : 0));

  private record Heard(Reach reach, long atNanos) {}

  /**
   * @param patienceNanos how old it may grow; longer if it came by a very long path
   */
  private record Sighting(long atNanos, long patienceNanos) {}

  private final Region region;
  private final Topology topology;
  private final Wan wan;
  private final Map<WanLink, Heard> heard = new LinkedHashMap<>();
  private final Map<WanLink, Long> watchedAtNanos = new LinkedHashMap<>();
  private final Map<Region, Sighting> sightings = new HashMap<>();
  private final Sighting atStart;
  Supplier<Residency> listsInFile = () -> Residency.ANYWHERE;

  Paths(Region region, Topology topology, Wan wan, long nowNanos) {
    this.region = region;
    this.topology = topology;
    this.wan = wan;
    this.atStart = new Sighting(nowNanos, GIVEN_UP_NANOS);
  }

  void sightedOwnHome(long atNanos) {
    sighted(region, atNanos, 0);
  }

  private void sighted(Region home, long atNanos, long roundTripNanos) {
    long patienceNanos = Math.max(GIVEN_UP_NANOS, (GIVEN_UP_NANOS + roundTripNanos) / 2);
    var known = sightings.get(home);
    // The same sighting comes back by longer ways, a little blurred by their clocks.
    if (known == null
        || atNanos - known.atNanos > (roundTripNanos > GIVEN_UP_NANOS ? TELL_NANOS : 0))
      sightings.put(home, new Sighting(atNanos, patienceNanos));
  }

  long unseenNanos(Region home, long nowNanos) {
    return nowNanos - sightings.getOrDefault(home, atStart).atNanos;
  }

  /** The home has shown no life for so long that a publish should not wait for it. */
  boolean isGivenUp(Region home, long nowNanos) {
    return unseenNanos(home, nowNanos) > sightings.getOrDefault(home, atStart).patienceNanos;
  }

  /** Every other region has been heard of, or has had time enough. */
  boolean hasLookedAround(long nowNanos) {
    return nowNanos - atStart.atNanos > 2 * GIVEN_UP_NANOS
        || topology.regions().stream()
            .allMatch(home -> home.equals(region) || sightings.containsKey(home));
  }

  void watch(ReplicaId peer, long nowNanos) {
    wan.link(peer).send(Wan.User.PUBLISH, Priority.CONTROL, new Packet.Watch().encode(), nowNanos);
  }

  void watchedBy(WanLink link, long nowNanos) {
    watchedAtNanos.put(link, nowNanos);
  }

  void receive(WanLink link, Reach reach, long nowNanos) {
    heard.put(link, new Heard(reach, nowNanos));
    // The bounds on the peer's clock are a round trip apart, and the middle is the best guess.
    long blurNanos = nowNanos - link.toLocalNanos(link.toPeerNanos(nowNanos));
    for (var offer : reach.offers()) {
      if (!topology.has(offer.home()) || offer.home().equals(region)) continue;
      sighted(
          offer.home(),
          link.toLocalNanos(offer.seenAtNanos()) + blurNanos / 2,
          link.roundTripNanos() + offer.roundTripNanos());
    }
  }

  /** Whether the link to a watched replica works both ways. */
  boolean hears(ReplicaId peer, long nowNanos) {
    return heard.get(wan.link(peer)) instanceof Heard last
        && nowNanos - last.atNanos < SILENT_NANOS;
  }

  /** The working routes to a replica, the best first. With none, only the direct link is left. */
  List<PublishRoute> routesTo(ReplicaId peer, long nowNanos) {
    var routes = new ArrayList<PublishRoute>();
    if (hears(peer, nowNanos)) routes.add(PublishRoute.direct(wan.link(peer)));
    for (var detour : detours(topology.regionOf(peer), nowNanos)) {
      var hops = new ArrayList<>(detour.hops());
      hops.add(peer);
      routes.add(new PublishRoute(hops, detour.link(), detour.roundTripNanos(), detour.strained()));
    }
    routes.sort(BEST_FIRST);
    return routes.isEmpty() ? List.of(PublishRoute.direct(wan.link(peer))) : routes;
  }

  /**
   * One through each other region, since its replicas share their links. The hops stop short of the
   * home, any of whose replicas may be the last.
   */
  private List<PublishRoute> detours(Region home, long nowNanos) {
    var byFirstRegion = new LinkedHashMap<Region, PublishRoute>();
    heard.forEach(
        (link, last) -> {
          if (link.region().equals(home) || nowNanos - last.atNanos >= SILENT_NANOS) return;
          for (var offer : last.reach.offers()) {
            if (!offer.home().equals(home) || !offer.transits().stream().allMatch(this::isFar))
              continue;
            var hops = new ArrayList<>(List.of(link.peer()));
            hops.addAll(offer.transits());
            if (!hops.stream().allMatch(id -> mayCarry(topology.regionOf(id), home))) continue;
            var route =
                new PublishRoute(
                    hops,
                    link,
                    link.roundTripNanos() + offer.roundTripNanos(),
                    offer.strained() || PublishRoute.isStrained(link));
            byFirstRegion.merge(link.region(), route, Paths::unlessWorse);
          }
        });
    return List.copyOf(byFirstRegion.values());
  }

  /** Keeps to one of two routes that differ only by chance. */
  private static PublishRoute unlessWorse(PublishRoute kept, PublishRoute other) {
    return kept.hops().size() > other.hops().size() || (kept.strained() && !other.strained())
        ? other
        : kept;
  }

  /** After a restore, the config file may be all that is left of an order that barred a region. */
  private boolean mayCarry(Region way, Region home) {
    return topology.keeps(way, home) && listsInFile.get().allows(way, home);
  }

  private boolean isFar(ReplicaId id) {
    return topology.has(id) && !topology.regionOf(id).equals(region);
  }

  /**
   * Call it every {@link #TELL_NANOS}.
   *
   * @param takesTransit false while this replica is stopping
   * @param sick makes its offers count as strained
   * @param isStrained whether its own links into a region are full or lossy
   */
  void tell(boolean takesTransit, boolean sick, Predicate<Region> isStrained, long nowNanos) {
    heard.values().removeIf(last -> nowNanos - last.atNanos > GIVEN_UP_NANOS);
    watchedAtNanos.values().removeIf(atNanos -> nowNanos - atNanos > 2 * BEAT_NANOS + TELL_NANOS);
    if (watchedAtNanos.isEmpty()) return;
    var offers = new ArrayList<Offer>();
    for (var home : topology.regions()) {
      if (!(sightings.get(home) instanceof Sighting seen)) continue;
      if (home.equals(region)) offers.add(new Offer(home, seen.atNanos, List.of(), 0, false));
      if (home.equals(region) || !takesTransit || !mayCarry(region, home)) continue;
      var routes = new ArrayList<>(detours(home, nowNanos));
      for (var link : heard.keySet()) {
        if (link.region().equals(home) && hears(link.peer(), nowNanos))
          routes.add(
              new PublishRoute(
                  List.of(),
                  link,
                  link.roundTripNanos(),
                  link.isCrowded() || isStrained.test(home)));
      }
      routes.stream()
          .min(BEST_FIRST)
          .map(
              best ->
                  new Offer(
                      home,
                      seen.atNanos,
                      best.hops(),
                      best.roundTripNanos(),
                      sick || best.strained()))
          .ifPresent(offers::add);
    }
    for (var link : watchedAtNanos.keySet()) {
      // A way is of no use to a watcher that cannot be heard, though it still hears us.
      long heardAtNanos = nowNanos - link.silenceNanos(nowNanos);
      var wanted =
          offers.stream()
              .filter(offer -> !offer.home().equals(link.region()))
              .map(offer -> seenNoLaterThan(heardAtNanos, offer))
              .toList();
      link.send(Wan.User.PUBLISH, Priority.CONTROL, new Reach(wanted).encode(), nowNanos);
    }
  }

  private static Offer seenNoLaterThan(long nanos, Offer offer) {
    if (offer.seenAtNanos() - nanos <= 0) return offer;
    return new Offer(
        offer.home(), nanos, offer.transits(), offer.roundTripNanos(), offer.strained());
  }
}
