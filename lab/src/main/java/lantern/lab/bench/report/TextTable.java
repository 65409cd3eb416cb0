package lantern.lab.bench.report;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Rows in aligned columns. A column with nothing in it is left out. */
public final class TextTable<R> {
  private static final String BLANK = "-";

  private final List<R> rows;
  private final List<List<String>> columns = new ArrayList<>();

  public TextTable(List<R> rows) {
    this.rows = rows;
  }

  public TextTable<R> text(String heading, Function<R, String> cell) {
    List<String> cells = rows.stream().map(cell).map(it -> it.isEmpty() ? BLANK : it).toList();
    if (!cells.stream().allMatch(BLANK::equals)) {
      columns.add(Stream.concat(Stream.of(heading), cells.stream()).toList());
    }
    return this;
  }

  /** NaN makes a blank. */
  public TextTable<R> number(String heading, int decimals, ToDoubleFunction<R> cell) {
    String format = "%,." + decimals + "f";
    return text(
        heading,
        row -> {
          double value = cell.applyAsDouble(row);
          return Double.isNaN(value) ? "" : String.format(Locale.ROOT, format, value);
        });
  }

  public void print(PrintWriter out) {
    var lines = Stream.generate(StringBuilder::new).limit(rows.size() + 1).toList();
    for (int i = 0; i < columns.size(); i++) {
      List<String> column = columns.get(i);
      int width = column.stream().mapToInt(String::length).max().orElseThrow();
      String format = "  %" + (i == 0 ? -width : width) + "s";
      for (int row = 0; row < lines.size(); row++) {
        lines.get(row).append(String.format(format, column.get(row)));
      }
    }
    lines.forEach(out::println);
  }
}
