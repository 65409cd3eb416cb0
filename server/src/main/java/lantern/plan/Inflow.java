package lantern.plan;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import lantern.cluster.Region;

/**
 * What arrives from one other region that is being heard.
 *
 * @param delayMillis one way, without queues
 * @param rate of the lanes' own bytes, each second
 * @param queueMillis the standing queue, with losses counted as more of it
 * @param full the network is holding back bytes that wait
 */
record Inflow(
    long delayMillis, long rate, long queueMillis, boolean full, Map<Region, Long> byHome) {
  Inflow(long delayMillis, long rate, long queueMillis, boolean full) {
    this(delayMillis, rate, queueMillis, full, Map.of());
  }

  Inflow of(Region home) {
    long own = byHome.getOrDefault(home, 0L);
    return new Inflow(delayMillis, own, queueMillis, full && 20 * own > rate);
  }

  /** Several replicas' flows share the link between their regions. */
  static Inflow sum(Collection<Inflow> flows) {
    long delayMillis = Long.MAX_VALUE;
    long rate = 0;
    long queueMillis = 0;
    boolean full = false;
    var byHome = new LinkedHashMap<Region, Long>();
    for (var flow : flows) {
      delayMillis = Math.min(delayMillis, flow.delayMillis);
      rate += flow.rate;
      queueMillis += flow.queueMillis;
      full |= flow.full;
      flow.byHome.forEach((home, part) -> byHome.merge(home, part, Long::sum));
    }
    return new Inflow(delayMillis, rate, queueMillis / flows.size(), full, byHome);
  }
}
