package lantern.node.net;

import static lantern.node.net.SessionsTest.assertInOrder;
import static lantern.node.net.SessionsTest.assertWholeWithin;
import static lantern.node.net.SessionsTest.settled;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Optional;
import lantern.KnownBug;
import lantern.base.cluster.ReplicaId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CarrierTrialTest {
  /** The feed is 142 bytes a millisecond. */
  private static Path policed() {
    var path = settled(100);
    path.a.udpRate = 50;
    path.a.isBehind = true;
    return path;
  }

  @Test
  void policedUdpMovesToTcpUntilTheLimitIsLiftedAndNothingCrossesTwice() {
    var path = policed();
    int droppedAtOpening = path.a.datagramsSent - path.a.datagramsOnWire;
    int policedMs = path.nowMs;
    path.run(8000);
    path.a.isBehind = false;
    for (int i = 0; i < 120; i++) {
      assertEquals(Optional.of(TcpCause.POLICED), path.a.tcpCause());
      path.run(1000);
    }
    assertFalse(path.b.isOnTcp());

    path.a.udpRate = Integer.MAX_VALUE;
    path.run(130_000);
    assertFalse(path.a.isOnTcp());
    assertWholeWithin(4000, path.b, policedMs);
    assertEquals(new HashSet<>(path.b.received).size(), path.b.received.size());
    assertEquals(path.a.datagramsSent - droppedAtOpening, path.a.datagramsOnWire);
  }

  /** The relay would ask again for what was overtaken. */
  @Test
  void noChangeOfCarrierLetsADatagramOvertakeAnother() {
    var path = policed();
    path.b.received.clear();
    path.a.udpQueueMs = 80;
    path.run(8000);
    assertTrue(path.a.isOnTcp());

    path.a.isBehind = false;
    path.a.udpRate = Integer.MAX_VALUE;
    path.a.udpQueueMs = 0;
    long packets = path.a.packetsSent.size();
    while (path.a.packetsSent.size() < packets + 100) path.run(100); // Until UDP is being tried.
    path.a.tcpQueueMs = 60;
    path.run(5000);
    assertFalse(path.a.isOnTcp());
    assertInOrder(path.b);
  }

  @Test
  void aLinkThatDropsTcpTooGetsOnlyAMomentOfPadding() {
    var path = settled(100);
    path.a.linkRate = 100;
    path.a.isBehind = true;
    long before = path.a.tcpBytes;
    for (int i = 0; i < 300; i++) {
      path.run(100);
      assertFalse(path.a.isOnTcp());
    }
    long paddingMs = (path.a.tcpBytes - before) / (2 * 142);
    assertTrue(paddingMs > 50 && paddingMs < 300, paddingMs + " ms");
  }

  @Test
  void aLinkThatQueuesForTcpTooIsLeftAlone() {
    var path = policed();
    path.a.udpQueueMs = 30;
    path.a.tcpQueueMs = 30;
    long before = path.a.tcpBytes;
    path.run(60_000);
    assertTrue(path.a.tcpBytes - before < 20_000, "it carried only reports");
    assertFalse(path.a.isOnTcp());
  }

  @Test
  void busyHostsAreNoQueue() {
    var path = policed();
    path.a.tcpQueueMs = 15;
    path.run(10_000);
    assertTrue(path.a.isOnTcp());
  }

  @Test
  void norAreVeryBusyOnesIfTheDatagramsMeetNone() {
    var path = policed();
    path.a.tcpQueueMs = 40;
    path.run(10_000);
    assertTrue(path.a.isOnTcp());
  }

  @Test
  void policedUdpMovesToTcpThoughBothLoseAFewPackets() {
    var path = policed();
    path.a.packetLoss = 0.12;
    path.run(60_000);
    assertTrue(path.a.isOnTcp());
  }

  @Test
  void udpThatOnlyRisesToAnotherLimitInATrialIsLeft() {
    var path = policed();
    long before = path.a.tcpBytes;
    while (path.a.tcpBytes - before < 10_000) path.run(10);
    path.a.udpRate = 100;
    path.run(5000);
    assertTrue(path.a.isOnTcp());
  }

  /** Its share of the policer grows as other flows leave, but never to half of its feed. */
  @Test
  @KnownBug("known-policed-udp")
  void aFirstTrialEndsBeforeTheFeedIsTwoSecondsBehind() {
    var path = policed();
    for (int share : new int[] {25, 40, 60}) {
      path.a.udpRate = share;
      path.run(1000);
    }
    assertTrue(path.a.isOnTcp());
  }

  @Test
  void aPairThatWasIdleForAWhileNeedsNoSecondTrial() {
    var path = policed();
    path.run(8000);
    path.a.isBehind = false;
    path.a.everyMs = 100;
    path.run(30_000);

    path.a.everyMs = 10;
    path.a.isBehind = true;
    path.run(2000);
    assertTrue(path.a.isOnTcp());
  }

  @Test
  void butOneThatLosesNoDatagramsDoes() {
    var path = policed();
    path.run(8000);
    path.a.isBehind = false;
    path.a.udpRate = Integer.MAX_VALUE;
    path.run(30_000);

    path.a.isBehind = true;
    path.run(2000);
    assertFalse(path.a.isOnTcp());
  }

  @ParameterizedTest
  @CsvSource({"b-2, true", "c-1, false"})
  void oneTrialServesForAWholeRegion(String next, boolean isOfSameRegion) {
    var path = policed();
    path.run(8000);
    path.a.isBehind = false;
    path.b.id = new ReplicaId(next);
    path.b.restart();
    path.a.ends.forEach(Path.End::close);
    path.run(5000);
    assertEquals(Optional.empty(), path.a.tcpCause());

    path.a.isBehind = true;
    path.run(2000);
    assertEquals(isOfSameRegion, path.a.tcpCause().isPresent());
  }

  @Test
  void aTrialThatTheLanesLeaveDoesNotPutOffTheNext() {
    var path = policed();
    path.a.tcpQueueMs = 40;
    long before = path.a.tcpBytes;
    while (path.a.tcpBytes - before < 10_000) path.run(10);
    path.a.isBehind = false;
    path.a.everyMs = 100;
    path.run(10_000);
    assertFalse(path.a.isOnTcp());

    path.a.everyMs = 10;
    path.a.isBehind = true;
    path.run(8000);
    assertTrue(path.a.isOnTcp());
  }

  @Test
  void aRateThatSwingsIsNotRising() {
    var path = policed();
    for (int turn = 0; turn < 7 && !path.a.isOnTcp(); turn++) {
      path.a.udpRate = turn % 2 == 0 ? 50 : 25;
      path.run(700);
    }
    assertTrue(path.a.isOnTcp());
  }

  @Test
  void aSenderWhoseRateIsStillRisingIsLeftAlone() {
    var path = settled(100);
    path.a.udpRate = 20;
    path.run(2000);
    path.a.isBehind = true;
    long before = path.a.tcpBytes;
    for (; path.a.udpRate < 140; path.a.udpRate = path.a.udpRate * 3 / 2) path.run(1000);
    assertTrue(path.a.tcpBytes - before < 20_000, "it carried only reports");
  }

  @Test
  void udpThatRecoversInATrialIsKept() {
    var path = policed();
    long before = path.a.tcpBytes;
    while (path.a.tcpBytes - before < 10_000) path.run(10);
    path.a.udpRate = Integer.MAX_VALUE;
    for (int i = 0; i < 20; i++) {
      path.run(1000);
      assertFalse(path.a.isOnTcp());
    }
  }

  @Test
  void tcpThatIsOnlyALittleBetterIsNotTakenAndIsTriedEverLessOften() {
    var path = settled(100);
    path.a.packetLoss = 0.1;
    path.a.isBehind = true;
    for (int i = 0; i < 600; i++) {
      path.run(1000);
      assertFalse(path.a.isOnTcp());
    }
    double paddingSeconds = path.a.tcpBytes / (2 * 142_000.0);
    assertTrue(paddingSeconds > 1 && paddingSeconds < 6, paddingSeconds + " s");
  }
}
