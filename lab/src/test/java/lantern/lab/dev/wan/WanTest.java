package lantern.lab.dev.wan;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Random;
import java.util.concurrent.Executors;
import lantern.base.cluster.Region;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WanTest {
  private static final Region LISBON = new Region("lisbon");
  private static final Region SYDNEY = new Region("sydney");

  @AutoClose private final DevWan wan = new DevWan((_, _) -> 5);
  @AutoClose private final ServerSocket server;
  private final InetSocketAddress entrance;

  WanTest() throws IOException {
    server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    entrance = wan.entrance(LISBON, SYDNEY, (InetSocketAddress) server.getLocalSocketAddress());
  }

  private Socket call() throws IOException {
    return new Socket(entrance.getAddress(), entrance.getPort());
  }

  @Test
  void carriesMoreThanItsWindowUnchangedThroughACutAndACap() throws Exception {
    byte[] sent = new byte[12 << 20];
    new Random(1).nextBytes(sent);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var caller = call();
        var callee = server.accept()) {
      wan.cut(LISBON, SYDNEY);
      var writing =
          threads.submit(
              () -> {
                caller.getOutputStream().write(sent);
                caller.shutdownOutput();
                return null;
              });
      wan.change(LISBON, SYDNEY, _ -> Conditions.healthy(20).withCap(500).withLoss(0.01));
      assertArrayEquals(sent, callee.getInputStream().readAllBytes());
      writing.get();
    }
  }

  @Test
  void carriesUdpOnTheSamePort() throws IOException {
    try (var sender = new DatagramSocket();
        var receiver = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      var port = wan.entrance(LISBON, SYDNEY, (InetSocketAddress) receiver.getLocalSocketAddress());
      sender.send(new DatagramPacket(new byte[1473], 1473, port));
      sender.send(new DatagramPacket(new byte[1472], 1472, port));
      var packet = new DatagramPacket(new byte[2000], 2000);
      receiver.receive(packet);
      assertEquals(1472, packet.getLength());
    }
  }

  @Test
  void aCallToADeadReplicaIsClosed() throws IOException {
    server.close();
    try (var caller = call()) {
      assertEquals(-1, caller.getInputStream().read());
    }
  }

  @Test
  void aCallMadeDuringACutGoesThroughWhenItHeals() throws IOException {
    wan.cut(SYDNEY, LISBON);
    try (var caller = call()) {
      caller.getOutputStream().write(7);
      wan.heal(LISBON, SYDNEY);
      try (var callee = server.accept()) {
        assertEquals(7, callee.getInputStream().read());
      }
    }
  }
}
