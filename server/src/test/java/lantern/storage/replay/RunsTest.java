package lantern.storage.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lantern.Warnings;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.base.topic.Epoch;
import lantern.storage.disk.FileVolume;
import lantern.storage.disk.LaneReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunsTest {
  private record Log(List<Entry> entries) implements LaneReader {
    @Override
    public long reachedAsOf(long clockMillis) {
      return 0;
    }

    @Override
    public long firstPosition() {
      return 1;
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
      var runs = new Runs(folder, log, Duration.ofMinutes(10), Long.MAX_VALUE, () -> 0);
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

  private static boolean awaitsRebuilding(Runs runs) {
    return runs.all().stream().anyMatch(run -> run instanceof StoredRun it && it.isDamaged());
  }
}
