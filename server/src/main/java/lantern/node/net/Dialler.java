package lantern.node.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Service;
import org.jspecify.annotations.Nullable;

/** Opens connections to other replicas, and checks who has answered. */
final class Dialler {
  private static final byte[] NOTHING = {};
  private static final long LOOK_UP_AGAIN_SECONDS = 10;

  private final EventLoop loop;
  private final Addresses addresses;
  private final ReplicaId self;
  private final Channels channels;

  private boolean hasDialled;

  Dialler(EventLoop loop, Addresses addresses, ReplicaId self, Channels channels) {
    this.loop = loop;
    this.addresses = addresses;
    this.self = self;
    this.channels = channels;
  }

  /**
   * @param service null for a session of datagrams
   * @param greeted runs once frames may be sent; if they never may, the connection closes
   */
  void dial(
      Connection connection,
      @Nullable Service service,
      Consumer<ByteBuffer> frames,
      Runnable greeted) {
    dialFor(Greeting.purposeOf(Optional.ofNullable(service)), connection, frames, greeted);
  }

  void dialFor(long purpose, Connection connection, Consumer<ByteBuffer> frames, Runnable greeted) {
    if (!hasDialled) {
      hasDialled = true;
      loop.scheduleWithFixedDelay(addresses::lookUpMissing, 0, LOOK_UP_AGAIN_SECONDS, SECONDS);
    }
    addresses
        .find(connection.peer())
        .thenAccept(
            found -> {
              if (loop.isShuttingDown()) return;
              loop.execute(
                  () ->
                      found.ifPresentOrElse(
                          address -> connect(address, connection, purpose, frames, greeted),
                          connection::close));
            });
  }

  private void connect(
      InetSocketAddress address,
      Connection connection,
      long purpose,
      Consumer<ByteBuffer> frames,
      Runnable greeted) {
    if (connection.isClosed()) return;
    var greeting =
        new Greeting(
            channels.releases.own(purpose),
            self,
            connection.peer(),
            channels.cluster,
            purpose,
            channels.homes(),
            channels.inForce(),
            channels.lives.own().get());
    var client = new Bootstrap().group(loop).channel(Sockets.channel());
    client.option(
        ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) NANOSECONDS.toMillis(Pipes.ANSWER_NANOS));
    Sockets.longLinkReceiveBytes()
        .ifPresent(bytes -> client.option(ChannelOption.SO_RCVBUF, bytes));
    client.handler(
        Channels.initializer(
            channel -> {
              if (greeting.isFromGateway()) Preface.queue(channel);
              channels.tls.ifPresent(
                  peerTls -> channel.pipeline().addLast(peerTls.dialling(channel.alloc())));
              channel.pipeline().addLast(channels.receiver(channel, _ -> {}));
              channels.attach(channel, connection, afterAnswer(address, connection, frames));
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

  /** Passes frames on once the first has shown that the peer is of this cluster. */
  private Consumer<ByteBuffer> afterAnswer(
      InetSocketAddress address, Connection connection, Consumer<ByteBuffer> frames) {
    return new Consumer<>() {
      private @Nullable Consumer<ByteBuffer> answered;

      @Override
      public void accept(ByteBuffer frame) {
        if (answered != null) {
          answered.accept(frame);
          return;
        }
        String where = address.getHostString() + ":" + address.getPort();
        var answer = Greeting.decode(Receiver.copyOf(frame));
        answered = channels.guard(answer, connection, frames);
        if (!channels.isOfCluster(answer, where)) connection.close();
      }
    };
  }

  private void greet(
      boolean secured,
      Channel channel,
      Connection connection,
      Greeting greeting,
      Runnable greeted) {
    if (secured && channels.isCertified(channel, greeting.to())) {
      connection.send(greeting.encode(), NOTHING);
      greeted.run();
      channels.flush();
    } else {
      if (secured) channels.complain(channel, "its certificate does not name " + greeting.to());
      connection.close();
    }
  }
}
