package lantern.lab.bench.report;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;
import lantern.lab.bench.report.RunResult.ClockOffset;
import lantern.lab.bench.report.RunResult.Stretch;

/** A run in words and tables, for a terminal. */
public final class Summary {
  private static final Count[] MISHAPS = {
    Count.RETRIED,
    Count.REFUSED,
    Count.UNKNOWN,
    Count.UNSENT,
    Count.HELD_UP,
    Count.CONNECTED,
    Count.DROPPED,
    Count.TURNED_AWAY,
    Count.REPLAYED,
    Count.RESETS,
    Count.NOT_LIVE,
    Count.ROUND_TRIPS,
    Count.VIOLATIONS
  };

  private static final Count[] SPOILERS = {
    Count.REFUSED, Count.UNKNOWN, Count.UNSENT, Count.DROPPED, Count.VIOLATIONS
  };
  private static final int CEILING_P99_MS = 100;

  private final PrintWriter out;

  public Summary(PrintWriter out) {
    this.out = out;
  }

  public void progress(long second, String phase, Measurements tally) {
    out.printf(
        Locale.ROOT,
        "%4d s %-12s %,8d acked (p99 %6.1f ms) %,10d delivered (p99 %7.1f ms) generator %3.0f%%%s%n",
        second,
        phase,
        tally.count(Count.ACKNOWLEDGED),
        tally.spread(Time.ACK).p99Ms(),
        tally.count(Count.DELIVERED),
        tally.worstP99Ms(),
        100 * tally.busiest(),
        mishaps(tally::count));
    out.flush();
  }

  public void print(RunResult result) {
    result.phases().forEach(this::phase);
    out.println();
    spread("catch-up after a storm", result.total(), Time.CATCH_UP);
    for (ClockOffset clock : result.clocks()) {
      out.printf(
          Locale.ROOT,
          "  clock of %s: %+.2f ms, corrected; round trip %.2f ms%n",
          clock.machine(),
          clock.offsetMs(),
          clock.roundTripMs());
    }
    if (result.serverBytesBeforeViewers() > 0 && result.viewers() > 0) memory(result);
    if (result.phases().size() > 1) ceiling(result);
    result.examples().forEach(example -> out.println("  " + example));
    Stretch total = result.total();
    out.printf(
        Locale.ROOT,
        "%s: %,d of %,d events acknowledged, %,d deliveries checked, %,d subscriptions audited,"
            + " %,d violations%s%n",
        result.violations() == 0 ? "Nothing lost" : "FAILED",
        total.count(Count.ACKNOWLEDGED),
        total.count(Count.SCHEDULED),
        total.count(Count.DELIVERED),
        result.audited(),
        result.violations(),
        kinds(result.examples()));
    out.flush();
  }

  /** For the last line, which may be all that is kept of a run. */
  private static String kinds(List<Violation> examples) {
    var kinds = examples.stream().map(example -> example.kind().name()).distinct().toList();
    return kinds.isEmpty() ? "" : ", among them " + String.join(", ", kinds);
  }

  private void memory(RunResult result) {
    long bytes = result.phases().getFirst().serverBytes() - result.serverBytesBeforeViewers();
    out.printf(
        Locale.ROOT,
        "Memory: %.1f KiB a viewer, by the end of the first phase%n",
        bytes / 1024.0 / result.viewers());
  }

  private void ceiling(RunResult result) {
    long best =
        result.phases().stream()
            .filter(phase -> phase.latency().count() > 0 && phase.worstP99Ms() < CEILING_P99_MS)
            .filter(phase -> Stream.of(SPOILERS).allMatch(count -> phase.count(count) == 0))
            .mapToLong(phase -> phase.count(Count.DELIVERED) / phase.seconds())
            .max()
            .orElse(0);
    if (best == 0) return;
    out.printf(
        Locale.ROOT, "Ceiling: %,d deliveries/s in the best phase with p99 under 100 ms%n", best);
  }

  private void phase(Stretch phase) {
    double deliveries = (double) phase.count(Count.DELIVERED) / phase.seconds();
    out.printf(
        Locale.ROOT,
        "%n%s, %d s: %,d acknowledged/s, %,.0f deliveries/s%s%n",
        phase.name(),
        phase.seconds(),
        phase.count(Count.ACKNOWLEDGED) / phase.seconds(),
        deliveries,
        mishaps(phase::count));
    if (phase.count(Count.IN_TIME) > 0) {
      out.printf(
          Locale.ROOT,
          "  goodput: %,d/s acknowledged in time, of %,d/s offered%n",
          phase.count(Count.IN_TIME) / phase.seconds(),
          phase.count(Count.SCHEDULED) / phase.seconds());
    }
    spread("ack", phase, Time.ACK);
    spread("429", phase, Time.REFUSAL);
    spread("replay after a broken connection", phase, Time.RESUMED);
    if (phase.latency().count() > 0) {
      out.printf(
          Locale.ROOT,
          "  delivery: %s; worst pair p99 %.1f, in its worst 5 s %.1f%n",
          phase.latency(),
          phase.worstP99Ms(),
          phase.worstFiveSecondsP99Ms());
    }
    Spread stayed = phase.times().get(Time.STAYED);
    if (stayed != null && stayed.count() < phase.latency().count()) {
      spread("to those who stayed", phase, Time.STAYED);
    }
    if (phase.pairs().size() > 1) pairs(phase);
    if (phase.serverBytes() > 0) {
      out.printf(
          Locale.ROOT,
          "  server: %.2f cores, %.1f us a delivery, %,d MiB%n",
          phase.serverCores(),
          deliveries == 0 ? 0 : 1e6 * phase.serverCores() / deliveries,
          phase.serverBytes() >> 20);
    }
    out.printf(
        Locale.ROOT,
        "  generator: busiest thread %.0f%%, timers late by %s%s%n",
        100 * phase.generatorBusy(),
        phase.times().get(Time.LATE),
        phase.generatorBound() ? "\n  THE GENERATOR WAS A BOTTLENECK: give it more cores" : "");
    if (phase.count(Count.HELD_UP) > phase.count(Count.SCHEDULED) / 100) {
      out.println("  THE GENERATOR RAN OUT OF CONNECTIONS: raise publish.connections");
    }
  }

  private void pairs(Stretch phase) {
    var homes = new TreeSet<String>();
    var viewers = new TreeSet<String>();
    for (String pair : phase.pairs().keySet()) {
      homes.add(pair.substring(0, pair.indexOf('>')));
      viewers.add(pair.substring(pair.indexOf('>') + 1));
    }
    out.printf("  %-16s", "p99 ms, home to");
    viewers.forEach(viewer -> out.printf("%10s", viewer));
    for (String home : homes) {
      out.printf("%n  %-16s", home);
      for (String viewer : viewers) {
        Spread spread = phase.pairs().get(home + ">" + viewer);
        out.printf(Locale.ROOT, "%10.1f", spread == null ? Double.NaN : spread.p99Ms());
      }
    }
    out.println();
  }

  private void spread(String label, Stretch stretch, Time time) {
    Spread spread = stretch.times().get(time);
    if (spread != null && spread.count() > 0) out.println("  " + label + ": " + spread);
  }

  private static String mishaps(ToLongFunction<Count> counts) {
    var text = new StringBuilder();
    for (Count count : MISHAPS) {
      long amount = counts.applyAsLong(count);
      String name = count.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      if (amount > 0) text.append(String.format(Locale.ROOT, ", %,d %s", amount, name));
    }
    return text.toString();
  }
}
