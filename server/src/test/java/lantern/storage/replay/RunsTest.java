package lantern.storage.replay;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import lantern.Warnings;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.base.topic.Epoch;
import lantern.storage.disk.FileVolume;
import lantern.storage.disk.LaneReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunsTest {
  private static final byte[] EIGHTH_OF_A_RUN = new byte[3 << 20];

  private record Log(List<Entry> entries, AtomicLong first) implements LaneReader {
    Log(List<Entry> entries) {
      this(entries, new AtomicLong(1));
    }

    void addRuns(int count, Runs runs, Runnable afterEach) {
      var entry = entries.isEmpty() ? Entry.NONE : entries.getLast();
      for (int i = 0; i < count * 8; i++) {
        var stamp = new Entry.Stamp(new Epoch(1), 1, entries.size(), entries.size(), 0, 0);
        entry = entry.next(Entry.Kind.NO_OP, stamp, 0, EIGHTH_OF_A_RUN);
        entries.add(entry);
        runs.add(entry, null);
        afterEach.run();
      }
    }

    @Override
    public long reachedAsOf(long clockMillis) {
      return 0;
    }

    @Override
    public long firstPosition() {
      return first.get();
    }

    @Override
    public long committedThrough() {
      return entries.size();
    }

    @Override
    public LaneLog.Read read(long fromPosition, int maxBytes) {
      return new LaneLog.Read.Entries(entries.subList((int) fromPosition - 1, entries.size()));
    }
  }

  @Test
  void runsThatACatchUpPutOffAreRebuiltWithNoWarning(@TempDir Path dir) throws IOException {
    var log = new Log(new ArrayList<>());
    try (var folder = new FileVolume(dir, _ -> {});
        var warnings = new Warnings(Runs.class)) {
      var runs = new Runs(folder, log, Duration.ofMinutes(10), Long.MAX_VALUE, () -> 0, () -> {});
      var entry = Entry.NONE;
      for (int position = 0; position < 8 * OpenRun.FULL_ENTRIES; position++) {
        var stamp = new Entry.Stamp(new Epoch(1), 1, position, position, 0, 0);
        entry = entry.next(Entry.Kind.NO_OP, stamp, 0, new byte[0]);
        log.entries.add(entry);
        runs.add(entry, null);
      }
      assertTrue(awaitsRebuilding(runs));

      runs.tick();

      assertFalse(awaitsRebuilding(runs));
      assertEquals(List.of(), warnings.messages);
    }
  }

  @Test
  void noRunIsDroppedWhileTheDiskKeepsUp(@TempDir Path dir) throws IOException {
    var log = new Log(new ArrayList<>());
    var isHurried = new AtomicBoolean();
    try (var folder = new FileVolume(dir, _ -> {})) {
      var runs =
          new Runs(
              folder,
              log,
              Duration.ofMinutes(10),
              Long.MAX_VALUE,
              () -> 0,
              () -> isHurried.set(true));

      log.addRuns(
          8,
          runs,
          () -> {
            assertFalse(awaitsRebuilding(runs));
            if (isHurried.getAndSet(false)) assertDoesNotThrow(runs::tick);
          });
    }
  }

  @Test
  void filesAreDeletedAsFastAsTheyAreWritten(@TempDir Path dir) throws IOException {
    var log = new Log(new ArrayList<>());
    try (var folder = new FileVolume(dir, _ -> {})) {
      var runs = new Runs(folder, log, Duration.ofMinutes(10), Long.MAX_VALUE, () -> 0, () -> {});
      for (int round = 0; round < 4; round++) {
        log.first.set(log.entries.size() + 1);
        log.addRuns(8, runs, () -> {});
        runs.tick();

        assertTrue(folder.list().size() <= 8, folder.list().toString());
      }
    }
  }

  private static boolean awaitsRebuilding(Runs runs) {
    return runs.all().stream().anyMatch(run -> run instanceof StoredRun it && it.isDamaged());
  }
}
