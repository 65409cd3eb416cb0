package lantern.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletionException;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.storage.disk.FaultyVolume;
import org.junit.jupiter.api.Test;

/** A process is killed before its checkpoint's name is synced, and the next one finds that file. */
final class FoundCheckpointTest {
  private static final Topic BOARD = IndexRig.topic("board");

  private static final class KilledBeforeSync extends RuntimeException {}

  private final FaultyVolume volume = new FaultyVolume(new Random(1));
  private Map<String, byte[]> synced = Map.of();
  private boolean isKillDue;

  FoundCheckpointTest() {
    volume.device =
        new FaultyVolume.Device() {
          @Override
          public void flush(String path) {
            if (!path.endsWith("/")) return;
            if (isKillDue) throw new KilledBeforeSync();
            synced = volume.copy();
          }
        };
  }

  @Test
  void aPowerCutBeforeItsNameIsSyncedLosesNoHeads() {
    try (var rig = new IndexRig(volume)) {
      restartFromAKillInACheckpoint(rig);
      letTheLogTrim(rig);

      assertHeadsSurviveAPowerCut(rig);
    }
  }

  @Test
  void theLogIsTrimmedOnItsWordOnceItsNameIsSynced() {
    try (var rig = new IndexRig(volume)) {
      long expired = restartFromAKillInACheckpoint(rig);
      rig.indexes.tick();
      letTheLogTrim(rig);

      assertTrue(rig.log.firstPosition() > expired);
      assertHeadsSurviveAPowerCut(rig);
    }
  }

  /** Returns the position of an expired event that only the unsynced checkpoint covers. */
  private long restartFromAKillInACheckpoint(IndexRig rig) {
    rig.publish(BOARD, "1");
    rig.expireAll();
    long position = rig.publish(BOARD, "2").position();
    rig.noOpAfter(Duration.ofMinutes(1));
    rig.expiredThrough = rig.log.committedThrough();
    rig.noOpAfter(Duration.ofMinutes(1));

    isKillDue = true;
    var end = assertThrows(CompletionException.class, rig.indexes::tick);
    assertInstanceOf(KilledBeforeSync.class, end.getCause());
    isKillDue = false;
    rig.restart();
    return position;
  }

  /** Entries outlive their grace, while the index's background thread has no turn. */
  private static void letTheLogTrim(IndexRig rig) {
    for (int i = 0; i < 3; i++) rig.noOpAfter(Duration.ofMinutes(1));
  }

  /** The worst cut: the log keeps its trims, and the index loses each name that was not synced. */
  private void assertHeadsSurviveAPowerCut(IndexRig rig) {
    volume.restore(synced);
    rig.restart();
    assertEquals(Optional.of(new Cursor(rig.epoch, 2)), rig.topics().head(BOARD));
  }
}
