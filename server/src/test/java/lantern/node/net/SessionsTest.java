package lantern.node.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SessionsTest {
  static Path settled(int oneWayMs) {
    var path = new Path(oneWayMs);
    path.run(3000 + 10 * oneWayMs);
    return path;
  }

  static void assertWholeWithin(int limitMs, Path.Host receiver, int sinceMs) {
    int tookMs = receiver.wholeAfter(sinceMs);
    assertTrue(tookMs <= limitMs, "took " + tookMs + " ms");
  }

  /** And none came twice. */
  static void assertInOrder(Path.Host receiver) {
    int lastMs = -1;
    for (int sentMs : receiver.received) {
      assertTrue(sentMs > lastMs, sentMs + " came after " + lastMs);
      lastMs = sentMs;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 200, 750, 3000})
  void opensInThreeRoundTripsAndThenStaysQuiet(int oneWayMs) {
    var path = settled(oneWayMs);
    int dials = path.a.dials + path.b.dials;
    path.run(60_000);
    assertWholeWithin(4 * oneWayMs + 10, path.a, 0);
    assertWholeWithin(4 * oneWayMs + 10, path.b, 0);
    assertEquals(dials, path.a.dials + path.b.dials);
    assertFalse(path.a.isOnTcp() || path.b.isOnTcp());
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 900, 1300, 5000, 120_000})
  void worksTheMomentThatACutHeals(int cutMs) {
    var path = settled(200);
    path.cut = true;
    path.run(cutMs);
    path.cut = false;
    int healedMs = path.nowMs;
    for (int i = 0; i < 100; i++) {
      path.run(50);
      assertFalse(path.a.isOnTcp() || path.b.isOnTcp());
    }
    assertWholeWithin(0, path.a, healedMs);
    assertWholeWithin(0, path.b, healedMs);
  }

  @Test
  void worksAtOnceAfterLongIdlenessAndSendsNothingMeanwhile() {
    var path = settled(200);
    path.a.datagramBytes = 0;
    path.b.datagramBytes = 0;
    path.run(31_000);
    int packets = path.a.packetsSent.size();
    path.run(60_000);
    assertEquals(packets, path.a.packetsSent.size());
    int wokeMs = path.nowMs;
    path.a.datagramBytes = 100;
    path.run(3000);
    assertWholeWithin(0, path.b, wokeMs);
  }

  @Test
  void aQuietSessionAddsLittleToItsOwnDatagrams() {
    var path = settled(200);
    path.a.everyMs = 5000;
    path.b.everyMs = 5000;
    path.run(5000);
    int before = path.a.frames + path.a.packetsSent.size();
    path.run(600_000);
    int added = path.a.frames + path.a.packetsSent.size() - before - 120;
    assertTrue(added <= 62, "added " + added);
  }

  @Test
  void findsARestartedPeerThatSaysNothing() {
    var path = settled(200);
    for (int restarts = 0; restarts < 6; restarts++) {
      path.b.datagramBytes = 0;
      path.b.restart();
      int restartedMs = path.nowMs;
      path.run(8000);
      assertWholeWithin(3200, path.b, restartedMs);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, BLOCKED", "1100, SMALL_PACKETS"})
  void usesTcpInJustTheDirectionAndWhileUdpIsDropped(int packetMaxBytes, TcpCause cause) {
    var path = settled(200);
    path.a.packetMaxBytes = packetMaxBytes;
    int blockedMs = path.nowMs;
    path.run(10_000);
    assertEquals(Optional.of(cause), path.a.tcpCause());
    assertFalse(path.b.isOnTcp());
    path.a.packetMaxBytes = 1472;
    path.run(2000);
    assertFalse(path.a.isOnTcp());
    assertWholeWithin(1300, path.b, blockedMs);
    assertWholeWithin(0, path.a, blockedMs);
  }

  @Test
  void udpThatIsLetThroughAgainDoesNotOvertakeWhatTcpStillHolds() {
    var path = settled(200);
    path.a.packetMaxBytes = 0;
    path.a.tcpQueueMs = 300;
    path.run(5000);
    int openedMs = path.nowMs;
    path.a.packetMaxBytes = 1472;
    path.run(5000);
    assertFalse(path.a.isOnTcp());
    assertWholeWithin(0, path.b, openedMs);
    assertInOrder(path.b);
  }

  @Test
  void tcpAloneWorksSoonAfterALongCut() {
    var path = settled(200);
    path.a.packetMaxBytes = 0;
    path.b.datagramBytes = 0;
    path.run(40_000);
    path.cut = true;
    path.run(110_000);
    path.cut = false;
    int healedMs = path.nowMs;
    path.run(5000);
    assertWholeWithin(1000 + 4 * 200, path.b, healedMs);
  }

  @Test
  void whatWaitedOutACutInTcpIsNotDeliveredAfterIt() {
    var path = settled(200);
    path.a.packetMaxBytes = 0;
    for (int cutMs = 4000; cutMs < 14_000; cutMs += 300) {
      path.run(15_000);
      path.cut = true;
      path.run(cutMs);
      path.cut = false;
    }
    assertTrue(path.b.longestMs < 1000, path.b.longestMs + " ms");
  }

  @Test
  void strayLossNeverMovesASessionToTcp() {
    var path = settled(200);
    path.a.packetLoss = 0.02;
    for (int i = 0; i < 3000; i++) {
      path.a.datagramBytes = i % 50 == 0 ? 1350 : 0;
      path.run(100);
      assertFalse(path.a.isOnTcp());
    }
  }

  @Test
  void aRegionThatCanOnlyCallOutIsReachedOverItsOwnConnectionEvenAfterACut() {
    var path = new Path(200);
    path.b.onlyCallsOut = true;
    path.run(10_000);
    assertEquals(Optional.of(TcpCause.BLOCKED), path.a.tcpCause());
    for (int cutMs = 20_000; cutMs < 27_000; cutMs += 1000) {
      path.cut = true;
      path.run(cutMs);
      path.cut = false;
      int healedMs = path.nowMs;
      path.run(12_000);
      assertWholeWithin(0, path.a, healedMs);
      assertWholeWithin(1000 + 5 * 200, path.b, healedMs);
    }
  }

  @Test
  void udpFindsAPeerThatCalledFromItsNewAddressBeforeItsNameMoved() {
    var path = settled(200);
    path.b.address = 1;
    path.b.restart();
    path.run(5000);
    assertTrue(path.a.isOnTcp());
    path.b.namedAddress = 1;
    path.run(3000);
    assertFalse(path.a.isOnTcp());
  }

  @Test
  void keysAreRenewedWithNoLossAndAnOldOneIsRefused() {
    var path = settled(200);
    int settledMs = path.nowMs;
    path.a.packetMaxBytes = 0;
    path.run(10);
    byte[] withheld = path.a.packetsSent.getLast();
    path.a.packetMaxBytes = 1472;
    path.a.everyMs = 1000;
    path.run(320_000);
    assertNotEquals(DatagramKey.idOf(withheld), DatagramKey.idOf(path.a.packetsSent.getLast()));
    assertWholeWithin(0, path.a, settledMs);
    assertEquals(1420, path.b.maxBytes());

    int received = path.b.received.size();
    path.b.sessions.receivePacket(withheld, path.nowNanos());
    assertEquals(received, path.b.received.size());
  }

  @Test
  void aPeerThatCannotConnectIsShutOutOnceItsKeyExpires() {
    var path = settled(200);
    path.a.everyMs = 1000;
    path.cut = true;
    path.run(590_000);
    byte[] late = path.a.packetsSent.getLast();
    path.run(10_000);
    int received = path.b.received.size();
    path.b.sessions.receivePacket(late, path.nowNanos());
    assertEquals(received, path.b.received.size());

    path.a.everyMs = 10;
    path.cut = false;
    int healedMs = path.nowMs;
    path.run(5000);
    assertWholeWithin(1000 + 4 * 200, path.b, healedMs);
  }

  @Test
  void repeatedAlteredAndReflectedPacketsAreDroppedWithoutAnswer() {
    var path = settled(10);
    path.cut = true;
    path.run(15);
    byte[] unseen = path.a.packetsSent.getLast();
    var before = List.copyOf(path.b.received);
    int answers = path.b.packetsSent.size();
    for (int bit = 0; bit < 8 * unseen.length; bit += 7) {
      byte[] altered = unseen.clone();
      altered[bit / 8] ^= (byte) (1 << (bit % 8));
      path.b.sessions.receivePacket(altered, path.nowNanos());
    }
    path.a.packetsSent.subList(0, 100).forEach(old -> path.b.sessions.receivePacket(old, 0));
    path.b.packetsSent.forEach(own -> path.b.sessions.receivePacket(own, 0));
    assertEquals(before, path.b.received);
    assertEquals(answers, path.b.packetsSent.size());

    path.b.sessions.receivePacket(unseen, path.nowNanos());
    path.b.sessions.receivePacket(unseen, path.nowNanos());
    assertEquals(before.size() + 1, path.b.received.size());
  }
}
