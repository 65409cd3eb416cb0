package lantern.lab.bench.workload;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The events due on some topics: evenly spaced in time, each on a topic drawn by its rate. The
 * schedule never waits for the cluster, so a stall shows in the latency of all that it holds up.
 */
public final class EventSchedule {
  private final int[] topics;
  private final int[] serials;
  private final double[] cumulativeRates;
  private final double rate;
  private final RandomGenerator random;
  private double eventsUntilNext;

  public EventSchedule(Catalog catalog, int[] topics, RandomGenerator random) {
    this.topics = topics;
    this.serials = new int[topics.length];
    this.cumulativeRates = new double[topics.length];
    double sum = 0;
    for (int i = 0; i < topics.length; i++) {
      sum += catalog.rate(topics[i]);
      cumulativeRates[i] = sum;
    }
    this.rate = sum;
    this.random = random;
    this.eventsUntilNext = random.nextDouble();
  }

  public void emit(long fromMicros, long toMicros, double rateFactor, Consumer<Stamp> sink) {
    double perMicro = rate * rateFactor / 1e6;
    double due = (toMicros - fromMicros) * perMicro;
    for (; eventsUntilNext < due; eventsUntilNext++) {
      int found = Arrays.binarySearch(cumulativeRates, random.nextDouble(rate));
      int i = found < 0 ? -found - 1 : found;
      serials[i]++;
      sink.accept(
          new Stamp(topics[i], serials[i], fromMicros + (long) (eventsUntilNext / perMicro)));
    }
    eventsUntilNext -= due;
  }
}
