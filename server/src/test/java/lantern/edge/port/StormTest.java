package lantern.edge.port;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import lantern.KnownBug;
import lantern.base.access.Grant;
import lantern.base.config.HeapPlan;
import lantern.edge.port.limits.PortLimits;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** More new connections than one of the port's threads can take up. */
@Timeout(120)
class StormTest {
  private static final PortLimits ONE_CORE =
      PortLimits.of(HeapPlan.ofGateway(1L << 30, 1), 20_000, true);

  @Test
  @KnownBug("flood-delays-viewers")
  @EnabledIfSystemProperty(
      named = "knownBugs",
      matches = "fail",
      disabledReason = "it shows a known bug, and takes all of a machine's time or ports")
  void aViewerDoesNotWaitBehindAFloodOfPublishersSockets() throws Exception {
    try (var port = new Port(ONE_CORE, Transport.best())) {
      port.publisher = (_, _, _) -> {};
      var floods = new ArrayList<Thread>();
      for (int i = 0; i < 8; i++) floods.add(Thread.ofPlatform().start(() -> flood(port)));
      long worstMillis = 0;
      try {
        for (int viewer = 0; viewer < 40 && worstMillis < 1000; viewer++) {
          Thread.sleep(200);
          long beganNanos = System.nanoTime();
          port.viewer();
          worstMillis = Math.max(worstMillis, NANOSECONDS.toMillis(System.nanoTime() - beganNanos));
        }
      } finally {
        floods.forEach(Thread::interrupt);
        for (var flood : floods) flood.join();
      }
      assertTrue(worstMillis < 1000, "a viewer waited " + worstMillis + " ms");
    }
  }

  /** Each publish has a socket of its own, which is dropped some time later. */
  private static void flood(Port port) {
    String body = "{\"topic\":\"lisbon/flood/a\",\"data\":\"" + "x".repeat(2000) + "\"}";
    byte[] request =
        "POST /v1/publish HTTP/1.1\r\nHost: lantern\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(body.length(), body)
            .getBytes(StandardCharsets.UTF_8);
    var open = new ArrayDeque<SocketChannel>();
    try {
      while (true) {
        var socket = SocketChannel.open();
        open.add(socket);
        socket.setOption(StandardSocketOptions.SO_LINGER, 0).connect(port.gateway.address());
        socket.write(ByteBuffer.wrap(request));
        if (open.size() > 1000) open.remove().close();
      }
    } catch (IOException _) {
      // It was interrupted.
    } finally {
      for (var socket : open) close(socket);
    }
  }

  /** Keeps to a timetable, so that a busy machine's own delays do not add up on top of it. */
  private static Runnable oneEvery(long millis) {
    var dueMillis = new AtomicReference<Long>();
    return () -> {
      long nowMillis = NANOSECONDS.toMillis(System.nanoTime());
      long next = dueMillis.updateAndGet(last -> (last == null ? nowMillis : last) + millis);
      sleep(Math.max(0, next - nowMillis));
    };
  }

  private static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void close(SocketChannel socket) {
    try {
      socket.close();
    } catch (IOException _) {
      // It is closed all the same.
    }
  }

  /** Checking a token stands in for all that a cold process does slowly. */
  @Test
  void noViewerOfAStormIsDroppedByAProcessThatIsSlowToStartEach() throws Exception {
    try (var port = new Port(ONE_CORE, Transport.best(), true);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      port.beforeTokenCheck = oneEvery(20);
      var viewers = new ArrayList<Callable<Caller>>();
      for (int i = 0; i < 750; i++) {
        String token = "user-" + i;
        port.grants.put(token, Grant.EVERYTHING);
        viewers.add(() -> port.viewer("Authorization: Bearer " + token));
      }

      var dropped =
          threads.invokeAll(viewers).stream().filter(it -> it.state() != Future.State.SUCCESS);

      assertEquals(List.of(), dropped.map(it -> it.exceptionNow().toString()).distinct().toList());
    }
  }
}
