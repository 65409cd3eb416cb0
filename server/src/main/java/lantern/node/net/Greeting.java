package lantern.node.net;

import java.util.List;
import java.util.Optional;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Service;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * The first frame from each end of a connection, the dialler's first. Up to the two names it is the
 * same in every format, so that a process can say whom it refuses and why.
 *
 * @param cluster the sender's {@code cluster} setting, or empty if it has none
 * @param purpose {@link #DATAGRAMS}, {@link #CALL_BACK}, {@link #NAMESAKE}, or one more than the
 *     place of a {@link Service}
 */
record Greeting(
    long format, ReplicaId from, ReplicaId to, String cluster, long purpose, Sender sender) {
  /**
   * See {@link Callers}.
   *
   * @param process drawn at each start
   * @param address where its own config file puts it, or empty if that is not known
   * @param called where that file puts the replica that it calls
   * @param others digests of where that file puts some other replicas
   */
  record Sender(long process, String address, String called, List<Integer> others) {
    /** An older release does not say. */
    static final Sender UNKNOWN = new Sender(0, "", "", List.of());
  }

  static final int MAX_BYTES = 1024;

  /** Covers every message between processes. Adding a message or a field does not change it. */
  static final int PEER_FORMAT = 3;

  /** The caller only wants to know who answers. */
  static final long CALL_BACK = 127;

  /** In an answer: the consumer that has called is of another cluster with no name. */
  static final long NAMESAKE = 126;

  private static final long DATAGRAMS = 0;
  private static final String PRODUCT = "lantern";

  /**
   * @param service empty if the connection is for a session of datagrams
   */
  @SuppressWarnings("EnumOrdinal")
  static long purposeOf(Optional<Service> service) {
    return service.map(one -> one.ordinal() + 1L).orElse(DATAGRAMS);
  }

  /** Empty for a session of datagrams, and for a service that this release does not have. */
  Optional<Service> service() {
    return isForDatagrams() || !isForKnownPurpose()
        ? Optional.empty()
        : Optional.of(Service.values()[(int) purpose - 1]);
  }

  boolean isForDatagrams() {
    return purpose == DATAGRAMS;
  }

  boolean isForKnownPurpose() {
    return purpose <= Service.values().length;
  }

  boolean isFromGateway() {
    return service().equals(Optional.of(Service.GATEWAY));
  }

  boolean isRollCall() {
    return service().equals(Optional.of(Service.ROLL_CALL));
  }

  Greeting withPurpose(long other) {
    return new Greeting(format, from, to, cluster, other, sender);
  }

  Greeting answer(ReplicaId self, String ownCluster, long process) {
    return new Greeting(
        PEER_FORMAT, self, from, ownCluster, purpose, new Sender(process, "", "", List.of()));
  }

  byte[] encode() {
    var out = new WireWriter().text(PRODUCT).number(format).text(from.name()).text(to.name());
    out.text(cluster)
        .number(purpose)
        .int64(sender.process)
        .text(sender.address)
        .text(sender.called);
    return out.packed(sender.others, out::int32).toBytes();
  }

  static Greeting decode(byte[] frame) {
    var in = new WireReader(frame);
    if (!in.text().equals(PRODUCT)) throw new WireReader.Malformed("it is not a Lantern replica");
    long format = in.number();
    var from = new ReplicaId(name(in));
    var to = new ReplicaId(name(in));
    return format == PEER_FORMAT
        ? new Greeting(format, from, to, name(in), in.count(), sender(in))
        : new Greeting(format, from, to, "", DATAGRAMS, Sender.UNKNOWN);
  }

  private static Sender sender(WireReader in) {
    if (!in.hasMore()) return Sender.UNKNOWN;
    return new Sender(in.int64(), name(in), name(in), in.packed(in::int32));
  }

  /** A name ends up in logs and on operators' terminals. */
  private static String name(WireReader in) {
    String name = in.text();
    if (name.length() > 300 || name.chars().anyMatch(c -> c < ' ' || c > '~')) {
      throw new WireReader.Malformed("a name is not short, printable text");
    }
    return name;
  }
}
