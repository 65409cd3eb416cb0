package lantern.storage.disk;

import static lantern.storage.disk.SampleFolder.EPOCH;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import lantern.base.log.Lane;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder written by each released format must go on opening whole. */
class SampleFolderTest {
  @TempDir Path temporary;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void opensWhole(int format) throws IOException {
    try (var sample = new SampleFolder(copyOf(format))) {
      assertHasEveryEvent(sample);
      if (format > 1) {
        var head = new Cursor(EPOCH, SampleFolder.RESET_SEQ);
        assertEquals(new Topics.Page.Requested(head), read(sample, SampleFolder.RESET, 0));
      }
      Topic own = SampleFolder.RETAINED.getFirst();
      Lane home = sample.laneOf(own);
      assertEquals(OptionalLong.of(700), home.index().seqOfKey(SampleFolder.key(own, 700)));
      // The sample is copied, which only a folder of format 1 cannot show.
      var stored = SampleFolder.HARD_STATE;
      assertEquals(format == 1 ? stored.unproven() : stored.suspect(), home.log().hardState());
      assertEquals(home.log().committedThrough() + 1, home.log().last().position());
      assertEquals(0, sample.disk.report().damagedReads());
    }
  }

  @Test
  @Timeout(60)
  void aFolderOfFormat1IsWholeOnceItsHeadsHaveMovedToFiles() throws Exception {
    Path folder = copyOf(1);
    try (var sample = new SampleFolder(folder)) {
      while (sample.indexes.topicsInMemory().used() > 0) Thread.sleep(10);
    }
    try (var sample = new SampleFolder(folder)) {
      assertHasEveryEvent(sample);
    }
  }

  private static void assertHasEveryEvent(SampleFolder sample) {
    for (Topic topic : SampleFolder.EXPIRED) {
      var head = new Cursor(EPOCH, SampleFolder.EXPIRED_EVENTS);
      assertEquals(new Topics.Page.Expired(head), read(sample, topic, 0));
    }
    for (Topic topic : SampleFolder.RETAINED) {
      sample.assertHasEvents(topic, new Cursor(EPOCH, SampleFolder.RETAINED_EVENTS));
    }
  }

  private static Topics.Page read(SampleFolder sample, Topic topic, long afterSeq) {
    return sample.read(topic, new Cursor(EPOCH, afterSeq));
  }

  private Path copyOf(int format) throws IOException {
    return SampleFolder.copy("format-" + format, temporary);
  }
}
