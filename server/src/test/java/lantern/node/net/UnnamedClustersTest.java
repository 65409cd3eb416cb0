package lantern.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.node.net.Loopback.A;
import static lantern.node.net.Loopback.B;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.KnownBug;
import lantern.base.config.Config;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnnamedClustersTest {
  /** Both clusters call a replica B, at one address. Its own A runs elsewhere. */
  @Test
  @KnownBug("known-16-unnamed-clusters-mix")
  void aReplicaTakesNothingFromAnotherClustersReplicaOfTheSameId(@TempDir Path folder)
      throws Exception {
    Config staging;
    Config production;
    try (var stagingA = new ServerSocket(0);
        var productionA = new ServerSocket(0);
        var shared = new ServerSocket(0)) {
      staging = Loopback.config(folder, stagingA.getLocalPort(), shared.getLocalPort());
      production = Loopback.config(folder, productionA.getLocalPort(), shared.getLocalPort());
    }
    var atB = new LinkedBlockingQueue<byte[]>();
    try (var _ = new Loopback(staging, A, _ -> {});
        var _ = new Loopback(staging, B, atB::add);
        var stranger = new Loopback(production, A, _ -> {})) {
      for (int i = 0; i < 250; i++) {
        stranger.loop.execute(
            () -> {
              stranger.network.send(B, new byte[1]);
              stranger.network.flush();
            });
        assertNull(atB.poll(20, MILLISECONDS));
      }
    }
  }
}
