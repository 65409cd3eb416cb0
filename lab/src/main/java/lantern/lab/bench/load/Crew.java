package lantern.lab.bench.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.IntSupplier;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lantern.lab.bench.load.RunPlan.Address;
import lantern.lab.bench.load.RunPlan.Share;
import lantern.lab.bench.report.Audit.Marks;
import lantern.lab.bench.report.Measurements;
import lantern.lab.bench.workload.Catalog;
import lantern.lab.bench.workload.Workload;
import lantern.lab.bench.workload.Workload.Phase;
import lantern.node.net.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * Some clients and the thread that runs them. A process has several crews, so that a storm of
 * handshakes delays neither the schedule of publishes nor the readers whose latency is measured.
 */
public abstract sealed class Crew implements AutoCloseable permits PublisherCrew, Audience {
  static final long MICROS_A_SECOND = 1_000_000;
  private static final long POLL_NANOS = 200_000;
  private static final int CONNECT_TIMEOUT_MS = 5000;

  /**
   * What a process's crews have in common.
   *
   * @param clock microseconds since 1970 by the leader's clock
   * @param tallies takes each second's number and tally
   * @param failures takes what stopped a crew, which spoils the run
   */
  public record Setting(
      RunPlan plan,
      List<Share> shares,
      ClientCredentials credentials,
      LongSupplier clock,
      BiConsumer<Long, Measurements> tallies,
      Consumer<Throwable> failures) {}

  final Setting setting;
  final Workload workload;
  final Catalog catalog;
  final SplittableRandom random;
  final CompletableFuture<Boolean> ready = new CompletableFuture<>();
  Measurements tally = new Measurements();

  private final EventLoopGroup thread;
  private final List<Phase> phases;
  private final long tickMicros;
  private volatile long startMicros = Long.MAX_VALUE;
  private volatile long stopMicros = Long.MAX_VALUE;
  private long lastTickMicros;
  private long cpuNanos;

  Crew(Setting setting, long tickMicros, boolean polls, SplittableRandom random) {
    var handlers =
        polls && Epoll.isAvailable()
            ? EpollIoHandler.newFactory(0, () -> Crew::poll)
            : Sockets.ioHandler();
    this.thread = new MultiThreadIoEventLoopGroup(1, handlers);
    this.setting = setting;
    this.workload = setting.plan().workload();
    this.catalog = setting.plan().catalog();
    this.phases = workload.schedule();
    this.tickMicros = tickMicros;
    this.random = random;
  }

  /** The publishers come first. */
  public static List<Crew> hire(Setting setting) {
    var random =
        new SplittableRandom(setting.plan().workload().seed() + setting.shares().hashCode());
    return List.of(
        new PublisherCrew(setting, random.split()),
        new Audience(setting, false, random.split()),
        new Audience(setting, true, random.split()));
  }

  /** Completes once all the crew's clients are connected and subscribed. */
  public CompletableFuture<Boolean> connect() {
    lastTickMicros = now();
    thread
        .scheduleWithFixedDelay(this::turn, 0, tickMicros, TimeUnit.MICROSECONDS)
        .addListener(
            timer -> {
              if (!timer.isCancelled()) setting.failures().accept(timer.cause());
            });
    return ready;
  }

  public void startAt(long micros) {
    startMicros = micros;
  }

  /** Ends the phases early. Viewers go on reading, and publishers on retrying. */
  public void stop() {
    stopMicros = now();
  }

  /** How far the crew's topics have got. Publishers answer once they have nothing left to try. */
  public Marks marks() {
    var answer = new CompletableFuture<Marks>();
    thread.execute(() -> report(answer));
    return answer.join();
  }

  /** Hands in the last tally. */
  @Override
  public void close() {
    thread.submit(() -> handIn(now() / MICROS_A_SECOND)).syncUninterruptibly();
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** The phase is null before the first and after the last. */
  abstract void tick(long fromMicros, long nowMicros, @Nullable Phase phase);

  abstract void report(CompletableFuture<Marks> answer);

  long now() {
    return setting.clock().getAsLong();
  }

  void after(long millis, Runnable task) {
    if (!thread.isShuttingDown()) thread.schedule(task, millis, TimeUnit.MILLISECONDS);
  }

  /** The channel closes if it cannot connect. */
  Channel dial(Address address, List<ChannelHandler> handlers) {
    var tls = setting.credentials().tls();
    ChannelFuture connecting =
        spreadOverLoopback(new Bootstrap(), address)
            .group(thread)
            .channel(Sockets.channel())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel
                          .pipeline()
                          .addLast(tls.newHandler(channel.alloc(), address.host(), address.port()));
                    }
                    handlers.forEach(channel.pipeline()::addLast);
                  }
                })
            .connect(address.host(), address.port());
    return connecting.addListener(ChannelFutureListener.CLOSE_ON_FAILURE).channel();
  }

  /**
   * Linux searches ever longer for a free port once a pair of addresses has 14,000 connections,
   * open or just closed. On loopback, any address will do as the source.
   */
  private Bootstrap spreadOverLoopback(Bootstrap bootstrap, Address to) {
    if (!Epoll.isAvailable() || !to.host().startsWith("127.")) return bootstrap;
    return bootstrap
        .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
        .localAddress("127.0.0." + random.nextInt(1, 255), 0);
  }

  HttpHeaders headers(Address address) {
    var headers = new DefaultHttpHeaders().set(HttpHeaderNames.HOST, address.toString());
    var tokens = setting.credentials().tokens();
    if (tokens != null) headers.set(HttpHeaderNames.AUTHORIZATION, "Bearer " + tokens.get());
    return headers;
  }

  private static int poll(IntSupplier readySockets, boolean hasTasks) throws Exception {
    int ready = readySockets.get();
    if (ready > 0 || hasTasks) return ready;
    LockSupport.parkNanos(POLL_NANOS);
    return readySockets.get();
  }

  private void turn() {
    long nowMicros = Math.max(lastTickMicros, now());
    if (nowMicros / MICROS_A_SECOND > lastTickMicros / MICROS_A_SECOND) {
      handIn(lastTickMicros / MICROS_A_SECOND);
    }
    tally.record(Measurements.Time.LATE, nowMicros - lastTickMicros - tickMicros);
    tick(lastTickMicros, nowMicros, phaseAt(nowMicros));
    lastTickMicros = nowMicros;
  }

  private void handIn(long second) {
    long usedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    tally.busy((usedNanos - cpuNanos) / 1e9);
    cpuNanos = usedNanos;
    setting.tallies().accept(second, tally);
    tally = new Measurements();
  }

  private @Nullable Phase phaseAt(long micros) {
    if (micros < startMicros || micros >= stopMicros) return null;
    long endMicros = startMicros;
    for (Phase phase : phases) {
      endMicros += phase.seconds() * MICROS_A_SECOND;
      if (micros < endMicros) return phase;
    }
    return null;
  }
}
