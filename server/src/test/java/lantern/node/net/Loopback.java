package lantern.node.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import lantern.base.access.PeerTls;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.peer.Link;
import lantern.base.peer.Service;

/** The peer port of one replica, on a thread of its own and real sockets. */
final class Loopback implements AutoCloseable {
  static final ReplicaId A = new ReplicaId("a");
  static final ReplicaId B = new ReplicaId("b");

  final EventLoop loop;
  final PeerNetwork network;
  final AtomicInteger frames = new AtomicInteger();
  private Consumer<byte[]> datagrams = _ -> {};

  Loopback(Config config, ReplicaId self, Consumer<byte[]> datagrams) throws IOException {
    this(config, self, Optional.empty(), datagrams);
  }

  Loopback(Config config, ReplicaId self, Optional<PeerTls> tls, Consumer<byte[]> datagrams)
      throws IOException {
    this(config, self, tls);
    this.datagrams = datagrams;
    var listed = config.replica(self).peer();
    network.listen(new InetSocketAddress(listed.getHostString(), listed.getPort()));
  }

  /** It does not listen. */
  Loopback(Config config, ReplicaId self) {
    this(config, self, Optional.empty());
  }

  Loopback(Config config, ReplicaId self, Optional<PeerTls> tls) {
    var threads = new DefaultThreadFactory("peer-" + self);
    loop = new MultiThreadIoEventLoopGroup(1, threads, Sockets.ioHandler()).next();
    var inbox =
        new PeerNetwork.Inbox() {
          @Override
          public void receive(Service service, Link link, ByteBuffer frame) {
            frames.incrementAndGet();
            link.close();
          }

          @Override
          public void receive(ReplicaId from, byte[] datagram) {
            datagrams.accept(datagram);
          }
        };
    network = new PeerNetwork(loop, config, self, tls, inbox);
  }

  static Config config(Path folder, int portOfA, int portOfB) throws IOException {
    var text =
        """
        cluster: test
        auth: none
        client_tls: none
        peer_tls: none
        regions:
          east: [{id: a, client: "127.0.0.1:1", peer: "127.0.0.1:%d", admin: "127.0.0.1:2"}]
          west: [{id: b, client: "127.0.0.1:3", peer: "127.0.0.1:%d", admin: "127.0.0.1:4"}]
        """;
    return Config.load(
        Files.writeString(folder.resolve("lantern.yaml"), text.formatted(portOfA, portOfB)));
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
  }
}
