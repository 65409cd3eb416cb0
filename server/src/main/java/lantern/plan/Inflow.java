package lantern.plan;

import java.util.Collection;

/**
 * What arrives from one other region that is being heard.
 *
 * @param delayMillis one way, without queues
 * @param rate of the lanes' own bytes, each second
 * @param queueMillis the standing queue, with losses counted as more of it
 * @param full the network is holding back bytes that wait
 */
record Inflow(long delayMillis, long rate, long queueMillis, boolean full) {
  /** Several replicas' flows share the link between their regions. */
  static Inflow sum(Collection<Inflow> flows) {
    long delayMillis = Long.MAX_VALUE;
    long rate = 0;
    long queueMillis = 0;
    boolean full = false;
    for (var flow : flows) {
      delayMillis = Math.min(delayMillis, flow.delayMillis);
      rate += flow.rate;
      queueMillis += flow.queueMillis;
      full |= flow.full;
    }
    return new Inflow(delayMillis, rate, queueMillis / flows.size(), full);
  }
}
