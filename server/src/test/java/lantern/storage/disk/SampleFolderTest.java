package lantern.storage.disk;

import static lantern.storage.disk.SampleFolder.EPOCH;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import lantern.base.log.Lane;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A folder written by each released format must go on opening whole. */
class SampleFolderTest {
  @TempDir Path temporary;

  static IntStream formats() {
    return IntStream.rangeClosed(1, Identity.FORMAT);
  }

  @ParameterizedTest
  @MethodSource("formats")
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
      for (long seq = 0; seq < SampleFolder.RETAINED_EVENTS; ) {
        var page = assertInstanceOf(Topics.Page.Events.class, read(sample, topic, seq));
        assertFalse(page.events().isEmpty());
        for (TopicEvent event : page.events()) {
          assertEquals(++seq, event.seq());
          assertArrayEquals(SampleFolder.data(topic, seq), event.data());
        }
      }
    }
  }

  private static Topics.Page read(SampleFolder sample, Topic topic, long afterSeq) {
    var page = new CompletableFuture<Topics.Page>();
    var read = new Topics.Read(topic, new Cursor(EPOCH, afterSeq), 1_000, 1 << 20, false);
    sample.indexes.topics().read(read, page::complete);
    return page.orTimeout(1, TimeUnit.MINUTES).join();
  }

  private Path copyOf(int format) throws IOException {
    Path sample = Path.of("src/test/samples/format-" + format);
    Path copy = temporary.resolve("data");
    try (var files = Files.walk(sample)) {
      for (Path file : files.toList()) Files.copy(file, copy.resolve(sample.relativize(file)));
    }
    return copy;
  }
}
