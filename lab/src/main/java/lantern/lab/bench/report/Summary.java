package lantern.lab.bench.report;

import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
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
    Count.FLOOD_STORED,
    Count.FLOOD_REFUSED,
    Count.CONNECTED,
    Count.DROPPED,
    Count.TURNED_AWAY,
    Count.TIMED_OUT,
    Count.LAPSED,
    Count.NEVER_BACK,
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
  private static final int WORST_NAMED = 3;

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
    if (result.phases().size() > 1) {
      PhaseTable.of(result).print(out);
      out.println();
    }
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
    verdict(result);
  }

  /** Ends with one line that says whether the run kept its promises, and can be believed. */
  public void verdict(RunResult result) {
    result.examples().forEach(example -> out.println("  " + example));
    Stretch total = result.total();
    out.printf(
        Locale.ROOT,
        "%s: %,d of %,d events acknowledged, %,d deliveries checked, %,d subscriptions audited,"
            + " %,d violations%s%s%n",
        result.violations() == 0 ? "Nothing lost" : "FAILED",
        total.count(Count.ACKNOWLEDGED),
        total.count(Count.SCHEDULED),
        total.count(Count.DELIVERED),
        result.audited(),
        result.violations(),
        kinds(result.examples()),
        doubts(result));
    out.flush();
  }

  private static String doubts(RunResult result) {
    var spoiled =
        result.phases().stream().filter(Stretch::generatorBound).map(Stretch::name).toList();
    return (spoiled.isEmpty() ? "" : "; THE GENERATOR SPOILED " + String.join(", ", spoiled))
        + (result.lateSeconds() == 0
            ? ""
            : "; THE PHASES BEGAN " + result.lateSeconds() + " s LATE");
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
    spread("back with all that they missed", phase, Time.CATCH_UP);
    spread("moved to another region", phase, Time.MOVE);
    if (phase.pairs().size() > 1) pairs(phase);
    if (phase.fault() != null) fault(phase, phase.fault());
    worstOf(phase.replicas(), "replica, p99", ReplicaFigures::deliveryP99Ms);
    worstOf(phase.replicas(), "replica, 99.9% back", ReplicaFigures::backP999Ms);
    worstOf(phase.loadHosts(), "load host, p99", LoadHostFigures::deliveryP99Ms);
    worstOf(phase.loadHosts(), "load host, 99.9% back", host -> host.back().p999Ms());
    worstOf(phase.loadHosts(), "load host, timers' p99", host -> host.late().p99Ms());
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
        "  generator: busiest thread %.0f%%, timers late by %s%n",
        100 * phase.generatorBusy(),
        phase.times().get(Time.LATE));
    if (phase.own() != null) own(phase.own());
    if (phase.generatorBound()) out.println("  THE GENERATOR WAS A BOTTLENECK: give it more cores");
    if (phase.count(Count.HELD_UP) > phase.count(Count.SCHEDULED) / 100) {
      out.println("  THE GENERATOR RAN OUT OF CONNECTIONS: raise publish.connections");
    }
  }

  private void own(GeneratorDelay own) {
    out.printf(Locale.ROOT, "  generator: added at most %.1f ms to a p99", own.deliveryP99Ms());
    if (own.returnP999Ms() > 0) {
      out.printf(Locale.ROOT, ", and %.1f ms to the return of 99.9%%", own.returnP999Ms());
    }
    out.printf("; its longest stall was on %s%n", own.longestStall().machine());
  }

  private void fault(Stretch phase, FaultOutcome fault) {
    out.printf(
        Locale.ROOT,
        "  apart from %s: p99 %.1f in the worst 5 s, %,d refused, %,d dropped%n  level after: %s%n",
        String.join(", ", fault.touched()),
        fault.untouchedP99Ms(),
        fault.untouchedRefused(),
        fault.untouchedDropped(),
        PhaseTable.level(phase));
  }

  private <F> void worstOf(Map<String, F> parts, String label, ToDoubleFunction<F> figure) {
    Comparator<Map.Entry<String, F>> order =
        Map.Entry.comparingByValue(Comparator.comparingDouble(figure).reversed());
    var worstFirst =
        parts.entrySet().stream()
            .filter(part -> figure.applyAsDouble(part.getValue()) > 0)
            .sorted(order)
            .toList();
    if (worstFirst.size() < 2) return;
    double medianMs = figure.applyAsDouble(worstFirst.get(worstFirst.size() / 2).getValue());
    out.printf(Locale.ROOT, "  by %s: median %.1f ms; worst", label, medianMs);
    for (var part : worstFirst.stream().limit(WORST_NAMED).toList()) {
      out.printf(Locale.ROOT, "  %s %.1f", part.getKey(), figure.applyAsDouble(part.getValue()));
    }
    out.println();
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
