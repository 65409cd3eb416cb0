package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Endpoint;
import lantern.replication.publish.Packet.Routed;
import lantern.replication.wan.Priority;
import lantern.replication.wan.Wan;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/**
 * The tunnels that end at this replica, and the packets of others that pass through it. Each end
 * draws an id, so one that has restarted or been forgotten is never taken for its successor.
 */
final class Tunnels {
  /** Beyond the round trip. It leaves the dialler time to notice a cut and to find a way round. */
  private static final long DEAD_NANOS = MILLISECONDS.toNanos(1200);

  /** A packet in transit is dropped if its link is this far behind, as by a router. */
  private static final long TRANSIT_QUEUE_NANOS = MILLISECONDS.toNanos(50);

  private static final long METER_NANOS = SECONDS.toNanos(1);
  private static final int ACCEPTED_MAX = 4096;

  /** Longer than the frames that only keep a tunnel alive. */
  private static final int DATA_MIN_BYTES = 32;

  /** What was sent on a link in the last period and in this one, and whether it had room. */
  private static final class Meter {
    long declaredRate;
    long bytes;
    boolean wasStrained;
    boolean isStrained;
  }

  private record Caller(ReplicaId peer, long id) {}

  private final ReplicaId self;
  private final Topology topology;
  private final Wan wan;
  private final Endpoint endpoint;
  private final RandomGenerator random;
  private final Map<Long, Tunnel> byId = new LinkedHashMap<>();
  private final Map<Caller, Tunnel> accepted = new LinkedHashMap<>();
  private final Map<WanLink, Meter> meters = new LinkedHashMap<>();
  private long meteredAtNanos;

  Tunnels(
      ReplicaId self,
      Topology topology,
      Wan wan,
      Endpoint endpoint,
      RandomGenerator random,
      long nowNanos) {
    this.self = self;
    this.topology = topology;
    this.wan = wan;
    this.endpoint = endpoint;
    this.random = random;
    this.meteredAtNanos = nowNanos;
  }

  /** The caller keeps it supplied with routes. */
  Tunnel dial(PublishRoute route, long nowNanos) {
    var tunnel = open(route, nowNanos);
    tunnel.link.ping(nowNanos);
    return tunnel;
  }

  List<Tunnel> accepted() {
    return List.copyOf(accepted.values());
  }

  /** Whether a link that has lately carried publishes into that region is full or lossy. */
  boolean isStrained(Region region) {
    return meters.entrySet().stream()
        .filter(each -> each.getKey().region().equals(region))
        .anyMatch(each -> each.getValue().wasStrained || each.getValue().isStrained);
  }

  void receive(WanLink from, Routed packet, long nowNanos) {
    var path = packet.path().isEmpty() ? List.of(from.peer(), self) : packet.path();
    int place = path.indexOf(self);
    if (place < 1 || !path.get(place - 1).equals(from.peer()) || !isPath(path)) return;
    if (place < path.size() - 1) {
      var next = wan.link(path.get(place + 1));
      boolean hasRoom =
          next.isReady(nowNanos) || next.readyAtNanos() - nowNanos < TRANSIT_QUEUE_NANOS;
      if (hasRoom || !isData(packet)) send(next, packet, nowNanos);
      return;
    }
    var back =
        new PublishRoute(path.subList(0, place).reversed(), from, packet.roundTripNanos(), false);
    var tunnel = find(packet, back, nowNanos);
    if (tunnel == null) {
      if (!(packet.body() instanceof Packet.Close))
        send(
            back,
            /* fromId= */ packet.toId(),
            /* toId= */ packet.fromId(),
            new Packet.Close(),
            nowNanos);
    } else if (!tunnel.isClosed()) {
      tunnel.cameBy = back.hops();
      tunnel.receive(packet.body(), endpoint, nowNanos);
    }
  }

  /** It passes through known regions, and through none twice. */
  private boolean isPath(List<ReplicaId> path) {
    return path.stream().filter(topology::has).map(topology::regionOf).distinct().count()
        == path.size();
  }

  private @Nullable Tunnel find(Routed packet, PublishRoute back, long nowNanos) {
    var caller = new Caller(back.hops().getLast(), packet.fromId());
    var tunnel = packet.toId() == 0 ? accepted.get(caller) : byId.get(packet.toId());
    if (tunnel == null && packet.toId() == 0 && accepted.size() < ACCEPTED_MAX) {
      tunnel = open(back, nowNanos);
      accepted.put(caller, tunnel);
    }
    if (tunnel == null || !tunnel.peer().equals(caller.peer)) return null;
    if (tunnel.peerId == 0) tunnel.peerId = caller.id;
    if (tunnel.peerId != caller.id) return null;
    // Acknowledgements always take the dialler's best route, while segments may spill onto others.
    if (tunnel.equals(accepted.get(caller)) && packet.body() instanceof Packet.Ack)
      tunnel.use(List.of(back));
    return tunnel;
  }

  private Tunnel open(PublishRoute route, long nowNanos) {
    var tunnel =
        new Tunnel(
            random.nextLong() | 1,
            route,
            (from, by, body, atNanos) -> send(by, from.id, from.peerId, body, atNanos),
            nowNanos);
    byId.put(tunnel.id, tunnel);
    return tunnel;
  }

  /** Call it every few tens of milliseconds. */
  void tick(long nowNanos) {
    for (var tunnel : byId.values()) {
      // The dialler decides, and the other end only clears up after one that has gone.
      int patience = accepted.containsKey(new Caller(tunnel.peer(), tunnel.peerId)) ? 2 : 1;
      if (tunnel.link.silenceNanos(nowNanos)
          > patience * (DEAD_NANOS + tunnel.route().roundTripNanos())) tunnel.close();
      if (!tunnel.isClosed()) tunnel.tick(nowNanos);
      else send(tunnel.route(), tunnel.id, tunnel.peerId, new Packet.Close(), nowNanos);
    }
    byId.values().removeIf(Tunnel::isClosed);
    accepted.values().removeIf(Tunnel::isClosed);
    if (nowNanos - meteredAtNanos >= METER_NANOS) declareDemand(nowNanos);
  }

  /** Ends a turn, and returns the latest time for the next. */
  long pump(long nowNanos) {
    long nextNanos = Long.MAX_VALUE;
    for (var tunnel : byId.values()) {
      if (!tunnel.isClosed()) nextNanos = Math.min(nextNanos, tunnel.pump(nowNanos));
    }
    return nextNanos;
  }

  private void declareDemand(long nowNanos) {
    double seconds = (nowNanos - meteredAtNanos) / 1e9;
    meteredAtNanos = nowNanos;
    meters.forEach(
        (link, meter) -> {
          long rate = (long) (meter.bytes / seconds);
          link.addDemand(rate - meter.declaredRate);
          meter.declaredRate = rate;
          meter.bytes = 0;
          meter.wasStrained = meter.isStrained;
          meter.isStrained = false;
        });
    meters.values().removeIf(meter -> meter.declaredRate == 0);
  }

  private void send(PublishRoute route, long fromId, long toId, Packet.Body body, long nowNanos) {
    var path = new ArrayList<ReplicaId>();
    if (route.hops().size() > 1) {
      path.add(self);
      path.addAll(route.hops());
    }
    send(route.link(), new Routed(path, route.roundTripNanos(), fromId, toId, body), nowNanos);
  }

  private void send(WanLink link, Routed packet, long nowNanos) {
    byte[] bytes = packet.encode();
    link.send(
        Wan.User.PUBLISH, isData(packet) ? Priority.FRESH : Priority.CONTROL, bytes, nowNanos);
    if (!isData(packet)) return;
    var meter = meters.computeIfAbsent(link, _ -> new Meter());
    meter.bytes += bytes.length;
    meter.isStrained |= PublishRoute.isStrained(link);
  }

  private static boolean isData(Routed packet) {
    return packet.body() instanceof Packet.Segment segment
        && segment.bytes().length >= DATA_MIN_BYTES;
  }
}
