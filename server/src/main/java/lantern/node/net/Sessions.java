package lantern.node.net;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Datagrams;
import lantern.base.peer.Pipe;
import lantern.base.peer.WireReader;

/**
 * A session for each replica that datagrams are exchanged with, so at most as many as the config
 * file lists. It has no socket or clock. A UDP packet is known by its key, not by its source, and
 * is never answered.
 */
final class Sessions {
  /** What sessions need of the world. */
  interface Edge {
    Region regionOf(ReplicaId peer);

    /** The pipe is later given to {@link Sessions#opened}, or closes. */
    Pipe dial(ReplicaId peer);

    /** Finds the peer's address anew, for later packets. */
    void lookUp(ReplicaId peer);

    void sendPacket(ReplicaId to, byte[] packet);

    /** Whether a packet too large for its path is dropped, so that one which arrives has fitted. */
    boolean neverFragments();

    void deliver(ReplicaId from, byte[] datagram);
  }

  private final ReplicaId self;
  private final Edge edge;
  private final RandomGenerator random;
  private final Map<ReplicaId, DatagramSession> sessions = new HashMap<>();
  private final Map<Long, Opener> openers = new HashMap<>();
  private final Map<Region, Policing> policings = new HashMap<>();

  /**
   * @param random must be fit for keys
   */
  Sessions(ReplicaId self, Edge edge, RandomGenerator random) {
    this.self = self;
    this.edge = edge;
    this.random = random;
  }

  void send(ReplicaId to, byte[] datagram, long nowNanos) {
    session(to, nowNanos).send(datagram, nowNanos);
  }

  int maxBytes(ReplicaId to) {
    var session = sessions.get(to);
    return session == null ? Datagrams.MIN_BYTES : session.maxBytes();
  }

  boolean isReliable(ReplicaId to, long nowNanos) {
    return sessions.get(to) instanceof DatagramSession session
        && session.onTcp(nowNanos).isPresent();
  }

  void fallsBehind(ReplicaId to, boolean queues) {
    if (sessions.get(to) instanceof DatagramSession session) session.fallsBehind(queues);
  }

  /** Takes a connection, dialled by either end, once it is known who is at the other. */
  void opened(Pipe pipe, long nowNanos) {
    // A new connection may be from a new machine.
    edge.lookUp(pipe.peer());
    session(pipe.peer(), nowNanos).opened(pipe, nowNanos);
  }

  void receiveFrame(Pipe pipe, byte[] frame, long nowNanos) {
    try {
      var session = session(pipe.peer(), nowNanos);
      new WireReader(frame).readOrSkip(in -> session.receive(pipe, Signal.decode(in), nowNanos));
    } catch (WireReader.Malformed e) {
      pipe.close();
    }
  }

  /** Takes any bytes that reach the UDP port. */
  void receivePacket(byte[] packet, long nowNanos) {
    if (packet.length < DatagramKey.OVERHEAD_BYTES) return;
    var opener = openers.get(DatagramKey.idOf(packet));
    if (opener == null) return;
    byte[] datagram = opener.open(packet, nowNanos);
    if (datagram != null) session(opener.peer, nowNanos).receiveByUdp(datagram, nowNanos);
  }

  /** Call it every {@link DatagramSession#TICK_NANOS}. */
  void tick(long nowNanos) {
    sessions.values().forEach(session -> session.tick(nowNanos));
  }

  /** The replicas to which datagrams go over TCP, and why. */
  Map<ReplicaId, TcpCause> onTcp(long nowNanos) {
    var causes = new HashMap<ReplicaId, TcpCause>();
    sessions.forEach(
        (id, session) -> session.onTcp(nowNanos).ifPresent(why -> causes.put(id, why)));
    return causes;
  }

  Set<ReplicaId> heldByBuffers(long nowNanos) {
    return sessions.entrySet().stream()
        .filter(it -> it.getValue().isHeldByBuffers(nowNanos))
        .map(Map.Entry::getKey)
        .collect(toSet());
  }

  private DatagramSession session(ReplicaId peer, long nowNanos) {
    return sessions.computeIfAbsent(peer, _ -> newSession(peer, nowNanos));
  }

  private DatagramSession newSession(ReplicaId peer, long nowNanos) {
    var policing = policings.computeIfAbsent(edge.regionOf(peer), _ -> new Policing(nowNanos));
    return new DatagramSession(
        self, peer, edge, new Inbound(peer, openers, random), policing, nowNanos);
  }
}
