package lantern.replication.publish;

import java.util.BitSet;
import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/** What crosses a link between regions for the sake of publishes. Any of it may be lost. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface Packet {
  /** Keep telling me which homes you reach. */
  record Watch() implements Packet {}

  record Reach(List<Offer> offers) implements Packet {}

  /**
   * The sender's best way to a home.
   *
   * @param seenAtNanos when that home was last known to be committing, on the sender's clock
   * @param transits the replicas between the sender and that home
   */
  record Offer(
      Region home,
      long seenAtNanos,
      List<ReplicaId> transits,
      long roundTripNanos,
      boolean strained) {}

  /**
   * From one end of a tunnel to the other.
   *
   * @param path from the first end to the last; empty if they are the two ends of this link
   * @param roundTripNanos of that path, as the dialler reckons it
   * @param fromId drawn by the sending end, and never 0
   * @param toId the receiving end's, or 0 while the dialler has not heard it
   */
  record Routed(List<ReplicaId> path, long roundTripNanos, long fromId, long toId, Body body)
      implements Packet {}

  sealed interface Body {}

  record Segment(TrafficClass traffic, long number, byte[] bytes) implements Body {}

  /** Every segment before {@code next} has arrived, and those after it that the bits show. */
  record Ack(TrafficClass traffic, long next, BitSet beyond) implements Body {}

  record Close() implements Body {}

  default byte[] encode() {
    var out = new WireWriter();
    switch (this) {
      case Watch _ -> out.number(0);
      case Reach(var offers) -> out.number(1).list(offers, offer -> write(offer, out));
      case Routed routed -> {
        write(routed.path, out.number(2));
        writeMillis(routed.roundTripNanos, out).int64(routed.fromId).int64(routed.toId);
        switch (routed.body) {
          case Segment(var traffic, long number, var bytes) ->
              out.number(0).choice(traffic).number(number).bytes(bytes);
          case Ack(var traffic, long next, var beyond) ->
              out.number(1).choice(traffic).number(next).bytes(beyond.toByteArray());
          case Close _ -> out.number(2);
        }
      }
    }
    return out.toBytes();
  }

  static Packet decode(WireReader in) {
    return switch (in.kind(3)) {
      case 0 -> new Watch();
      case 1 -> new Reach(in.list(() -> readOffer(in)));
      default -> new Routed(readIds(in), readMillis(in), in.int64(), in.int64(), readBody(in));
    };
  }

  private static Body readBody(WireReader in) {
    return switch (in.kind(3)) {
      case 0 -> new Segment(in.choice(TrafficClass.values()), in.count(), in.bytes());
      case 1 -> new Ack(in.choice(TrafficClass.values()), in.count(), BitSet.valueOf(in.bytes()));
      default -> new Close();
    };
  }

  private static void write(Offer offer, WireWriter out) {
    write(offer.transits, out.text(offer.home.name()).int64(offer.seenAtNanos));
    writeMillis(offer.roundTripNanos, out).flag(offer.strained);
  }

  private static Offer readOffer(WireReader in) {
    return new Offer(new Region(in.text()), in.int64(), readIds(in), readMillis(in), in.flag());
  }

  private static void write(List<ReplicaId> ids, WireWriter out) {
    out.list(ids, id -> out.text(id.name()));
  }

  private static List<ReplicaId> readIds(WireReader in) {
    return in.list(() -> new ReplicaId(in.text()));
  }

  private static WireWriter writeMillis(long nanos, WireWriter out) {
    return out.number(Math.clamp(nanos / 1_000_000, 0, Short.MAX_VALUE));
  }

  private static long readMillis(WireReader in) {
    return in.below(Short.MAX_VALUE + 1) * 1_000_000L;
  }
}
