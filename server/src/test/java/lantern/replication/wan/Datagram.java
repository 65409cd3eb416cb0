package lantern.replication.wan;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import lantern.base.peer.WireReader;

/** What the simulator needs to see of a datagram. */
public final class Datagram {
  private Datagram() {}

  /** One user's messages that lie whole in it. */
  public static List<WireReader> messages(byte[] datagram, Wan.User user) {
    var messages = new ArrayList<WireReader>();
    if (Header.read(ByteBuffer.wrap(datagram)).kind() != Header.Kind.MESSAGES) return messages;
    new Frames()
        .read(
            Arrays.copyOfRange(datagram, Header.BYTES, datagram.length),
            (to, message) -> {
              if (to == user) messages.add(new WireReader(message));
            });
    return messages;
  }
}
