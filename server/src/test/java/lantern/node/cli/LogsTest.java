package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogsTest {
  private final ByteArrayOutputStream written = new ByteArrayOutputStream();
  private final Logs logs = new Logs(new PrintStream(written, true, UTF_8));

  @Test
  void noTextOrStackTraceStartsASecondLine() {
    LogRecord record = record(0, "lantern.replication.relay.Puller", "a\nforged \u001b[2J line");
    record.setThrown(new IllegalStateException("why", new ArithmeticException("because")));

    logs.publish(record);

    assertEquals(1, lines().size());
    String start =
        "1970-01-01T00:00:00.000Z INFO relay: a\\u000aforged \\u001b[2J line: java.lang.";
    assertTrue(lines().getFirst().startsWith(start), lines().getFirst());
  }

  @Test
  void aStormIsCountedAndBuriesNothingElse() {
    for (int i = 0; i < 1050; i++) logs.publish(record(0, "lantern.node.net.Dial", "refused"));
    logs.publish(record(1, "lantern.storage.disk.Health", "full"));
    logs.publish(record(10, "lantern.node.net.Dial", "connected"));

    assertEquals(
        List.of(
            "1970-01-01T00:00:00.000Z INFO net: too many lines; counting the rest",
            "1970-01-01T00:00:01.000Z INFO disk: full",
            "1970-01-01T00:00:10.000Z INFO net: left out 1000",
            "1970-01-01T00:00:10.000Z INFO net: connected"),
        lines().stream().skip(Logs.QUOTA_LINES).toList());
  }

  @Test
  @Timeout(value = 30, threadMode = SEPARATE_THREAD)
  void aReaderThatStallsHoldsUpNobodyAndIsToldWhatItMissed() {
    int records = 1000;
    // The stream takes no bytes while its lock is held.
    synchronized (written) {
      var core =
          CompletableFuture.runAsync(
              () -> {
                for (int i = 0; i < records; i++) {
                  logs.publish(record(i, "lantern.node.net.Dial", "x".repeat(4000)));
                }
              });
      core.join();
    }
    int kept = lines().size();
    logs.publish(record(records, "lantern.node.net.Dial", "connected"));

    assertTrue(kept * 4000 <= LineWriter.MAX_WAITING_CHARS);
    assertTrue(lines().get(kept).contains("dropped " + (records - kept) + " lines"));
    assertTrue(lines().getLast().endsWith("connected"));
  }

  private static LogRecord record(long atSeconds, String logger, String message) {
    var record = new LogRecord(Level.INFO, message);
    record.setLoggerName(logger);
    record.setInstant(Instant.ofEpochSecond(atSeconds));
    return record;
  }

  private List<String> lines() {
    logs.flush();
    return written.toString(UTF_8).lines().toList();
  }
}
