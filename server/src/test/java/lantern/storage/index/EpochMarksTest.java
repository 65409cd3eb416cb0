package lantern.storage.index;

import static lantern.base.topic.Epoch.NONE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.batch.TopicDigest;
import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EpochMarksTest {
  private static final Topic QUIET = IndexRig.topic("quiet");
  private static final Topic EDITED = IndexRig.topic("edited");
  private static final Topic NEW = IndexRig.topic("new");

  /** What happens between the steps, and so where the marks must come from. */
  enum Pause {
    NONE,
    RESTART,
    RESTART_WITH_STORED_RUNS,
    RESTART_WITH_THE_LOG_TRIMMED,
    RESTART_WITH_THE_HEADS_ON_DISK
  }

  @TempDir private Path folder;

  @ParameterizedTest
  @EnumSource
  void aTopicIsQuietSinceTheEpochOfItsLastEdit(Pause pause) {
    try (var rig = new IndexRig(folder, pause == Pause.RESTART_WITH_THE_HEADS_ON_DISK ? 2 : 1000)) {
      rig.publish(QUIET, "1");
      rig.publish(EDITED, "1");
      var first = rig.epoch;
      var second = Epoch.dated(Long.MAX_VALUE, Long.MAX_VALUE - 1);
      assertEquals(List.of(NONE, NONE, NONE), quietSinceAfter(pause, rig));

      rig.epoch = second;
      rig.commit(List.of());
      assertEquals(List.of(first, first, first), quietSinceAfter(pause, rig));

      rig.publish(EDITED, "2");
      rig.publish(NEW, "1");
      assertEquals(List.of(first, NONE, NONE), quietSinceAfter(pause, rig));

      rig.epoch = new Epoch(9);
      rig.publish(NEW, "2");
      assertEquals(List.of(first, second, NONE), quietSinceAfter(pause, rig));
    }
  }

  @Test
  void noTopicIsQuietInAnEpochOfWhichAnOlderReleaseAppliedAnEntry() {
    try (var rig = new IndexRig(folder, 1000)) {
      var heads = new TopicHeads();
      var first = rig.publish(EDITED, "1");
      rig.epoch = new Epoch(8);
      assertEquals(first.epoch(), quietSinceAfterStartOn(heads, first, rig.commit(List.of())));

      rig.publish(EDITED, "2");
      var upgraded = rig.commit(List.of());
      assertEquals(NONE, quietSinceAfterStartOn(heads, upgraded));

      rig.epoch = new Epoch(9);
      assertEquals(new Epoch(8), quietSinceAfterStartOn(heads, upgraded, rig.commit(List.of())));
    }
  }

  private static Epoch quietSinceAfterStartOn(TopicHeads heads, Entry... entries) {
    var marks = new EpochMarks(heads);
    var previous = Entry.NONE;
    for (var entry : entries) {
      marks.add(marks.startOf(entry, previous), entry.position(), null);
      previous = entry;
    }
    return marks.quietSince(TopicDigest.of(EDITED));
  }

  private static List<Epoch> quietSinceAfter(Pause pause, IndexRig rig) {
    switch (pause) {
      case NONE, RESTART -> {}
      case RESTART_WITH_STORED_RUNS -> {
        // By then the keys have run out, so nothing else has the entries applied again.
        IntStream.range(0, 8).forEach(_ -> rig.noOpAfter(Duration.ofMinutes(1)));
        rig.indexes.tick();
      }
      case RESTART_WITH_THE_LOG_TRIMMED, RESTART_WITH_THE_HEADS_ON_DISK -> rig.expireAll();
    }
    if (pause != Pause.NONE) rig.restart();
    return Stream.of(QUIET, EDITED, NEW).map(topic -> quietSince(rig, topic)).toList();
  }

  private static Epoch quietSince(IndexRig rig, Topic topic) {
    var fetched = new Semaphore(0);
    while (!rig.topics().fetch(topic, fetched::release)) fetched.acquireUninterruptibly();
    return rig.topics().quietSince(topic, rig.topics().head(topic).orElseThrow());
  }
}
