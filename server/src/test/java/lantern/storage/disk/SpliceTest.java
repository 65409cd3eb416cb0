package lantern.storage.disk;

import static lantern.storage.disk.StoreRig.FIRST;
import static lantern.storage.disk.StoreRig.REMOTE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import lantern.base.cluster.LaneId;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import org.junit.jupiter.api.Test;

/** Folders that hold the files of two times, or of two histories. */
class SpliceTest {
  private record Folder(Map<String, byte[]> files, List<Entry> entries) {}

  private final StoreRig machine = new StoreRig(new SplittableRandom(1));

  @Test
  void aBackupOverAnotherHistoryOpensAsTheBackup() {
    for (int size : List.of(90, 200, 330)) {
      for (int count = 12; count < 100; count += 7) {
        var backup = folder(FIRST, count, size);

        open(folder(FIRST, 60, 201), backup);

        assertEquals(Entries.chains(backup.entries), Entries.chains(readable(FIRST)));
      }
    }
  }

  @Test
  void soDoesOneOverItsOwnFuture() {
    for (int count = 12; count < 30; count++) {
      var backup = folder(FIRST, count, 200);
      var later = folder(FIRST, 60, 200);

      open(later, backup);

      // Where the two happen to join, nothing is given up.
      int kept = (int) machine.store.lane(FIRST).last().position();
      assertTrue(kept >= count);
      assertEquals(Entries.chains(later.entries.subList(0, kept)), Entries.chains(readable(FIRST)));
    }
  }

  @Test
  void anotherHomesLaneIsOneChainOrWaitsForRepair() {
    for (int size : List.of(90, 200, 330)) {
      for (int count = 12; count < 100; count += 7) {
        open(folder(REMOTE, 60, 201), folder(REMOTE, count, size));

        var log = machine.store.lane(REMOTE);
        boolean isNoted = log.damagedPosition().isPresent();
        var entries = readable(REMOTE);
        for (int i = 1; i < entries.size(); i++) {
          assertTrue(entries.get(i).follows(entries.get(i - 1)));
        }
        assertTrue(isNoted || entries.getLast().position() == log.last().position());
      }
    }
  }

  @Test
  void aHoleBetweenTwoHistoriesIsFoundToBeBeyondRepair() {
    var live = folder(REMOTE, 60, 201);
    live.files.keySet().removeIf(file -> file.matches("sydney\\.0\\.1\\.(1|9|17)\\..*"));
    open(live, folder(REMOTE, 12, 200));
    var log = machine.store.lane(REMOTE);
    assertFalse(log.isBeyondRepair());

    log.repair(log.last().epoch(), live.entries.subList(12, 30));
    machine.settle();

    assertTrue(log.isBeyondRepair());
  }

  /** The same size gives the same history. */
  private static Folder folder(LaneId lane, int count, int bodyBytes) {
    var other = new StoreRig(new SplittableRandom(2));
    var entries = new ArrayList<Entry>();
    for (int i = 0; i < count; i++) {
      entries.addAll(Entries.add(other.store.lane(lane), 1, bodyBytes));
      other.settle();
    }
    return new Folder(other.volume.copy(), entries);
  }

  private void open(Folder under, Folder over) {
    var files = new TreeMap<>(under.files);
    files.putAll(over.files);
    machine.volume.restore(files);
    machine.isCopy = true;
    machine.start();
  }

  /** From the start, as far as the first damage. */
  private List<Entry> readable(LaneId lane) {
    var log = machine.store.lane(lane);
    var entries = new ArrayList<Entry>();
    for (long at = log.firstPosition(); at <= log.committedThrough(); at++) {
      if (!(log.readWaiting(at, 0) instanceof LaneLog.Read.Entries(var read))) break;
      entries.addAll(read);
    }
    return entries;
  }
}
