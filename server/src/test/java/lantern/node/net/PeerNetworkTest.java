package lantern.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.base.cluster.Invariants.check;
import static lantern.node.net.Loopback.A;
import static lantern.node.net.Loopback.B;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.base.config.Config;
import lantern.base.peer.Service;
import lantern.node.net.NetworkReport.Stranger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class PeerNetworkTest {
  /** Large enough to start a search for larger sizes. */
  private static final int KNOCK_BYTES = 1000;

  private final BlockingQueue<byte[]> atB = new LinkedBlockingQueue<>();
  private Config config;
  @TempDir private Path folder;

  @BeforeEach
  void choosePorts() throws IOException {
    config = Loopback.config(folder, FreePorts.reserve(), FreePorts.reserve());
  }

  private static void send(Loopback from, List<byte[]> datagrams) {
    from.loop.execute(
        () -> {
          datagrams.forEach(datagram -> from.network.datagrams().send(B, datagram));
          from.network.flush();
        });
  }

  private void knockUntilHeard(Loopback a) throws InterruptedException {
    do send(a, List.of(new byte[KNOCK_BYTES]));
    while (atB.poll(20, MILLISECONDS) == null);
  }

  @Test
  void aBurstOfMixedSizesArrivesWholeOverUdp() throws Exception {
    assumeTrue(Epoll.isAvailable(), "only Linux finds larger sizes");
    try (var a = new Loopback(config, A, _ -> {});
        var _ = new Loopback(config, B, atB::add)) {
      do knockUntilHeard(a);
      while (a.loop.submit(() -> a.network.datagrams().maxBytes(B)).get() != 8400);
      var random = new Random(1);
      var burst = new ArrayList<byte[]>();
      for (int i = 0; i < 80; i++) {
        burst.add(new byte[i < 50 ? 1350 : new int[] {2, 700, 1350, 8400}[random.nextInt(4)]]);
        random.nextBytes(burst.getLast());
      }
      send(a, burst);
      for (byte[] sent : burst) {
        byte[] arrived;
        do arrived = atB.poll(10, SECONDS);
        while (arrived.length == KNOCK_BYTES);
        assertArrayEquals(sent, arrived);
      }
      assertEquals(Map.of(), a.network.report().onTcp());
    }
  }

  @Test
  void replicasOfTwoClustersRefuseEachOtherAndBothSaySo() throws Exception {
    try (var a = new Loopback(ofCluster("staging"), A, _ -> {});
        var b = new Loopback(config, B, atB::add)) {
      while (a.network.report().strangers().isEmpty()) {
        send(a, List.of(new byte[1]));
        assertNull(atB.poll(20, MILLISECONDS));
      }
      String addressOfB = "127.0.0.1:" + config.replica(B).peer().getPort();
      assertEquals(
          List.of(new Stranger("b at " + addressOfB, "test")), a.network.report().strangers());
      assertEquals(
          List.of(new Stranger("a at 127.0.0.1", "staging")), b.network.report().strangers());
      assertNull(atB.poll());
    }
  }

  /** Only a release before 0.6.0 can be unnamed. */
  @Test
  void soIsAnUnnamedPeerWhateverAddressesItKnows() throws Exception {
    try (var b = new Loopback(config, B, atB::add);
        var caller =
            new Socket(InetAddress.getLoopbackAddress(), config.replica(B).peer().getPort())) {
      byte[] greeting = new Greeting(new Greeting.Range(1, 1), A, B, "", 0).encode();
      var out = new DataOutputStream(caller.getOutputStream());
      out.writeInt(greeting.length);
      out.write(greeting);
      caller.getInputStream().readNBytes(Integer.BYTES);

      assertEquals(List.of(new Stranger("a at 127.0.0.1", "")), b.network.report().strangers());
    }
  }

  @Test
  void aCallForAServiceOfALaterReleaseIsClosedAndOthersGoOn() throws Exception {
    try (var a = new Loopback(config, A, _ -> {});
        var b = new Loopback(config, B, atB::add)) {
      assertHangsUp(new Greeting(new Greeting.Range(3, 4), A, B, "test", 99).encode());
      knockUntilHeard(a);
      assertEquals(
          new NetworkReport(Map.of(), Set.of(), List.of(), List.of(), List.of()),
          b.network.report());
    }
  }

  @Test
  void aGatewayOfAnotherClusterIsRefusedAndBothSaySo() throws Exception {
    try (var a = new Loopback(ofCluster("staging"), A, _ -> {});
        var b = new Loopback(config, B, atB::add);
        var forGateways = new Loopback(config, B)) {
      b.loop.submit(() -> b.network.passGatewaysTo(List.of(forGateways.network))).get();
      var link = a.loop.submit(() -> a.network.dial(B, Service.GATEWAY)).get();
      while (!a.loop.submit(link::isClosed).get()) Thread.onSpinWait();

      assertEquals(1, a.network.report().strangers().size());
      assertEquals(
          List.of(new Stranger("a at 127.0.0.1", "staging")), b.network.report().strangers());
    }
  }

  @Test
  void aSocketOptionThatTheKernelRefusesIsLeftOut() throws Exception {
    assumeTrue(Epoll.isAvailable(), "only Linux is given such options");
    try (var a = new Loopback(config, A)) {
      var socket = UdpSocket.bind(a.loop, new InetSocketAddress("127.0.0.1", 0), _ -> {});
      assertFalse(socket.trySet(new IntegerUnixChannelOption("no such option", 17, 9999), 1));
      assertTrue(socket.neverFragments());
    }
  }

  @Test
  void aTickThatThrowsIsNotDroppedInSilence() throws Exception {
    try (var a = new Loopback(config, A)) {
      var uncaught = new CompletableFuture<Throwable>();
      a.loop.execute(
          () -> Thread.currentThread().setUncaughtExceptionHandler((_, e) -> uncaught.complete(e)));
      DatagramNetwork.everyTick(a.loop, () -> check(false, "a tick works"));
      assertTrue(uncaught.get().getMessage().contains("a tick works"));
    }
  }

  private Config ofCluster(String name) throws IOException {
    Path file = folder.resolve("lantern.yaml");
    return Config.load(
        Files.writeString(
            file, Files.readString(file).replace("cluster: test", "cluster: " + name)));
  }

  private void assertHangsUp(byte[] greeting) throws IOException {
    try (var caller =
        new Socket(InetAddress.getLoopbackAddress(), config.replica(B).peer().getPort())) {
      var out = new DataOutputStream(caller.getOutputStream());
      out.writeInt(greeting.length);
      out.write(greeting);
      assertEquals(-1, caller.getInputStream().read());
    }
  }
}
