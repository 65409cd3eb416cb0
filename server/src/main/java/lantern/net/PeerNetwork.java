package lantern.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import lantern.access.PeerTls;
import lantern.cluster.ReplicaId;
import lantern.cluster.Topology;
import lantern.config.Config;
import lantern.peer.Datagrams;
import lantern.peer.Link;
import lantern.peer.Network;
import lantern.peer.Service;
import lantern.peer.WireReader;

/** Dials and accepts the links between replicas, and checks who is at the other end. */
public final class PeerNetwork implements Network, Datagrams {
  /** Takes each frame that arrives. */
  public interface Inbox {
    void receive(Service service, Link link, byte[] frame);

    void receive(ReplicaId from, byte[] datagram);
  }

  private static final System.Logger LOG = System.getLogger(PeerNetwork.class.getName());
  private static final byte[] NOTHING = {};

  /** The cores give up far sooner. This only collects links that none of them looks after. */
  private static final int ABANDONED_SECONDS = 30;

  private static final int UNGREETED_MAX = 256;
  private static final int GREET_WITHIN_SECONDS = 5;
  private static final long COMPLAIN_EVERY_NANOS = SECONDS.toNanos(10);

  private final EventLoop loop;
  private final Config config;
  private final Topology topology;
  private final ReplicaId self;
  private final Optional<PeerTls> tls;
  private final Inbox inbox;
  private final List<Connection> unflushed = new ArrayList<>();
  private final Map<ReplicaId, Session> sessions = new HashMap<>();
  private final Queue<PeerNetwork> forGateways = new ArrayDeque<>();
  private int ungreeted;
  private long complainAtNanos = System.nanoTime();

  public PeerNetwork(
      EventLoop loop, Config config, ReplicaId self, Optional<PeerTls> tls, Inbox inbox) {
    this.loop = loop;
    this.config = config;
    this.topology = config.topology();
    this.self = self;
    this.tls = tls;
    this.inbox = inbox;
  }

  /** Has each gateway served by the next of these, which run on other threads. Call it first. */
  public void passGatewaysTo(List<PeerNetwork> networks) {
    forGateways.addAll(networks);
  }

  /** Call it off the core thread. */
  public void listen(InetSocketAddress address) throws IOException {
    var server = new ServerBootstrap().group(loop).channel(Sockets.serverChannel());
    server.option(ChannelOption.SO_REUSEADDR, true).childHandler(initializer(this::accept));
    Sockets.longLinkBufferBytes().ifPresent(bytes -> server.option(ChannelOption.SO_RCVBUF, bytes));
    var bound = server.bind(address).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on " + address + ": " + bound.cause().getMessage());
    }
    loop.scheduleWithFixedDelay(this::tick, 0, 250, MILLISECONDS);
  }

  private void tick() {
    sessions.values().forEach(session -> session.tick(System.nanoTime()));
    flush();
  }

  @Override
  public void send(ReplicaId to, byte[] datagram) {
    session(to).send(datagram, System.nanoTime());
  }

  @Override
  public int maxBytes(ReplicaId to) {
    return MIN_BYTES;
  }

  private Session session(ReplicaId peer) {
    return sessions.computeIfAbsent(peer, _ -> new Session(() -> dialSession(peer)));
  }

  private Connection dialSession(ReplicaId peer) {
    var connection = new Connection(peer, unflushed::add);
    dial(
        connection,
        Optional.empty(),
        datagrams(peer),
        () -> session(peer).opened(connection, System.nanoTime()));
    return connection;
  }

  private Consumer<byte[]> datagrams(ReplicaId peer) {
    return frame -> {
      if (frame.length > 0) inbox.receive(peer, frame);
    };
  }

  @Override
  public Link dial(ReplicaId peer, Service service) {
    var connection = new Connection(peer, unflushed::add);
    var link = new Link(connection);
    dial(
        connection,
        Optional.of(service),
        frame -> inbox.receive(service, link, frame),
        () -> link.ping(System.nanoTime()));
    return link;
  }

  private void dial(
      Connection connection, Optional<Service> service, Consumer<byte[]> frames, Runnable greeted) {
    var greeting = new Greeting(self, connection.peer(), service);
    var named = config.replica(connection.peer()).peer();
    // Looking up a name blocks, and is done anew each time so that a machine can be replaced.
    Thread.startVirtualThread(
        () -> {
          var address = new InetSocketAddress(named.getHostString(), named.getPort());
          if (!loop.isShuttingDown())
            loop.execute(() -> connect(address, connection, greeting, frames, greeted));
        });
  }

  /** Ends a turn. */
  public void flush() {
    for (int i = 0; i < unflushed.size(); i++) unflushed.get(i).flush();
    unflushed.clear();
  }

  private void connect(
      InetSocketAddress address,
      Connection connection,
      Greeting greeting,
      Consumer<byte[]> frames,
      Runnable greeted) {
    if (address.isUnresolved()) connection.close();
    if (connection.isClosed()) return;
    var client = new Bootstrap().group(loop).channel(Sockets.channel());
    Sockets.longLinkBufferBytes().ifPresent(bytes -> client.option(ChannelOption.SO_RCVBUF, bytes));
    client.handler(
        initializer(
            channel -> {
              if (greeting.isFromGateway()) channel.pipeline().addLast(Preface.writer());
              tls.ifPresent(
                  peerTls -> channel.pipeline().addLast(peerTls.dialling(channel.alloc())));
              channel.pipeline().addLast(receiver(channel, _ -> {}));
              attach(channel, connection, frames);
            }));
    var connecting = client.connect(address);
    var channel = connecting.channel();
    connecting.addListener(
        connected -> {
          if (!connected.isSuccess()) {
            connection.close();
            return;
          }
          connection.connected(channel);
          var secure = channel.pipeline().get(SslHandler.class);
          (secure == null ? connected : secure.handshakeFuture())
              .addListener(done -> greet(done.isSuccess(), channel, connection, greeting, greeted));
        });
  }

  private void greet(
      boolean secured,
      Channel channel,
      Connection connection,
      Greeting greeting,
      Runnable greeted) {
    if (secured && isCertified(channel, greeting.to())) {
      connection.send(greeting.encode(), NOTHING);
      greeted.run();
      flush();
    } else {
      if (secured) complain(channel, "its certificate does not name " + greeting.to());
      connection.close();
    }
  }

  private void accept(Channel channel) {
    var deadline = limitGreeting(channel);
    Consumer<ByteBuf> fromGateway =
        firstBytes -> {
          var next = forGateways.poll();
          if (next == null) {
            firstBytes.release();
            channel.close();
            return;
          }
          forGateways.add(next);
          deadline.cancel(false);
          channel.config().setAutoRead(false);
          channel.deregister().addListener(_ -> next.adopt(channel, firstBytes));
        };
    channel
        .pipeline()
        .addLast(
            Preface.reader(bytes -> awaitGreeting(channel, bytes, false, deadline), fromGateway));
  }

  private void adopt(Channel channel, ByteBuf firstBytes) {
    loop.register(channel)
        .addListener(
            registered -> {
              if (!registered.isSuccess()) {
                firstBytes.release();
                return;
              }
              awaitGreeting(channel, firstBytes, true, limitGreeting(channel));
              channel.config().setAutoRead(true);
            });
  }

  /** Closes the channel unless what this returns is cancelled in time. */
  private Future<?> limitGreeting(Channel channel) {
    var deadline = loop.schedule(() -> channel.close(), GREET_WITHIN_SECONDS, SECONDS);
    deadline.addListener(_ -> ungreeted--);
    channel.closeFuture().addListener(_ -> deadline.cancel(false));
    if (++ungreeted > UNGREETED_MAX) channel.close();
    return deadline;
  }

  private void awaitGreeting(
      Channel channel, ByteBuf firstBytes, boolean isGateway, Future<?> deadline) {
    tls.ifPresent(peerTls -> channel.pipeline().addLast(peerTls.accepting(channel.alloc())));
    Consumer<byte[]> firstFrame =
        frame -> {
          var greeting = Greeting.decode(frame);
          admit(channel, greeting, isGateway);
          deadline.cancel(false);
          var connection = new Connection(greeting.from(), unflushed::add);
          var link = new Link(connection);
          attach(
              channel,
              connection,
              greeting
                  .service()
                  .<Consumer<byte[]>>map(service -> next -> inbox.receive(service, link, next))
                  .orElse(datagrams(greeting.from())));
          if (greeting.service().isEmpty())
            session(greeting.from()).opened(connection, System.nanoTime());
          connection.connected(channel);
        };
    channel.pipeline().addLast(receiver(channel, firstFrame)).fireChannelRead(firstBytes);
  }

  private void admit(Channel channel, Greeting greeting, boolean isGateway) {
    if (isGateway != greeting.isFromGateway()) {
      throw new WireReader.Malformed("it asks for a service that is not for its kind");
    }
    if (!isGateway && (!topology.has(greeting.from()) || greeting.from().equals(self))) {
      throw new WireReader.Malformed("it is not in this replica's config file");
    }
    if (!greeting.to().equals(self)) {
      throw new WireReader.Malformed(greeting.from() + " has this address for another replica");
    }
    if (isGateway && !tls.map(peers -> peers.allowsGateway(tlsSession(channel))).orElse(true)) {
      throw new WireReader.Malformed("its certificate does not name " + PeerTls.GATEWAY_NAME);
    }
    if (!isGateway && !isCertified(channel, greeting.from())) {
      throw new WireReader.Malformed("its certificate does not name " + greeting.from());
    }
  }

  private boolean isCertified(Channel channel, ReplicaId id) {
    return tls.isEmpty() || tls.get().names(tlsSession(channel), id);
  }

  private static SSLSession tlsSession(Channel channel) {
    return channel.pipeline().get(SslHandler.class).engine().getSession();
  }

  private void attach(Channel channel, Connection connection, Consumer<byte[]> frames) {
    Sockets.tune(channel);
    connection.attach(channel);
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

  private Receiver receiver(Channel channel, Consumer<byte[]> firstFrame) {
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

  private void complain(Channel channel, String why) {
    if (System.nanoTime() - complainAtNanos < 0) return;
    complainAtNanos = System.nanoTime() + COMPLAIN_EVERY_NANOS;
    LOG.log(
        System.Logger.Level.WARNING, "dropped the peer at {0}: {1}", channel.remoteAddress(), why);
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }
}
