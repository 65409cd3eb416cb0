package lantern.node.net;

import lantern.base.peer.Pipe;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.node.net.PathMtu.Expectation;

/** A frame on the TCP connection of a session. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface Signal {
  /** A datagram, where UDP will not do. */
  record Carried(byte[] datagram) implements Signal {}

  /** The datagrams that follow go by UDP. */
  record EndOfCarried() implements Signal {}

  /** Zeros, which are only there to be counted. */
  record Padding(int bytes) implements Signal {}

  /**
   * Seal packets to me with this. Each end sends one as a connection opens.
   *
   * @param isRenewal it only replaces one that has grown old
   */
  record Key(long id, byte[] secret, boolean isRenewal) implements Signal {}

  /**
   * Says what UDP should have brought.
   *
   * @param sinceNumber unless UDP is blocked, this packet or a later one has arrived
   */
  record Report(long sentAtNanos, long keyId, long sinceNumber, Expectation expected)
      implements Signal {}

  /** Whether UDP arrives. The order is part of the peer format. */
  enum Udp {
    IN_DOUBT,
    ARRIVES,
    BLOCKED
  }

  /**
   * Answers a report with what has arrived under its key.
   *
   * @param largestBytes of the packets that the report asked about, or -1 if none has arrived
   * @param missedProbes those whose escort came alone, since the last packet of the base size
   * @param atNanos on the receiver's clock
   * @param udpBytes in all datagrams and probes that came by UDP
   * @param tcpBytes in all datagrams and padding that came by TCP
   */
  record Receipt(
      Report report,
      Udp udp,
      int largestBytes,
      long missedProbes,
      long atNanos,
      long udpBytes,
      long tcpBytes)
      implements Signal {}

  /** Your packets have stopped coming, or many of them: report now. */
  record Silence() implements Signal {}

  default void sendOn(Pipe pipe) {
    pipe.send(new byte[0], encode());
  }

  default byte[] encode() {
    var out = new WireWriter();
    switch (this) {
      case Carried(var datagram) -> out.number(0).bytes(datagram);
      case Key key -> out.number(1).int64(key.id).bytes(key.secret).flag(key.isRenewal);
      case Report report -> write(report, out.number(2));
      case Receipt receipt -> {
        out.number(3).nested(() -> write(receipt.report, out));
        out.choice(receipt.udp).number(receipt.largestBytes + 1).number(receipt.missedProbes);
        out.int64(receipt.atNanos).number(receipt.udpBytes).number(receipt.tcpBytes);
      }
      case Silence _ -> out.number(4);
      case Padding(int bytes) -> out.number(5).bytes(new byte[bytes]);
      case EndOfCarried _ -> out.number(6);
    }
    return out.toBytes();
  }

  static boolean isCarried(byte[] frame) {
    return frame.length > 0 && frame[0] == 0;
  }

  static Signal decode(WireReader in) {
    return switch (in.kind(7)) {
      case 0 -> new Carried(bytes(in, 1, PathMtu.MAX_BYTES));
      case 1 ->
          new Key(
              in.int64(), bytes(in, DatagramKey.SECRET_BYTES, DatagramKey.SECRET_BYTES), in.flag());
      case 2 -> readReport(in);
      case 3 ->
          new Receipt(
              in.nested(() -> readReport(in)),
              in.choice(Udp.values()),
              in.below(Integer.MAX_VALUE) - 1,
              in.count(),
              in.int64(),
              in.count(),
              in.count());
      case 4 -> new Silence();
      case 5 -> new Padding(in.bytes().length);
      default -> new EndOfCarried();
    };
  }

  private static void write(Report report, WireWriter out) {
    out.int64(report.sentAtNanos).int64(report.keyId).number(report.sinceNumber);
    out.number(report.expected.fromNumber()).number(report.expected.bytes());
  }

  private static Report readReport(WireReader in) {
    return new Report(
        in.int64(),
        in.int64(),
        in.count(),
        new Expectation(in.count(), in.below(Integer.MAX_VALUE)));
  }

  private static byte[] bytes(WireReader in, int atLeast, int atMost) {
    byte[] bytes = in.bytes();
    if (bytes.length < atLeast || bytes.length > atMost)
      throw new WireReader.Malformed("a field has the wrong length");
    return bytes;
  }
}
