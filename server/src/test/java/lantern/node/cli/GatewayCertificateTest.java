package lantern.node.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.base.access.Authority;
import lantern.base.access.Security;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import lantern.base.peer.Link;
import lantern.base.peer.Service;
import lantern.node.net.FreePorts;
import lantern.node.net.PeerNetwork;
import lantern.node.net.Sockets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The folders that {@code lantern init} writes, each calling a replica's real peer port. */
@Timeout(60)
class GatewayCertificateTest {
  private static final ReplicaId CALLED = new ReplicaId("local-1");
  private static final ReplicaId CLAIMED = new ReplicaId("local-2");

  @TempDir Path dir;
  private final BlockingQueue<Object> admitted = new LinkedBlockingQueue<>();
  private final List<Runnable> closers = new ArrayList<>();

  private record Peer(EventLoop loop, PeerNetwork network) {}

  @BeforeEach
  void listen() throws Exception {
    assertEquals(0, Main.commandLine().execute("init", dir.toString()));
    int port = FreePorts.reserve();
    var config = dir.resolve("lantern.yaml");
    Files.writeString(config, Files.readString(config).replace(":7400", ":" + port));
    assertEquals(0, Main.commandLine().execute("init", dir.toString()));
    var replica = peer("local-1", CALLED).network;
    replica.passGatewaysTo(List.of(peer("local-1", CALLED).network));
    replica.listen(new InetSocketAddress("127.0.0.1", port));
  }

  @AfterEach
  void close() {
    closers.forEach(Runnable::run);
  }

  @Test
  void aGatewayGetsItsOwnServiceAndNoOtherEvenUnderAReplicasName() throws Exception {
    var gateway = peer("gateway", CLAIMED);
    var replica = peer("local-2", CLAIMED);
    for (var service : Service.values()) {
      assertEquals(service == Service.GATEWAY, isAdmitted(gateway, service), service.name());
      assertTrue(isAdmitted(replica, service), service.name());
    }
  }

  @Test
  void aClientCertificateCannotBeUsedAsAPeersThoughItNamesTheirHost() throws Exception {
    for (var folder : List.of("gateway", "local-2")) {
      for (var part : List.of("cert.pem", "key.pem")) {
        Files.copy(
            dir.resolve(folder).resolve("client-" + part),
            dir.resolve(folder).resolve("peer-" + part),
            StandardCopyOption.REPLACE_EXISTING);
      }
      var refusal = assertThrows(ConfigException.class, () -> peer(folder, CLAIMED));
      assertTrue(refusal.getMessage().contains("lacks clientAuth"), refusal.getMessage());
    }
  }

  @Test
  void anotherCertificateOfTheSameAuthorityIsNoGateways() throws Exception {
    issueTo("printer.example");

    assertFalse(isAdmitted(peer("gateway", CLAIMED), Service.GATEWAY));
  }

  @Test
  void anUnlistedReplicaMayOnlyCallTheRollAndOnlyWithACertificateOfItsOwn() throws Exception {
    var unlisted = new ReplicaId("local-9");
    assertFalse(isAdmitted(peer("gateway", unlisted), Service.ROLL_CALL));

    issueTo("printer.example");
    assertFalse(isAdmitted(peer("gateway", unlisted), Service.ROLL_CALL));
    assertFalse(isAdmitted(peer("gateway", new ReplicaId("printer.example")), Service.ROLL_CALL));

    issueTo(unlisted.name());
    var caller = peer("gateway", unlisted);
    for (var service : Service.values()) {
      boolean needsNoListing = service == Service.ROLL_CALL || service == Service.FENCE;
      assertEquals(needsNoListing, isAdmitted(caller, service), service.name());
    }
  }

  /** In place of the gateway's certificate. */
  private void issueTo(String name) throws Exception {
    var authority =
        new Authority(
            new Config.KeyFile(dir.resolve("ca.pem"), ""),
            new Config.KeyFile(dir.resolve("ca.key"), ""));
    var issued = authority.issue(List.of(name));
    Files.writeString(dir.resolve("gateway/peer-cert.pem"), issued.cert());
    Files.writeString(dir.resolve("gateway/peer-key.pem"), issued.key());
  }

  /** Either the replica is handed the link's first frame, or it closes the link. */
  private boolean isAdmitted(Peer caller, Service service) throws Exception {
    Link link = caller.loop.submit(() -> caller.network.dial(CALLED, service)).get();
    while (!caller.loop.submit(link::isClosed).get()) {
      if (admitted.poll(10, MILLISECONDS) != null) return true;
    }
    return admitted.poll() != null;
  }

  private Peer peer(String folder, ReplicaId self) {
    var config = Config.load(dir.resolve(folder).resolve("lantern.yaml"));
    var security = Security.open(config);
    var loop = new MultiThreadIoEventLoopGroup(1, Sockets.ioHandler()).next();
    closers.add(security::close);
    closers.add(() -> loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly());
    var inbox =
        new PeerNetwork.Inbox() {
          @Override
          public void receive(Service service, Link link, ByteBuffer frame) {
            admitted.add(service);
          }

          @Override
          public void receive(ReplicaId from, byte[] datagram) {
            admitted.add(from);
          }
        };
    return new Peer(loop, new PeerNetwork(loop, config, self, security.peerTls(), inbox));
  }
}
