package lantern.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import lantern.cluster.Region;
import lantern.cluster.ReplicaId;
import lantern.cluster.Topology;
import lantern.peer.Link;
import lantern.peer.Network;
import lantern.peer.Service;
import lantern.publish.Message.Reach;
import lantern.publish.Message.Sighting;
import org.jspecify.annotations.Nullable;

/**
 * Finds a way to each other home. This replica keeps two partners in every other region, and each
 * tells it when it last knew each home to be committing. A publish follows the freshest sighting.
 * Sightings only age as they travel, so that leads towards the home, and a home that falls silent
 * is given up everywhere at the same moment.
 */
final class Paths {
  /** Just inside the promise that an unreachable home is refused at once from 2 s on. */
  private static final long GIVEN_UP_NANOS = MILLISECONDS.toNanos(1900);

  private static final long TELL_NANOS = MILLISECONDS.toNanos(100);
  private static final long KEEP_ALIVE_NANOS = MILLISECONDS.toNanos(400);
  private static final long DOUBTFUL_NANOS = MILLISECONDS.toNanos(400);
  private static final long DEAD_NANOS = MILLISECONDS.toNanos(1500);
  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(200);

  /** The direct way is taken unless another's sighting is this much fresher. */
  private static final long DETOUR_NANOS = MILLISECONDS.toNanos(400);

  private static final int QUEUED_MAX_BYTES = 4 << 20;

  private static final class Partner {
    final Region region;

    /** The spare keeps looking while its region's home lanes seem to be down. */
    final boolean spare;

    final Map<Region, Long> sightedAtNanos = new HashMap<>();
    @Nullable Link link;
    long dialledAtNanos;
    boolean watching;
    boolean leaving;

    Partner(Region region, boolean spare, long dialledAtNanos) {
      this.region = region;
      this.spare = spare;
      this.dialledAtNanos = dialledAtNanos;
    }
  }

  private final Topology topology;
  private final Network network;
  private final RandomGenerator random;
  private final List<Partner> partners = new ArrayList<>();
  private final List<Link> watchers = new ArrayList<>();
  private final Map<Region, Long> sightedAtNanos = new LinkedHashMap<>();
  private final long startedAtNanos;
  private long tellAtNanos;
  private boolean leaving;
  private boolean isSick;

  Paths(ReplicaId self, Topology topology, Network network, RandomGenerator random, long nowNanos) {
    this.topology = topology;
    this.network = network;
    this.random = random;
    this.startedAtNanos = nowNanos;
    this.tellAtNanos = nowNanos;
    for (var region : topology.regions()) {
      if (region.equals(topology.regionOf(self))) continue;
      partners.add(new Partner(region, false, nowNanos - REDIAL_NANOS));
      if (topology.replicas(region).size() > 1)
        partners.add(new Partner(region, true, nowNanos - REDIAL_NANOS));
    }
  }

  void sighted(Region home, long atNanos) {
    sightedAtNanos.merge(home, atNanos, Math::max);
  }

  /** The home has shown no life for so long that a publish should not wait for it. */
  boolean isGivenUp(Region home, long nowNanos) {
    return nowNanos - sightedAtNanos.getOrDefault(home, startedAtNanos) > GIVEN_UP_NANOS;
  }

  /** Some way to every other region has been tried for long enough, or has worked. */
  boolean hasLookedAround(long nowNanos) {
    return nowNanos - startedAtNanos > DEAD_NANOS + GIVEN_UP_NANOS
        || partners.stream().allMatch(partner -> sightedAtNanos.containsKey(partner.region));
  }

  /** The link to send on now, if any is working. */
  Optional<Link> towards(Region home, long nowNanos) {
    Link best = null;
    long bestNanos = Long.MIN_VALUE;
    for (var partner : partners) {
      var link = partner.link;
      Long sighted = partner.sightedAtNanos.get(home);
      if (link == null || sighted == null || partner.leaving || !link.isUp()) continue;
      if (nowNanos - sighted > GIVEN_UP_NANOS || link.silenceNanos(nowNanos) > DOUBTFUL_NANOS)
        continue;
      if (link.queuedBytes() > QUEUED_MAX_BYTES) continue;
      // Staying with the first partner lets publishes share packets.
      long score =
          sighted
              + (partner.region.equals(home) ? DETOUR_NANOS : 0)
              + (partner.spare ? 0 : 2 * TELL_NANOS);
      if (score > bestNanos) {
        best = link;
        bestNanos = score;
      }
    }
    return Optional.ofNullable(best);
  }

  void watchedBy(Link link, long nowNanos) {
    if (!watchers.contains(link)) watchers.add(link);
    tell(List.of(link), nowNanos);
  }

  void receive(Link link, Reach reach) {
    for (var partner : partners) {
      if (!link.equals(partner.link)) continue;
      partner.leaving = reach.leaving();
      for (var sighting : reach.sightings()) {
        if (!topology.has(sighting.home())) continue;
        long atNanos = link.toLocalNanos(sighting.atNanos()) + link.roundTripNanos() / 2;
        partner.sightedAtNanos.put(sighting.home(), atNanos);
        if (partners.stream().anyMatch(other -> other.region.equals(sighting.home()))) {
          sighted(sighting.home(), atNanos);
        }
      }
    }
  }

  /** Asks the other regions to send nothing new through this replica. */
  void leave(long nowNanos) {
    leaving = true;
    tell(watchers, nowNanos);
  }

  /** A sick replica asks the same, for as long as that lasts. */
  void noteSick(boolean isSick) {
    this.isSick = isSick;
  }

  boolean isWatched() {
    return !watchers.isEmpty();
  }

  /**
   * @param busy whether answers are still due on a link
   */
  void tend(Predicate<Link> busy, long nowNanos) {
    partners.forEach(partner -> tend(partner, busy, nowNanos));
    if (nowNanos < tellAtNanos) return;
    tellAtNanos = nowNanos + TELL_NANOS - TELL_NANOS / 10;
    for (var link : watchers) {
      if (link.silenceNanos(nowNanos) > 2 * DEAD_NANOS) link.close();
    }
    watchers.removeIf(Link::isClosed);
    tell(watchers, nowNanos);
  }

  private void tend(Partner partner, Predicate<Link> busy, long nowNanos) {
    var link = partner.link;
    if (link == null || link.isClosed()) {
      if (nowNanos - partner.dialledAtNanos >= REDIAL_NANOS) dial(partner, nowNanos);
    } else if (link.silenceNanos(nowNanos) > DEAD_NANOS) {
      link.close();
    } else if ((partner.leaving || isAstray(partner, nowNanos)) && !busy.test(link)) {
      link.close();
    } else if (link.isUp() && !partner.watching) {
      partner.watching = true;
      link.send(new Message.Watch().encode(), nowNanos);
    } else {
      link.keepAlive(KEEP_ALIVE_NANOS, nowNanos);
    }
  }

  /** It may be on the wrong side of a split region, so another replica there is worth a try. */
  private static boolean isAstray(Partner partner, long nowNanos) {
    long sighted = partner.sightedAtNanos.getOrDefault(partner.region, partner.dialledAtNanos);
    return partner.spare
        && nowNanos - Math.max(sighted, partner.dialledAtNanos + DEAD_NANOS) > DEAD_NANOS;
  }

  private void dial(Partner partner, long nowNanos) {
    var choices = new ArrayList<>(topology.replicas(partner.region));
    for (var other : partners) {
      if (other.link != null && choices.size() > 1) choices.remove(other.link.peer());
    }
    partner.link = network.dial(choices.get(random.nextInt(choices.size())), Service.PUBLISH);
    partner.dialledAtNanos = nowNanos;
    partner.sightedAtNanos.clear();
    partner.watching = false;
    partner.leaving = false;
  }

  private void tell(List<Link> links, long nowNanos) {
    if (links.isEmpty()) return;
    var sightings = new ArrayList<Sighting>();
    sightedAtNanos.forEach((home, atNanos) -> sightings.add(new Sighting(home, atNanos)));
    byte[] message = new Reach(sightings, leaving || isSick).encode();
    links.forEach(link -> link.send(message, nowNanos));
  }
}
