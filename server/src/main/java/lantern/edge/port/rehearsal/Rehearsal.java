package lantern.edge.port.rehearsal;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import lantern.base.access.Origins;
import lantern.base.access.ThrowawayKeys;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.config.HeapPlan;
import lantern.base.meter.Meters;
import lantern.base.seal.SealDesk;
import lantern.base.serve.ServedTopics;
import lantern.base.topic.Freshness.Standing;
import lantern.edge.port.ClientPort;
import lantern.edge.port.wire.Transport;

/** A small storm of viewers and publishers, which a new process plays to itself. */
public final class Rehearsal {
  private static final System.Logger LOG = System.getLogger(Rehearsal.class.getName());

  /** Enough for what runs once for each viewer to be called over 1,000 times. */
  private static final int WAVES = 32;

  private static final int VIEWERS_A_WAVE = 48;
  private static final int PUBLISHERS_A_WAVE = 3;

  /** The most by which it can lengthen a restart. */
  private static final Duration READY_AFTER = Duration.ofSeconds(5);

  private static final Duration LONGEST = Duration.ofSeconds(30);

  /** Sizes the limits of its port, which holds a few megabytes at a time. */
  private static final HeapPlan PLAN = HeapPlan.ofGateway(256 << 20, 1);

  private final StagedTopics topics = new StagedTopics();
  private final ThrowawayKeys keys = ThrowawayKeys.create();
  private final boolean hasTls;

  Rehearsal(boolean hasTls) throws GeneralSecurityException, IOException {
    this.hasTls = hasTls;
  }

  /** Returns whether to wait for it no longer. If it fails, the process only starts cold. */
  public static BooleanSupplier start(boolean hasTls) {
    long startNanos = System.nanoTime();
    Runnable task =
        () -> {
          try {
            int waves = new Rehearsal(hasTls).play(WAVES, startNanos + LONGEST.toNanos());
            long millis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            LOG.log(Level.INFO, "warmed up in {0} ms, with {1} of {2} waves", millis, waves, WAVES);
          } catch (GeneralSecurityException | IOException e) {
            LOG.log(Level.WARNING, "cannot warm up, so the first clients are served slowly: " + e);
          }
        };
    Thread thread = Thread.ofPlatform().name("rehearsal").daemon().start(task);
    return () -> System.nanoTime() - startNanos > READY_AFTER.toNanos() || !thread.isAlive();
  }

  /** Returns in how many waves every client was served. */
  int play(int waves, long deadlineNanos) throws IOException {
    var scripts = new Scripts(topics, keys::token);
    var transport = Transport.best();
    var threads = new DefaultThreadFactory("rehearsal");
    var loop = new MultiThreadIoEventLoopGroup(1, threads, transport.forPublishers());
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var port = ClientPort.start(anyPort, parts(), PLAN)) {
      var dialler =
          new Bootstrap().group(loop).channel(transport.socketType()).remoteAddress(port.address());
      int served = 0;
      for (int wave = 0; wave < waves && System.nanoTime() - deadlineNanos < 0; wave++) {
        var clients = new ArrayList<CompletableFuture<Boolean>>();
        for (int i = 0; i < PUBLISHERS_A_WAVE; i++)
          clients.add(dial(dialler, scripts.publisher(wave * PUBLISHERS_A_WAVE + i)));
        for (int i = 0; i < VIEWERS_A_WAVE; i++)
          clients.add(dial(dialler, scripts.viewer(wave * VIEWERS_A_WAVE + i)));
        long leftNanos = deadlineNanos - System.nanoTime();
        clients.forEach(it -> it.completeOnTimeout(false, leftNanos, NANOSECONDS));
        if (clients.stream().allMatch(CompletableFuture::join)) served++;
      }
      return served;
    } finally {
      loop.shutdownGracefully(0, 1, SECONDS);
    }
  }

  private CompletableFuture<Boolean> dial(Bootstrap dialler, List<StagedClient.Step> script) {
    var client = new StagedClient(script);
    var handlers =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (hasTls) channel.pipeline().addLast(keys.dialling().newHandler(channel.alloc()));
            channel.pipeline().addLast(new WebSocket13FrameEncoder(true), client);
          }
        };
    dialler.clone().handler(handlers).connect();
    return client.finished;
  }

  private ClientPort.Parts parts() {
    var replicas = Map.of(Scripts.HOME, List.of(new ReplicaId("rehearsal-1")));
    var topology = new Topology(new LinkedHashMap<>(replicas), 1);
    return new ClientPort.Parts(
        topology,
        Scripts.HOME,
        new ServedTopics(System::nanoTime, topics),
        _ -> new Standing(OptionalLong.of(System.nanoTime()), false),
        topics,
        new SealDesk(topology.regions()),
        () -> true,
        keys.access(),
        hasTls ? Optional.of(keys::accepting) : Optional.empty(),
        new Origins(List.of(), List.of()),
        InstantSource.system(),
        Path.of(System.getProperty("java.io.tmpdir"), "lantern-" + UUID.randomUUID()),
        () -> false,
        new Meters());
  }
}
