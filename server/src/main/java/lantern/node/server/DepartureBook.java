package lantern.node.server;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import lantern.node.admin.Json;
import lantern.slices.message.Census;
import lantern.slices.serve.Departures;
import lantern.slices.serve.Departures.Departed;

/**
 * Keeps the departed gateways in a file, so that a restart does not hide that one is missing. Only
 * operators are told of them, so losing the file costs nothing else. Any thread.
 */
final class DepartureBook {
  private static final System.Logger LOG = System.getLogger(DepartureBook.class.getName());

  private record Line(String name, Census census, long atEpochMs) {}

  private final Path file;
  private final Supplier<List<Departed>> sinceStart;
  private final Departures all = new Departures();
  private final Object writing = new Object();
  private List<Departed> written;

  DepartureBook(Path file, Supplier<List<Departed>> sinceStart) {
    this.file = file;
    this.sinceStart = sinceStart;
    try {
      Arrays.stream(Json.read(Files.readAllBytes(file), Line[].class))
          .map(line -> new Departed(line.name, line.census, nanosAt(line.atEpochMs)))
          .forEach(all::add);
    } catch (NoSuchFileException _) {
      // No gateway has left yet.
    } catch (IOException e) {
      LOG.log(Level.WARNING, "cannot read the departed gateways in {0}: {1}", file, e);
    }
    written = all.recent(System.nanoTime());
  }

  List<Departed> recent() {
    synchronized (all) {
      sinceStart.get().stream()
          .sorted(Comparator.comparingLong(Departed::atNanos))
          .forEach(all::add);
      return all.recent(System.nanoTime());
    }
  }

  /** May wait for the disk. After a failure the next call tries again. */
  void save() {
    synchronized (writing) {
      var recent = recent();
      if (recent.equals(written)) return;
      var lines = recent.stream().map(it -> new Line(it.name(), it.census(), epochMsAt(it)));
      try {
        Files.writeString(file, Json.write(lines.toList()));
        written = recent;
      } catch (IOException e) {
        LOG.log(Level.DEBUG, "cannot write {0}: {1}", file, e);
      }
    }
  }

  private static long nanosAt(long epochMs) {
    long agoMs =
        Math.clamp(System.currentTimeMillis() - epochMs, 0, Duration.ofDays(365).toMillis());
    return System.nanoTime() - Duration.ofMillis(agoMs).toNanos();
  }

  private static long epochMsAt(Departed gateway) {
    return Instant.now().minusNanos(System.nanoTime() - gateway.atNanos()).toEpochMilli();
  }
}
