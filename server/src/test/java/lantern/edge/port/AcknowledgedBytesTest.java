package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Arrays;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;

/** The wire's count of bytes and the kernel's meet once a client has read all that it was sent. */
class AcknowledgedBytesTest {
  @Test
  void bytesCountAsArrivedOnlyOnceTheClientsEndHasThem() throws Exception {
    assumeTrue(Transport.best() == Transport.EPOLL);
    try (var port = new Port()) {
      Caller viewer = port.viewer();
      byte[] data = new byte[200_000];
      Arrays.fill(data, (byte) '1');
      for (int i = 0; i < 100; i++) port.topics.publish(Port.BOARD, data);

      assertTrue(await(port, true) > 0);

      for (int events = 0; events < 100; ) {
        if (viewer.message().payload().length > data.length) events++;
      }
      assertEquals(0, await(port, false));
    }
  }

  /** Returns the bytes that are on their way, once there are some, or none. */
  private static long await(Port port, boolean wantsSome) throws Exception {
    long bytes = onTheWay(port);
    for (int tries = 0; tries < 600 && (bytes > 0) != wantsSome; tries++) {
      Thread.sleep(100);
      bytes = onTheWay(port);
    }
    return bytes;
  }

  private static long onTheWay(Port port) throws Exception {
    long bytes = 0;
    for (Shard shard : port.gateway.shards) {
      bytes +=
          shard
              .loop
              .submit(
                  () ->
                      shard.subscribers.all().stream()
                          .mapToLong(it -> it.sentBytes() - it.arrivedBytes())
                          .sum())
              .get();
    }
    return bytes;
  }
}
