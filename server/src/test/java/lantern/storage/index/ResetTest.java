package lantern.storage.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Cursor;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Page;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ResetTest {
  private static final Topic BOARD = IndexRig.topic("acme/board");
  private static final KeyDigest KEY = KeyDigest.of(BOARD, "reload".getBytes(UTF_8));

  @TempDir Path folder;

  @Test
  void aResetThatSkipsNumbersStandsInForEveryEarlierEvent() {
    try (var rig = new IndexRig(folder)) {
      resetTo100(rig);
      for (int run = 0; run < 2; run++, rig.restart()) {
        var requested = new Page.Requested(new Cursor(rig.epoch, 101));
        for (long seq : new long[] {0, 1, 50, 99}) assertEquals(requested, rig.read(BOARD, seq));
        var after = assertInstanceOf(Page.Events.class, rig.read(BOARD, 100));
        assertEquals(101, after.events().getFirst().seq());
        assertEquals(OptionalLong.of(100), rig.index().seqOfKey(KEY));
      }
    }
  }

  @Test
  void aResetIsRememberedAfterItsEntryIsTrimmed() {
    try (var rig = new IndexRig(folder)) {
      resetTo100(rig);
      rig.commit(List.of());
      rig.expireAll();
      rig.restart();
      assertTrue(rig.log.firstPosition() > 1);
      var head = new Cursor(rig.epoch, 101);
      assertEquals(new Page.Requested(head), rig.read(BOARD, 99));
      assertEquals(new Page.Expired(head), rig.read(BOARD, 100));
    }
  }

  private static void resetTo100(IndexRig rig) {
    rig.commit(
        List.of(
            new Numbered(BOARD, 1, null, "1".getBytes(UTF_8)),
            new Numbered(BOARD, 100, KEY, new byte[0]),
            new Numbered(BOARD, 101, null, "2".getBytes(UTF_8))));
  }
}
