package lantern.node.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import lantern.base.access.PeerTls;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;

/** What dialled and accepted connections share: their pipeline, certificates, and the flush. */
final class Channels {
  private static final System.Logger LOG = System.getLogger(Channels.class.getName());

  /** The cores give up far sooner. This only collects links that none of them looks after. */
  private static final int ABANDONED_SECONDS = 30;

  private static final long COMPLAIN_EVERY_NANOS = SECONDS.toNanos(10);

  final Optional<PeerTls> tls;
  final String cluster;
  final RecentRefusals<NetworkReport.Stranger> strangers =
      new RecentRefusals<>(NetworkReport.Stranger::advice);
  final Releases releases = new Releases();
  final Set<Channel> near = ConcurrentHashMap.newKeySet();
  volatile LifeCheck lives = LifeCheck.NONE;
  private final Topology topology;
  private final ReplicaId self;
  private final List<Connection> unflushed = new ArrayList<>();
  private long complainAtNanos = System.nanoTime();
  private volatile OptionalLong inForce = OptionalLong.empty();
  private volatile BiConsumer<ReplicaId, OptionalLong> greetings = (_, _) -> {};

  Channels(Optional<PeerTls> tls, String cluster, Topology topology, ReplicaId self) {
    this.self = self;
    this.topology = topology;
    this.cluster = cluster;
    this.tls = tls;
  }

  Connection newConnection(ReplicaId peer) {
    // A gateway is in no config file, and has links only to its own region.
    boolean crossesRegions =
        topology.has(self)
            && topology.has(peer)
            && !topology.regionOf(peer).equals(topology.regionOf(self));
    return new Connection(peer, crossesRegions, unflushed::add);
  }

  void flush() {
    for (int i = 0; i < unflushed.size(); i++) unflushed.get(i).flush();
    unflushed.clear();
  }

  boolean isCertified(Channel channel, ReplicaId id) {
    return tls.isEmpty() || tls.get().names(tlsSession(channel), id);
  }

  /**
   * Whether the greeting is from this cluster, and of a release that fits. If not, operators are
   * told.
   */
  boolean isOfCluster(Greeting greeting, String address) {
    // The oldest peer formats give no name.
    boolean isAncient = greeting.levels().equals(Greeting.Range.NONE);
    if (isAncient || greeting.cluster().equals(cluster)) {
      greetings.accept(greeting.from(), greeting.inForce());
      return releases.fits(greeting, address) && agreesOnLanes(greeting, address);
    }
    strangers.refused(
        new NetworkReport.Stranger(greeting.from() + " at " + address, greeting.cluster()));
    return false;
  }

  private boolean agreesOnLanes(Greeting greeting, String address) {
    if (greeting.needsNoListing()) return true;
    var conflict = greeting.homes().conflictWith(topology);
    conflict.ifPresent(why -> releases.refuse(greeting, address, why));
    return conflict.isEmpty();
  }

  /** Passes a peer's frames on for as long as its release and its home allow. */
  Consumer<ByteBuffer> guard(Greeting peer, Connection connection, Consumer<ByteBuffer> frames) {
    return releases.guard(peer, connection, lives.guard(peer, connection, frames));
  }

  void greetWith(long inForceDigest) {
    inForce = OptionalLong.of(inForceDigest);
  }

  OptionalLong inForce() {
    return inForce;
  }

  void reportGreetingsTo(BiConsumer<ReplicaId, OptionalLong> listener) {
    greetings = listener;
  }

  HomeSizes homes() {
    return HomeSizes.of(topology);
  }

  static SSLSession tlsSession(Channel channel) {
    return channel.pipeline().get(SslHandler.class).engine().getSession();
  }

  void attach(Channel channel, Connection connection, Consumer<ByteBuffer> frames) {
    Sockets.tune(channel);
    connection.attach(channel);
    if (isNear(connection.peer()) && near.add(channel))
      channel.closeFuture().addListener(_ -> near.remove(channel));
    channel
        .pipeline()
        .addFirst(
            new ReadTimeoutHandler(ABANDONED_SECONDS),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object bytes) {
                connection.heard();
                context.fireChannelRead(bytes);
              }
            })
        .get(Receiver.class)
        .redirect(
            Link.MAX_FRAME_BYTES,
            frame -> {
              if (!connection.isClosed()) frames.accept(frame);
            });
  }

  /** A gateway is in no config file, and has links only to its own region. */
  private boolean isNear(ReplicaId peer) {
    return !topology.has(self) || (topology.has(peer) && topology.neighbours(self).contains(peer));
  }

  Receiver receiver(Channel channel, Consumer<ByteBuffer> firstFrame) {
    return new Receiver(
        Greeting.MAX_BYTES,
        firstFrame,
        failure -> {
          var cause = failure.getCause() == null ? failure : failure.getCause();
          boolean misconfigured =
              cause instanceof WireReader.Malformed || cause instanceof SSLException;
          if (misconfigured) complain(channel, String.valueOf(cause.getMessage()));
        });
  }

  void complain(Channel channel, String why) {
    if (System.nanoTime() - complainAtNanos < 0) return;
    complainAtNanos = System.nanoTime() + COMPLAIN_EVERY_NANOS;
    LOG.log(
        System.Logger.Level.WARNING, "dropped the peer at {0}: {1}", channel.remoteAddress(), why);
  }

  static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }
}
