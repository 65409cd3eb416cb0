package lantern.node.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Datagrams;
import lantern.base.peer.Pipe;
import org.jspecify.annotations.Nullable;

/** Gives {@link Sessions} their UDP socket, connections and clock. */
final class DatagramNetwork implements Datagrams {
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Timed(ReplicaId to, byte[] datagram, int timeOffset) {}

  private final List<Timed> leaving = new ArrayList<>();
  private final EventLoop loop;
  private final Topology topology;
  private final Dialler dialler;
  private final Channels channels;
  private final PeerNetwork.Inbox inbox;
  private final Sessions sessions;
  private final Addresses addresses;
  private volatile @Nullable UdpSocket socket;
  private volatile Map<ReplicaId, TcpCause> onTcp = Map.of();
  private volatile Set<ReplicaId> heldByBuffers = Set.of();

  DatagramNetwork(
      EventLoop loop,
      ReplicaId self,
      Topology topology,
      Addresses addresses,
      Dialler dialler,
      Channels channels,
      PeerNetwork.Inbox inbox) {
    this.loop = loop;
    this.topology = topology;
    this.addresses = addresses;
    this.dialler = dialler;
    this.channels = channels;
    this.inbox = inbox;
    this.sessions = new Sessions(self, new Edge(), new SecureRandom());
  }

  /** Call it off the loop. */
  void listen(InetSocketAddress address) throws IOException {
    var bound =
        UdpSocket.bind(loop, address, packet -> sessions.receivePacket(packet, System.nanoTime()));
    bound.checkBuffers();
    socket = bound;
    everyTick(loop, this::tick);
  }

  /**
   * The loop would drop a task that throws, and say nothing. The thread's handler ends the process.
   */
  static void everyTick(EventLoop loop, Runnable task) {
    loop.scheduleWithFixedDelay(task, 0, DatagramSession.TICK_NANOS, NANOSECONDS)
        .addListener(
            ended -> {
              var thread = Thread.currentThread();
              if (!ended.isCancelled())
                thread.getUncaughtExceptionHandler().uncaughtException(thread, ended.cause());
            });
  }

  @Override
  public void send(ReplicaId to, byte[] datagram) {
    sessions.send(to, datagram, System.nanoTime());
  }

  @Override
  public void sendTimed(ReplicaId to, byte[] datagram, int timeOffset) {
    leaving.add(new Timed(to, datagram, timeOffset));
  }

  @Override
  public long unreadNanos(long nowNanos) {
    return socket instanceof UdpSocket bound ? bound.unreadNanos(nowNanos) : 0;
  }

  @Override
  public long overflows() {
    return socket instanceof UdpSocket bound ? bound.overflows() : 0;
  }

  @Override
  public int maxBytes(ReplicaId to) {
    return sessions.maxBytes(to);
  }

  @Override
  public boolean isReliable(ReplicaId to) {
    return sessions.isReliable(to, System.nanoTime());
  }

  @Override
  public void fallsBehind(ReplicaId to, boolean queues) {
    sessions.fallsBehind(to, queues);
  }

  Map<ReplicaId, TcpCause> onTcp() {
    return onTcp;
  }

  Set<ReplicaId> heldByBuffers() {
    return heldByBuffers;
  }

  void opened(Connection connection) {
    sessions.opened(connection, System.nanoTime());
    channels.flush();
  }

  /** A datagram brings on a turn, and so a flush. Other frames may need an answer without one. */
  void receive(Connection connection, ByteBuffer view) {
    byte[] frame = Receiver.copyOf(view);
    sessions.receiveFrame(connection, frame, System.nanoTime());
    if (Signal.isCarried(frame)) return;
    flush();
    channels.flush();
  }

  void flush() {
    for (var it : leaving) {
      long nowNanos = System.nanoTime();
      ByteBuffer.wrap(it.datagram).putLong(it.timeOffset, nowNanos);
      sessions.send(it.to, it.datagram, nowNanos);
    }
    leaving.clear();
    var bound = socket;
    if (bound != null) bound.flush();
  }

  /** Packets go first, since the reports on TCP speak of them. */
  private void tick() {
    sessions.tick(System.nanoTime());
    onTcp = sessions.onTcp(System.nanoTime());
    heldByBuffers = sessions.heldByBuffers(System.nanoTime());
    flush();
    channels.flush();
  }

  private final class Edge implements Sessions.Edge {
    @Override
    public Region regionOf(ReplicaId peer) {
      return topology.regionOf(peer);
    }

    @Override
    public Pipe dial(ReplicaId peer) {
      var connection = channels.newConnection(peer);
      dialler.dial(connection, null, frame -> receive(connection, frame), () -> opened(connection));
      return connection;
    }

    @Override
    public void lookUp(ReplicaId peer) {
      addresses.lookUp(peer);
    }

    @Override
    public void sendPacket(ReplicaId to, byte[] packet) {
      var address = addresses.last(to).orElse(null);
      var bound = socket;
      if (address != null && bound != null) bound.send(address, packet);
    }

    @Override
    public boolean neverFragments() {
      return socket instanceof UdpSocket bound && bound.neverFragments();
    }

    @Override
    public void deliver(ReplicaId from, byte[] datagram) {
      inbox.receive(from, datagram);
    }
  }
}
