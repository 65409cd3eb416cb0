package lantern.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.node.net.Loopback.A;
import static lantern.node.net.Loopback.B;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.KnownBug;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.peer.Service;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnnamedClustersTest {
  /** Both clusters call a replica B, at one address. Its own A runs elsewhere. */
  @Test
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
      assertNothingArrives(stranger, atB);
    }
  }

  @Test
  void aReplicaThatHasMovedIsTakenBeforeTheOthersHaveTheNewFile(@TempDir Path folder)
      throws Exception {
    var files = filesThatDifferOnA(folder, 7);
    var atB = new LinkedBlockingQueue<byte[]>();
    try (var _ = new Loopback(files.getFirst(), B, atB::add);
        var moved = new Loopback(files.getLast(), A, _ -> {})) {
      assertArrives(moved, atB);
    }
  }

  @Test
  void butNotWhileItsNamesakeAnswersAtTheOldAddress(@TempDir Path folder) throws Exception {
    var files = filesThatDifferOnA(folder, 7);
    var atB = new LinkedBlockingQueue<byte[]>();
    try (var _ = new Loopback(files.getFirst(), A, _ -> {});
        var _ = new Loopback(files.getFirst(), B, atB::add);
        var stranger = new Loopback(files.getLast(), A, _ -> {})) {
      assertNothingArrives(stranger, atB);
    }
  }

  @Test
  void norIfTheFilesAgreeOnNobodyElse(@TempDir Path folder) throws Exception {
    var files = filesThatDifferOnA(folder, 8);
    var atB = new LinkedBlockingQueue<byte[]>();
    try (var _ = new Loopback(files.getFirst(), B, atB::add);
        var stranger = new Loopback(files.getLast(), A, _ -> {})) {
      assertNothingArrives(stranger, atB);
    }
  }

  /** The first file has a third replica at port 7. It is never dialled. */
  private static List<Config> filesThatDifferOnA(Path folder, int thirdsPortInTheSecond)
      throws IOException {
    try (var oldA = new ServerSocket(0);
        var newA = new ServerSocket(0);
        var b = new ServerSocket(0)) {
      return List.of(
          withAThird(folder, oldA.getLocalPort(), b.getLocalPort(), 7),
          withAThird(folder, newA.getLocalPort(), b.getLocalPort(), thirdsPortInTheSecond));
    }
  }

  private static Config withAThird(Path folder, int a, int b, int third) throws IOException {
    Loopback.config(folder, a, b);
    Path file = folder.resolve("lantern.yaml");
    String north =
        "  north: [{id: c, client: '127.0.0.1:5', peer: '127.0.0.1:%d', admin: '127.0.0.1:6'}]\n";
    return Config.load(Files.writeString(file, Files.readString(file) + north.formatted(third)));
  }

  private static void assertNothingArrives(Loopback stranger, BlockingQueue<byte[]> atB)
      throws Exception {
    for (int i = 0; i < 250; i++) {
      stranger.loop.execute(
          () -> {
            stranger.network.send(B, new byte[1]);
            stranger.network.flush();
          });
      assertNull(atB.poll(20, MILLISECONDS));
    }
  }

  @Test
  void itTakesACallerThatAnswersAtTheListedAddressWhateverItsOwnFileSays(@TempDir Path folder)
      throws Exception {
    Config ofA;
    Config ofB;
    try (var a = new ServerSocket(0);
        var aBehindNat = new ServerSocket(0);
        var b = new ServerSocket(0)) {
      ofA = Loopback.config(folder, aBehindNat.getLocalPort(), b.getLocalPort());
      ofB = Loopback.config(folder, a.getLocalPort(), b.getLocalPort());
    }
    var atB = new LinkedBlockingQueue<byte[]>();
    try (var _ = new Loopback(ofB, B, atB::add);
        var caller = new Loopback(ofA, A)) {
      caller.network.listen(new InetSocketAddress("127.0.0.1", ofB.replica(A).peer().getPort()));

      assertArrives(caller, atB);
    }
  }

  @Test
  void andOneThatTakesNoCallsIfBothFilesAgreeOnItsAddress(@TempDir Path folder) throws Exception {
    Config config;
    try (var a = new ServerSocket(0);
        var b = new ServerSocket(0)) {
      config = Loopback.config(folder, a.getLocalPort(), b.getLocalPort());
    }
    var atB = new LinkedBlockingQueue<byte[]>();
    try (var _ = new Loopback(config, B, atB::add);
        var caller = new Loopback(config, A)) {
      caller.network.listen(new InetSocketAddress("127.0.0.1", 0));

      assertArrives(caller, atB);
    }
  }

  @Test
  @KnownBug("unnamed-gateway-takes-a-stranger")
  void norDoesItServeAnotherClustersGateway(@TempDir Path folder) throws Exception {
    Config staging;
    Config production;
    try (var stagingA = new ServerSocket(0);
        var productionA = new ServerSocket(0);
        var shared = new ServerSocket(0)) {
      staging = Loopback.config(folder, stagingA.getLocalPort(), shared.getLocalPort());
      production = Loopback.config(folder, productionA.getLocalPort(), shared.getLocalPort());
    }
    try (var b = new Loopback(staging, B, _ -> {});
        var forGateways = new Loopback(staging, B);
        var gateway = new Loopback(production, new ReplicaId("gateway"))) {
      b.loop.submit(() -> b.network.passGatewaysTo(List.of(forGateways.network))).get();
      var link = gateway.loop.submit(() -> gateway.network.dial(B, Service.GATEWAY)).get();
      while (!gateway.loop.submit(link::isClosed).get()) Thread.sleep(10);

      assertEquals(1, b.network.report().strangers().size());
    }
  }

  private static void assertArrives(Loopback caller, BlockingQueue<byte[]> atB) throws Exception {
    byte[] arrived = null;
    for (int i = 0; i < 3000 && arrived == null; i++) {
      caller.loop.execute(
          () -> {
            caller.network.send(B, new byte[1]);
            caller.network.flush();
          });
      arrived = atB.poll(20, MILLISECONDS);
    }
    assertNotNull(arrived);
  }
}
