package lantern.net;

import java.util.Optional;
import lantern.cluster.ReplicaId;
import lantern.peer.Service;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;

/**
 * The dialler's first frame.
 *
 * @param service empty if the connection is for a session of datagrams
 */
record Greeting(ReplicaId from, ReplicaId to, Optional<Service> service) {
  static final int MAX_BYTES = 1024;

  /** Covers every message between replicas. */
  private static final int PEER_FORMAT = 2;

  private static final String PRODUCT = "lantern";

  boolean isFromGateway() {
    return service.equals(Optional.of(Service.GATEWAY));
  }

  byte[] encode() {
    var out = new WireWriter().text(PRODUCT).number(PEER_FORMAT).text(from.name()).text(to.name());
    service.ifPresent(out::choice);
    return out.toBytes();
  }

  static Greeting decode(byte[] frame) {
    var in = new WireReader(frame);
    if (!in.text().equals(PRODUCT)) throw new WireReader.Malformed("it is not a Lantern replica");
    long format = in.number();
    if (format != PEER_FORMAT) {
      throw new WireReader.Malformed("it speaks peer format " + format + ", not " + PEER_FORMAT);
    }
    return new Greeting(
        new ReplicaId(in.text()),
        new ReplicaId(in.text()),
        in.hasMore() ? Optional.of(in.choice(Service.values())) : Optional.empty());
  }
}
