package lantern.lab.dev.wan;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntBiFunction;
import java.util.function.UnaryOperator;
import lantern.base.cluster.Region;
import lantern.node.net.Sockets;

/** The links between all regions. Safe on any thread. */
public final class DevWan implements AutoCloseable {
  /** Small, so that a full link soon blocks the sender's own socket. */
  private static final int SOCKET_BUFFER_BYTES = 128 << 10;

  private static final int BIND_TRIES = 20;

  private record Way(Region from, Region to) {}

  private record Route(Way way, InetSocketAddress target) {}

  private final EventLoopGroup thread = new MultiThreadIoEventLoopGroup(1, Sockets.ioHandler());
  private final EventLoop loop = thread.next();
  private final Map<Way, Direction> directions = new ConcurrentHashMap<>();
  private final Map<Route, InetSocketAddress> entrances = new ConcurrentHashMap<>();
  private final Map<Region, Bottleneck> egresses = new ConcurrentHashMap<>();
  private final Map<Way, Rival> rivals = new HashMap<>();
  private final ToIntBiFunction<Region, Region> usualDelayMs;

  public DevWan(ToIntBiFunction<Region, Region> usualDelayMs) {
    this.usualDelayMs = usualDelayMs;
  }

  /** The address that replicas of one region use for a loopback port of another, by TCP or UDP. */
  public InetSocketAddress entrance(Region from, Region to, InetSocketAddress target) {
    return entrances.computeIfAbsent(new Route(new Way(from, to), target), this::listen);
  }

  public Conditions conditions(Region a, Region b) {
    return onLoop(() -> direction(a, b).conditions());
  }

  /** Changes both directions, and returns once the change holds. */
  public void change(Region a, Region b, UnaryOperator<Conditions> change) {
    loop.submit(
            () -> {
              var changed = change.apply(direction(a, b).conditions());
              direction(a, b).set(changed);
              direction(b, a).set(changed);
            })
        .syncUninterruptibly();
  }

  public void cut(Region a, Region b) {
    change(a, b, Conditions::withCut);
  }

  /** Caps all that a region sends to the others; 0 for no cap. */
  public void capEgress(Region region, double capMbit) {
    Conditions.checkCap(capMbit);
    loop.submit(() -> egress(region).set(capMbit, Conditions.USUAL_QUEUE_MS)).syncUninterruptibly();
  }

  public double egressMbit(Region region) {
    return onLoop(() -> egress(region).capMbit());
  }

  /** Starts a flow that takes what it can of one direction, as TCP would. */
  public void addRival(Region from, Region to) {
    onLoop(
        () -> rivals.computeIfAbsent(new Way(from, to), _ -> new Rival(loop, direction(from, to))));
  }

  /** What the link's rivals have carried since they started; 0 if it has none. */
  public double rivalMbit(Region a, Region b) {
    return onLoop(
        () ->
            ways(a, b).stream()
                .map(rivals::get)
                .filter(Objects::nonNull)
                .mapToDouble(Rival::meanMbit)
                .sum());
  }

  /** Puts a link back as it was at the start. */
  public void heal(Region a, Region b) {
    change(a, b, _ -> usual(a, b));
    for (var way : ways(a, b)) {
      loop.submit(
              () -> {
                if (rivals.remove(way) instanceof Rival rival) rival.stop();
              })
          .syncUninterruptibly();
    }
  }

  public Conditions usual(Region a, Region b) {
    return Conditions.healthy(usualDelayMs.applyAsInt(a, b));
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  private Direction direction(Region from, Region to) {
    return directions.computeIfAbsent(
        new Way(from, to), _ -> new Direction(loop, usual(from, to), egress(from)));
  }

  private Bottleneck egress(Region region) {
    return egresses.computeIfAbsent(region, _ -> new Bottleneck(System.nanoTime()));
  }

  private static List<Way> ways(Region a, Region b) {
    return List.of(new Way(a, b), new Way(b, a));
  }

  private <T> T onLoop(Callable<T> task) {
    return loop.submit(task).syncUninterruptibly().getNow();
  }

  /** The kernel chooses a port that is free for TCP, and it may be taken for UDP. */
  private InetSocketAddress listen(Route route) {
    for (int tries = 1; ; tries++) {
      var server = listenForTcp(route);
      var entrance = (InetSocketAddress) server.localAddress();
      try {
        UdpProxy.start(loop, entrance, direction(route.way.from, route.way.to), route.target);
        return entrance;
      } catch (IOException e) {
        server.close();
        if (tries == BIND_TRIES) throw new UncheckedIOException(e);
      }
    }
  }

  private Channel listenForTcp(Route route) {
    var out = direction(route.way.from, route.way.to);
    var back = direction(route.way.to, route.way.from);
    var target =
        new Bootstrap()
            .group(loop)
            .channel(Sockets.channel())
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .remoteAddress(route.target);
    var server =
        new ServerBootstrap()
            .group(loop)
            .channel(Sockets.serverChannel())
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .childOption(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel caller) {
                    caller.pipeline().addLast(new ProxiedConnection(caller, target, out, back));
                  }
                })
            .bind(route.target.getAddress(), 0)
            .syncUninterruptibly();
    return server.channel();
  }
}
