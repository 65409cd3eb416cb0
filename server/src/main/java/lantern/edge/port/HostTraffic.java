package lantern.edge.port;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import lantern.edge.delivery.SentTraffic;
import org.jspecify.annotations.Nullable;

/** Gives what the host has sent since the last call, from the counters of Linux. */
final class HostTraffic implements Supplier<SentTraffic> {
  /** About what a device's queue holds, at a thousand packets. */
  private static final int QUEUE_BYTES = 1_500_000;

  /** A host that sends itself so many packets for each one that leaves has its viewers on it. */
  private static final int LOOPED_FOR_EACH_SENT = 64;

  /** In a line of {@code dev}, so many figures come before the bytes and packets that were sent. */
  private static final int RECEIVED_FIGURES = 8;

  private record Sent(long bytes, long packets) {
    static final Sent NOTHING = new Sent(0, 0);

    Sent since(Sent before) {
      return new Sent(Math.max(0, bytes - before.bytes), Math.max(0, packets - before.packets));
    }
  }

  /**
   * @param offeredBytes what IP has handed to the devices' queues
   * @param resentSegments without those whose first copy turned out to have arrived
   */
  private record Totals(
      Map<String, Sent> devices, long offeredBytes, long segments, long resentSegments) {}

  private final Path folder;
  private @Nullable Totals last;
  private volatile BooleanSupplier peersLoseToo = () -> false;

  /** Offered to the devices and not yet sent, as far as a queue can explain that. */
  private long queuedBytes;

  HostTraffic(Path folder) {
    this.folder = folder;
    this.last = read();
  }

  static HostTraffic ofThisHost() {
    return new HostTraffic(Path.of("/proc/self/net"));
  }

  /**
   * What TCP sends again counts as lost only while this holds. Otherwise viewers on bad links of
   * their own would have everyone held back.
   */
  void countResendsWhile(BooleanSupplier peersLoseToo) {
    this.peersLoseToo = peersLoseToo;
  }

  @Override
  public SentTraffic get() {
    Totals before = last;
    last = read();
    return before == null || last == null ? SentTraffic.UNKNOWN : between(before, last);
  }

  private SentTraffic between(Totals before, Totals now) {
    Sent looped = Sent.NOTHING;
    // Bonds and bridges count a packet again, so the busiest device stands for the network.
    Sent left = Sent.NOTHING;
    long takenBytes = 0;
    for (var device : now.devices.entrySet()) {
      Sent sent =
          device.getValue().since(before.devices.getOrDefault(device.getKey(), device.getValue()));
      takenBytes += sent.bytes;
      if (device.getKey().equals("lo")) looped = sent;
      else if (sent.bytes > left.bytes) left = sent;
    }
    if (looped.packets > LOOPED_FOR_EACH_SENT * left.packets)
      return new SentTraffic(looped.bytes, 0, 0);
    long packets = Math.max(left.packets, now.segments - before.segments - looped.packets);
    // TCP does not count a packet that the host's own queue refused as one that it sent again.
    long untakenBytes = queuedBytes + now.offeredBytes - before.offeredBytes - takenBytes;
    queuedBytes = Math.clamp(untakenBytes, 0, QUEUE_BYTES);
    long refusedBytes = Math.max(0, untakenBytes - QUEUE_BYTES);
    long refused = packets * refusedBytes / Math.max(1, left.bytes + refusedBytes);
    long resent = Math.max(0, now.resentSegments - before.resentSegments);
    boolean areTheHosts = resent > 0 && peersLoseToo.getAsBoolean();
    return new SentTraffic(left.bytes, packets, refused + (areTheHosts ? resent : 0));
  }

  /** Null on a system that does not tell. */
  private @Nullable Totals read() {
    try {
      String tcp = text("snmp");
      String more = text("netstat");
      long offeredBytes = figure(more, "IpExt:", "OutOctets") + offeredByIpv6();
      return new Totals(
          devices(text("dev")),
          offeredBytes,
          figure(tcp, "Tcp:", "OutSegs"),
          figure(tcp, "Tcp:", "RetransSegs") - figure(more, "TcpExt:", "TCPDSACKRecv"));
    } catch (IOException | RuntimeException unknownSystem) {
      return null;
    }
  }

  private long offeredByIpv6() {
    try {
      String text = text("snmp6");
      var words = wordsAt(text, text.indexOf("Ip6OutOctets"));
      words.nextToken();
      return Long.parseLong(words.nextToken());
    } catch (IOException withoutIpv6) {
      return 0;
    }
  }

  private String text(String name) throws IOException {
    try (var file = new FileInputStream(folder.resolve(name).toFile())) {
      return new String(file.readAllBytes(), ISO_8859_1);
    }
  }

  /** From a table that has a line of names and then a line of figures, both with that heading. */
  private static long figure(String text, String heading, String name) {
    int namesAt = text.indexOf(heading);
    int figuresAt = text.indexOf(heading, namesAt + 1);
    for (int at = text.indexOf(' ' + name, namesAt);
        at > namesAt;
        at = text.lastIndexOf(' ', at - 1)) figuresAt = text.indexOf(' ', figuresAt + 1);
    return Long.parseLong(wordsAt(text, figuresAt).nextToken());
  }

  private static Map<String, Sent> devices(String text) {
    var devices = new HashMap<String, Sent>();
    for (int colon = text.indexOf(':'); colon >= 0; colon = text.indexOf(':', colon + 1)) {
      var figures = wordsAt(text, colon + 1);
      for (int i = 0; i < RECEIVED_FIGURES; i++) figures.nextToken();
      devices.put(
          text.substring(text.lastIndexOf('\n', colon) + 1, colon).strip(),
          new Sent(Long.parseLong(figures.nextToken()), Long.parseLong(figures.nextToken())));
    }
    return devices;
  }

  private static StringTokenizer wordsAt(String text, int from) {
    return new StringTokenizer(text.substring(from, text.indexOf('\n', from)));
  }
}
