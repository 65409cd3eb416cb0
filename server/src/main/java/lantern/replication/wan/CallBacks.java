package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.Pipe;
import lantern.base.peer.Service;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Opens links to other regions, even one that takes no calls. If a dial brings nothing, the peer is
 * asked by datagram to call instead. Whichever connection comes up first becomes the link.
 */
public final class CallBacks implements Network, Endpoint, Wan.Listener {
  /** A dial that has had no answer after this and two round trips is unlikely to get one. */
  private static final long RING_NANOS = MILLISECONDS.toNanos(250);

  private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(300);

  /** Once its own dial has failed, a link waits this long for a call, and six round trips. */
  private static final long AWAIT_CALL_NANOS = SECONDS.toNanos(1);

  /** Those who use such links give them up far sooner. */
  private static final long ABANDONED_NANOS = SECONDS.toNanos(30);

  /** For one peer: a snapshot and a repair of each of 40 lanes, and some to spare. */
  private static final int MAX_CALLS = 100;

  /** Names a call: in the request for it, in the promise to make it, and as its first message. */
  private record Ticket(long number, Service service) {
    WireWriter write() {
      return new WireWriter().number(number).choice(service);
    }

    static Ticket read(WireReader in) {
      var ticket = new Ticket(in.count(), in.choice(Service.values()));
      if (ticket.service != Service.RELAY && ticket.service != Service.RECOVERY) {
        throw new WireReader.Malformed("that service is not for other regions");
      }
      return ticket;
    }
  }

  /** Stands in for a link's connection until it has one. */
  private static final class Ringing implements Pipe {
    final Ticket ticket;
    final Link dialled;
    final Link link = new Link(this);
    final long sinceNanos;
    final long dialledAtNanos;
    long promisedAtNanos;
    long askedAtNanos;
    boolean hasAsked;
    private boolean isClosed;

    Ringing(Ticket ticket, Link dialled, long nowNanos) {
      this.ticket = ticket;
      this.dialled = dialled;
      this.sinceNanos = nowNanos;
      this.dialledAtNanos = dialled.heardAtNanos();
      this.promisedAtNanos = dialledAtNanos;
    }

    @Override
    public ReplicaId peer() {
      return dialled.peer();
    }

    @Override
    public void send(byte[] head, byte[] body) {
      // Nothing is sent on a link before it is up.
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public long heardAtNanos() {
      return Math.max(dialled.heardAtNanos(), promisedAtNanos);
    }

    @Override
    public void close() {
      isClosed = true;
      dialled.close();
    }

    @Override
    public boolean isClosed() {
      return isClosed;
    }
  }

  private final Network network;
  private final Wan wan;
  private final Function<Service, Endpoint> endpoints;
  private final List<Ringing> ringing = new ArrayList<>();

  /** The calls that were asked for, by either end. */
  private final Map<Link, Ticket> calls = new LinkedHashMap<>();

  /** Those of this replica that have yet to show their ticket. */
  private final List<Link> ungreeted = new ArrayList<>();

  /** Those that this replica made. */
  private final List<Link> made = new ArrayList<>();

  private long tickets;
  private long turnedAtNanos;

  public CallBacks(Network network, Wan wan, Function<Service, Endpoint> endpoints, long nowNanos) {
    this.network = network;
    this.wan = wan;
    this.endpoints = endpoints;
    this.turnedAtNanos = nowNanos;
    wan.listen(Wan.User.CALL_BACK, this);
  }

  @Override
  public Link dial(ReplicaId peer, Service service) {
    var dialled = network.dial(peer, service);
    if (!wan.isOfOtherRegion(peer)) return dialled;
    ringing.add(new Ringing(new Ticket(++tickets, service), dialled, turnedAtNanos));
    return ringing.getLast().link;
  }

  @Override
  public void receive(WanLink from, WireReader in, boolean late, long nowNanos) {
    var ticket = Ticket.read(in);
    boolean isRequest = in.flag();
    if (isRequest) {
      call(from, ticket, nowNanos);
    } else if (waitingFor(from.peer(), ticket) instanceof Ringing it
        && it.promisedAtNanos == it.dialledAtNanos) {
      it.promisedAtNanos = nowNanos;
    }
  }

  private @Nullable Ringing waitingFor(ReplicaId peer, Ticket ticket) {
    for (var it : ringing) {
      if (!it.isClosed() && it.peer().equals(peer) && it.ticket.equals(ticket)) return it;
    }
    return null;
  }

  private static void send(WanLink way, Ticket ticket, boolean isRequest, long nowNanos) {
    byte[] message = ticket.write().flag(isRequest).toBytes();
    way.send(Wan.User.CALL_BACK, Priority.CONTROL, message, nowNanos);
  }

  private void call(WanLink from, Ticket ticket, long nowNanos) {
    send(from, ticket, false, nowNanos);
    var toPeer = made.stream().filter(it -> it.peer().equals(from.peer())).toList();
    if (toPeer.size() >= MAX_CALLS || toPeer.stream().map(calls::get).anyMatch(ticket::equals))
      return;
    var call = network.dial(from.peer(), Service.CALL_BACK);
    calls.put(call, ticket);
    made.add(call);
    ungreeted.add(call);
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    if (calls.get(link) instanceof Ticket ticket) {
      endpoints.apply(ticket.service).receive(link, in, nowNanos);
      return;
    }
    var ticket = Ticket.read(in);
    if (!(waitingFor(link.peer(), ticket) instanceof Ringing it)) {
      link.close();
      return;
    }
    it.dialled.close();
    it.link.standFor(link);
    calls.put(it.link, ticket);
    ringing.remove(it);
  }

  /** Call it before the turns of those who dial. It sets no time of its own. */
  @Override
  public long turn(long nowNanos) {
    turnedAtNanos = nowNanos;
    if (!ringing.isEmpty()) ringing.removeIf(it -> !ringsOn(it, nowNanos));
    if (calls.isEmpty()) return Long.MAX_VALUE;
    calls.forEach(
        (call, ticket) -> {
          if (call.silenceNanos(nowNanos) > ABANDONED_NANOS) call.close();
          if (call.isUp() && ungreeted.remove(call)) call.send(ticket.write().toBytes(), nowNanos);
        });
    ungreeted.removeIf(Link::isClosed);
    made.removeIf(Link::isClosed);
    calls.keySet().removeIf(Link::isClosed);
    return Long.MAX_VALUE;
  }

  private boolean ringsOn(Ringing it, long nowNanos) {
    if (it.isClosed()) return false;
    if (it.dialled.isUp()) {
      it.link.standFor(it.dialled);
      return false;
    }
    var way = wan.link(it.peer());
    boolean isHeard =
        way.isUp() && way.silenceNanos(nowNanos) < Wan.KEEP_WARM_NANOS + AWAIT_CALL_NANOS;
    long rungNanos = nowNanos - it.sinceNanos;
    boolean hasFailed = it.dialled.isClosed();
    if (hasFailed && (!isHeard || rungNanos > AWAIT_CALL_NANOS + 6 * way.roundTripNanos())) {
      it.close();
      return false;
    }
    boolean isUnanswered = it.dialled.heardAtNanos() == it.dialledAtNanos;
    boolean isDue =
        it.hasAsked
            ? nowNanos - it.askedAtNanos > ASK_AGAIN_NANOS
            : hasFailed || (isUnanswered && rungNanos > RING_NANOS + 2 * way.roundTripNanos());
    if (isHeard && isDue) {
      send(way, it.ticket, true, nowNanos);
      it.hasAsked = true;
      it.askedAtNanos = nowNanos;
    }
    return true;
  }
}
