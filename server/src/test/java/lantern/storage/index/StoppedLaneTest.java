package lantern.storage.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import lantern.base.log.Entry;
import lantern.base.log.HardState;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Page;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter's lane that cannot go on is neither served nor given up by itself. */
final class StoppedLaneTest {
  private static final Topic BOARD = IndexRig.topic("board");

  @TempDir Path folder;
  private IndexRig rig;

  @BeforeEach
  void start() {
    rig = new IndexRig(folder);
    rig.log.store(new HardState(1, 1, 1));
    rig.publish(BOARD, "1");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aWrongNumberStopsItAndNotTheProcess() {
    rig.commit(List.of(new Numbered(BOARD, 4, null, "2".getBytes(UTF_8))));
    assertHasStopped();

    rig.restart();
    assertHasStopped();

    rig.locked(rig.lane::giveUpIfStuck);
    assertTrue(rig.log.committedThrough() > 0, "the others may be about to stop too");
    rig.noOpAfter(Duration.ofMinutes(1));
    assertHasStopped();
    rig.locked(rig.lane::giveUpIfStuck);
    assertEquals(0, rig.log.committedThrough());
    assertFalse(rig.lane.isStuck() || rig.index().hasStopped());
  }

  @Test
  void soDoesAnEntryOfAnotherHistory() {
    var stamp = new Entry.Stamp(rig.epoch, 1, 0, 0, 0, 0);
    var other = Entry.NONE.next(Entry.Kind.NO_OP, stamp, 0, new byte[0]);

    rig.index().apply(List.of(other.next(Entry.Kind.NO_OP, stamp, 0, new byte[0])));
    rig.indexes.flush();

    assertHasStopped();
  }

  private void assertHasStopped() {
    rig.applyAll();
    assertTrue(rig.lane.isStuck());
    assertEquals(Optional.empty(), rig.topics().head(BOARD));
    assertInstanceOf(Page.Unavailable.class, rig.read(BOARD, 0));
    assertFalse(rig.index().startImport().add(rig.index().export().next().orElseThrow()));
  }
}
