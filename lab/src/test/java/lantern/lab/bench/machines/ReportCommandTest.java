package lantern.lab.bench.machines;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ReportCommandTest {
  /**
   * With only the fields that 0.5.0 saved. Its two phases are seconds 100 to 102, and 102 to 105.
   */
  private static final String RESULT =
      """
      {"startEpochSecond": 100, "viewers": 1, "phases": [%s, %s], "timeline": [], "total": %s,
       "audited": 1, "violations": 0, "examples": [], "clocks": [], "serverBytesBeforeViewers": 0}"""
          .formatted(stretch("calm", 2), stretch("deaths", 3), stretch("total", 5));

  @TempDir private Path folder;
  private final StringWriter text = new StringWriter();

  private static String stretch(String name, int seconds) {
    return """
        {"name": "%s", "seconds": %d, "counts": {"DELIVERED": 5}, "pairs": {}, "worstP99Ms": 7,
         "times": {"LATE": {"count": 1, "p50Ms": 1, "p99Ms": 1, "p999Ms": 1, "maxMs": 1}},
         "latency": {"count": 5, "p50Ms": 1, "p99Ms": 7, "p999Ms": 7, "maxMs": 7},
         "worstFiveSecondsP99Ms": 7, "generatorBusy": 0, "generatorBound": false,
         "serverCores": 0, "serverBytes": 0}"""
        .formatted(name, seconds);
  }

  @Test
  void givesEachPhaseItsOwnSamplesAndLeavesTheDeadOutOfTheMedian() throws IOException {
    Files.writeString(host("load").resolve("result.json"), RESULT);
    samples("a", 900, 20, 20, 110, 110, 110);
    samples("b", 900, 40, 40, 0);
    samples("c", 900, 60, 60);

    assertEquals(0, report());

    assertShows("calm 0.40 0.60 2.00 2.00 0.10 0.10");
    assertShows("deaths 1.10 1.10 2.00 2.00 0.10 0.10");
    assertShows("thread calm deaths GC Thread 0.12 0.12");
    assertShows("Found 4 hosts of 5");
  }

  @Test
  void saysWhenTheServersFinishedAndWhatTheLastWasDoing() throws IOException {
    String replica =
        "\"sydney/%s\": {\"viewers\": 9, \"deliveryP50Ms\": 0, \"deliveryP99Ms\": 0, \"worstFiveSecondsP99Ms\": 0, \"ackP99Ms\": 0, \"backP999Ms\": %d, \"refused\": 0, \"dropped\": 0, \"turnedAway\": 0}";
    String replicas = replica.formatted("a", 300) + "," + replica.formatted("b", 900);
    Files.writeString(
        host("load").resolve("result.json"),
        RESULT.replace(
            "\"name\": \"calm\",", "\"name\": \"calm\", \"replicas\": {" + replicas + "},"));
    samples("a", 900, 20, 20);
    samples("b", 900, 40, 80);

    assertEquals(0, report());

    assertShows("calm 99.9% back 2 300 900 900");
    assertShows("calm 99.9% back b 9 0.40 0.00 0.00 0.00 1.60 0.10");
  }

  @Test
  void aRunWithNoResultFails() throws IOException {
    samples("a", 20);
    assertEquals(1, report());
    assertShows("run-1 HAS NO RESULT");
  }

  /** From second 100 to 105. After the last of {@code ticks}, the process is gone. */
  private void samples(String name, int... ticks) throws IOException {
    var lines = new StringBuilder();
    for (int i = 0; i <= 5; i++) {
      lines.append(100 + i).append(".004\t1.000\tbusy=200\tstolen=10");
      if (i < ticks.length) {
        lines.append("\tprocess=" + ticks[i] + "\tthread GC Thread#0=5\tthread GC Thread#1=7");
      }
      lines.append('\n');
    }
    Files.writeString(host(name).resolve("samples.txt"), lines + "106.0\t1.0\tbus");
  }

  private Path host(String name) throws IOException {
    Path host = Files.createDirectories(folder.resolve("copied-from-" + name + "/run-1/" + name));
    Files.writeString(host.resolve("notes.txt"), "host 0 (" + name + ") of 5, playing x.yaml\n");
    return host;
  }

  private int report() {
    return new CommandLine(new ReportCommand())
        .setOut(new PrintWriter(text))
        .execute(folder.toString());
  }

  private void assertShows(String words) {
    assertTrue(text.toString().replaceAll("\\s+", " ").contains(words), text.toString());
  }
}
