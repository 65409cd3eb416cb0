package lantern.node.cli;

import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.logging.Handler;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;

/**
 * Writes each log record as one line. Past a quota, records of one source and level are only
 * counted, so a storm buries no other news. Lines are dropped, and counted, while the log's reader
 * is far behind.
 */
public final class Logs extends Handler {
  static final int QUOTA_LINES = 50;
  static final Duration QUOTA_WINDOW = Duration.ofSeconds(10);
  private static final int LINE_MAX_CHARS = 4000;
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

  /** The JDK's own manager drops every handler when shutdown begins, which is when we drain. */
  public static final class Manager extends LogManager {
    @Override
    public void reset() {}
  }

  private final LineWriter out;
  private final Map<String, Integer> countBySource = new HashMap<>();
  private Instant windowStart = Instant.EPOCH;
  private long droppedLines;

  Logs(PrintStream out) {
    this.out = new LineWriter(out);
  }

  /** Call before anything logs. */
  static void install() {
    System.setProperty("java.util.logging.manager", Manager.class.getName());
    Logger root = Logger.getLogger("");
    for (Handler handler : root.getHandlers()) root.removeHandler(handler);
    var logs = new Logs(System.err);
    root.addHandler(logs);
    Runtime.getRuntime().addShutdownHook(new Thread(logs::flush, "flush-log"));
  }

  @Override
  public synchronized void publish(LogRecord record) {
    Instant now = record.getInstant();
    if (Duration.between(windowStart, now).abs().compareTo(QUOTA_WINDOW) >= 0) startWindow(now);
    String source = level(record) + " " + part(record);
    int count = countBySource.merge(source, 1, Integer::sum);
    if (count <= QUOTA_LINES) print(now, source, text(record));
    else if (count == QUOTA_LINES + 1) print(now, source, "too many lines; counting the rest");
  }

  @Override
  public void flush() {
    out.flush();
  }

  @Override
  public void close() {}

  private void startWindow(Instant now) {
    countBySource.forEach(
        (source, count) -> {
          if (count > QUOTA_LINES) print(now, source, "left out " + (count - QUOTA_LINES));
        });
    countBySource.clear();
    windowStart = now;
  }

  private void print(Instant at, String source, String text) {
    String cut = text.length() > LINE_MAX_CHARS ? text.substring(0, LINE_MAX_CHARS) + "..." : text;
    String lines = line(at, source, cut);
    if (droppedLines > 0) {
      String loss = "dropped " + droppedLines + " lines, since the log was not being read";
      lines = line(at, "WARN cli", loss) + System.lineSeparator() + lines;
    }
    droppedLines = out.offer(lines) ? 0 : droppedLines + 1;
  }

  private static String line(Instant at, String source, String text) {
    return TIME.format(at) + " " + source + ": " + Terminal.oneLine(text);
  }

  private static String level(LogRecord record) {
    return switch (record.getLevel().getName()) {
      case "SEVERE" -> "ERROR";
      case "WARNING" -> "WARN";
      case "INFO" -> "INFO";
      default -> "DEBUG";
    };
  }

  /**
   * {@code lantern.replication.relay.pull.Puller} gives {@code relay}, and {@code io.netty.Any}
   * gives netty.
   */
  private static String part(LogRecord record) {
    String name = Objects.requireNonNullElse(record.getLoggerName(), "");
    String[] names = name.replaceFirst("^lantern\\.[a-z]+(?=\\.[a-z])", "lantern").split("\\.", 3);
    return names[Math.min(1, names.length - 1)];
  }

  private static String text(LogRecord record) {
    String message = String.valueOf(new SimpleFormatter().formatMessage(record));
    if (record.getThrown() == null) return message;
    var trace = new StringWriter();
    record.getThrown().printStackTrace(new PrintWriter(trace));
    return message + ": " + trace.toString().strip().replaceAll("\\R\\s*", " | ");
  }
}
