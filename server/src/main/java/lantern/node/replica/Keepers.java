package lantern.node.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lantern.base.cluster.Column;
import lantern.base.cluster.Layout;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Channel;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.replication.health.Health;
import org.jspecify.annotations.Nullable;

/**
 * Who in this region holds whole copies of which foreign lanes. Each replica announces its own
 * column, and nobody works out another's: their config files may differ.
 */
final class Keepers implements Endpoint {
  /** A neighbour that has announced nothing by then has a config file with no columns. */
  private static final long ANNOUNCES_WITHIN_NANOS = MILLISECONDS.toNanos(2000);

  /**
   * @param wholeLanes a bit for each {@link Topology#columnIndex} of which it holds every lane
   *     whole
   * @param servesOldGateway one uses it whose config file gives the region no columns
   */
  record Announcement(Column column, int wholeLanes, boolean servesOldGateway) {
    static final Announcement OF_NO_COLUMN = new Announcement(Column.ALL, -1, true);

    static Announcement read(WireReader in) {
      int count = 1 + in.below(Column.MAX_COUNT);
      return new Announcement(new Column(in.below(count), count), in.int32(), in.flag());
    }

    byte[] encode() {
      var out = new WireWriter().number(column.count() - 1).number(column.number());
      return out.int32(wholeLanes).flag(servesOldGateway).toBytes();
    }

    boolean isWhole(int laneNumber) {
      return (wholeLanes >> laneNumber & 1) == 1;
    }
  }

  private static final class Neighbour {
    @Nullable Link link;
    long linkedAtNanos;
    @Nullable Announcement said;
    @Nullable Announcement told;

    /** What was said on another link may have come from another process, or another disk. */
    void use(@Nullable Link latest, long nowNanos) {
      if (latest != null && latest.equals(link)) return;
      link = latest;
      linkedAtNanos = nowNanos;
      said = null;
      told = null;
    }
  }

  private final ReplicaId self;
  private final Layout layout;
  private final Health health;
  private final Channel channel;
  private final Map<ReplicaId, Neighbour> neighbours = new LinkedHashMap<>();

  /** Of this replica, and of the neighbours that are heard. */
  private final Map<ReplicaId, Announcement> heard = new LinkedHashMap<>();

  private Announcement own;

  Keepers(ReplicaId self, Topology topology, Column column, Health health) {
    this.self = self;
    this.layout = topology.layout();
    this.health = health;
    this.channel = health.control().openChannel();
    this.own = new Announcement(column, 0, false);
    topology.follow(
        () -> {
          neighbours.keySet().removeIf(id -> !topology.has(id));
          topology.neighbours(self).forEach(id -> neighbours.putIfAbsent(id, new Neighbour()));
        });
    channel.deliverTo(this);
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    var said = Announcement.read(in);
    if (!(neighbours.get(link.peer()) instanceof Neighbour neighbour)) return;
    neighbour.use(link, nowNanos);
    neighbour.said = said;
  }

  void announce(Announcement latest) {
    own = latest;
  }

  /** Tells each neighbour what it has yet to hear, and takes stock. It sets no time of its own. */
  @Override
  public long turn(long nowNanos) {
    heard.clear();
    heard.put(self, own);
    neighbours.forEach(
        (id, neighbour) -> {
          neighbour.use(channel.link(id), nowNanos);
          if (neighbour.link == null) return;
          if (!own.equals(neighbour.told)) neighbour.link.send(own.encode(), nowNanos);
          neighbour.told = own;
          if (!health.isHeard(id, nowNanos)) return;
          if (neighbour.said != null) heard.put(id, neighbour.said);
          else if (nowNanos - neighbour.linkedAtNanos > ANNOUNCES_WITHIN_NANOS)
            heard.put(id, Announcement.OF_NO_COLUMN);
        });
    return Long.MAX_VALUE;
  }

  /**
   * Whether the region can do without a surplus copy of a lane. Other surplus copies do not count,
   * since their holders are asking the same.
   */
  boolean canSpare(int laneNumber) {
    if (heard.values().stream().anyMatch(Announcement::servesOldGateway)) return false;
    return heard.values().stream()
            .filter(it -> it.column.keeps(laneNumber) && it.isWhole(laneNumber))
            .count()
        >= layout.wholeKeepers();
  }

  /**
   * Why the voters cannot do without this one, if so. A column must be left with one to spare,
   * since only restarts can merge it with another.
   */
  Optional<String> objectToRemoving(ReplicaId id, List<ReplicaId> voters) {
    if (!voters.contains(id) || !isNeeded(id, voters::contains, 1)) return Optional.empty();
    return Optional.of(
        ("without %s, its column would have fewer than %d whole keepers; bring the others back, or"
                + " first roll out a config file that lacks the replicas already removed")
            .formatted(id, layout.wholeKeepers() + 1));
  }

  ColumnReport report(int surplusLanes) {
    var counts = Column.all(own.column.count()).stream().map(this::wholeKeepers).toList();
    boolean isWhole = laneNumbers(own.column).allMatch(own::isWhole);
    return new ColumnReport(
        own.column, isWhole, surplusLanes, counts, isNeeded(self, _ -> true, 0));
  }

  private boolean isNeeded(ReplicaId id, Predicate<ReplicaId> counts, int spares) {
    return heard.get(id) instanceof Announcement said
        && said.column.count() > 1
        && laneNumbers(said.column)
            .anyMatch(
                lane ->
                    said.isWhole(lane)
                        && wholeKeepers(lane, counts) <= layout.wholeKeepers() + spares);
  }

  /** Those of its scarcest lane. Lanes differ while a column splits in two, or two merge. */
  private int wholeKeepers(Column column) {
    return laneNumbers(column).map(lane -> wholeKeepers(lane, _ -> true)).min().orElse(0);
  }

  private int wholeKeepers(int laneNumber, Predicate<ReplicaId> counts) {
    return (int)
        heard.entrySet().stream()
            .filter(it -> counts.test(it.getKey()) && it.getValue().isWhole(laneNumber))
            .count();
  }

  private IntStream laneNumbers(Column column) {
    return IntStream.range(0, Topology.LANES_PER_HOME).filter(column::keeps);
  }
}
