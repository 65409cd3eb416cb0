package lantern.replication.relay.serve;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import lantern.base.cluster.ReplicaId;
import lantern.base.meter.Streak;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanCodec;
import lantern.replication.relay.message.WanMessage;
import lantern.replication.relay.message.WanMessage.Advert;
import lantern.replication.relay.message.WanMessage.Head;
import lantern.replication.relay.message.WanMessage.Order;
import lantern.replication.relay.message.WanMessage.Upstream;
import lantern.replication.relay.state.LaneRate;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.RelayContext;
import lantern.replication.wan.WanLink;

/** The pullers of other regions that are in touch with this replica about one lane. */
public final class Children {
  /** What the lane's relay knows. */
  public interface Host {
    /**
     * A region's puller serves other regions, and only the side of each that is to be fed. Another
     * keeper does only when it is asked to stand in.
     */
    boolean serves(ReplicaId puller, boolean wantsStandIn, long nowNanos);

    Advert advert(boolean serves, Head head, long rate, long nowNanos);
  }

  private final RelayContext context;
  private final LocalLane localLane;
  private final Host host;
  private final WanCodec codec;
  private final LaneRate rate;
  private final Map<ReplicaId, Child> children = new LinkedHashMap<>();
  private final Streak woken = new Streak();
  private long wokeAtNanos = Long.MIN_VALUE / 2;
  private long tickedAtNanos;
  private boolean hasNews;

  public Children(RelayContext context, LocalLane localLane, Host host) {
    this.context = context;
    this.localLane = localLane;
    this.host = host;
    this.codec = new WanCodec(localLane.id());
    this.rate = new LaneRate(localLane);
  }

  public boolean isEmpty() {
    return children.isEmpty();
  }

  public boolean isAnyWantingStandIn() {
    for (var child : children.values()) if (child.wantsStandIn()) return true;
    return false;
  }

  public LaneRate rate() {
    rate.update();
    return rate;
  }

  public boolean isAnyActive(long nowNanos) {
    for (var child : children.values()) if (child.isActive(nowNanos)) return true;
    return false;
  }

  /** Those whose subscriptions have been accepted. */
  public List<ReplicaId> accepted() {
    return children.values().stream()
        .filter(Child::isAccepted)
        .map(it -> it.link().peer())
        .toList();
  }

  /** Brings the next adverts forward. */
  public void announce() {
    hasNews = true;
  }

  public void receive(WanLink link, Upstream message, long nowNanos) {
    var child = children.get(link.peer());
    if (child == null) {
      rate.update();
      child = new Child(link, localLane, rate, context, nowNanos);
      children.put(link.peer(), child);
      advertise(child, nowNanos);
    }
    boolean wasSubscribed = child.isSubscribed();
    child.receive(message instanceof Order order ? placed(order, link) : message, nowNanos);
    if (!maySendTo(child, nowNanos)) child.refuse();
    if (message instanceof Order && !wasSubscribed && child.isSubscribed()) replaceOthers(child);
    if (!(message instanceof WanMessage.Report)) context.scheduler().add(child);
  }

  /** An heir's order starts at its predecessor's fence, which only this replica knows in time. */
  private Order placed(Order order, WanLink from) {
    if (order.succeeds() == 0) return order;
    for (var other : children.values()) {
      if (other.outflow(order.succeeds()) instanceof Outflow former
          && other.link().region().equals(from.region())) return former.handOver(order);
    }
    return order;
  }

  /** Sends nothing more to these pullers, not even what they have asked for. */
  public void refuse(Predicate<ReplicaId> isBarred) {
    for (var child : children.values()) if (isBarred.test(child.link().peer())) child.refuse();
  }

  /** Call it when the lane has grown. */
  public void stir(long nowNanos) {
    for (var child : children.values())
      if (child.isActive(nowNanos)) context.scheduler().add(child);
  }

  /** A subscription ends with either puller, or the tree could close a loop. */
  public void tick(long nowNanos) {
    boolean isPollDue = hasNews || RelayTiming.isPollDue(tickedAtNanos, nowNanos);
    boolean wasPaused = nowNanos - tickedAtNanos > RelayTiming.POLL_NANOS;
    tickedAtNanos = nowNanos;
    hasNews = false;
    notePause(nowNanos);
    if (children.isEmpty()) return;
    rate.update();
    for (var each = children.values().iterator(); each.hasNext(); ) {
      var child = each.next();
      if (!maySendTo(child, nowNanos)) child.refuse();
      if (wasPaused) child.wake(nowNanos);
      child.tick(nowNanos);
      long silenceNanos = child.silenceNanos(nowNanos);
      if (silenceNanos > RelayTiming.FORGET_NANOS + child.link().roundTripNanos()) each.remove();
      if (silenceNanos > RelayTiming.LEASE_NANOS + RelayTiming.POLL_NANOS) continue;
      if (isPollDue || !isHeard(child, nowNanos)) advertise(child, nowNanos);
      else if (child.isOwedHead()) codec.send(child.link(), child.head(), nowNanos);
    }
  }

  /**
   * After a long pause the puller may have written this replica off, and asked another. So may it
   * just after any order that it sent before it could hear that the pause was over.
   */
  private boolean maySendTo(Child child, long nowNanos) {
    notePause(nowNanos);
    long unawareNanos = child.link().roundTripNanos() - RelayTiming.FAST_NANOS / 5;
    return !hasJustWoken(nowNanos)
        && nowNanos >= wokeAtNanos + unawareNanos
        && isServed(child, nowNanos);
  }

  private boolean isServed(Child child, long nowNanos) {
    return host.serves(child.link().peer(), child.wantsStandIn(), nowNanos);
  }

  private void notePause(long nowNanos) {
    if (woken.note(hasJustWoken(nowNanos), nowNanos).holds()) wokeAtNanos = woken.sinceNanos();
  }

  private boolean hasJustWoken(long nowNanos) {
    long overrunNanos = context.neighbourhood().health().overrunNanos(nowNanos);
    return overrunNanos >= RelayTiming.PAUSE_NANOS - RelayTiming.FAST_NANOS / 2;
  }

  /** One that is not heard must not wait for this replica, although it hears it. */
  private void advertise(Child child, long nowNanos) {
    boolean serves = isHeard(child, nowNanos) && isServed(child, nowNanos);
    codec.send(
        child.link(), host.advert(serves, child.head(), rate.bytesPerSecond(), nowNanos), nowNanos);
  }

  private static boolean isHeard(Child child, long nowNanos) {
    return child.silenceNanos(nowNanos) < RelayTiming.LEASE_NANOS - RelayTiming.TICK_NANOS;
  }

  /** A region has one puller, so the newest to subscribe has taken over. */
  private void replaceOthers(Child newest) {
    for (var other : children.values()) {
      boolean isRival = other.link().region().equals(newest.link().region());
      if (isRival && !other.equals(newest)) other.endSubscription();
    }
  }
}
