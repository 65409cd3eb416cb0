package lantern.lab.bench.report;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import lantern.lab.bench.report.RunResult.Moment;
import lantern.lab.bench.report.RunResult.Stretch;

/** A run as an SVG picture: latency by the second on a log scale, with deliveries beneath. */
public final class Plot {
  private static final int WIDTH = 960;
  private static final int HEIGHT = 470;
  private static final int LEFT = 60;
  private static final int RIGHT = WIDTH - 20;
  private static final int TOP = 85;
  private static final int LATENCY_BOTTOM = 335;
  private static final int RATE_TOP = 360;
  private static final int BOTTOM = 435;
  private static final List<String> DECADES = List.of("10 ms", "100 ms", "1 s", "10 s", "100 s");

  private final RunResult result;
  private final StringBuilder svg = new StringBuilder();

  private Plot(RunResult result) {
    this.result = result;
  }

  public static String of(RunResult result) {
    return new Plot(result).draw();
  }

  private String draw() {
    add("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' ", WIDTH, HEIGHT);
    add(
        "font-family='sans-serif' font-size='12'>%n<rect width='100%%' height='100%%' fill='white'/>%n");
    phases();
    for (int i = 0; i < DECADES.size(); i++) {
      double y = latencyY(Math.pow(10, i + 1));
      add("<path d='M%d %.1fH%d' stroke='#ccc'/>%n", LEFT, y, RIGHT);
      label(LEFT - 6, y + 4, "end", "#333", DECADES.get(i));
    }
    line(0, "#999", "slowest acknowledgement", moment -> latencyY(moment.ackMaxMs()));
    line(1, "#1f77b4", "delivery, p50", moment -> latencyY(moment.p50Ms()));
    line(2, "#d62728", "delivery, p99 of the worst pair", moment -> latencyY(moment.worstP99Ms()));
    long most = result.timeline().stream().mapToLong(Moment::delivered).max().orElse(0) + 1;
    line(
        3,
        "#2ca02c",
        "deliveries a second",
        m -> BOTTOM - (BOTTOM - RATE_TOP) * (double) m.delivered() / most);
    label(LEFT - 6, RATE_TOP + 4, "end", "#333", String.format(Locale.ROOT, "%,dk", most / 1000));
    label(LEFT - 6, BOTTOM, "end", "#333", "0");
    int stepSeconds = 10 * Math.ceilDiv(result.timeline().size(), 120);
    for (int second = 0; second < result.timeline().size(); second += stepSeconds) {
      label(x(second), BOTTOM + 18, "middle", "#333", second + " s");
    }
    return svg.append("</svg>\n").toString();
  }

  private void phases() {
    int second = 0;
    for (int i = 0; i < result.phases().size(); i++) {
      Stretch phase = result.phases().get(i);
      double left = x(second);
      second += phase.seconds();
      add("<rect x='%.1f' y='%d' width='%.1f' ", left, TOP, x(second) - left);
      add("height='%d' fill='%s'/>%n", BOTTOM - TOP, i % 2 == 0 ? "#fafafa" : "#ececec");
      label(left + 2, TOP - 6 - 14 * (i % 3), "start", "#333", phase.name());
    }
  }

  private void line(int index, String colour, String name, ToDoubleFunction<Moment> y) {
    add("<polyline fill='none' stroke='%s' stroke-width='1.3' points='", colour);
    for (int second = 0; second < result.timeline().size(); second++) {
      add("%.1f,%.1f ", x(second + 0.5), y.applyAsDouble(result.timeline().get(second)));
    }
    add("'/>%n");
    label(LEFT + 215 * index, 18, "start", colour, "— " + name);
  }

  private void label(double x, double y, String anchor, String colour, String text) {
    String safe = text.replace("&", "&amp;").replace("<", "&lt;");
    add(
        "<text x='%.1f' y='%.1f' text-anchor='%s' fill='%s'>%s</text>%n",
        x, y, anchor, colour, safe);
  }

  private double x(double second) {
    return LEFT + (RIGHT - LEFT) * second / result.timeline().size();
  }

  private static double latencyY(double millis) {
    double decades = Math.clamp(Math.log10(Math.max(millis, 1)) - 1, 0, DECADES.size() - 1);
    return LATENCY_BOTTOM - (LATENCY_BOTTOM - TOP) * decades / (DECADES.size() - 1);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a new dependency.
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values));
  }
}
