package lantern.sim.cost;

import java.util.List;
import lantern.base.cluster.Layout;

/**
 * A region under load, in real numbers. Two more homes feed it, and each of the three takes a third
 * of the events.
 *
 * @param scale how many real viewers or events each simulated one stands for, unless a play says.
 *     More is cheaper, and makes the collapse milder
 * @param slownesses how many times the usual prices its hosts pay, for each four
 * @param runtimeShare how much of {@link Price#RUNTIME_FOR_10_MS} they pay
 * @param boardShare of the viewers, who have one more busy topic in common
 * @param oneWayMillis to each home
 */
record RegionShape(
    int replicas,
    int cores,
    long heapBytes,
    Layout layout,
    List<Double> slownesses,
    double runtimeShare,
    int viewers,
    int eventsPerSecond,
    int topics,
    double boardShare,
    List<Integer> oneWayMillis,
    int scale) {
  /**
   * Each host has a replica's share of the full load, as in a region of 40 on real hosts. Of those,
   * the median used 1.07 cores and the busiest 1.41.
   */
  static final RegionShape SIXTEEN =
      new RegionShape(
          16,
          2,
          6L << 30,
          Layout.DEFAULT,
          List.of(0.95, 1.05, 1.1, 1.3),
          1,
          16 * 11_000,
          60_000,
          300_000,
          0.15,
          List.of(0, 60, 200),
          5);

  /**
   * Eight processes on one machine, laid out as a large region. Their optimising compiler is off,
   * so the rest is slower, and each uses 0.8 to 0.95 of its one core.
   */
  static final RegionShape EIGHT =
      new RegionShape(
          8,
          1,
          1600L << 20,
          new Layout(6, 32, 2, 6, 3),
          List.of(1.75, 1.75, 1.75, 1.75),
          0.25,
          16_000,
          24_000,
          50_000,
          0,
          List.of(0, 1, 2),
          2);
}
