package lantern.lab.bench.report;

import java.util.function.ToDoubleFunction;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;
import lantern.lab.bench.report.RunResult.Stretch;

/** The figures that a run is judged by, with a row for each phase. Times are in milliseconds. */
public final class PhaseTable {
  private PhaseTable() {}

  public static TextTable<Stretch> of(RunResult result) {
    return new TextTable<>(result.phases())
        .text("phase", Stretch::name)
        .number("p99", 0, Stretch::worstP99Ms)
        .number("worst 5 s", 0, Stretch::worstFiveSecondsP99Ms)
        .number("ack p50", 0, time(Time.ACK, Spread::p50Ms))
        .number("ack p99", 0, time(Time.ACK, Spread::p99Ms))
        .number("refused", 0, phase -> phase.count(Count.REFUSED))
        .number("dropped", 0, phase -> phase.count(Count.DROPPED))
        .number("99.9% back", 0, time(Time.CATCH_UP, Spread::p999Ms))
        .number("99.9% moved", 0, time(Time.MOVE, Spread::p999Ms))
        .text("level after", PhaseTable::level)
        .number("untouched: worst 5 s", 0, fault(FaultOutcome::untouchedP99Ms))
        .number("refused", 0, fault(FaultOutcome::untouchedRefused))
        .number("dropped", 0, fault(FaultOutcome::untouchedDropped))
        .number("generator's: p99", 0, own(GeneratorDelay::deliveryP99Ms))
        .number(
            "back", 0, own(delay -> delay.returnP999Ms() > 0 ? delay.returnP999Ms() : Double.NaN))
        .text("by it", phase -> phase.generatorBound() ? "SPOILED" : "");
  }

  static String level(Stretch phase) {
    FaultOutcome fault = phase.fault();
    if (fault == null) return "";
    return fault.levelAfterS() == null ? "never" : fault.levelAfterS() + " s";
  }

  private static ToDoubleFunction<Stretch> time(Time time, ToDoubleFunction<Spread> figure) {
    return phase -> {
      Spread spread = phase.times().get(time);
      return spread == null || spread.count() == 0 ? Double.NaN : figure.applyAsDouble(spread);
    };
  }

  private static ToDoubleFunction<Stretch> fault(ToDoubleFunction<FaultOutcome> figure) {
    return phase -> phase.fault() == null ? Double.NaN : figure.applyAsDouble(phase.fault());
  }

  private static ToDoubleFunction<Stretch> own(ToDoubleFunction<GeneratorDelay> figure) {
    return phase -> phase.own() == null ? Double.NaN : figure.applyAsDouble(phase.own());
  }
}
