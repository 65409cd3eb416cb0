package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.replication.wan.Wan;
import lantern.replication.wan.WanLink;

/** Measures what this replica receives from each other region. */
final class Meter {
  /** A link that drops a tenth counts as one that queues for 50 ms. */
  private static final double MILLIS_PER_LOSS = 500;

  /** A full queue drops unevenly, so heavy losses tell little more. */
  private static final double MAX_LOSS = 0.2;

  /** Pullers poll every other region several times in this time. */
  private static final long SILENT_NANOS = MILLISECONDS.toNanos(750);

  /** A sender that was heard this long before its neighbours tells of a queue that has passed. */
  private static final long STALE_NANOS = MILLISECONDS.toNanos(50);

  private final Map<Region, List<WanLink>> links = new LinkedHashMap<>();
  private final Map<WanLink, long[]> bytes = new HashMap<>();
  private long readAtNanos;

  Meter(Region own, Topology topology, Wan wan, long nowNanos) {
    topology.follow(
        () -> {
          links.clear();
          for (var region : topology.regions()) {
            if (region.equals(own)) continue;
            links.put(region, topology.replicas(region).stream().map(wan::link).toList());
          }
        });
    this.readAtNanos = nowNanos;
  }

  void count(WanLink link, int pieceBytes) {
    bytes.computeIfAbsent(link, _ -> new long[1])[0] += pieceBytes;
  }

  List<WanLink> links(Region region) {
    return links.getOrDefault(region, List.of());
  }

  /** The link to the replica of a region that was heard last. */
  WanLink freshestLink(Region region, long nowNanos) {
    var toRegion = links(region);
    var freshest = toRegion.getFirst();
    for (var link : toRegion) {
      if (link.silenceNanos(nowNanos) < freshest.silenceNanos(nowNanos)) freshest = link;
    }
    return freshest;
  }

  /** With the rates since the last {@link #restart}. */
  Map<Region, LinkSample> read(long nowNanos) {
    var inflows = new LinkedHashMap<Region, LinkSample>();
    links.forEach(
        (region, toRegion) -> {
          long staleNanos = freshestLink(region, nowNanos).silenceNanos(nowNanos) + STALE_NANOS;
          var flows = new ArrayList<LinkSample>();
          for (var link : toRegion) {
            long limitNanos = bytes.containsKey(link) ? SILENT_NANOS : staleNanos;
            boolean isHeard = link.silenceNanos(nowNanos) <= Math.min(limitNanos, SILENT_NANOS);
            if (link.isUp() && isHeard) flows.add(read(link, nowNanos));
          }
          if (!flows.isEmpty()) inflows.put(region, LinkSample.sum(flows));
        });
    return inflows;
  }

  /** Whether a region is heard, and every flow from it that is heard has room. */
  boolean isClear(Region from, long nowNanos) {
    var heard =
        links(from).stream()
            .filter(it -> it.isUp() && it.silenceNanos(nowNanos) <= SILENT_NANOS)
            .toList();
    return !heard.isEmpty() && heard.stream().allMatch(WanLink::isClear);
  }

  void restart(long nowNanos) {
    readAtNanos = nowNanos;
    bytes.clear();
  }

  private LinkSample read(WanLink link, long nowNanos) {
    long received = bytes.get(link) instanceof long[] count ? count[0] : 0;
    var congestion = link.congestion();
    long lossMillis = (long) (Math.min(MAX_LOSS, congestion.loss()) * MILLIS_PER_LOSS);
    return new LinkSample(
        link.steadyDelayNanos() / 1_000_000,
        (long) (received * 1e9 / (double) Math.max(1, nowNanos - readAtNanos)),
        congestion.queueNanos() / 1_000_000 + lossMillis,
        congestion.full(),
        lossMillis);
  }
}
