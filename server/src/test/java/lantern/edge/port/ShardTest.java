package lantern.edge.port;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.netty.channel.DefaultEventLoop;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lantern.edge.port.limits.Counters;
import lantern.edge.port.wire.SpillFile;
import org.junit.jupiter.api.Test;

class ShardTest {
  @Test
  void aFaultInItsTickReachesTheHandlerThatEndsTheProcess() throws Exception {
    var fault = new CompletableFuture<Throwable>();
    var threads = Thread.ofPlatform().uncaughtExceptionHandler((_, e) -> fault.complete(e));
    var loop = new DefaultEventLoop(threads.factory());
    var onlyOneReading = List.of(0L).iterator();
    var pressure = new Pressure(1, onlyOneReading::next, System.nanoTime());
    try (var port = new Port();
        var spill = new SpillFile(port.folder.resolve("other"), 16 << 20, () -> true)) {
      var results = new Counters(Stream.of());
      var admission = port.gateway.admission;
      var _ = new Shard(loop, port.parts, false, Port.ROOMY, admission, results, spill, pressure);
      assertInstanceOf(NoSuchElementException.class, fault.get(20, SECONDS));
    } finally {
      loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    }
  }
}
