package lantern.replication.fence;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.Service;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a link to one working replica of each region, its own included, and takes any replica's
 * call. While a region has no such link, its replicas are dialled in turn.
 */
final class FenceLinks {
  private static final long KEEP_ALIVE_NANOS = SECONDS.toNanos(1);

  /** After this silence another is dialled, since TCP's back-off would outlast a cut. */
  private static final long QUIET_NANOS = MILLISECONDS.toNanos(1750);

  /** Over the longest round trip that links are meant for. */
  private static final long GIVE_UP_NANOS = SECONDS.toNanos(7);

  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(400);

  /** In a region that does not work, it listens to so many for the news that it does. */
  private static final int ANSWERED_MAX = 3;

  /** Twice what the largest cluster's other regions would ask of a region of one. */
  private static final int CALLS_MAX = 4096;

  /** One link, and the last message each way. */
  static final class Call {
    final Link link;

    /** The region that was dialled. Null if the other end dialled. */
    final @Nullable Region dialled;

    /** Where the config file listed the peer when it was dialled. */
    private List<String> addresses = List.of();

    @Nullable FenceMessage heard;
    private @Nullable FenceMessage told;

    private Call(Link link, @Nullable Region dialled) {
      this.link = link;
      this.dialled = dialled;
    }

    FenceMessage word() {
      return requireNonNull(heard);
    }

    boolean isAnswering(long nowNanos) {
      return heard != null && !link.isClosed() && link.silenceNanos(nowNanos) < QUIET_NANOS;
    }
  }

  /** Whom to dial in one region. */
  private static final class Rota {
    final List<ReplicaId> replicas;
    int dials;
    long dialAtNanos;

    Rota(List<ReplicaId> replicas, long nowNanos) {
      this.replicas = replicas;
      this.dialAtNanos = nowNanos;
    }
  }

  private final ReplicaId self;
  private final Topology topology;
  private final Network network;
  private final RandomGenerator random;
  private final Map<Region, Rota> rotas = new LinkedHashMap<>();

  /** The oldest first. */
  private final Map<Link, Call> calls = new LinkedHashMap<>();

  /** The calls that have yet to carry this replica's first message. */
  private final List<Call> ungreeted = new ArrayList<>();

  FenceLinks(
      ReplicaId self, Topology topology, Network network, RandomGenerator random, long nowNanos) {
    this.self = self;
    this.topology = topology;
    this.network = network;
    this.random = random;
    topology.follow(this::relist, nowNanos);
  }

  /** Each replica tries its next neighbour first, so that a region's links make one ring. */
  private void relist(long nowNanos) {
    rotas.clear();
    for (var region : topology.regions()) {
      var replicas = new ArrayList<>(topology.replicas(region));
      if (replicas.contains(self)) Collections.rotate(replicas, -replicas.indexOf(self));
      else Collections.shuffle(replicas, random);
      replicas.remove(self);
      if (!replicas.isEmpty()) rotas.put(region, new Rota(replicas, nowNanos));
    }
    closeMisdialled();
  }

  /** A link outlives its address, and both its ends would take the other for the listed machine. */
  void closeMisdialled() {
    for (var call : calls.values()) {
      var peer = call.link.peer();
      if (call.dialled == null) continue;
      if (!topology.has(peer) || !call.addresses.equals(network.addressesOf(peer)))
        call.link.close();
    }
  }

  /** Empty if there are too many calls to take another. */
  Optional<Call> hear(Link link, FenceMessage message) {
    if (!calls.containsKey(link) && calls.size() >= CALLS_MAX) {
      link.close();
      return Optional.empty();
    }
    var call = calls.computeIfAbsent(link, _ -> new Call(link, null));
    call.heard = message;
    return Optional.of(call);
  }

  List<Call> answering(long nowNanos) {
    return calls.values().stream().filter(it -> it.isAnswering(nowNanos)).toList();
  }

  /** Whether every replica of the other regions has been dialled, and each has hung up. */
  boolean hasNobodyToAsk() {
    var own = topology.regionOf(self);
    return rotas.entrySet().stream()
        .filter(it -> !it.getKey().equals(own))
        .allMatch(
            it ->
                it.getValue().dials >= it.getValue().replicas.size() && to(it.getKey()).isEmpty());
  }

  /**
   * @param isSound whether a replica that has answered is worth staying with
   */
  void tick(Predicate<Call> isSound, long nowNanos) {
    for (var link : calls.keySet()) {
      if (link.silenceNanos(nowNanos) > GIVE_UP_NANOS) link.close();
      link.keepAlive(KEEP_ALIVE_NANOS, nowNanos);
    }
    calls.keySet().removeIf(Link::isClosed);
    rotas.forEach((region, rota) -> tick(to(region), rota, isSound, nowNanos));
  }

  private void tick(List<Call> open, Rota rota, Predicate<Call> isSound, long nowNanos) {
    var answered = open.stream().filter(it -> it.isAnswering(nowNanos)).toList();
    var sound = answered.stream().filter(isSound).toList();
    if (!sound.isEmpty()) {
      for (var call : open) {
        if (call.heard != null && !call.equals(sound.getLast())) call.link.close();
      }
      return;
    }
    answered.reversed().stream().skip(ANSWERED_MAX).forEach(it -> it.link.close());
    boolean isFirstRound = rota.dials < rota.replicas.size();
    if (nowNanos - rota.dialAtNanos < 0 && !(isFirstRound && open.isEmpty())) return;
    rota.dialAtNanos = nowNanos + (answered.isEmpty() ? 1 : 5) * REDIAL_NANOS;
    dial(rota.replicas.get(rota.dials++ % rota.replicas.size()));
  }

  private void dial(ReplicaId id) {
    var call = new Call(network.dial(id, Service.FENCE), topology.regionOf(id));
    call.addresses = network.addressesOf(id);
    calls.put(call.link, call);
    ungreeted.add(call);
  }

  private List<Call> to(Region region) {
    return calls.values().stream()
        .filter(it -> region.equals(it.dialled) && !it.link.isClosed())
        .toList();
  }

  /** Whether a link has come up, and has yet to carry this replica's first message. */
  boolean owesAGreeting() {
    for (var call : ungreeted) if (call.link.isUp()) return true;
    return false;
  }

  /** Sends each link its message, unless that is the one that it had last. */
  void speak(Function<Call, FenceMessage> messageFor, long nowNanos) {
    for (var call : calls.values()) {
      if (!call.link.isUp()) continue;
      var message = messageFor.apply(call);
      if (!message.equals(call.told)) call.link.send(message.encode(), nowNanos);
      call.told = message;
    }
    ungreeted.removeIf(call -> call.told != null || call.link.isClosed());
  }
}
