package lantern.net;

import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import lantern.peer.Pipe;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;

/** A frame on the TCP connection of a session. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface Signal {
  /** A datagram, where UDP will not do. */
  record Carried(byte[] datagram) implements Signal {}

  /** Each end's first frame: seal packets to me with this. */
  record Key(long id, byte[] secret) implements Signal {}

  /**
   * Says what UDP should have brought.
   *
   * @param since for each size, a packet number: if UDP carries that size, then that packet or a
   *     later one has arrived
   */
  record Report(long sentAtNanos, long keyId, Map<Size, Long> since) implements Signal {
    long since(Size size) {
      return since.getOrDefault(size, 0L);
    }
  }

  /**
   * Answers the report that was sent at that time.
   *
   * @param carriage empty while the receiver is in doubt
   */
  record Verdict(long sentAtNanos, Optional<Carriage> carriage) implements Signal {}

  /** Your packets have stopped coming: report now. */
  record Silence() implements Signal {}

  default void sendOn(Pipe pipe) {
    pipe.send(new byte[0], encode());
  }

  default byte[] encode() {
    var out = new WireWriter();
    switch (this) {
      case Carried(var datagram) -> out.number(0).bytes(datagram);
      case Key(long id, var secret) -> out.number(1).int64(id).bytes(secret);
      case Report report -> {
        out.number(2).int64(report.sentAtNanos()).int64(report.keyId());
        for (var size : Size.values()) out.number(report.since(size));
      }
      case Silence _ -> out.number(4);
      case Verdict(long sentAtNanos, var carriage) -> {
        out.number(3).int64(sentAtNanos);
        carriage.ifPresent(out::choice);
      }
    }
    return out.toBytes();
  }

  static boolean isCarried(byte[] frame) {
    return frame.length > 0 && frame[0] == 0;
  }

  static Signal decode(WireReader in) {
    return switch (in.kind(5)) {
      case 0 -> new Carried(bytes(in, 1, Carriage.JUMBO_UDP.maxBytes));
      case 1 -> new Key(in.int64(), bytes(in, DatagramKey.SECRET_BYTES, DatagramKey.SECRET_BYTES));
      case 2 -> {
        long sentAtNanos = in.int64();
        long keyId = in.int64();
        var since = new EnumMap<Size, Long>(Size.class);
        for (var size : Size.values()) since.put(size, in.count());
        yield new Report(sentAtNanos, keyId, since);
      }
      case 4 -> new Silence();
      default ->
          new Verdict(
              in.int64(),
              in.hasMore() ? Optional.of(in.choice(Carriage.values())) : Optional.empty());
    };
  }

  private static byte[] bytes(WireReader in, int atLeast, int atMost) {
    byte[] bytes = in.bytes();
    if (bytes.length < atLeast || bytes.length > atMost)
      throw new WireReader.Malformed("a field has the wrong length");
    return bytes;
  }
}
