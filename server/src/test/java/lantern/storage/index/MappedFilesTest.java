package lantern.storage.index;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import lantern.base.topic.Topics.Page;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The simulator has no mappings, so this takes real files. */
final class MappedFilesTest {
  private static final int TOPICS = 3_000;

  @Test
  void aRunThatIsCutShortWhileItIsMappedIsRebuilt(@TempDir Path folder) throws IOException {
    try (var rig = new IndexRig(folder)) {
      var drafts =
          IntStream.range(0, TOPICS)
              .mapToObj(i -> new IndexRig.Draft(IndexRig.topic(i), null, "1"));
      rig.commit(rig.number(drafts.toList()));
      rig.noOpAfter(Duration.ofSeconds(61));
      rig.indexes.tick();
      for (int i = 0; i < TOPICS; i++) rig.read(IndexRig.topic(i), 0);

      try (var run = FileChannel.open(rig.files(".run").getFirst(), WRITE)) {
        run.truncate(0);
      }

      // Each thread that has it mapped meets the fault once, and then a plain read finds the
      // damage.
      for (int i = 0; i < 20; i++) {
        assertInstanceOf(Page.Unavailable.class, rig.read(IndexRig.topic(i), 0));
      }
      rig.indexes.tick();
      assertEquals(1, ((Page.Events) rig.read(IndexRig.topic(0), 0)).events().size());
    }
  }
}
