package lantern.node.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import lantern.base.access.Security;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.LiveConfig;
import lantern.base.config.Notation;
import lantern.base.meter.Meters;
import lantern.base.topic.Freshness;
import lantern.edge.port.PortReport;
import lantern.edge.port.records.SupportDesk;
import lantern.edge.port.wire.Transport;
import lantern.node.net.NetworkReport;
import lantern.node.replica.Controls;
import lantern.slices.consume.UpstreamReport;
import lantern.slices.serve.Departures;
import lantern.slices.serve.SliceService;
import lantern.storage.disk.DiskReport;
import lantern.storage.index.IndexReport;
import org.jspecify.annotations.Nullable;

/** An admin port. It shares no thread with clients, so it answers during a storm. */
public final class Admin implements AutoCloseable {
  /** The replica to report on. The suppliers are called on the admin port's threads. */
  public record Parts(
      LiveConfig config,
      ReplicaId self,
      Security security,
      Guard.Revoked revoked,
      Controls controls,
      Freshness freshness,
      Supplier<PortReport> gateway,
      Supplier<DiskReport> disk,
      Supplier<IndexReport> index,
      Supplier<NetworkReport> network,
      Supplier<List<SliceService.Attached>> gateways,
      Supplier<List<Departures.Departed>> departedGateways,
      Supplier<CompletableFuture<UpstreamReport>> otherColumns,
      SupportDesk desk,
      Meters meters) {}

  private final Transport transport = Transport.best();
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("admin"), transport.forPublishers());
  private final ServerSocketChannel listener = transport.newListener();
  private final Guard guard;
  private final AdminLimits limits = new AdminLimits();

  private int connections;

  private Admin(Guard guard) {
    this.guard = guard;
  }

  public static Admin start(InetSocketAddress bind, Parts parts) throws IOException {
    return start(bind, new Guard(parts.security.access(), parts.revoked, new Routes(parts)));
  }

  public static Admin start(InetSocketAddress bind, Guard guard) throws IOException {
    var admin = new Admin(guard);
    if (!(admin.listen(bind) instanceof Throwable failure)) return admin;
    admin.close();
    throw new BindException(
        "cannot listen on the admin address %s: %s"
            .formatted(Notation.hostAndPort(bind), failure.getMessage()));
  }

  public InetSocketAddress address() {
    return listener.localAddress();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    limits.stop();
    guard.router().close();
  }

  /** Returns why it cannot, or null. */
  private @Nullable Throwable listen(InetSocketAddress bind) {
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            admit(channel);
          }
        };
    return new ServerBootstrap()
        .group(loop)
        .channelFactory(() -> listener)
        .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
        .childHandler(initializer)
        .bind(bind)
        .awaitUninterruptibly()
        .cause();
  }

  private void admit(Channel channel) {
    channel.closeFuture().addListener(_ -> connections--);
    if (++connections > AdminLimits.CONNECTIONS) channel.close();
    else AdminConnection.install(channel, guard, limits);
  }
}
