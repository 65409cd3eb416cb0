package lantern.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import lantern.base.batch.Packer;
import lantern.base.topic.Topics.Page;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexHeapTest {
  @Test
  void runsGoToDiskSoonerAndLoseNoEvent(@TempDir Path dir) throws IOException {
    try (var rig = new IndexRig(dir)) {
      rig.limits =
          new IndexLimits(
              1 << 20,
              1 << 20,
              1 << 20,
              IndexRig.TAP_BYTES,
              300_000,
              rig.limits.headReadsBytes(),
              rig.limits.replay(),
              1,
              Packer.DICTIONARY_REACH_BYTES);
      rig.restart();
      var drafts =
          IntStream.range(0, 1000)
              .mapToObj(n -> new IndexRig.Draft(IndexRig.topic(n), null, "1"))
              .toList();

      for (int batch = 0; batch < 10; batch++) {
        rig.commit(rig.number(drafts));
        rig.indexes.tick();
      }

      assertEquals(9, rig.files(".run").size());
      assertTrue(
          rig.read(IndexRig.topic(7), 0) instanceof Page.Events it && it.events().size() == 10);
    }
  }
}
