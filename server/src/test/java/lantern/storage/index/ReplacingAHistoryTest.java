package lantern.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader finds a file of heads damaged, while a topic that is in memory stands at 5. */
final class ReplacingAHistoryTest {
  private static final Topic BUSY = IndexRig.topic("busy");
  private static final int TOPICS = 1_000;

  @TempDir Path folder;
  private IndexRig rig;

  @BeforeEach
  void damageTheIdleHeads() throws IOException {
    rig = new IndexRig(folder, TOPICS);
    var drafts =
        IntStream.range(0, TOPICS).mapToObj(i -> new IndexRig.Draft(IndexRig.topic(i), "k", "1"));
    rig.commit(rig.number(drafts.toList()));
    rig.indexes.tick();
    for (int i = 0; i < 5; i++) rig.publish(BUSY, "1");
    for (var file : rig.files(".idle")) Files.write(file, new byte[0]);
    assertThrows(UncheckedIOException.class, () -> rig.index().lastSeq(IndexRig.topic(0)));
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void onlyTheCoreReplacesIt() {
    var damaged = history();
    rig.indexes.tick();
    assertSame(damaged, history());

    rig.applyAll();
    assertNotSame(damaged, history());
    assertEquals(Optional.of(6L), nextNumber());
    assertEquals(1, rig.index().lastSeq(IndexRig.topic(0)));
  }

  @RepeatedTest(20)
  void noNumberIsGivenTwiceWhileTheBackgroundThreadLooksAtIt() {
    var tending = CompletableFuture.runAsync(rig.indexes::tick);
    while (!tending.isDone()) assertEquals(6, nextNumber().orElse(6L));
    rig.applyAll();
    assertEquals(Optional.of(6L), nextNumber());
  }

  @Test
  void aBatchThatWasNumberedAcrossTheReplacementIsDiscarded() {
    var prepared = rig.index().prepare(() -> rig.index().lastSeq(BUSY) + 1);
    rig.applyAll();
    assertEquals(Optional.empty(), prepared.result());
  }

  /** As a leader finds it. Empty if it would write no batch. */
  private Optional<Long> nextNumber() {
    if (!isReady()) return Optional.empty();
    var prepared = rig.index().prepare(() -> rig.index().lastSeq(BUSY) + 1);
    rig.indexes.flush();
    return isReady() ? prepared.result() : Optional.empty();
  }

  private boolean isReady() {
    return rig.index().isWhole() && rig.index().appliedThrough() == rig.log.committedThrough();
  }

  private History history() {
    return ((Indexer) rig.index()).history();
  }
}
