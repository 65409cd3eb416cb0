package lantern.slices;

import lantern.base.cluster.Column;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * Who takes slices over a link.
 *
 * @param isReplica a neighbour that keeps another column's lanes, and not a gateway
 * @param columns how many it believes the region to have
 */
public record Taker(boolean isReplica, int columns) {
  /** It takes every lane from one replica, as does any gateway that says nothing of itself. */
  static final Taker OF_ALL_LANES = new Taker(false, 1);

  static Taker readFrom(WireReader in) {
    return in.hasMore() ? new Taker(in.flag(), in.below(Column.MAX_COUNT + 1)) : OF_ALL_LANES;
  }

  void writeTo(WireWriter out) {
    out.flag(isReplica).number(columns);
  }
}
