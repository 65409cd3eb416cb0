package lantern.replication.publish;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Pipe;
import lantern.base.peer.WireReader;

/**
 * One end of a pipe to a replica of another region, which outlives any route. Each class of traffic
 * has its own stream. A flood overruns a link before the link is known to be full, and what it lost
 * then takes seconds to send again; only its own stream waits for that.
 */
final class Tunnel implements Pipe {
  interface Carrier {
    void send(Tunnel tunnel, PublishRoute route, Packet.Body body, long nowNanos);
  }

  final long id;

  /** What is sent on it directly is light traffic. */
  final Link link = new Link(this);

  /** The other end's id, or 0 until it has been heard. */
  long peerId;

  /** The replicas that passed the latest packet on, and the one that sent it. */
  List<ReplicaId> cameBy = List.of();

  private final ReplicaId peer;
  private final Map<TrafficClass, TunnelStream> streams = new EnumMap<>(TrafficClass.class);
  private TrafficClass sending = TrafficClass.LIGHT;
  private List<PublishRoute> routes;
  private long heardAtNanos;
  private boolean mayHaveWork;
  private boolean closed;

  Tunnel(long id, PublishRoute route, Carrier carrier, long nowNanos) {
    this.id = id;
    this.peer = route.hops().getLast();
    this.routes = List.of(route);
    this.heardAtNanos = nowNanos;
    for (var traffic : TrafficClass.values()) {
      streams.put(
          traffic,
          new TunnelStream(traffic, (by, body, atNanos) -> carrier.send(this, by, body, atNanos)));
    }
  }

  PublishRoute route() {
    return routes.getFirst();
  }

  /**
   * The other end is told of a change, so that it answers the same way.
   *
   * @param routes at least one, the best first
   */
  void use(List<PublishRoute> routes) {
    if (!route().isSameWay(routes.getFirst())) beat();
    this.routes = routes;
  }

  void beat() {
    stream(TrafficClass.LIGHT).beat();
  }

  /** Whether a new frame would be slow to arrive, and had better wait where it can be refused. */
  boolean isBackedUp(TrafficClass traffic, long nowNanos) {
    return stream(traffic).isBackedUp(routes, nowNanos);
  }

  void send(TrafficClass traffic, byte[] message, long nowNanos) {
    sending = traffic;
    link.send(message, nowNanos);
    sending = TrafficClass.LIGHT;
  }

  /** Call it every few tens of milliseconds. */
  void tick(long nowNanos) {
    mayHaveWork = true;
    streams.values().forEach(stream -> stream.tick(routes, nowNanos));
  }

  /** Sends what the links have room for, and returns when to call again. */
  long pump(long nowNanos) {
    if (!mayHaveWork) return Long.MAX_VALUE;
    long againNanos = stream(TrafficClass.LIGHT).pump(routes, nowNanos);
    if (againNanos == Long.MAX_VALUE)
      againNanos = stream(TrafficClass.HEAVY).pump(routes, nowNanos);
    mayHaveWork = againNanos < Long.MAX_VALUE;
    return againNanos;
  }

  void receive(Packet.Body body, Endpoint endpoint, long nowNanos) {
    heardAtNanos = nowNanos;
    mayHaveWork = true;
    try {
      switch (body) {
        case Packet.Close _ -> close();
        case Packet.Ack ack -> stream(ack.traffic()).receive(ack);
        case Packet.Segment segment ->
            stream(segment.traffic()).receive(segment, frame -> deliver(frame, endpoint, nowNanos));
      }
    } catch (WireReader.Malformed _) {
      close();
    }
  }

  private void deliver(byte[] frame, Endpoint endpoint, long nowNanos) {
    if (!closed) link.deliver(frame, endpoint, nowNanos);
  }

  private TunnelStream stream(TrafficClass traffic) {
    return requireNonNull(streams.get(traffic));
  }

  @Override
  public ReplicaId peer() {
    return peer;
  }

  @Override
  public void send(byte[] head, byte[] body) {
    mayHaveWork = true;
    if (!closed) stream(sending).send(head, body);
  }

  @Override
  public long queuedBytes() {
    return streams.values().stream().mapToLong(TunnelStream::unsentBytes).sum();
  }

  @Override
  public long heardAtNanos() {
    return heardAtNanos;
  }

  @Override
  public void close() {
    closed = true;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }
}
