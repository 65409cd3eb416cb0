package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class HostBytesTest {
  @TempDir private Path folder;

  @Test
  void aStackedDeviceAndAProxyCountNoByteTwice() throws IOException {
    assertEquals(1_000_000, afterSending(100, 1000));
  }

  @Test
  void allHasLeftIfTheViewersAreOnTheHost() throws IOException {
    assertEquals(Long.MAX_VALUE, afterSending(1000, 2));
  }

  @Test
  void andOnASystemThatDoesNotTell() {
    assertEquals(Long.MAX_VALUE, new HostBytes(folder.resolve("absent")).getAsLong());
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void linuxTells() {
    assertNotEquals(Long.MAX_VALUE, new HostBytes(Path.of("/proc/self/net/dev")).getAsLong());
  }

  private long afterSending(int loopedPackets, int leftPackets) throws IOException {
    var bytes = new HostBytes(write(7, 7));
    assertEquals(0, bytes.getAsLong());
    write(7 + loopedPackets, 7 + leftPackets);
    return bytes.getAsLong();
  }

  private Path write(int looped, int left) throws IOException {
    String head = "Inter-|   Receive  |  Transmit\n face |bytes    packets|bytes    packets\n";
    String devices = line("    lo", looped) + line("  eth0", left) + line("eth0.5", left);
    return Files.writeString(folder.resolve("dev"), head + devices);
  }

  private static String line(String device, int packets) {
    return "%s:123456789 9 0 0 0 0 0 0 %d %d 0 0 0 0 0 0\n"
        .formatted(device, 1000 * packets, packets);
  }
}
