package lantern.slices;

import lantern.base.cluster.Column;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * Who takes slices over a link.
 *
 * @param isReplica a neighbour that keeps another column's lanes, and not a gateway
 * @param columns how many it believes the region to have, or 0 if it knows of none
 */
public record Taker(boolean isReplica, int columns) {
  /** A gateway that says nothing of itself. It does not read which lanes a replica serves. */
  static final Taker OF_ALL_LANES = new Taker(false, 0);

  static Taker readFrom(WireReader in) {
    return in.hasMore() ? new Taker(in.flag(), in.below(Column.MAX_COUNT + 1)) : OF_ALL_LANES;
  }

  void writeTo(WireWriter out) {
    out.flag(isReplica).number(columns);
  }
}
