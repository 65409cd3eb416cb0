package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.DefaultEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import lantern.base.config.HeapPlan;
import lantern.edge.delivery.Uplink;
import lantern.edge.port.compression.RecentEvents;
import lantern.edge.port.limits.Counters;
import lantern.edge.port.limits.PortLimits;
import lantern.edge.port.wire.SpillFile;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;

class ShardTest {
  /** Each pass of its work reads the clock. Here that takes 20 ms, in which more news comes. */
  @Test
  void newsThatNeverStopsKeepsItFromNeitherItsSocketsNorItsTimers() throws Exception {
    try (var port =
        new Port(
            PortLimits.of(HeapPlan.ofGateway(256 << 20, 1), 20_000, false), Transport.best())) {
      var loop = port.gateway.shards.getFirst().loop;
      Caller viewer = port.viewer();
      var passes = new AtomicInteger();
      var passesAtTimer = new CompletableFuture<Integer>();
      port.beforeClockReading =
          () -> {
            if (!loop.inEventLoop()) return;
            if (passes.incrementAndGet() == 3)
              loop.schedule(() -> passesAtTimer.complete(passes.get()), 0, SECONDS);
            LockSupport.parkNanos(20_000_000);
            port.topics.publish(Port.BOARD, new byte[] {'1'});
          };

      int passesUntilTimer = passesAtTimer.get(60, SECONDS);
      port.beforeClockReading = () -> {};

      assertTrue(passesUntilTimer < 12, passesUntilTimer + " passes");
      viewer.expectFrame("'seq':1");
    }
  }

  /** A pass gives 128 turns, so the last viewer's comes in the third. */
  @Test
  void aLateThreadAsksThoseWhoWatchForSilenceToWait() throws Exception {
    try (var port =
        new Port(
            PortLimits.of(HeapPlan.ofGateway(256 << 20, 1), 20_000, false), Transport.best())) {
      var loop = port.gateway.shards.getFirst().loop;
      var crowd = new ArrayList<Caller>();
      while (crowd.size() < 300) crowd.add(port.viewer());
      Caller watchful = port.connect().upgradeAt("/v1/ws?heartbeat=25");
      watchful.say("{'type':'subscribe','topic':'lisbon/board'}");
      watchful.expectFrame("'type':'subscribed'").expectFrame("'state':'live'");
      port.beforeClockReading =
          () -> {
            if (!loop.inEventLoop()) return;
            long untilNanos = System.nanoTime() + 600_000_000;
            while (System.nanoTime() < untilNanos) LockSupport.parkNanos(10_000_000);
          };

      port.topics.publish(Port.BOARD, new byte[] {'1'});
      while (!new String(watchful.message().payload(), UTF_8).contains("\"next_bytes\":32000")) {}
      port.beforeClockReading = () -> {};
    }
  }

  @Test
  void aFaultInItsTickReachesTheHandlerThatEndsTheProcess() throws Exception {
    var fault = new CompletableFuture<Throwable>();
    var threads = Thread.ofPlatform().uncaughtExceptionHandler((_, e) -> fault.complete(e));
    var loop = new DefaultEventLoop(threads.factory());
    var onlyOneReading = List.of(0L).iterator();
    var pressure = new Pressure(1, onlyOneReading::next, System.nanoTime());
    try (var port = new Port();
        var spill =
            new SpillFile(port.folder.resolve("other"), 16 << 20, () -> true, System::nanoTime)) {
      var results = new Counters(Stream.of());
      var admission = port.gateway.admission;
      var _ =
          new Shard(
              loop,
              port.parts,
              false,
              Port.ROOMY,
              admission,
              results,
              spill,
              new RecentEvents(0),
              pressure,
              new Uplink(() -> Long.MAX_VALUE, System.nanoTime()));
      assertInstanceOf(NoSuchElementException.class, fault.get(20, SECONDS));
    } finally {
      loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    }
  }
}
