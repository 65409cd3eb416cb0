package lantern.node.server;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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
 * have died with it. Any later word of them overrides that. They are forgotten a day after that
 * process ended, so no later than a neighbour forgets that it saw them stop. Only operators are
 * told, so losing the file costs nothing else. Any thread.
 */
final class DepartureBook {
  private static final System.Logger LOG = System.getLogger(DepartureBook.class.getName());

  /** In place of the time of its departure. */
  private static final long ATTACHED = 0;

  /** While gateways are attached, the file's time shows when they were last heard. */
  private static final Duration TOUCH_EVERY = Duration.ofMinutes(1);

  /**
   * @param heardEpochMs only for one that was attached when a process ended
   */
  private record Line(String name, Census census, long atEpochMs, @Nullable Long heardEpochMs) {}

  private final Path file;
  private final Supplier<List<Departed>> sinceStart;
  private final Supplier<List<Attached>> attached;
  private final Departures all = new Departures();
  private final Map<Departed, Long> heardEpochMs = new HashMap<>();
  private final Object writing = new Object();
  private List<Departed> written;
  private long touchedNanos = System.nanoTime();

  /** Whether each was stopping, by name. The rest of a census changes all the time. */
  private @Nullable Map<String, Boolean> writtenAttached = Map.of();

  DepartureBook(Path file, Supplier<List<Departed>> sinceStart, Supplier<List<Attached>> attached) {
    this.attached = attached;
    this.file = file;
    this.sinceStart = sinceStart;
    try {
      for (var line : Json.read(Files.readAllBytes(file), Line[].class)) {
        var gateway = new Departed(line.name, line.census, nanosAt(line.atEpochMs));
        all.add(gateway);
        if (line.heardEpochMs != null) heardEpochMs.put(gateway, line.heardEpochMs);
        if (line.atEpochMs != ATTACHED) continue;
        heardEpochMs.put(gateway, Files.getLastModifiedTime(file).toMillis());
        // Their time must be written, or each restart would renew it.
        writtenAttached = null;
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
      return all.recent(System.nanoTime()).stream().filter(it -> !isForgotten(it)).toList();
    }
  }

  private boolean isForgotten(Departed gateway) {
    return heardEpochMs.get(gateway) instanceof Long heard
        && System.nanoTime() - nanosAt(heard) > Departures.KEPT_NANOS;
  }

  /** May wait for the disk. After a failure the next call tries again. */
  void save() {
    synchronized (writing) {
      // In this order, one that leaves meanwhile is in either list.
      var present = attached.get();
      var recent = recent();
      var stopping = new HashMap<String, Boolean>();
      present.forEach(it -> stopping.put(it.name(), it.census().stopping()));
      if (recent.equals(written) && stopping.equals(writtenAttached)) {
        if (!present.isEmpty()) touchIfDue();
        return;
      }
      var lines =
          Stream.concat(
              recent.stream()
                  .map(it -> new Line(it.name(), it.census(), epochMsAt(it), heardEpochMs.get(it))),
              present.stream().map(it -> new Line(it.name(), it.census(), ATTACHED, null)));
      try {
        Files.writeString(file, Json.write(lines.toList()));
        written = recent;
        writtenAttached = stopping;
      } catch (IOException e) {
        LOG.log(Level.DEBUG, "cannot write {0}: {1}", file, e);
      }
    }
  }

  private void touchIfDue() {
    if (System.nanoTime() - touchedNanos < TOUCH_EVERY.toNanos()) return;
    touchedNanos = System.nanoTime();
    try {
      Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "cannot write {0}: {1}", file, e);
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
