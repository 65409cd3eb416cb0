package lantern.replication.publish;

import static lantern.replication.publish.Paths.BEAT_NANOS;
import static lantern.replication.publish.Paths.GIVEN_UP_NANOS;
import static lantern.replication.publish.Paths.TELL_NANOS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;
import lantern.replication.history.Mandate;
import lantern.replication.history.Mandates;
import lantern.replication.history.ShownLife;
import lantern.replication.publish.PublishMessage.Credentials;
import lantern.replication.publish.PublishMessage.Status;
import lantern.replication.wan.Wan;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/**
 * Keeps tunnels to two replicas of every other region, so that one can stop or die without a pause
 * to dial another. The same replicas are watched for their routes.
 */
final class Partners {
  private static final class Partner {
    final Region region;

    /** The spare keeps looking while its region's home lanes seem to be down. */
    final boolean spare;

    @Nullable Tunnel tunnel;
    Status status = Status.OUT_OF_TOUCH;

    /** None until it has shown them. */
    List<Mandate> mandates = List.of();

    /** Those that it had shown when it last said that its home commits. */
    List<Mandate> workingMandates = List.of();

    @Nullable ShownLife life;
    long inTouchAtNanos;
    long dialledAtNanos;

    Partner(Region region, boolean spare, long dialledAtNanos) {
      this.region = region;
      this.spare = spare;
      this.dialledAtNanos = dialledAtNanos;
    }
  }

  final Paths paths;

  private final Region region;
  private final Topology topology;
  private final Mandates mandates;
  private final Wan wan;
  private final RandomGenerator random;
  private final Tunnels tunnels;
  private final List<Partner> partners = new ArrayList<>();
  private final Map<Tunnel, Credentials> shownOn = new HashMap<>();
  private Status told = Status.OUT_OF_TOUCH;
  private long tellAtNanos;
  private long beatAtNanos;

  /**
   * @param endpoint takes what comes through the tunnels
   */
  Partners(
      ReplicaId self,
      Topology topology,
      Mandates mandates,
      Wan wan,
      Endpoint endpoint,
      RandomGenerator random,
      long nowNanos) {
    this.region = topology.regionOf(self);
    this.topology = topology;
    this.mandates = mandates;
    this.wan = wan;
    this.random = random;
    this.paths = new Paths(region, topology, wan, nowNanos);
    this.tunnels = new Tunnels(self, topology, wan, endpoint, random, nowNanos);
    this.tellAtNanos = nowNanos;
    this.beatAtNanos = nowNanos;
    topology.follow(this::relist, nowNanos);
    wan.listen(Wan.User.PUBLISH, this::receive);
  }

  private void relist(long nowNanos) {
    for (var partner : partners) {
      if (partner.tunnel != null && !topology.has(partner.tunnel.peer())) partner.tunnel.close();
    }
    partners.removeIf(partner -> !topology.has(partner.region));
    for (var other : topology.regions()) {
      if (other.equals(region)) continue;
      long had = partners.stream().filter(partner -> partner.region.equals(other)).count();
      if (had == 0) partners.add(new Partner(other, false, nowNanos - BEAT_NANOS));
      if (had < 2 && topology.replicas(other).size() > 1)
        partners.add(new Partner(other, true, nowNanos - BEAT_NANOS));
    }
  }

  private void receive(WanLink link, WireReader in, boolean late, long nowNanos) {
    switch (Packet.decode(in)) {
      case Packet.Watch _ -> paths.watchedBy(link, nowNanos);
      case Packet.Reach reach -> {
        if (!late) paths.receive(link, reach, nowNanos);
      }
      case Packet.Routed routed -> tunnels.receive(link, routed, nowNanos);
    }
  }

  void receive(Link link, Status status) {
    for (var partner : partners) {
      if (partner.tunnel != null && partner.tunnel.link.equals(link)) {
        if (status == Status.IN_TOUCH || status == Status.SICK) learnFrom(partner, link.peer());
        partner.status = isBelieved(link.peer(), partner.mandates) ? status : Status.OUT_OF_TOUCH;
      }
    }
  }

  void receive(Link link, Credentials credentials) {
    var shown = credentials.mandates();
    if (!topology.has(link.peer())
        || shown.size() != topology.laneCounts().of(topology.regionOf(link.peer()))) {
      throw new WireReader.Malformed("the mandates do not fit the lanes");
    }
    for (var partner : partners) {
      if (partner.tunnel == null || !partner.tunnel.link.equals(link)) continue;
      partner.mandates = shown;
      partner.life = credentials.life();
      closeIfShunned(partner);
    }
  }

  /** Links are judged too, but a tunnel may pass through a region that knows less. */
  private void closeIfShunned(Partner partner) {
    if (partner.tunnel == null || partner.life == null) return;
    if (!mandates.refuses(partner.tunnel.peer(), partner.life)) return;
    partner.status = Status.OUT_OF_TOUCH;
    partner.tunnel.close();
  }

  private void learnFrom(Partner partner, ReplicaId peer) {
    var latest = partner.mandates;
    var earlier = partner.workingMandates.isEmpty() ? latest : partner.workingMandates;
    for (int lane = 0; lane < latest.size(); lane++) {
      mandates.hear(peer, lane, earlier.get(lane), latest.get(lane));
    }
    partner.workingMandates = latest;
  }

  private boolean isBelieved(ReplicaId peer, List<Mandate> shown) {
    return IntStream.range(0, shown.size())
        .allMatch(lane -> mandates.accepts(peer, lane, shown.get(lane)));
  }

  /** The tunnel to publish through now, if any is working. */
  @Nullable Tunnel towards(Region home, long nowNanos) {
    if (paths.isGivenUp(home, nowNanos)) return null;
    var healthy = towards(home, Status.IN_TOUCH, nowNanos);
    return healthy != null ? healthy : towards(home, Status.SICK, nowNanos);
  }

  private @Nullable Tunnel towards(Region home, Status status, long nowNanos) {
    Tunnel unheard = null;
    for (var partner : partners) {
      var tunnel = partner.tunnel;
      if (!partner.region.equals(home) || partner.status != status) continue;
      if (tunnel == null || !tunnel.link.isUp()) continue;
      if (paths.hears(tunnel.peer(), nowNanos)) return tunnel;
      // Its link may be cut, or it may be dead. Only word from it by another route tells which.
      boolean isAlive =
          tunnel.route().hops().size() > 1
              && tunnel.link.silenceNanos(nowNanos) < BEAT_NANOS + TELL_NANOS;
      if (unheard == null && isAlive) unheard = tunnel;
    }
    return unheard;
  }

  /** Whether another region may still publish through this replica. */
  boolean isInUse() {
    return !tunnels.accepted().isEmpty();
  }

  /**
   * Call it every few tens of milliseconds.
   *
   * @param leaving this replica is stopping, and should be sent nothing new
   * @param busy whether answers are still due on a link
   */
  void tick(boolean leaving, boolean sick, Predicate<Link> busy, long nowNanos) {
    boolean beats = nowNanos >= beatAtNanos;
    if (beats) beatAtNanos = nowNanos + BEAT_NANOS - TELL_NANOS / 10;
    boolean tells = nowNanos >= tellAtNanos;
    for (var partner : partners) {
      closeIfShunned(partner);
      // Finding routes takes time, and an idle tunnel's can wait for the next news of them.
      boolean isIdle = partner.tunnel != null && !busy.test(partner.tunnel.link);
      if (beats || tells || !isIdle) tick(partner, beats, busy, nowNanos);
    }
    var inTouch = sick ? Status.SICK : Status.IN_TOUCH;
    var status = paths.unseenNanos(region, nowNanos) < BEAT_NANOS ? inTouch : Status.OUT_OF_TOUCH;
    tell(leaving ? Status.LEAVING : status, beats, nowNanos);
    if (tells) {
      tellAtNanos = nowNanos + TELL_NANOS - TELL_NANOS / 10;
      paths.tell(!leaving, sick, tunnels::isStrained, nowNanos);
    }
    tunnels.tick(nowNanos);
  }

  /** Ends a turn, and returns the latest time for the next. */
  long pump(long nowNanos) {
    return tunnels.pump(nowNanos);
  }

  private void tell(Status status, boolean beats, long nowNanos) {
    if (!beats && status == told) return;
    told = status;
    var lanes = IntStream.range(0, topology.laneCounts().of(region));
    var own = new Credentials(lanes.mapToObj(mandates::own).toList(), mandates.ownLife());
    shownOn.keySet().retainAll(tunnels.accepted());
    for (var tunnel : tunnels.accepted()) {
      if (!tunnel.link.isUp()) continue;
      if (!own.equals(shownOn.put(tunnel, own))) tunnel.link.send(own.encode(), nowNanos);
      tunnel.link.send(status.encode(), nowNanos);
    }
  }

  private void tick(Partner partner, boolean beats, Predicate<Link> busy, long nowNanos) {
    var tunnel = partner.tunnel;
    if (tunnel == null || tunnel.isClosed()) {
      if (nowNanos - partner.dialledAtNanos >= BEAT_NANOS) dial(partner, nowNanos);
      return;
    }
    if (partner.status == Status.IN_TOUCH || !tunnel.link.isUp()) partner.inTouchAtNanos = nowNanos;
    // It may be sick, or on the wrong side of a split region, so another is worth a try.
    boolean isSpared = partner.spare || towards(partner.region, Status.IN_TOUCH, nowNanos) != null;
    boolean isAstray = isSpared && nowNanos - partner.inTouchAtNanos > GIVEN_UP_NANOS;
    if ((partner.status == Status.LEAVING || isAstray) && !busy.test(tunnel.link)) tunnel.close();
    tunnel.use(paths.routesTo(tunnel.peer(), nowNanos));
    if (!beats) return;
    tunnel.beat();
    paths.watch(tunnel.peer(), nowNanos);
  }

  private void dial(Partner partner, long nowNanos) {
    var choices = new ArrayList<>(topology.replicas(partner.region));
    for (var other : partners) {
      if (other.tunnel != null && choices.size() > 1) choices.remove(other.tunnel.peer());
    }
    // Of two at random, the one heard more lately is less likely to be dead.
    var one = wan.link(choices.get(random.nextInt(choices.size())));
    var two = wan.link(choices.get(random.nextInt(choices.size())));
    var peer = (one.silenceNanos(nowNanos) <= two.silenceNanos(nowNanos) ? one : two).peer();
    partner.tunnel = tunnels.dial(paths.routesTo(peer, nowNanos).getFirst(), nowNanos);
    partner.status = Status.OUT_OF_TOUCH;
    partner.mandates = List.of();
    partner.workingMandates = List.of();
    partner.life = null;
    partner.dialledAtNanos = nowNanos;
    partner.inTouchAtNanos = nowNanos;
    paths.watch(peer, nowNanos);
  }
}
