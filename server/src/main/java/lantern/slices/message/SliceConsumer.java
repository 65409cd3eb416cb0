package lantern.slices.message;

import lantern.base.cluster.Column;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * Who takes slices over a link.
 *
 * @param isReplica a neighbour that keeps another column's lanes, and not a gateway
 * @param columns how many it believes the region to have, or 0 if it knows of none
 */
public record SliceConsumer(boolean isReplica, int columns) {
  /** A gateway that says nothing of itself. It does not read which lanes a replica serves. */
  public static final SliceConsumer OF_ALL_LANES = new SliceConsumer(false, 0);

  static SliceConsumer readFrom(WireReader in) {
    return in.hasMore()
        ? new SliceConsumer(in.flag(), in.below(Column.MAX_COUNT + 1))
        : OF_ALL_LANES;
  }

  void writeTo(WireWriter out) {
    out.flag(isReplica).number(columns);
  }
}
