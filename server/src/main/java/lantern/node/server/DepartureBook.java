package lantern.node.server;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lantern.node.admin.Json;
import lantern.slices.message.Census;
import lantern.slices.serve.Departures;
import lantern.slices.serve.Departures.Departed;
import lantern.slices.serve.SliceService.Attached;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's gateways in a file, so that a restart does not hide that one is missing. Those
 * that were attached when the last process ended count as departed when this one starts: they may
 * have died with it. Any later word of them overrides that. Only operators are told, so losing the
 * file costs nothing else. Any thread.
 */
final class DepartureBook {
  private static final System.Logger LOG = System.getLogger(DepartureBook.class.getName());

  /** In place of the time of its departure. */
  private static final long ATTACHED = 0;

  private record Line(String name, Census census, long atEpochMs) {}

  private final Path file;
  private final Supplier<List<Departed>> sinceStart;
  private final Supplier<List<Attached>> attached;
  private final Departures all = new Departures();
  private final Object writing = new Object();
  private List<Departed> written;

  /** Whether each was stopping, by name. The rest of a census changes all the time. */
  private @Nullable Map<String, Boolean> writtenAttached = Map.of();

  DepartureBook(Path file, Supplier<List<Departed>> sinceStart, Supplier<List<Attached>> attached) {
    this.attached = attached;
    this.file = file;
    this.sinceStart = sinceStart;
    try {
      for (var line : Json.read(Files.readAllBytes(file), Line[].class)) {
        all.add(new Departed(line.name, line.census, nanosAt(line.atEpochMs)));
        // Their time must be written, or each restart would renew it.
        if (line.atEpochMs == ATTACHED) writtenAttached = null;
      }
    } catch (NoSuchFileException _) {
      // No gateway has come yet.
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
      // In this order, one that leaves meanwhile is in either list.
      var present = attached.get();
      var recent = recent();
      var stopping = new HashMap<String, Boolean>();
      present.forEach(it -> stopping.put(it.name(), it.census().stopping()));
      if (recent.equals(written) && stopping.equals(writtenAttached)) return;
      var lines =
          Stream.concat(
              recent.stream().map(it -> new Line(it.name(), it.census(), epochMsAt(it))),
              present.stream().map(it -> new Line(it.name(), it.census(), ATTACHED)));
      try {
        Files.writeString(file, Json.write(lines.toList()));
        written = recent;
        writtenAttached = stopping;
      } catch (IOException e) {
        LOG.log(Level.DEBUG, "cannot write {0}: {1}", file, e);
      }
    }
  }

  private static long nanosAt(long epochMs) {
    if (epochMs == ATTACHED) return System.nanoTime();
    long agoMs =
        Math.clamp(System.currentTimeMillis() - epochMs, 0, Duration.ofDays(365).toMillis());
    return System.nanoTime() - Duration.ofMillis(agoMs).toNanos();
  }

  private static long epochMsAt(Departed gateway) {
    return Instant.now().minusNanos(System.nanoTime() - gateway.atNanos()).toEpochMilli();
  }
}
