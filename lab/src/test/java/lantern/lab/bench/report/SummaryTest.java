package lantern.lab.bench.report;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.history.Violation.Kind;
import org.junit.jupiter.api.Test;

class SummaryTest {
  @Test
  void theLastLineSaysWhichChecksFailed() {
    var total =
        new RunResult.Stretch(
            "total", 1, Map.of(), Map.of(), null, Map.of(), 0, 0, 0, false, 0, 0, null, null,
            Map.of(), Map.of());
    var examples = List.of(new Violation(Kind.LOST, "a"), new Violation(Kind.GAP, "b"));
    var text = new StringWriter();

    new Summary(new PrintWriter(text))
        .print(new RunResult(0, 0, List.of(), List.of(), total, 0, 2, examples, List.of(), 0, 0));

    assertTrue(
        text.toString().strip().endsWith("2 violations, among them LOST, GAP"), text.toString());
  }
}
