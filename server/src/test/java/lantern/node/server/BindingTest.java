package lantern.node.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import org.junit.jupiter.api.Test;

class BindingTest {
  private static final Map<String, String> HOSTS =
      Map.of("own", "127.0.1.1", "twin", "127.0.0.1", "far", "10.0.0.2");

  @Test
  void aNameThatIsLoopbackHereIsRefusedIfAnotherReplicaIsElsewhere() {
    var refusal = assertThrows(IOException.class, () -> peerPort(Optional.empty(), "own", "far"));
    assertTrue(refusal.getMessage().startsWith("own is the loopback address 127.0.1.1 here"));
  }

  @Test
  void loopbackThatIsMeantIsAccepted() throws IOException {
    assertEquals("127.0.1.1", peerPort(Optional.empty(), "own", "twin"));
    assertEquals("127.0.0.1", peerPort(Optional.empty(), "127.0.0.1", "far"));
    assertEquals("127.0.1.1", peerPort(Optional.of("own"), "own", "far"));
  }

  @Test
  void aNameIsWaitedForWhileDnsIsDown() throws IOException, InterruptedException {
    var failures = new AtomicInteger(3);
    var binding =
        new Binding(
            Optional.empty(), named -> failures.getAndDecrement() > 0 ? named : resolve(named));
    var far = InetSocketAddress.createUnresolved("far", 8080);

    binding.awaitName(far, Duration.ZERO);

    assertEquals("10.0.0.2", binding.of(far).getAddress().getHostAddress());
  }

  private static String peerPort(Optional<String> bind, String own, String other)
      throws IOException {
    var replicas = Stream.of(own, other).map(BindingTest::replica).toList();
    var binding = new Binding(bind, BindingTest::resolve);
    return binding.ofPeerPort(replicas.getFirst().peer(), replicas).getAddress().getHostAddress();
  }

  private static Config.Replica replica(String host) {
    var address = InetSocketAddress.createUnresolved(host, 7400);
    return new Config.Replica(new ReplicaId(host), new Region("east"), address, address, address);
  }

  private static InetSocketAddress resolve(InetSocketAddress named) {
    String literal = HOSTS.getOrDefault(named.getHostString(), named.getHostString());
    return new InetSocketAddress(InetAddress.ofLiteral(literal), named.getPort());
  }
}
