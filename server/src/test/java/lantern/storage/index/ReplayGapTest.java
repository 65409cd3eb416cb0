package lantern.storage.index;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReplayGapTest {
  private static final Topic BOARD = IndexRig.topic("board");

  @Test
  void aTrimWhileRunsAreRebuiltExpiresAGatewaysReplay(@TempDir Path folder) {
    try (var rig = new IndexRig(folder)) {
      rig.publish(BOARD, "1");
      rig.clockMillis += 61_000;
      rig.expiredThrough = rig.publish(BOARD, "2").position();
      long kept = rig.publish(BOARD, "3").position();
      // So many runs wait for the disk that the first two have to be rebuilt from the log.
      for (int i = 0; i < 5; i++) {
        rig.clockMillis += 61_000;
        rig.publish(IndexRig.topic("other"), "1");
      }
      rig.afterRead = () -> rig.log.trimBefore(kept);
      rig.indexes.tick();

      var answer = new CompletableFuture<Topics.Answer>();
      var underWay = new Topics.Read(BOARD, new Cursor(rig.epoch, 0), 10, 1000, true);
      rig.indexes.packedReader(1 << 20).read(underWay, answer::complete);

      assertInstanceOf(Topics.Page.Expired.class, answer.orTimeout(1, TimeUnit.MINUTES).join());
    }
  }
}
