package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import lantern.KnownBug;
import lantern.edge.delivery.SentTraffic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Every packet here has 1,000 bytes. */
class HostTrafficTest {
  @TempDir Path folder;

  private long left = 7;
  private long looped = 7;
  private long refused;
  private long resent;
  private long needless;
  private boolean peersLoseToo = true;

  @Test
  void aBondAndAProxyOnTheHostAreNotCountedAgain() throws IOException {
    var traffic = started();
    left += 1000;
    looped += 2000;
    resent += 60;
    needless += 10;
    write(true);
    assertEquals(new SentTraffic(1_000_000, 1000, 50), traffic.get());
  }

  @Test
  void lossesThatNoPeerSharesAreTheViewersOwn() throws IOException {
    var traffic = started();
    peersLoseToo = false;
    left += 1000;
    resent += 600;
    write(false);
    assertEquals(new SentTraffic(1_000_000, 1000, 0), traffic.get());
  }

  @Test
  void whatTheHostsOwnQueueCannotHoldIsLost() throws IOException {
    var traffic = started();
    left += 9000;
    refused += 1500;
    write(false);
    assertEquals(0, traffic.get().lostPackets(), "so much may be waiting in the queue");
    left += 9000;
    refused += 1000;
    write(false);
    assertEquals(new SentTraffic(9_000_000, 10_000, 1000), traffic.get());
  }

  @Test
  @KnownBug("stacked-device-hides-a-full-queue")
  void soItIsUnderABond() throws IOException {
    var traffic = started();
    left += 18_000;
    refused += 6000;
    write(true);

    assertNotEquals(0, traffic.get().lostPackets(), "packets that count as lost");
  }

  @Test
  void viewersOnTheHostItselfFillNoNetwork() throws IOException {
    var traffic = started();
    left += 10;
    looped += 5000;
    resent += 500;
    write(false);
    assertEquals(new SentTraffic(5_000_000, 0, 0), traffic.get());
  }

  @Test
  void aSystemThatDoesNotTellHoldsNobodyBack() throws IOException {
    assertEquals(SentTraffic.UNKNOWN, new HostTraffic(folder).get());
    var traffic = started();
    Files.writeString(folder.resolve("netstat"), "TcpExt: Other\nTcpExt: 1\n");
    assertEquals(SentTraffic.UNKNOWN, traffic.get());
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void linuxTells() {
    assertNotEquals(SentTraffic.UNKNOWN, HostTraffic.ofThisHost().get());
  }

  private HostTraffic started() throws IOException {
    write(false);
    var traffic = new HostTraffic(folder);
    traffic.countResendsWhile(() -> peersLoseToo);
    return traffic;
  }

  private void write(boolean hasBond) throws IOException {
    long offered = left + looped + refused;
    Files.writeString(
        folder.resolve("snmp"),
        "Ip: Forwarding\nIp: 1\nTcp: InSegs OutSegs RetransSegs\nTcp: 5 %d %d\n"
            .formatted(offered, resent));
    Files.writeString(
        folder.resolve("netstat"),
        """
        TcpExt: TCPDSACKOldSent TCPDSACKRecv TCPDSACKRecvSegs
        TcpExt: 3 %d 4
        IpExt: InOctets OutOctets
        IpExt: 5 %d
        MPTcpExt: MPCapableSYNRX
        MPTcpExt: 0
        """
            .formatted(needless, offered * 1000));
    Files.writeString(
        folder.resolve("dev"),
        "Inter-| Receive | Transmit\n face |bytes packets|bytes packets\n"
            + device("lo", looped)
            + device("bond0", hasBond ? left - 7 : 0)
            + device("eth0", left));
  }

  private static String device(String name, long packets) {
    return "%6s: 1 2 0 0 0 0 0 0 %d %d 0 0 0 0 0 0\n".formatted(name, packets * 1000, packets);
  }
}
