package lantern.edge.port;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Gives the bytes that have left the host since the last call, whichever program sent them. */
final class HostBytes implements LongSupplier {
  /** A host that sends itself so many packets for each one that leaves has its viewers on it. */
  private static final int LOOPED_FOR_EACH_SENT = 64;

  /** In a device's line, so many figures come before the bytes and packets that were sent. */
  private static final int RECEIVED_FIGURES = 8;

  private record Sent(long bytes, long packets) {}

  private final Path devices;
  private Map<String, Sent> last = Map.of();

  /**
   * @param devices in the form of Linux's /proc/net/dev. If it cannot be read, all has left
   */
  HostBytes(Path devices) {
    this.devices = devices;
  }

  @Override
  public long getAsLong() {
    var before = last;
    last = new HashMap<>();
    var looped = new Sent(0, 0);
    var left = looped;
    try {
      for (String line : Files.readAllLines(devices, ISO_8859_1)) {
        String[] words = line.strip().split("[:\\s]+", -1);
        if (!line.contains(":")) continue;
        var total =
            new Sent(
                Long.parseLong(words[RECEIVED_FIGURES + 1]),
                Long.parseLong(words[RECEIVED_FIGURES + 2]));
        last.put(words[0], total);
        var then = before.getOrDefault(words[0], total);
        var sent = new Sent(total.bytes - then.bytes, total.packets - then.packets);
        // Bonds and bridges count a packet again, so the busiest device stands for the network.
        if (words[0].equals("lo")) looped = sent;
        else if (sent.bytes > left.bytes) left = sent;
      }
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException unknownSystem) {
      return Long.MAX_VALUE;
    }
    return looped.packets > LOOPED_FOR_EACH_SENT * left.packets ? Long.MAX_VALUE : left.bytes;
  }
}
