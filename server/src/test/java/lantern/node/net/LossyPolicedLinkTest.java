package lantern.node.net;

import static lantern.node.net.SessionsTest.settled;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.KnownBug;
import org.junit.jupiter.api.Test;

class LossyPolicedLinkTest {
  @Test
  @KnownBug("known-policed-udp")
  void policedUdpMovesToTcpThoughBothLoseAFewPackets() {
    var path = settled(100);
    path.a.udpRate = 50;
    path.a.packetLoss = 0.12;
    path.a.isBehind = true;

    path.run(60_000);

    assertTrue(path.a.isOnTcp());
  }
}
