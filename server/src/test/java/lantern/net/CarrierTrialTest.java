package lantern.net;

import static lantern.net.SessionsTest.assertWholeWithin;
import static lantern.net.SessionsTest.settled;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CarrierTrialTest {
  /** The feed is 142 bytes a millisecond. */
  private static Path policed() {
    var path = settled(100);
    path.a.udpRate = 50;
    path.a.isBehind = true;
    return path;
  }

  @Test
  void policedUdpMovesToTcpUntilTheLimitIsLiftedAndNothingComesTwice() {
    var path = policed();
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
  }

  @Test
  void aLinkThatQueuesForTcpTooIsLeftAlone() {
    var path = policed();
    path.a.tcpQueueMs = 30;
    long before = path.a.tcpBytes;
    path.run(60_000);
    assertTrue(path.a.tcpBytes - before < 20_000, "it carried only reports");
    assertFalse(path.a.isOnTcp());
  }

  @Test
  void soIsASenderWhoseRateIsStillRising() {
    var path = settled(100);
    path.a.udpRate = 20;
    path.run(2000);
    path.a.isBehind = true;
    long before = path.a.tcpBytes;
    for (; path.a.udpRate < 140; path.a.udpRate = path.a.udpRate * 3 / 2) path.run(1000);
    assertTrue(path.a.tcpBytes - before < 20_000, "it carried only reports");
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
    double secondsOfCopies = path.a.tcpBytes / 142_000.0;
    assertTrue(secondsOfCopies > 6 && secondsOfCopies < 45, secondsOfCopies + " s");
  }
}
