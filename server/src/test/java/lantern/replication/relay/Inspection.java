package lantern.replication.relay;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.replication.relay.message.LaneStatus;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.Ranges.Range;
import lantern.replication.relay.message.WanCodec;
import lantern.replication.relay.message.WanMessage;
import lantern.replication.wan.Datagram;
import lantern.replication.wan.Wan;
import org.jspecify.annotations.Nullable;

/** What the simulator needs to see of a relay, and of its messages. */
public final class Inspection {
  private Inspection() {}

  public static @Nullable ReplicaId parent(Relay relay, LaneId lane) {
    return relay.lane(lane).parent();
  }

  public static List<ReplicaId> children(Relay relay, LaneId lane) {
    return relay.lane(lane).children().accepted();
  }

  public static boolean claimsAMajority(Relay relay) {
    return relay.context.neighbourhood().side().isMajority();
  }

  /** If so, the relay copies nothing of that lane from it. */
  public static boolean isRival(Relay relay, LaneId lane, ReplicaId neighbour) {
    return relay.context.home().isRival(lane, neighbour);
  }

  public static boolean isPlanner(Relay relay) {
    return relay.routing().isPlanner();
  }

  public static boolean isSplit(Relay relay, LaneId lane) {
    return relay.routing().split(lane) != null;
  }

  public static boolean isPuller(Relay relay, LaneId lane, long nowNanos) {
    return relay.lane(lane).status(nowNanos).claim() == LaneStatus.Claim.PULLER;
  }

  /** Of the pieces that have yet to reach the log. */
  public static long heldBytes(Relay relay, List<LaneId> lanes) {
    return lanes.stream().mapToLong(it -> relay.lane(it).intake().reassembly().heldBytes()).sum();
  }

  /** The latest positions that it has counted as new to its region. */
  public static List<Range> admitted(Relay relay, LaneId lane) {
    return relay.lane(lane).intake().admissions().admitted();
  }

  public static int keyOf(LaneId lane) {
    return WanCodec.keyOf(lane);
  }

  /** Some bytes of an entry, on their way between regions. */
  public record Slice(int laneKey, long position, int entryBytes, int from, byte[] bytes) {
    public boolean isOf(Entry entry) {
      return entry.sizeBytes() == entryBytes
          && repeats(new Slice(laneKey, position, entryBytes, 0, entry.bytes()));
    }

    /** Two histories may have entries of one size at one position, so the bytes are compared. */
    public boolean repeats(Slice other) {
      int start = Math.max(from, other.from);
      int end = Math.min(from + bytes.length, other.from + other.bytes.length);
      return start < end
          && Arrays.equals(
              bytes, start - from, end - from, other.bytes, start - other.from, end - other.from);
    }
  }

  public static boolean hasOrderToSend(byte[] datagram) {
    for (var in : Datagram.messages(datagram, Wan.User.RELAY)) {
      in.int32();
      if (WanCodec.read(in) instanceof WanMessage.Order order && order.stop() == WanMessage.Stop.NO)
        return true;
    }
    return false;
  }

  /** Whether a replica has these bytes of a lane, in its log or among its pieces. */
  public static boolean holds(Relay relay, LaneId lane, Slice slice) {
    long from = Offsets.startOf(slice.position) + slice.from;
    var reassembly = relay.lane(lane).intake().reassembly();
    return relay.lane(lane).localLane().position() >= slice.position
        || reassembly.missing(from, from + slice.bytes.length).isEmpty();
  }

  /**
   * Gives the lane's key for each message from a puller or from a source, and then the replicas
   * that it reports gone, or its piece.
   */
  public static void read(
      byte[] datagram,
      IntConsumer fromPuller,
      IntConsumer fromSource,
      Consumer<ReplicaId> gone,
      Consumer<Slice> slices) {
    for (var in : Datagram.messages(datagram, Wan.User.RELAY)) {
      int laneKey = in.int32();
      var message = WanCodec.read(in);
      (message instanceof WanMessage.Upstream ? fromPuller : fromSource).accept(laneKey);
      if (message instanceof WanMessage.Advert advert) advert.lost().forEach(gone);
      if (message instanceof WanMessage.Piece piece) {
        long position = Offsets.position(piece.offset());
        int from = Offsets.inEntry(piece.offset());
        slices.accept(new Slice(laneKey, position, piece.entryBytes(), from, piece.source()));
      }
    }
  }
}
