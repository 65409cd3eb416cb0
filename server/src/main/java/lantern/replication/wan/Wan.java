package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Datagrams;
import lantern.base.peer.WireReader;

/** A link to every replica of every other region. All are kept warm, so none costs a handshake. */
public final class Wan {
  /** Who a message is for. The order is part of the peer format. */
  public enum User {
    RELAY,
    PUBLISH,
    PLAN,
    CALL_BACK,
    UPGRADE
  }

  public interface Listener {
    /**
     * Messages come in the order sent, less any that were lost. Malformed input is dropped.
     *
     * @param late it was taken for lost, and later ones have come before it
     */
    void receive(WanLink link, WireReader message, boolean late, long nowNanos);
  }

  static final long KEEP_WARM_NANOS = SECONDS.toNanos(5);

  /** How often a link that is not up is tried, if its users send nothing. */
  static final long RETRY_NANOS = KEEP_WARM_NANOS / 10;

  /** The gaps that an overflow leaves are found once the socket has been read up to them. */
  private static final long OVERFLOW_NANOS = RETRY_NANOS;

  /** A region that was not heard for this long comes back with a backlog. */
  private static final long AWAY_NANOS = 3 * RETRY_NANOS;

  private final Datagrams datagrams;
  private final RandomGenerator random;
  private final Map<ReplicaId, WanLink> links = new LinkedHashMap<>();

  /** Its users find that a link to a replica that has left is silent, and give it up as usual. */
  private final Map<ReplicaId, WanLink> everListed = new HashMap<>();

  private final List<Listener> listeners = new ArrayList<>();

  /** The links that may have something to send or to deliver. */
  private final Set<WanLink> stirred = new LinkedHashSet<>();

  private final Map<Region, Long> heardAtNanos = new HashMap<>();
  private final Map<Region, Long> backAtNanos = new HashMap<>();
  private final Map<Region, StrayLoss> strayLosses = new HashMap<>();
  private final Egress egress;
  private Set<Region> crowded = Set.of();
  private Set<Region> fitting = Set.of();
  private Set<Region> catchingUp = Set.of();
  private boolean isAnyEgressTight;
  private long slackNanos;
  private long tickAtNanos;
  private long overflows;
  private long overflowedAtNanos;

  public Wan(
      ReplicaId self,
      Topology topology,
      Datagrams datagrams,
      RandomGenerator random,
      long nowNanos) {
    this.datagrams = datagrams;
    this.random = random;
    this.overflowedAtNanos = nowNanos - OVERFLOW_NANOS;
    this.egress = new Egress(links.values(), nowNanos);
    this.tickAtNanos = nowNanos;
    for (var _ : User.values()) listeners.add((_, _, _, _) -> {});
    topology.follow(atNanos -> relist(self, topology, atNanos), nowNanos);
  }

  private void relist(ReplicaId self, Topology topology, long nowNanos) {
    links.clear();
    for (var region : topology.regions()) {
      if (region.equals(topology.regionOf(self))) continue;
      for (var peer : topology.replicas(region)) {
        links.put(
            peer,
            everListed.computeIfAbsent(
                peer, _ -> new WanLink(this, peer, region, datagrams, nowNanos - RETRY_NANOS)));
      }
    }
  }

  public void listen(User user, Listener listener) {
    listeners.set(user.ordinal(), listener);
  }

  public WanLink link(ReplicaId ofAnotherRegion) {
    return Objects.requireNonNull(everListed.get(ofAnotherRegion));
  }

  public boolean isOfOtherRegion(ReplicaId id) {
    return everListed.containsKey(id);
  }

  public Egress egress() {
    return egress;
  }

  public void receive(ReplicaId from, byte[] datagram, long nowNanos) {
    var link = links.get(from);
    if (link == null) return;
    Long lastNanos = heardAtNanos.put(link.region(), nowNanos);
    if (lastNanos != null && nowNanos - lastNanos > AWAY_NANOS) comeBack(link.region(), nowNanos);
    try {
      link.receive(datagram, nowNanos);
    } catch (WireReader.Malformed e) {
      // As good as lost.
    }
  }

  /** If it is this region that has been away, there is no live one to spare. */
  private void comeBack(Region region, long nowNanos) {
    backAtNanos.put(region, nowNanos);
    if (!isAnyEgressTight
        || heardAtNanos.keySet().stream().noneMatch(it -> hasStayed(it, nowNanos))) return;
    for (var link : links.values()) if (link.region().equals(region)) link.comeBack(nowNanos);
  }

  private boolean hasStayed(Region region, long nowNanos) {
    long sinceNanos = nowNanos - AWAY_NANOS;
    return heardAtNanos(region) > sinceNanos
        && backAtNanos.getOrDefault(region, Long.MIN_VALUE) < sinceNanos;
  }

  /** When any replica of the region was last heard. */
  public long heardAtNanos(Region region) {
    return heardAtNanos.getOrDefault(region, Long.MIN_VALUE);
  }

  /** From now on, tells peers that this replica's turns may come this late. */
  public void setSlack(long nanos) {
    slackNanos = nanos;
  }

  /** From now on, the links from these regions are known to have no room. */
  public void setCrowded(Set<Region> regions) {
    crowded = regions;
  }

  /** From now on, the ways from these regions are known to have room for all their feeds. */
  public void setFitting(Set<Region> regions) {
    fitting = regions;
  }

  /** From now on, these regions are sending this one a backlog of their own lanes. */
  public void setCatchingUp(Set<Region> homes) {
    catchingUp = homes;
  }

  /** Says whether the plan knows a limit to some region's egress. The others may be alike. */
  public void setAnyEgressTight(boolean isTight) {
    isAnyEgressTight = isTight;
  }

  /** Gives the capacity of this region's egress over its feeds, which is infinite if unknown. */
  public void setEgressRoom(double room, long nowNanos) {
    for (var link : links.values()) link.followEgressRoom(room, nowNanos);
  }

  boolean doFeedsFit(Region from) {
    return fitting.contains(from);
  }

  boolean isCrowded(Region region) {
    return crowded.contains(region);
  }

  boolean isCatchingUp(Region home) {
    return catchingUp.contains(home);
  }

  long slackNanos() {
    return slackNanos;
  }

  /** Starts a turn: delivers what has waited for long enough behind a lost datagram. */
  public void advance(long nowNanos) {
    egress.tick(nowNanos);
    if (!stirred.isEmpty()) for (var link : List.copyOf(stirred)) link.advance(nowNanos);
  }

  /** Ends a turn, and returns the latest time for the next. */
  public long flush(long nowNanos) {
    if (nowNanos >= tickAtNanos) keepWarm(nowNanos);
    long nextNanos = tickAtNanos;
    for (var each = stirred.iterator(); each.hasNext(); ) {
      var link = each.next();
      long dueNanos = Math.min(link.flush(nowNanos), link.deliverAtNanos());
      if (dueNanos == Long.MAX_VALUE) each.remove();
      nextNanos = Math.min(nextNanos, dueNanos);
    }
    return nextNanos;
  }

  /** Whether a datagram that is now missed may have been dropped by this host, and not its link. */
  boolean hasOverflowed(long nowNanos) {
    long before = overflows;
    overflows = datagrams.overflows();
    if (overflows != before) overflowedAtNanos = nowNanos;
    return nowNanos - overflowedAtNanos < OVERFLOW_NANOS;
  }

  StrayLoss strayLoss(Region from) {
    return strayLosses.computeIfAbsent(from, _ -> new StrayLoss());
  }

  Listener listener(User user) {
    return listeners.get(user.ordinal());
  }

  /**
   * A queue on the way to one region may be in this region's egress, and the doing of a catch-up to
   * another. That one holds back until its own receiver, which may be much further, has had its
   * say.
   */
  void queueGrew(Region region, RateGrant.Queue queue, long nowNanos) {
    for (var link : links.values()) {
      if (!link.region().equals(region)) link.yieldTo(queue, nowNanos);
    }
  }

  void stir(WanLink link) {
    stirred.add(link);
  }

  /** Never zero, which stands for none. */
  int drawSession() {
    return random.nextInt() | 1;
  }

  private void keepWarm(long nowNanos) {
    tickAtNanos = nowNanos + RETRY_NANOS;
    for (var link : links.values()) {
      if (link.idleNanos(nowNanos) >= (link.isUp() ? KEEP_WARM_NANOS : RETRY_NANOS)) link.ping();
    }
  }
}
