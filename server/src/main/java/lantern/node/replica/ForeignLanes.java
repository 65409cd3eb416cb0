package lantern.node.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import lantern.base.cluster.Column;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.log.Lane;
import lantern.replication.relay.Relay;

/**
 * This replica's copies of the other homes' lanes: which are whole, which it serves slices of, and
 * when it deletes those that it holds for another column.
 */
final class ForeignLanes {
  private static final System.Logger LOG = System.getLogger(ForeignLanes.class.getName());
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);

  /** A lane under load is caught up only now and then. */
  private static final long WHOLE_FOR_NANOS = MILLISECONDS.toNanos(2000);

  /** Long enough to have heard every neighbour, and for a gateway between replicas to land. */
  private static final long SPARE_FOR_NANOS = MILLISECONDS.toNanos(10_000);

  /** For those who take slices of a lane to move to another keeper, before it is deleted. */
  private static final long NOTICE_NANOS = MILLISECONDS.toNanos(3000);

  /** Deleting gigabytes at once could stall the home's fsyncs, on every replica together. */
  private static final long BETWEEN_DELETIONS_NANOS = MILLISECONDS.toNanos(500);

  private static final class Copy {
    final Lane lane;
    boolean hasCaughtUp;
    long caughtUpAtNanos;

    /** When the region last had a use for it. */
    long neededAtNanos;

    Copy(Lane lane, long nowNanos) {
      this.lane = lane;
      this.neededAtNanos = nowNanos;
    }

    boolean isWhole(long nowNanos) {
      return isServed(nowNanos)
          && nowNanos - caughtUpAtNanos < WHOLE_FOR_NANOS
          && lane.index().isWhole();
    }

    boolean isServed(long nowNanos) {
      return lane.isKept() && hasCaughtUp && !(isSurplus() && hasBeenSpare(0, nowNanos));
    }

    boolean isSurplus() {
      return lane.keeping() == Lane.Keeping.SURPLUS;
    }

    boolean hasBeenSpare(long longerNanos, long nowNanos) {
      return nowNanos - neededAtNanos > SPARE_FOR_NANOS + longerNanos;
    }
  }

  private final Column column;
  private final ToIntFunction<LaneId> columnIndex;
  private final Keepers keepers;
  private final Relay relay;
  private final Map<LaneId, Copy> copies = new LinkedHashMap<>();
  private boolean servesOldGateway;
  private long tickAtNanos;
  private long deleteAtNanos;

  ForeignLanes(
      Column column,
      ToIntFunction<LaneId> columnIndex,
      Keepers keepers,
      Relay relay,
      long nowNanos) {
    this.column = column;
    this.columnIndex = columnIndex;
    this.keepers = keepers;
    this.relay = relay;
    this.tickAtNanos = nowNanos;
    this.deleteAtNanos = nowNanos;
  }

  void list(List<Lane> lanes, long nowNanos) {
    copies.values().removeIf(copy -> !lanes.contains(copy.lane));
    lanes.forEach(lane -> copies.computeIfAbsent(lane.id(), _ -> new Copy(lane, nowNanos)));
    copies.keySet().forEach(id -> relay.setHiddenFromAColumn(id, isHiddenFromAColumn(id.home())));
  }

  boolean serves(LaneId id, long nowNanos) {
    return copies.get(id) instanceof Copy copy && copy.isServed(nowNanos);
  }

  void noteOldGateways(boolean isAnyAttached) {
    servesOldGateway = isAnyAttached;
  }

  /**
   * @param isStaying the replica is not stopping, and its disk works
   * @param isAnyServing some replica of the region takes clients
   */
  void turn(boolean isStaying, boolean isAnyServing, long nowNanos) {
    if (nowNanos < tickAtNanos) return;
    boolean hasSlept = nowNanos - tickAtNanos > NOTICE_NANOS / 2;
    tickAtNanos = nowNanos + TICK_NANOS;
    int wholeLanes = isStaying ? -1 : 0;
    for (var copy : copies.values()) {
      if (isCaughtUp(copy.lane, nowNanos)) {
        copy.hasCaughtUp = true;
        copy.caughtUpAtNanos = nowNanos;
      }
      if (!copy.isWhole(nowNanos)) wholeLanes &= ~(1 << columnIndex.applyAsInt(copy.lane.id()));
    }
    keepers.announce(new Keepers.Announcement(column, wholeLanes, servesOldGateway));
    noteReach(isAnyServing, nowNanos);
    if (column.equals(Column.ALL)) return;
    keepers.turn(nowNanos);
    for (var copy : copies.values()) if (copy.isSurplus()) review(copy, hasSlept, nowNanos);
  }

  ColumnReport report() {
    return keepers.report((int) copies.values().stream().filter(Copy::isSurplus).count());
  }

  /**
   * With one column, a gateway needs a replica that is ready. With more, it takes all the other
   * homes' lanes of a narrowest column together, from a keeper that serves each of them.
   */
  private void noteReach(boolean isAnyServing, long nowNanos) {
    for (var share : Column.all(Column.MAX_COUNT)) {
      var lanes =
          copies.keySet().stream().filter(id -> share.keeps(columnIndex.applyAsInt(id))).toList();
      boolean isWithinReach =
          column.equals(Column.ALL)
              ? isAnyServing
              : lanes.stream().allMatch(id -> serves(id, nowNanos));
      lanes.forEach(id -> relay.setWithinReach(id, isWithinReach));
    }
  }

  /** By the columns that the region runs in, which may be more than any config file gives it. */
  private boolean isHiddenFromAColumn(Region home) {
    var lanes = copies.keySet().stream().filter(id -> id.home().equals(home));
    return lanes.mapToInt(columnIndex).map(index -> index % column.count()).distinct().count()
        < column.count();
  }

  /** A column that is all empty is level with itself, but has yet to fetch what there is. */
  private boolean isCaughtUp(Lane lane, long nowNanos) {
    return lane.isKept()
        && relay.isCaughtUp(lane.id())
        && lane.isApplied()
        && (lane.log().committedThrough() > 0 || relay.isUnfed(lane.id(), nowNanos));
  }

  /** While the home is out of reach, a copy that is deleted by mistake could not be replaced. */
  private void review(Copy copy, boolean hasSlept, long nowNanos) {
    var id = copy.lane.id();
    if (hasSlept || !keepers.canSpare(columnIndex.applyAsInt(id)) || relay.isUnfed(id, nowNanos)) {
      copy.neededAtNanos = nowNanos;
    }
    if (!copy.hasBeenSpare(NOTICE_NANOS, nowNanos) || nowNanos < deleteAtNanos) return;
    if (!relay.tryToRelease(id, nowNanos)) return;
    deleteAtNanos = nowNanos + BETWEEN_DELETIONS_NANOS;
    copy.lane.letGo();
    LOG.log(System.Logger.Level.INFO, "lane {0} is deleted here: its column keeps it", id);
  }
}
