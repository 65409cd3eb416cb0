package lantern.plan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lantern.cluster.Region;
import lantern.cluster.Topology;
import lantern.wan.Wan;
import lantern.wan.WanLink;

/** Measures what this replica receives from each other region. */
final class Meter {
  /** A link that drops a tenth counts as one that queues for 50 ms. */
  private static final double MILLIS_PER_LOSS = 500;

  /** A full queue drops unevenly, so heavy losses tell little more. */
  private static final double MAX_LOSS = 0.2;

  /** Pullers poll every other region several times in this time. */
  private static final long SILENT_NANOS = MILLISECONDS.toNanos(750);

  private static final class Sender {
    final List<WanLink> links;
    long bytes;

    Sender(List<WanLink> links) {
      this.links = links;
    }
  }

  private final Map<Region, Sender> senders = new LinkedHashMap<>();
  private long readAtNanos;

  Meter(Region own, Topology topology, Wan wan, long nowNanos) {
    for (var region : topology.regions()) {
      if (region.equals(own)) continue;
      senders.put(region, new Sender(topology.replicas(region).stream().map(wan::link).toList()));
    }
    this.readAtNanos = nowNanos;
  }

  void count(Region from, int bytes) {
    sender(from).bytes += bytes;
  }

  /** The link to the replica of a region that was heard last. */
  WanLink freshestLink(Region region, long nowNanos) {
    var links = sender(region).links;
    var freshest = links.getFirst();
    for (var link : links) {
      if (link.silenceNanos(nowNanos) < freshest.silenceNanos(nowNanos)) freshest = link;
    }
    return freshest;
  }

  /** With the rates since the last {@link #restart}. */
  Map<Region, Inflow> read(long nowNanos) {
    var inflows = new LinkedHashMap<Region, Inflow>();
    senders.forEach(
        (region, sender) -> {
          var flows = new ArrayList<Inflow>();
          long rate = (long) (sender.bytes * 1e9 / (double) Math.max(1, nowNanos - readAtNanos));
          for (var link : sender.links) {
            if (!link.isUp() || link.silenceNanos(nowNanos) > SILENT_NANOS) continue;
            var congestion = link.congestion();
            double queueMillis =
                congestion.queueNanos() / 1e6
                    + Math.min(MAX_LOSS, congestion.loss()) * MILLIS_PER_LOSS;
            flows.add(
                new Inflow(
                    link.steadyDelayNanos() / 1_000_000,
                    flows.isEmpty() ? rate : 0,
                    (long) Math.max(0, queueMillis),
                    congestion.full()));
          }
          if (!flows.isEmpty()) inflows.put(region, Inflow.sum(flows));
        });
    return inflows;
  }

  void restart(long nowNanos) {
    readAtNanos = nowNanos;
    senders.values().forEach(sender -> sender.bytes = 0);
  }

  private Sender sender(Region region) {
    return Objects.requireNonNull(senders.get(region));
  }
}
