package lantern.slices.message;

import lantern.base.cluster.Column;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * Who takes slices over a link.
 *
 * @param isReplica a neighbour that keeps another column's lanes, and not a gateway
 * @param columns how many it believes the region to have
 */
public record SliceConsumer(boolean isReplica, int columns) {
  /** One whose first message has yet to come. */
  public static final SliceConsumer UNKNOWN = new SliceConsumer(false, 0);

  static SliceConsumer readFrom(WireReader in) {
    return new SliceConsumer(in.flag(), in.below(Column.MAX_COUNT + 1));
  }

  void writeTo(WireWriter out) {
    out.flag(isReplica).number(columns);
  }
}
