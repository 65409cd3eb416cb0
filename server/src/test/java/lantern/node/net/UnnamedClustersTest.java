package lantern.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.node.net.Loopback.A;
import static lantern.node.net.Loopback.B;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** Each file has B, and then the others at these ports. Nobody runs there. */
  @ParameterizedTest
  @CsvSource({
    "11, 21, false",
    "11 12 13 14, 11 22 23 24, false",
    "'', 11 12, false",
    "11 12, 11 12, true",
    "11 12, 11 22, true",
    "11 12, 11 12 13 14 15 16, true",
    "11 12 13 14 15 16, 11 12, true",
    "11 12, '', true",
    "'', '', true"
  })
  void itServesOnlyAGatewayWhoseFileAgreesOnHalfOfTheOthers(
      String ofReplica, String ofGateway, boolean isServed, @TempDir Path folder) throws Exception {
    int b = new FreePorts().next();
    for (String host : List.of("127.0.0.1", "localhost")) {
      var config = withOthers(folder, host, b, ofReplica);
      assertEquals(isServed, serves(config, withOthers(folder, host, b, ofGateway), b));
    }
  }

  /** One file has a region of 16, at its top, that the other lacks. */
  @ParameterizedTest
  @CsvSource({"2, 0", "2, 3", "2, 20", "20, 0", "20, 20"})
  void andOneWhoseFileHasARegionMoreOrLess(int neighbours, int inAThird, @TempDir Path folder)
      throws Exception {
    int b = new FreePorts().next();
    var kept = region("west", 300, neighbours) + region("east", 400, inAThird);
    kept = kept.replace("west:\n", "west:\n" + replica(B.name(), 299, b));
    var without = withRegions(folder, kept);
    var with = withRegions(folder, region("north", 500, 16) + kept);

    assertTrue(serves(without, with, b));
    assertTrue(serves(with, without, b));
  }

  /** The region keeps its last two neighbours. */
  @ParameterizedTest
  @CsvSource({"12, 11", "39, 0", "39, 160"})
  void orIsFromBeforeItsRegionShrank(int neighbours, int elsewhere, @TempDir Path folder)
      throws Exception {
    int b = new FreePorts().next();
    var others = new StringBuilder();
    for (int i = 0; 40 * i < elsewhere; i++) {
      others.append(region("far" + (char) ('a' + i), 500 + 40 * i, Math.min(40, elsewhere)));
    }
    var west = region("west", 300, neighbours).lines().skip(1).map(line -> line + "\n").toList();
    String head = others + "  west:\n" + replica(B.name(), 299, b);
    var before = withRegions(folder, head + String.join("", west));
    var after = withRegions(folder, head + String.join("", west.reversed().subList(0, 2)));

    assertTrue(serves(after, before, b));
  }

  @Test
  void andAGatewayThatKnowsEveryReplicaByAnotherAddress(@TempDir Path folder) throws Exception {
    int outside = new FreePorts().next();
    var inside = withOthers(folder, "127.0.0.1", 10, "11 12");

    assertTrue(serves(inside, withOthers(folder, "127.0.0.1", outside, "21 22"), outside));
  }

  @Test
  @KnownBug("unnamed-stranger-behind-nat")
  void butNotAnotherClustersThatDoes(@TempDir Path folder) throws Exception {
    var ports = new FreePorts();
    int outside = ports.next();
    var staging = withOthers(folder, "127.0.0.1", 10, "" + ports.next());
    var production = withOthers(folder, "127.0.0.1", outside, "" + ports.next());

    try (var _ = new Loopback(staging, new ReplicaId("r1"), _ -> {});
        var _ = new Loopback(production, new ReplicaId("r1"), _ -> {})) {
      assertFalse(serves(staging, production, outside));
    }
  }

  @Test
  void aClusterOfOneTakesNoRollCallFromAnotherThatListsItsAddress(@TempDir Path folder)
      throws Exception {
    int port = new FreePorts().next();
    var ofCaller = withOthers(folder, "127.0.0.1", port, "11 12");
    try (var b = new Loopback(withOthers(folder, "127.0.0.1", port, ""), B, _ -> {});
        var caller = new Loopback(ofCaller, new ReplicaId("r2"))) {
      for (int calls = 0; calls < 5; calls++) {
        var link = caller.loop.submit(() -> caller.network.dial(B, Service.ROLL_CALL)).get();
        while (!caller.loop.submit(link::isClosed).get()) Thread.sleep(10);
      }

      assertEquals(0, b.frames.get());
    }
  }

  private static Config withOthers(Path folder, String host, int b, String others)
      throws IOException {
    var text = new StringBuilder("  west:\n");
    var ports = (b + " " + others).trim().split(" ", -1);
    for (int i = 0; i < ports.length; i++) {
      text.append(
          "    - {id: %s, client: '127.0.0.1:%d', peer: '%s:%s', admin: '127.0.0.1:%d'}\n"
              .formatted(i == 0 ? B : "r" + i, 100 + i, host, ports[i], 200 + i));
    }
    return withRegions(folder, text.toString());
  }

  private static Config withRegions(Path folder, String regions) throws IOException {
    String text = "auth: none\nclient_tls: none\npeer_tls: none\nregions:\n" + regions;
    return Config.load(Files.writeString(folder.resolve("lantern.yaml"), text));
  }

  /** Nobody runs there. */
  private static String region(String name, int firstPort, int count) {
    var text = new StringBuilder(count == 0 ? "" : "  " + name + ":\n");
    for (int i = 0; i < count; i++) text.append(replica(name + i, firstPort + i, firstPort + i));
    return text.toString();
  }

  private static String replica(String id, int port, int peerPort) {
    return "    - {id: %s, client: '127.0.0.2:%d', peer: '127.0.0.1:%d', admin: '127.0.0.3:%d'}\n"
        .formatted(id, port, peerPort, port);
  }

  /** If not, both ends must say whom they refuse. */
  private static boolean serves(Config ofReplica, Config ofGateway, int port) throws Exception {
    try (var b = new Loopback(ofReplica, B);
        var forGateways = new Loopback(ofReplica, B);
        var gateway = new Loopback(ofGateway, new ReplicaId("gateway"))) {
      b.loop.submit(() -> b.network.passGatewaysTo(List.of(forGateways.network))).get();
      b.network.listen(new InetSocketAddress("127.0.0.1", port));
      while (forGateways.frames.get() == 0 && gateway.network.report().strangers().isEmpty()) {
        var link = gateway.loop.submit(() -> gateway.network.dial(B, Service.GATEWAY)).get();
        while (!gateway.loop.submit(link::isClosed).get()) Thread.sleep(10);
      }
      boolean isServed = forGateways.frames.get() > 0;
      assertEquals(isServed ? 0 : 1, b.network.report().strangers().size());
      assertEquals(isServed ? 0 : 1, gateway.network.report().strangers().size());
      return isServed;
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
