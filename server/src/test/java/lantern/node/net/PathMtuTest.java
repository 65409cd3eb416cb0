package lantern.node.net;

import static lantern.node.net.SessionsTest.assertInOrder;
import static lantern.node.net.SessionsTest.assertWholeWithin;
import static lantern.node.net.SessionsTest.settled;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PathMtuTest {
  private static final int IPV6_AND_UDP_BYTES = 48;

  @ParameterizedTest
  @CsvSource({"1280, 1168", "1380, 1300", "1390, 1300", "1420, 1340", "1500, 1420", "9000, 8400"})
  void growsToWhatThePathCarriesAndLosesNothingOnTheWay(int mtu, int datagramBytes) {
    var path = new Path(200);
    path.a.packetMaxBytes = mtu - IPV6_AND_UDP_BYTES;
    path.run(2500);
    assertEquals(datagramBytes, path.a.maxBytes());
    path.run(70_000);
    assertEquals(datagramBytes, path.a.maxBytes());
    assertFalse(path.a.isOnTcp());
    assertWholeWithin(4 * 200 + 10, path.b, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 130, 270, 410, 550, 690, 830})
  void shrinksInTheMiddleOfAFeedAndLaterGrowsAgain(int phaseMs) {
    var path = new Path(200);
    path.a.packetMaxBytes = 8972;
    path.run(5000 + phaseMs);
    path.a.packetMaxBytes = 1380 - IPV6_AND_UDP_BYTES;
    int shrankMs = path.nowMs;
    for (int i = 0; i < 100; i++) {
      path.run(50);
      assertFalse(path.a.isOnTcp());
    }
    assertEquals(1300, path.a.maxBytes());
    assertWholeWithin(1300, path.b, shrankMs);

    path.a.packetMaxBytes = 8972;
    path.run(31_000);
    assertEquals(8400, path.a.maxBytes());
    assertInOrder(path.b);
  }

  @Test
  void aSlightlySmallerDatagramThatArrivesIsNoProofForAFullOne() {
    var path = settled(50);
    path.a.packetMaxBytes = 1419 + DatagramKey.OVERHEAD_BYTES;
    for (int i = 0; i < 5; i++) {
      path.a.datagramBytes = 1420;
      path.run(10);
      path.a.datagramBytes = 1419;
      path.run(490);
    }
    assertEquals(1340, path.a.maxBytes());
  }

  @Test
  void aFeedKeepsItsSizeThroughHeavyLoss() {
    var path = settled(200);
    path.a.packetLoss = 0.1;
    for (int i = 0; i < 600; i++) {
      path.run(100);
      assertEquals(1420, path.a.maxBytes());
      assertFalse(path.a.isOnTcp());
    }
  }

  /** A queue that is limited in bytes drops large packets, and still has room for tiny ones. */
  @Test
  void aFullQueueIsNotTakenForASmallPath() {
    var path = settled(100);
    path.a.udpQueueMs = 80;
    path.a.tcpQueueMs = 80;
    for (int round = 0; round < 5; round++) {
      path.a.packetMaxBytes = 300;
      for (int i = 0; i < 25; i++) {
        path.run(100);
        assertFalse(path.a.isOnTcp());
      }
      path.a.packetMaxBytes = 1472;
      path.run(500);
    }
  }

  @Test
  void butASmallPathIsFoundBehindAQueue() {
    var path = settled(100);
    path.a.udpQueueMs = 80;
    path.a.tcpQueueMs = 80;
    path.a.packetMaxBytes = 1100;
    path.run(15_000);
    assertEquals(Optional.of(TcpCause.SMALL_PACKETS), path.a.tcpCause());
  }

  @Test
  void aSessionOfSmallDatagramsSendsNoLargeProbe() {
    var path = new Path(50);
    path.a.datagramBytes = 200;
    path.run(60_000);
    assertTrue(path.a.packetsSent.stream().allMatch(packet -> packet.length < 300));
  }

  @Test
  void staysAtTheBaseWhereTheKernelWouldFragment() {
    var path = new Path(50);
    path.a.neverFragments = false;
    path.run(5000);
    assertEquals(PathMtu.BASE_BYTES, path.a.maxBytes());
    assertFalse(path.a.isOnTcp());
  }
}
