package lantern.remote;

import java.util.List;
import lantern.cluster.Column;
import lantern.cluster.LaneId;
import lantern.cluster.Region;

/** The lanes that a taker takes from one replica at a time: some or all of a column's. */
record Share(Taker taker, Column column, List<LaneId> lanes, List<Region> homes) {
  Share(Taker taker, Column column, List<LaneId> lanes) {
    this(taker, column, lanes, lanes.stream().map(LaneId::home).distinct().toList());
  }

  /** The column that keeps them. In a region of two, each keeps two shares. */
  Column keptBy() {
    return new Column(column.number() % taker.columns(), taker.columns());
  }
}
