package lantern.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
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
  void aTopicHasAnEventInAnEpochOnlyOnceItIsEditedInIt(Pause pause) {
    try (var rig = new IndexRig(folder, pause == Pause.RESTART_WITH_THE_HEADS_ON_DISK ? 2 : 1000)) {
      rig.publish(QUIET, "1");
      rig.publish(EDITED, "1");
      assertEquals(List.of(QUIET, EDITED), editedAfter(pause, rig));

      rig.epoch = new Epoch(8);
      rig.commit(List.of());
      assertEquals(List.of(), editedAfter(pause, rig));

      rig.publish(EDITED, "2");
      rig.publish(NEW, "1");
      assertEquals(List.of(EDITED, NEW), editedAfter(pause, rig));

      rig.epoch = new Epoch(9);
      rig.publish(NEW, "2");
      assertEquals(List.of(NEW), editedAfter(pause, rig));
    }
  }

  private static List<Topic> editedAfter(Pause pause, IndexRig rig) {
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
    return Stream.of(QUIET, EDITED, NEW).filter(topic -> isEdited(rig, topic)).toList();
  }

  private static boolean isEdited(IndexRig rig, Topic topic) {
    var fetched = new Semaphore(0);
    while (!rig.topics().fetch(topic, fetched::release)) fetched.acquireUninterruptibly();
    return rig.topics().hasEventIn(topic, rig.topics().head(topic).orElseThrow());
  }
}
