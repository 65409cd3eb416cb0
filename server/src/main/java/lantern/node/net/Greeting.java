package lantern.node.net;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Service;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.replication.history.ShownLife;

/**
 * The first frame from each end of a connection, the dialler's first. Up to the two names it is the
 * same in every format, so that a process can say whom it refuses and why.
 *
 * @param cluster the sender's {@code cluster} setting. Before 0.6.0 it could be empty.
 * @param purpose {@link #DATAGRAMS}, {@link #IN_FORCE}, or one more than the place of a {@link
 *     Service}
 * @param inForce the digest of what the sender has in force. Empty up to 0.6.0.
 * @param life that of the sender's folder. It is sent only after a digest.
 */
record Greeting(
    Range levels,
    ReplicaId from,
    ReplicaId to,
    String cluster,
    long purpose,
    HomeSizes homes,
    OptionalLong inForce,
    ShownLife life) {
  Greeting(Range levels, ReplicaId from, ReplicaId to, String cluster, long purpose) {
    this(
        levels,
        from,
        to,
        cluster,
        purpose,
        HomeSizes.UNSTATED,
        OptionalLong.empty(),
        ShownLife.FIRST);
  }

  /**
   * The feature levels that a process can work at. The floor is sent as the peer format, so that
   * even a release that knows of no levels refuses a caller that it is too old for.
   *
   * @param newest 0 for 0.4.0 and earlier
   */
  record Range(long floor, long newest) {
    static final Range NONE = new Range(0, 0);

    boolean overlaps(Range other) {
      return floor <= other.newest && other.floor <= newest;
    }
  }

  static final int MAX_BYTES = 1024;

  /** The peer format is this, plus the floor. Formats 1 and 2 came before feature levels. */
  private static final int FORMATS_BEFORE_LEVELS = 2;

  /** The purpose of {@link InForceQuestions}. Those below it are left for services. */
  static final long IN_FORCE = 100;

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
    return isForDatagrams() || purpose > Service.values().length
        ? Optional.empty()
        : Optional.of(Service.values()[(int) purpose - 1]);
  }

  boolean isForDatagrams() {
    return purpose == DATAGRAMS;
  }

  boolean isForKnownPurpose() {
    return purpose <= Service.values().length || purpose == IN_FORCE;
  }

  boolean isFromGateway() {
    return service().equals(Optional.of(Service.GATEWAY));
  }

  boolean isForFence() {
    return purpose == purposeOf(Optional.of(Service.FENCE));
  }

  /** These must reach a machine whose config file is wrong, or come from one. */
  boolean needsNoListing() {
    return isRollCall() || isForFence() || purpose == IN_FORCE;
  }

  boolean isRollCall() {
    return isRollCall(purpose);
  }

  /** An old machine may have missed any number of upgrades, and must still be stopped. */
  static boolean knowsNoFloor(long purpose) {
    return isRollCall(purpose) || purpose == purposeOf(Optional.of(Service.FENCE));
  }

  private static boolean isRollCall(long purpose) {
    return purpose == purposeOf(Optional.of(Service.ROLL_CALL));
  }

  Greeting answer(
      Range own,
      ReplicaId self,
      String ownCluster,
      HomeSizes ownHomes,
      OptionalLong ownInForce,
      ShownLife ownLife) {
    return new Greeting(own, self, from, ownCluster, purpose, ownHomes, ownInForce, ownLife);
  }

  byte[] encode() {
    var out = new WireWriter().text(PRODUCT).number(FORMATS_BEFORE_LEVELS + levels.floor);
    out.text(from.name()).text(to.name()).text(cluster).number(purpose);
    // Four retired fields, which 0.7.0 still reads: a number, two texts and a list.
    out.int64(0).text("").text("").packed(List.<Integer>of(), out::int32);
    homes.write(out.number(levels.newest));
    inForce.ifPresent(digest -> life.write(out.int64(digest)));
    return out.toBytes();
  }

  static Greeting decode(byte[] frame) {
    var in = new WireReader(frame);
    if (!in.text().equals(PRODUCT)) throw new WireReader.Malformed("it is not a Lantern replica");
    long floor = in.count() - FORMATS_BEFORE_LEVELS;
    var from = new ReplicaId(name(in));
    var to = new ReplicaId(name(in));
    if (floor < 1) return new Greeting(Range.NONE, from, to, "", DATAGRAMS);
    String cluster = name(in);
    long purpose = in.count();
    // The greeting of 0.4.0 ends here, and that of 0.5.0 after the retired fields.
    if (!in.hasMore()) return new Greeting(Range.NONE, from, to, cluster, purpose);
    in.int64();
    in.text();
    in.text();
    in.packed(in::int32);
    var levels = new Range(floor, in.hasMore() ? in.count() : floor);
    var homes = in.hasMore() ? HomeSizes.read(in) : HomeSizes.UNSTATED;
    var inForce = in.hasMore() ? OptionalLong.of(in.int64()) : OptionalLong.empty();
    return new Greeting(levels, from, to, cluster, purpose, homes, inForce, ShownLife.read(in));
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
