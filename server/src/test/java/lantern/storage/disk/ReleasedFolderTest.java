package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Page;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Folders that released servers wrote, under {@code scripts/write-sample}. Each has the cursors
 * that its server gave out, for topics of its own home and of another. The events of {@code old}
 * have expired, {@code reloaded} was reset, and {@code roadmap} has all its events.
 */
class ReleasedFolderTest {
  @TempDir Path temporary;

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"})
  @Timeout(60)
  void opensWholeAndItsCursorsStayGood(String release) throws IOException {
    Path folder = SampleFolder.copy("release-" + release, temporary);
    var lines = Files.readAllLines(folder.resolve("cursors"));
    assertEquals(5, lines.size());
    try (var sample = new SampleFolder(folder)) {
      for (String line : lines) {
        String[] parts = line.split("[ -]", -1);
        Topic topic = Topic.parse(parts[0]).orElseThrow();
        var epoch = new Epoch(Long.parseUnsignedLong(parts[1], 36)).renamedFor(topic);
        assertHolds(sample, topic, new Cursor(epoch, Long.parseLong(parts[2])));
      }
      assertEquals(0, sample.disk.report().damagedReads());
    }
  }

  private static void assertHolds(SampleFolder sample, Topic topic, Cursor head) {
    var lane = sample.laneOf(topic);
    while (lane.index().appliedThrough() < lane.log().committedThrough()) {
      lane.apply();
      sample.indexes.flush();
      sample.disk.flush();
      LockSupport.parkNanos(100_000);
    }
    var start = new Cursor(head.epoch(), 0);
    if (topic.name().endsWith("/old")) {
      assertEquals(new Page.Expired(head), sample.read(topic, start));
    } else if (topic.name().endsWith("/reloaded")) {
      assertEquals(new Page.Requested(head), sample.read(topic, start));
    } else {
      sample.assertHasEvents(topic, head);
    }
    if (topic.name().equals("lisbon/acme/roadmap")) {
      assertEquals(OptionalLong.of(700), lane.index().seqOfKey(SampleFolder.key(topic, 700)));
    }
  }
}
