package lantern.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.cluster.ReplicaId;
import lantern.peer.Datagrams;
import lantern.peer.Pipe;
import org.jspecify.annotations.Nullable;

/** Gives {@link Sessions} their UDP socket, connections and clock. */
final class DatagramNetwork implements Datagrams {
  private final EventLoop loop;
  private final Dialler dialler;
  private final Channels channels;
  private final PeerNetwork.Inbox inbox;
  private final Sessions sessions;
  private final Map<ReplicaId, InetSocketAddress> addresses = new HashMap<>();
  private volatile @Nullable UdpSocket socket;
  private volatile List<ReplicaId> onTcp = List.of();

  DatagramNetwork(
      EventLoop loop, ReplicaId self, Dialler dialler, Channels channels, PeerNetwork.Inbox inbox) {
    this.loop = loop;
    this.dialler = dialler;
    this.channels = channels;
    this.inbox = inbox;
    this.sessions = new Sessions(self, new Edge(), new SecureRandom());
  }

  /** Call it off the loop. */
  void listen(InetSocketAddress address) throws IOException {
    var bound =
        UdpSocket.bind(loop, address, packet -> sessions.receivePacket(packet, System.nanoTime()));
    bound.checkBuffer();
    socket = bound;
    loop.scheduleWithFixedDelay(this::tick, 0, Session.TICK_NANOS, NANOSECONDS);
  }

  @Override
  public void send(ReplicaId to, byte[] datagram) {
    sessions.send(to, datagram, System.nanoTime());
  }

  @Override
  public int maxBytes(ReplicaId to) {
    return sessions.maxBytes(to);
  }

  @Override
  public boolean isReliable(ReplicaId to) {
    return sessions.isReliable(to, System.nanoTime());
  }

  List<ReplicaId> onTcp() {
    return onTcp;
  }

  /** A new connection may be from a new machine, so the name is looked up again. */
  void opened(Connection connection) {
    dialler.lookUp(
        connection.peer(),
        address -> {
          if (!address.isUnresolved()) addresses.put(connection.peer(), address);
        });
    sessions.opened(connection, System.nanoTime());
    channels.flush();
  }

  /** A datagram brings on a turn, and so a flush. Other frames may need an answer without one. */
  void receive(Connection connection, byte[] frame) {
    sessions.receiveFrame(connection, frame, System.nanoTime());
    if (Signal.isCarried(frame)) return;
    flush();
    channels.flush();
  }

  void flush() {
    var bound = socket;
    if (bound != null) bound.flush();
  }

  /** Packets go first, since the reports on TCP speak of them. */
  private void tick() {
    sessions.tick(System.nanoTime());
    onTcp = sessions.onTcp(System.nanoTime());
    flush();
    channels.flush();
  }

  private final class Edge implements Sessions.Edge {
    @Override
    public Pipe dial(ReplicaId peer) {
      var connection = channels.newConnection(peer);
      dialler.dial(connection, null, frame -> receive(connection, frame), () -> opened(connection));
      return connection;
    }

    @Override
    public void sendPacket(ReplicaId to, byte[] packet) {
      var address = addresses.get(to);
      var bound = socket;
      if (address != null && bound != null) bound.send(address, packet);
    }

    @Override
    public boolean neverFragments() {
      return UdpSocket.neverFragments();
    }

    @Override
    public void deliver(ReplicaId from, byte[] datagram) {
      inbox.receive(from, datagram);
    }
  }
}
