package lantern.storage.index;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import lantern.base.log.LaneIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrowdedLaneTest {
  @Test
  void millionsOfTopicsDoNotKeepAnExpiredEventForOverFiveMinutes(@TempDir Path folder) {
    try (var rig = new IndexRig(folder, 8_000_000)) {
      for (int batch = 0; batch < 3200; batch++) {
        var events = new ArrayList<LaneIndex.Numbered>();
        for (int i = 0; i < 1000; i++)
          events.add(
              new LaneIndex.Numbered(IndexRig.topic(batch * 1000 + i), 1, null, new byte[] {'1'}));
        rig.commit(events);
      }
      // A checkpoint is due after an hour, and the event follows it.
      rig.expiredThrough = rig.log.committedThrough();
      rig.noOpAfter(ofHours(1));
      rig.indexes.tick();
      long position = rig.publish(IndexRig.topic("late"), "1").position();

      rig.noOpAfter(ofSeconds(1));
      rig.expiredThrough = rig.log.committedThrough();
      for (int minute = 0; minute < 5; minute++) {
        rig.noOpAfter(ofMinutes(1));
        rig.indexes.tick();
      }
      rig.applyAll();

      assertTrue(rig.log.firstPosition() > position, "it is trimmed");
    }
  }
}
