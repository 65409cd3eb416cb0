package lantern.replication.plan;

import java.util.Collection;
import java.util.function.ToLongFunction;

/**
 * What arrives from one other region that is being heard.
 *
 * @param delayMillis one way, without queues
 * @param rate of the lanes' own bytes, each second
 * @param queueMillis the standing queue, with losses counted as more of it
 * @param full the network is holding back bytes that wait
 * @param lossMillis the part of {@code queueMillis} that stands for losses
 */
record LinkSample(long delayMillis, long rate, long queueMillis, boolean full, long lossMillis) {
  /** A flow with less than this part of the busiest one's rate has too few datagrams to lose. */
  private static final int THIN_PART = 8;

  /** Flows that share a queue report it this far apart, since each looks at another moment. */
  private static final long SPREAD_MILLIS = 20;

  /**
   * Several replicas' flows share the link between their regions, so a queue on that link delays
   * them all. A flow that waits far longer than most is held up, and loses datagrams, at its own
   * machines. It tells nothing of the link.
   */
  static LinkSample sum(Collection<LinkSample> flows) {
    long delayMillis = flows.stream().mapToLong(LinkSample::delayMillis).min().orElseThrow();
    // A queue that has stood for seconds has become part of its flow's delay.
    ToLongFunction<LinkSample> heldMillis = it -> it.delayMillis - delayMillis + it.waitMillis();
    long limitMillis = 2 * lowerMedian(flows, heldMillis) + SPREAD_MILLIS;
    var usual = flows.stream().filter(it -> heldMillis.applyAsLong(it) <= limitMillis).toList();
    long busiest = usual.stream().mapToLong(LinkSample::rate).max().orElseThrow();
    var busy = usual.stream().filter(it -> it.rate >= busiest / THIN_PART).toList();
    long lossMillis = lowerMedian(busy, LinkSample::lossMillis);
    return new LinkSample(
        delayMillis,
        flows.stream().mapToLong(LinkSample::rate).sum(),
        lowerMedian(flows, LinkSample::waitMillis) + lossMillis,
        usual.stream().anyMatch(LinkSample::full),
        lossMillis);
  }

  LinkSample asFull() {
    return new LinkSample(delayMillis, rate, queueMillis, true, lossMillis);
  }

  private long waitMillis() {
    return Math.max(0, queueMillis - lossMillis);
  }

  private static long lowerMedian(Collection<LinkSample> flows, ToLongFunction<LinkSample> figure) {
    return flows.stream().mapToLong(figure).sorted().toArray()[(flows.size() - 1) / 2];
  }
}
