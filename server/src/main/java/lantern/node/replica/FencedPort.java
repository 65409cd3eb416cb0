package lantern.node.replica;

import java.util.function.BooleanSupplier;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Datagrams;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.Service;
import lantern.base.peer.WireReader;

/** The peer port as the cores get it. To a fenced replica's, every peer is out of reach. */
final class FencedPort implements Network, Datagrams {
  /** Stands in for the endpoints of a fenced replica. */
  static final Endpoint HANGS_UP =
      new Endpoint() {
        @Override
        public void receive(Link link, WireReader in, long nowNanos) {
          link.close();
        }

        @Override
        public long turn(long nowNanos) {
          return Long.MAX_VALUE;
        }
      };

  private final Network network;
  private final Datagrams datagrams;
  private final BooleanSupplier isFenced;

  FencedPort(Network network, Datagrams datagrams, BooleanSupplier isFenced) {
    this.network = network;
    this.datagrams = datagrams;
    this.isFenced = isFenced;
  }

  @Override
  public Link dial(ReplicaId peer, Service service) {
    var link = network.dial(peer, service);
    if (isFenced.getAsBoolean()) link.close();
    return link;
  }

  @Override
  public void send(ReplicaId to, byte[] datagram) {
    if (!isFenced.getAsBoolean()) datagrams.send(to, datagram);
  }

  @Override
  public void sendTimed(ReplicaId to, byte[] datagram, int timeOffset) {
    if (!isFenced.getAsBoolean()) datagrams.sendTimed(to, datagram, timeOffset);
  }

  @Override
  public long unreadNanos(long nowNanos) {
    return datagrams.unreadNanos(nowNanos);
  }

  @Override
  public long overflows() {
    return datagrams.overflows();
  }

  @Override
  public int maxBytes(ReplicaId to) {
    return datagrams.maxBytes(to);
  }

  @Override
  public boolean isReliable(ReplicaId to) {
    return datagrams.isReliable(to);
  }

  @Override
  public void fallsBehind(ReplicaId to, boolean queues) {
    datagrams.fallsBehind(to, queues);
  }
}
