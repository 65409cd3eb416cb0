package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import lantern.base.cluster.Region;
import lantern.replication.plan.PlanCodec.Echo;
import lantern.replication.plan.PlanCodec.Padding;
import lantern.replication.wan.Priority;
import lantern.replication.wan.Wan;
import lantern.replication.wan.WanLink;

/** Sends the {@link LinkProbe}s that a plan asks of this region, and answers those of others. */
final class Prober {
  /**
   * A probe counts as arrived without one in this many of its datagrams, which may be stray loss.
   */
  private static final int STRAY_PART = 20;

  private record Arriving(long id, long count) {}

  private final PlanCodec codec;
  private final Set<Long> sent = new HashSet<>();
  private final Map<Long, Long> delayMicros = new HashMap<>();
  private final Map<WanLink, Arriving> arriving = new HashMap<>();

  Prober(PlanCodec codec) {
    this.codec = codec;
  }

  /** By id, of those that have arrived. Each is kept for as long as plans ask for it. */
  Map<Long, Long> delayMicros() {
    return Map.copyOf(delayMicros);
  }

  /** Sends those that are new. */
  void send(List<LinkProbe> probes, Function<Region, WanLink> linkTo, long nowNanos) {
    var ids = probes.stream().map(LinkProbe::id).collect(Collectors.toSet());
    sent.retainAll(ids);
    delayMicros.keySet().retainAll(ids);
    for (var probe : probes) {
      if (!sent.add(probe.id())) continue;
      var link = linkTo.apply(probe.to());
      long count = Math.ceilDiv(Math.min(probe.bytes(), LinkProbe.MAX_BYTES), Padding.BYTES);
      byte[] message = codec.write(new Padding(probe.id(), count));
      for (long i = 0; i < count; i++)
        link.send(Wan.User.PLAN, Priority.CONTROL, message, nowNanos);
    }
  }

  void receive(WanLink link, Padding padding, long nowNanos) {
    var before = arriving.get(link);
    long count = before != null && before.id == padding.id() ? before.count + 1 : 1;
    arriving.put(link, new Arriving(padding.id(), count));
    if (count != padding.count() - padding.count() / STRAY_PART) return;
    var echo = new Echo(padding.id(), NANOSECONDS.toMicros(link.lastQueueNanos()));
    link.send(Wan.User.PLAN, Priority.CONTROL, codec.write(echo), nowNanos);
  }

  void receive(Echo echo) {
    if (sent.contains(echo.id())) delayMicros.put(echo.id(), echo.delayMicros());
  }
}
