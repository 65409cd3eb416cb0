package lantern.node.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import lantern.base.access.PeerTls;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.WireReader;

/** Accepts connections on the peer port, and checks who has called. */
final class Acceptor {
  /** Takes each connection that has been admitted. */
  interface Sink {
    Consumer<ByteBuffer> framesOf(Connection connection, Greeting greeting);

    void opened(Connection connection, Greeting greeting);
  }

  private static final int UNGREETED_MAX = 256;

  private final EventLoop loop;
  private final Topology topology;
  private final ReplicaId self;
  private final Channels channels;
  private final Sink sink;
  private final Queue<Acceptor> forGateways = new ArrayDeque<>();

  private int ungreeted;

  Acceptor(EventLoop loop, Topology topology, ReplicaId self, Channels channels, Sink sink) {
    this.loop = loop;
    this.topology = topology;
    this.self = self;
    this.channels = channels;
    this.sink = sink;
  }

  void passGatewaysTo(Acceptor other) {
    forGateways.add(other);
  }

  void listen(InetSocketAddress address) throws IOException {
    var server = new ServerBootstrap().group(loop).channel(Sockets.serverChannel());
    server
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(Channels.initializer(this::accept));
    Sockets.longLinkReceiveBytes()
        .ifPresent(bytes -> server.option(ChannelOption.SO_RCVBUF, bytes));
    var bound = server.bind(address).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on " + address + ": " + bound.cause().getMessage());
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
              // TLS sends its answer only when a read ends.
              channel.pipeline().fireChannelReadComplete();
              channel.config().setAutoRead(true);
            });
  }

  /** Closes the channel unless what this returns is cancelled in time. */
  private Future<?> limitGreeting(Channel channel) {
    var deadline = loop.schedule(() -> channel.close(), Pipes.ANSWER_NANOS, NANOSECONDS);
    deadline.addListener(_ -> ungreeted--);
    channel.closeFuture().addListener(_ -> deadline.cancel(false));
    if (++ungreeted > UNGREETED_MAX) channel.close();
    return deadline;
  }

  private void awaitGreeting(
      Channel channel, ByteBuf firstBytes, boolean isGateway, Future<?> deadline) {
    channels.tls.ifPresent(
        peerTls -> channel.pipeline().addLast(peerTls.accepting(channel.alloc())));
    Consumer<ByteBuffer> firstFrame =
        frame -> {
          var greeting = Greeting.decode(Receiver.copyOf(frame));

          String host = ((InetSocketAddress) channel.remoteAddress()).getHostString();
          if (!channels.isOfCluster(greeting, host)) {
            // It hangs up once it has read this. A close from here could overtake the answer.
            answer(channel, greeting, _ -> _ -> {});
          } else if (!greeting.isForKnownPurpose() || channels.tenures.refuses(greeting)) {
            channel.close();
          } else {
            admit(channel, greeting, isGateway);
            deadline.cancel(false);
            var connection = answer(channel, greeting, opened -> sink.framesOf(opened, greeting));
            if (greeting.isForFence() && !isCertified(channel, greeting)) connection.doubt();
            sink.opened(connection, greeting);
          }
        };
    channel.pipeline().addLast(channels.receiver(channel, firstFrame)).fireChannelRead(firstBytes);
  }

  private Connection answer(
      Channel channel, Greeting greeting, Function<Connection, Consumer<ByteBuffer>> framesOf) {
    var connection = channels.newConnection(greeting.from());
    var releases = channels.releases;
    channels.attach(channel, connection, framesOf.apply(connection));
    connection.connected(channel);
    var answer =
        greeting.answer(
            releases.own(greeting.purpose()),
            self,
            channels.cluster,
            channels.homes(),
            channels.inForce(),
            channels.tenures.own().getAsLong());
    connection.send(answer.encode(), new byte[0]);
    connection.flush();
    return connection;
  }

  private void admit(Channel channel, Greeting greeting, boolean isGateway) {
    if (isGateway != greeting.isFromGateway()) {
      throw new WireReader.Malformed("it asks for a service that is not for its kind");
    }
    boolean mayCall = topology.has(greeting.from()) || greeting.needsNoListing();
    if (!isGateway && (!mayCall || greeting.from().equals(self))) {
      throw new WireReader.Malformed("it is not in this replica's config file");
    }
    if (!greeting.to().equals(self)) {
      throw new WireReader.Malformed(greeting.from() + " has this address for another replica");
    }
    if (isGateway && !mayBeGateway(channel)) {
      throw new WireReader.Malformed("its certificate does not name " + PeerTls.GATEWAY_NAME);
    }
    if (!isGateway && !isCertified(channel, greeting) && !mayBeOldMachine(channel, greeting)) {
      throw new WireReader.Malformed("its certificate does not name " + greeting.from());
    }
  }

  /** Its certificate may name only a host that the config file has dropped. */
  private boolean mayBeOldMachine(Channel channel, Greeting greeting) {
    return greeting.isForFence()
        && channels.tls.orElseThrow().isOfAnyReplica(Channels.tlsSession(channel));
  }

  private boolean mayBeGateway(Channel channel) {
    return channels
        .tls
        .map(peers -> peers.allowsGateway(Channels.tlsSession(channel)))
        .orElse(true);
  }

  private boolean isCertified(Channel channel, Greeting greeting) {
    if (greeting.purpose() == Greeting.IN_FORCE && mayBeGateway(channel)) return true;
    if (topology.has(greeting.from())) return channels.isCertified(channel, greeting.from());
    return channels
        .tls
        .map(peers -> peers.allowsRollCall(Channels.tlsSession(channel), greeting.from()))
        .orElse(true);
  }
}
