package lantern.lab.bench.report;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;

/**
 * What the clients of one load host saw in a phase. The phase's totals include them.
 *
 * @param cores what its generator processes used
 * @param late how late their timers ran
 * @param deliveryP99Ms of its worst pair of regions
 * @param back its viewers' returns in a storm
 * @param ownBackP999Ms how long those viewers waited for this host
 */
public record LoadHostFigures(
    double cores,
    Spread late,
    long delivered,
    double deliveryP99Ms,
    Spread back,
    double ownBackP999Ms,
    long timedOut,
    long dropped) {

  static LoadHostFigures of(Measurements host, long seconds) {
    return new LoadHostFigures(
        host.count(Count.GENERATOR_MICROS) / 1e6 / Math.max(1, seconds),
        host.spread(Time.LATE),
        host.count(Count.DELIVERED),
        host.worstP99Ms(),
        host.spread(Time.CATCH_UP),
        host.spread(Time.RETURN_DELAY).p999Ms(),
        host.count(Count.TIMED_OUT),
        host.count(Count.DROPPED));
  }

  /** Adds a column for each figure. Times are in milliseconds. */
  public static <R> TextTable<R> columns(TextTable<R> table, Function<R, LoadHostFigures> host) {
    record Column(String heading, int decimals, ToDoubleFunction<LoadHostFigures> figure) {}
    for (Column column :
        List.of(
            new Column("cores", 2, LoadHostFigures::cores),
            new Column("late: p99", 0, it -> it.late.p99Ms()),
            new Column("most", 0, it -> it.late.maxMs()),
            new Column("delivered", 0, LoadHostFigures::delivered),
            new Column("p99", 0, it -> it.delivered == 0 ? Double.NaN : it.deliveryP99Ms),
            new Column("returns", 0, it -> it.ifReturns((double) it.back.count())),
            new Column("half back", 0, it -> it.ifReturns(it.back.p50Ms())),
            new Column("99.9% back", 0, it -> it.ifReturns(it.back.p999Ms())),
            new Column("its own part", 0, it -> it.ifReturns(it.ownBackP999Ms)),
            new Column("timed out", 0, LoadHostFigures::timedOut),
            new Column("dropped", 0, LoadHostFigures::dropped))) {
      table.number(
          column.heading, column.decimals, row -> column.figure.applyAsDouble(host.apply(row)));
    }
    return table;
  }

  private double ifReturns(double figure) {
    return back.count() == 0 ? Double.NaN : figure;
  }
}
