package lantern.lab.bench.report;

import java.util.List;
import java.util.stream.Stream;
import lantern.lab.bench.report.Measurements.Time;

/**
 * How much of a phase's figures may be the generator's own doing. Each delay is an upper estimate:
 * time in which the generator was late may also have been time in which the server was busy.
 *
 * @param deliveryP99Ms lateness in publishing plus lateness in reading, in the worst 5 s
 * @param returnP999Ms what a returning viewer waited for the generator, over all its steps
 * @param longestStall the longest that any thread went without a look at its sockets
 */
public record GeneratorDelay(double deliveryP99Ms, double returnP999Ms, Stall longestStall) {
  private static final double SPOILS_ABOVE_SHARE = 0.25;
  private static final double SPOILS_DELIVERY_ABOVE_MS = 10;
  private static final double SPOILS_RETURN_ABOVE_MS = 100;
  private static final double SPOILS_ABOVE_BUSY = 0.9;

  /** A pause of one thread, on the machine with that address. */
  public record Stall(double millis, String machine) {
    static final Stall NONE = new Stall(0, "");
  }

  static GeneratorDelay of(Measurements phase, List<Measurements> windows) {
    return new GeneratorDelay(
        windows.stream().mapToDouble(Measurements::lagP99Ms).max().orElse(0),
        phase.spread(Time.RETURN_DELAY).p999Ms(),
        phase.longestStall());
  }

  /**
   * @param latencyMs the smallest figure for the worst 5 s that the phase reports
   * @param busy the share of a core that the busiest thread used
   */
  boolean spoils(Measurements phase, double latencyMs, double busy) {
    double returnMs =
        Stream.of(Time.CATCH_UP, Time.MOVE)
            .mapToDouble(time -> phase.spread(time).p999Ms())
            .max()
            .orElseThrow();
    return busy > SPOILS_ABOVE_BUSY
        || deliveryP99Ms > Math.max(SPOILS_DELIVERY_ABOVE_MS, SPOILS_ABOVE_SHARE * latencyMs)
        || returnP999Ms > Math.max(SPOILS_RETURN_ABOVE_MS, SPOILS_ABOVE_SHARE * returnMs);
  }
}
