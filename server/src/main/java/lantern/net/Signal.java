package lantern.net;

import java.util.EnumMap;
import java.util.Map;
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
   * Sent each tick while the session is in use.
   *
   * @param since for each size, a packet number: if UDP carries that size, then that packet or a
   *     later one has arrived
   */
  record Sent(long keyId, Map<Size, Long> since) implements Signal {
    long since(Size size) {
      return since.getOrDefault(size, 0L);
    }
  }

  /** The answer to {@link Sent}, when it changes. */
  record Use(Carriage carriage) implements Signal {}

  /** Stands in for {@link Sent} from an end that has nothing to send, to show that it is there. */
  record Idle() implements Signal {}

  default byte[] encode() {
    var out = new WireWriter();
    switch (this) {
      case Carried(var datagram) -> out.number(0).bytes(datagram);
      case Key(long id, var secret) -> out.number(1).int64(id).bytes(secret);
      case Sent sent -> {
        out.number(2).int64(sent.keyId());
        for (var size : Size.values()) out.number(sent.since(size));
      }
      case Use(var carriage) -> out.number(3).choice(carriage);
      case Idle _ -> out.number(4);
    }
    return out.toBytes();
  }

  static boolean isCarried(byte[] frame) {
    return frame.length > 0 && frame[0] == 0;
  }

  static Signal decode(byte[] frame) {
    var in = new WireReader(frame);
    return switch (in.below(5)) {
      case 0 -> new Carried(bytes(in, 1, Carriage.JUMBO_UDP.maxBytes));
      case 1 -> new Key(in.int64(), bytes(in, DatagramKey.SECRET_BYTES, DatagramKey.SECRET_BYTES));
      case 2 -> {
        long keyId = in.int64();
        var since = new EnumMap<Size, Long>(Size.class);
        for (var size : Size.values()) since.put(size, in.count());
        yield new Sent(keyId, since);
      }
      case 3 -> new Use(in.choice(Carriage.values()));
      default -> new Idle();
    };
  }

  private static byte[] bytes(WireReader in, int atLeast, int atMost) {
    byte[] bytes = in.bytes();
    if (bytes.length < atLeast || bytes.length > atMost)
      throw new WireReader.Malformed("a field has the wrong length");
    return bytes;
  }
}
