package lantern.storage.index;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.base.topic.Cursor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lane with ten times as many topics as fit in memory. The first 1,000 have two events. */
final class IdleHeadsTest {
  private static final int IN_MEMORY = 6_000;
  private static final int TOPICS = 60_000;
  private static final int TWICE = 1_000;

  @TempDir Path folder;
  private IndexRig rig;

  @BeforeEach
  void fill() {
    rig = new IndexRig(folder.resolve("index"), IN_MEMORY);
    for (int first = 0; first < TOPICS; first += 5_000) publish(first, 5_000);
    publish(0, TWICE);
    rig.expireAll();
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void numbersOutliveMemoryTheLogAndARestart() throws IOException {
    assertTrue(rig.indexes.topicsInMemory().used() <= IN_MEMORY);
    assertTrue(rig.files(".idle").size() <= 3, "files are merged, and the old ones deleted");
    rig.restart();
    assertTrue(rig.log.firstPosition() > 1);
    assertEveryNumber(rig);
  }

  @Test
  void aReplicaWithNoMemoryForFiltersStillKnowsEveryNumber() {
    rig.limits = new IndexLimits(1 << 20, IN_MEMORY, 0, IndexRig.TAP_BYTES, 1);
    rig.restart();
    assertEveryNumber(rig);
  }

  @Test
  void anIdleTopicIsFetchedOffTheCallersThread() {
    var idle = IndexRig.topic(TWICE);
    var fetchedOn = new CompletableFuture<Thread>();
    assertFalse(rig.topics().fetch(idle, () -> fetchedOn.complete(Thread.currentThread())));
    assertEquals("heads-read", fetchedOn.orTimeout(1, TimeUnit.MINUTES).join().getName());
    assertTrue(rig.topics().fetch(idle, () -> {}));
    assertEquals(Optional.of(new Cursor(rig.epoch, 1)), rig.topics().head(idle));
  }

  @Test
  void fetchesPastTheLimitAreRefusedAndTheRestAreAnswered() {
    var idle = IndexRig.topic(TWICE);
    var diskIsBusy = new CompletableFuture<Void>();
    long held =
        IntStream.range(TWICE + 1, TOPICS)
            .mapToObj(IndexRig::topic)
            .limit(100)
            .filter(topic -> !rig.topics().fetch(topic, diskIsBusy::join))
            .count();
    assertTrue(held > 0, "every thread that reads heads is now held up");
    var answers = new Semaphore(0);
    int waiting = 0;
    while (waiting <= rig.limits.headReadsBytes() / HeadFetcher.WAITER_BYTES
        && !rig.topics().fetch(idle, answers::release)) {
      waiting++;
    }
    var whileFull = rig.topics().head(idle);
    diskIsBusy.complete(null);

    assertEquals(Optional.empty(), whileFull);
    answers.acquireUninterruptibly(waiting);
    assertEquals(Optional.of(new Cursor(rig.epoch, 1)), rig.topics().head(idle));
  }

  /** A link to itself fails to open as a file does when the process has no descriptor left. */
  @Test
  void aFileThatCannotBeOpenedIsNotTriedInALoopAndLosesNothing() throws Exception {
    var idle = IndexRig.topic(TWICE);
    var files = rig.files(".idle");
    rig.volume.close();
    for (var file : files) {
      Files.move(file, folder.resolve(file.getFileName()));
      Files.createSymbolicLink(file, file);
    }
    var tried = new Semaphore(0);
    assertFalse(rig.topics().fetch(idle, tried::release));
    tried.acquire();
    assertTrue(rig.topics().fetch(idle, tried::release));
    assertEquals(Optional.empty(), rig.topics().head(idle));

    for (var file : files) Files.move(folder.resolve(file.getFileName()), file, REPLACE_EXISTING);
    rig.applyAll();
    assertEveryNumber(rig);
  }

  @Test
  void anEmptyReplicaCopiesThemAllWithinItsMemory() {
    try (var other = new IndexRig(folder.resolve("other"), 3 * IN_MEMORY)) {
      var export = rig.index().export();
      var heads = other.index().startImport();
      int added = 0;
      for (var piece = export.next(); piece.isPresent(); piece = export.next()) {
        if (!heads.hasRoom()) other.indexes.tick();
        assertTrue(heads.hasRoom() && heads.add(piece.get()));
        publish(2 * TOPICS + 5_000 * added++, 5_000);
      }
      var held =
          ((LaneLog.Read.Entries) rig.log.read(rig.log.firstPosition(), Integer.MAX_VALUE))
              .entries();
      long wholeAt = rig.log.committedThrough();
      other.locked(() -> other.lane.install(heads, wholeAt, held.getFirst(), Entry.NONE));
      held.stream().skip(1).forEach(other::take);
      other.indexes.tick();
      other.restart();
      assertEveryNumber(other);
      assertEquals(1, other.index().lastSeq(IndexRig.topic(2 * TOPICS)));
    }
  }

  @Test
  void aDamagedBlockLosesTheLaneButGivesNoWrongNumber() throws IOException {
    for (var file : rig.files(".idle")) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[16] ^= 1;
      Files.write(file, bytes);
    }
    assertThrows(UncheckedIOException.class, () -> assertEveryNumber(rig));
    rig.indexes.tick();
    rig.applyAll();
    assertLaneIsDropped();
  }

  @Test
  void aMissingFileIsNoticedOnOpening() throws IOException {
    Files.delete(rig.files(".idle").getFirst());
    rig.restart();
    assertLaneIsDropped();
  }

  private void assertLaneIsDropped() {
    assertEquals(Optional.empty(), rig.topics().head(IndexRig.topic(TWICE)));
    assertEquals(0, rig.log.committedThrough());
  }

  private static void assertEveryNumber(IndexRig replica) {
    for (int i = 0; i < TOPICS + 1_000; i++) {
      assertEquals(i < TWICE ? 2 : i < TOPICS ? 1 : 0, replica.index().lastSeq(IndexRig.topic(i)));
    }
  }

  private void publish(int first, int count) {
    List<IndexRig.Draft> drafts =
        IntStream.range(first, first + count)
            .mapToObj(i -> new IndexRig.Draft(IndexRig.topic(i), null, "1"))
            .toList();
    rig.commit(rig.number(drafts));
    rig.indexes.tick();
  }
}
