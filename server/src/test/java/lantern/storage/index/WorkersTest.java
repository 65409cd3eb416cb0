package lantern.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Change;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What bounds, and what outdates, the work that is done off the core thread. */
final class WorkersTest {
  private static final Topic BOARD = IndexRig.topic("acme/board");

  @TempDir Path folder;

  @Test
  void aTapThatFallsBehindHoldsLittleAndStillLearnsTheHead() {
    String data = "0".repeat(200_000);
    try (var leader = new IndexRig(folder.resolve("leader"));
        var follower = new IndexRig(folder.resolve("follower"))) {
      follower.take(leader.commit(List.of()));
      var given = new ArrayDeque<List<Change>>();
      var tap = follower.topics().tap(given::add);
      assertTrue(tap.watch(BOARD).isPresent());
      for (int i = 0; i < 200; i++) {
        var entry = leader.publish(BOARD, data);
        follower.locked(() -> follower.lane.adopt(entry));
      }
      follower.applyAll();

      assertTrue(
          given.stream().mapToLong(List::size).sum() <= IndexRig.TAP_BYTES / data.length() + 1);
      Change last = null;
      for (List<Change> changes; (changes = given.poll()) != null; tap.taken(changes)) {
        last = changes.getLast();
      }
      assertEquals(new Change.Jumped(BOARD, new Cursor(leader.epoch, 200)), last);

      follower.take(leader.publish(BOARD, "1"));
      assertInstanceOf(Change.Published.class, given.remove().getFirst());
    }
  }

  @Test
  void workMayFollowEntriesThatHaveJustBeenApplied() {
    try (var rig = new IndexRig(folder)) {
      var listed = List.of(rig.publish(BOARD, "1"), rig.publish(BOARD, "2"));
      var work = rig.index().prepare(listed, () -> rig.index().lastSeq(BOARD));
      rig.indexes.flush();
      assertEquals(Optional.of(2L), work.result());
      rig.publish(BOARD, "3");
      assertEquals(Optional.empty(), work.result());
    }
  }

  @Test
  void preparedWorkOutlivesANoOpButNotAnEventOrANewEpoch() {
    try (var rig = new IndexRig(folder)) {
      rig.publish(BOARD, "1");
      var first = rig.index().prepare(() -> rig.index().lastSeq(BOARD));
      rig.indexes.flush();
      rig.commit(List.of());
      assertEquals(Optional.of(1L), first.result());
      rig.publish(BOARD, "2");
      assertEquals(Optional.empty(), first.result());

      var second = rig.index().prepare(() -> rig.index().lastSeq(BOARD));
      rig.indexes.flush();
      rig.epoch = new Epoch(8);
      rig.commit(List.of());
      assertEquals(Optional.empty(), second.result());
    }
  }
}
