package lantern.base.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import lantern.base.cluster.ReplicaId;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to each neighbour, for several {@link Channel}s. A silent one is replaced,
 * since TCP's back-off outlasts a fault. The lower id dials first. The higher one dials if that
 * brings nothing, since the lower may hold a stale address for it.
 */
public final class Mesh implements Endpoint {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final long HIGHER_WAITS_NANOS = MILLISECONDS.toNanos(600);

  /** Sent by the dialler, so that the other end learns of the link. Channels count from 1. */
  private static final byte[] HELLO = {0};

  /** The failure detector's part. */
  public interface Liveness {
    /** How long a link has been silent, leaving out any time for which it was allowed to be. */
    long silenceNanos(Link link, long nowNanos);

    boolean isDead(Link link, long nowNanos);

    /** How long a connection to that neighbour may go unused. */
    long keepAliveNanos(ReplicaId id);
  }

  private static final class Slot {
    @Nullable Link link;
    boolean isOwnDial;
    boolean greeted;
    long dialAtNanos;
  }

  private final ReplicaId self;
  private final Network network;
  private final Service service;
  private final Liveness liveness;
  private final Map<ReplicaId, Slot> slots = new LinkedHashMap<>();
  private final List<Channel> channels = new ArrayList<>();
  private Predicate<ReplicaId> mayDial = _ -> true;
  private boolean isDialling;
  private long tickAtNanos;

  public Mesh(
      ReplicaId self,
      List<ReplicaId> neighbours,
      Network network,
      Service service,
      Liveness liveness,
      long nowNanos) {
    this.self = self;
    this.network = network;
    this.service = service;
    this.liveness = liveness;
    this.tickAtNanos = nowNanos;
    list(neighbours, nowNanos);
  }

  /** From now on these are the neighbours. It hangs up on any other. */
  public void list(List<ReplicaId> neighbours, long nowNanos) {
    slots.forEach(
        (id, slot) -> {
          if (slot.link != null && !neighbours.contains(id)) slot.link.close();
        });
    slots.keySet().retainAll(neighbours);
    for (var id : neighbours) {
      if (slots.containsKey(id)) continue;
      var slot = new Slot();
      slot.dialAtNanos = nowNanos + waitNanos(id);
      slots.put(id, slot);
    }
  }

  /** From now on it dials only these neighbours. It still takes any neighbour's dial. */
  public void dialOnly(Predicate<ReplicaId> neighbours) {
    mayDial = neighbours;
  }

  /** Call it before any turn. The order of the calls is part of the peer format. */
  public Channel openChannel() {
    channels.add(new Channel(channels.size() + 1));
    return channels.getLast();
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    var slot = slots.get(link.peer());
    int tag = in.kind(channels.size() + 1);
    if (slot != null && tag == 0) accept(slot, link, nowNanos);
    else if (slot == null || !link.equals(slot.link)) link.close();
    else channels.get(tag - 1).receive(link.peer(), in, nowNanos);
  }

  @Override
  public long turn(long nowNanos) {
    if (nowNanos >= tickAtNanos) {
      tickAtNanos = (Math.floorDiv(nowNanos, TICK_NANOS) + 1) * TICK_NANOS;
      slots.forEach((id, slot) -> tick(id, slot, nowNanos));
    }
    if (isDialling) greet(nowNanos);
    return tickAtNanos;
  }

  /**
   * When two dials cross, both ends keep the lower id's. A dial that a fault has held up was
   * abandoned long ago, and to close a working link for it would look like the neighbour's death.
   */
  private void accept(Slot slot, Link link, long nowNanos) {
    var held = slot.link;
    if (held != null && !held.equals(link)) {
      boolean works =
          slot.greeted && held.isUp() && liveness.silenceNanos(held, nowNanos) < HIGHER_WAITS_NANOS;
      boolean isStale = link.roundTripNanos() + link.queueDelayNanos() > HIGHER_WAITS_NANOS;
      if (works && (isStale || (slot.isOwnDial && self.compareTo(link.peer()) < 0))) {
        link.close();
        return;
      }
      held.close();
    }
    slot.isOwnDial = false;
    connect(slot, link);
  }

  private void tick(ReplicaId id, Slot slot, long nowNanos) {
    var link = slot.link;
    if (link != null && liveness.isDead(link, nowNanos)) link.close();
    if (link != null && link.isClosed()) {
      slot.link = null;
      slot.greeted = false;
      slot.dialAtNanos = nowNanos + waitNanos(id);
    }
    if (slot.link != null) {
      slot.link.keepAlive(liveness.keepAliveNanos(id), nowNanos);
    } else if (nowNanos >= slot.dialAtNanos && mayDial.test(id)) {
      slot.link = network.dial(id, service);
      slot.isOwnDial = true;
      isDialling = true;
    }
  }

  private void greet(long nowNanos) {
    isDialling = false;
    for (var slot : slots.values()) {
      var link = slot.link;
      if (link == null || slot.greeted || link.isClosed()) continue;
      if (link.isUp()) {
        link.send(HELLO, nowNanos);
        connect(slot, link);
      } else {
        isDialling = true;
      }
    }
  }

  private void connect(Slot slot, Link link) {
    slot.link = link;
    slot.greeted = true;
    channels.forEach(channel -> channel.connected(link));
  }

  private long waitNanos(ReplicaId id) {
    return self.compareTo(id) < 0 ? 0 : HIGHER_WAITS_NANOS;
  }
}
