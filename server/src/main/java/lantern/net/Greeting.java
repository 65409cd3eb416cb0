package lantern.net;

import java.util.Optional;
import lantern.cluster.ReplicaId;
import lantern.peer.Service;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;

/**
 * The dialler's first frame. Up to the two names it is the same in every format, so that a replica
 * can say whom it refuses and why.
 *
 * @param service empty if the connection is for a session of datagrams
 */
record Greeting(long format, ReplicaId from, ReplicaId to, Optional<Service> service) {
  static final int MAX_BYTES = 1024;

  /** Covers every message between replicas. */
  static final int PEER_FORMAT = 2;

  private static final String PRODUCT = "lantern";

  Greeting(ReplicaId from, ReplicaId to, Optional<Service> service) {
    this(PEER_FORMAT, from, to, service);
  }

  boolean isFromGateway() {
    return service.equals(Optional.of(Service.GATEWAY));
  }

  byte[] encode() {
    var out = new WireWriter().text(PRODUCT).number(format).text(from.name()).text(to.name());
    service.ifPresent(out::choice);
    return out.toBytes();
  }

  static Greeting decode(byte[] frame) {
    var in = new WireReader(frame);
    if (!in.text().equals(PRODUCT)) throw new WireReader.Malformed("it is not a Lantern replica");
    long format = in.number();
    return new Greeting(
        format,
        new ReplicaId(in.text()),
        new ReplicaId(in.text()),
        format == PEER_FORMAT && in.hasMore()
            ? Optional.of(in.choice(Service.values()))
            : Optional.empty());
  }
}
