package lantern.slices.consume;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import lantern.base.cluster.Column;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.slices.message.SliceConsumer;

/** The lanes that a consumer takes from one replica at a time: some or all of a column's. */
record Share(SliceConsumer consumer, Column column, List<LaneId> lanes, List<Region> homes) {
  Share(SliceConsumer consumer, Column column, List<LaneId> listed) {
    this(consumer, column, new ArrayList<>(), new CopyOnWriteArrayList<>());
    list(listed);
  }

  /** Homes come and go with the config file. Any thread may read {@link #homes}. */
  void list(List<LaneId> listed) {
    lanes.clear();
    lanes.addAll(listed);
    var next = listed.stream().map(LaneId::home).distinct().toList();
    homes.retainAll(next);
    for (var home : next) if (!homes.contains(home)) homes.add(home);
  }

  /**
   * Splits a consumer's lanes. Those of other homes go by the narrowest columns, each of which some
   * keeper has whole even while the replicas differ on how many there are. The region's own are on
   * every replica, and must not be lost with a column.
   */
  static List<Share> all(
      SliceConsumer consumer, Topology topology, Region region, List<LaneId> lanes) {
    if (consumer.columns() == 1) return List.of(new Share(consumer, Column.ALL, lanes));
    var shares = new ArrayList<Share>();
    for (var column : Column.all(Column.MAX_COUNT)) {
      var kept =
          lanes.stream()
              .filter(
                  it ->
                      !it.home().equals(region) && column.keeps(topology.columnIndex(region, it)));
      shares.add(new Share(consumer, column, kept.toList()));
    }
    var own = lanes.stream().filter(it -> it.home().equals(region));
    shares.add(new Share(consumer, Column.ALL, own.toList()));
    return shares.stream().filter(share -> !share.lanes.isEmpty()).toList();
  }

  /** How many a consumer can come to have, as homes are added. */
  static int most(SliceConsumer consumer) {
    if (consumer.columns() == 1) return 1;
    return Column.MAX_COUNT + (consumer.isReplica() ? -Column.MAX_COUNT / consumer.columns() : 1);
  }

  /** Whether it has the lanes of the region's own home, which every replica keeps. */
  boolean hasOwnHome() {
    return column.equals(Column.ALL);
  }

  boolean isKeptBy(Column other) {
    return column.equals(Column.ALL) || other.keeps(column.number());
  }

  /**
   * The column that keeps them, or {@link Column#ALL}. In a region of two, each keeps two shares.
   */
  Column keptBy() {
    if (column.equals(Column.ALL)) return column;
    return new Column(column.number() % consumer.columns(), consumer.columns());
  }
}
