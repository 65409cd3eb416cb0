package lantern.storage.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import lantern.KnownBug;
import lantern.base.batch.Batch;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.base.log.MemoryLog;
import lantern.base.topic.Cursor;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Page;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RecoveryTest {
  private static final Topic BOARD = IndexRig.topic("board");
  private static final Topic OTHER = IndexRig.topic("other");

  @TempDir Path folder;
  private IndexRig rig;

  @BeforeEach
  void startWithThreeEvents() {
    rig = new IndexRig(folder.resolve("index"));
    for (int i = 0; i < 3; i++) rig.publish(BOARD, "1");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void headsOutliveTheirEventsAndARestart() {
    rig.expireAll();
    assertEquals(3, rig.log.firstPosition());
    rig.restart();
    assertHead(3);
    assertInstanceOf(Page.Expired.class, rig.read(BOARD, 2));
    assertInstanceOf(Page.Events.class, rig.read(BOARD, 3));
  }

  @Test
  void headsAheadOfTheLogAreNotServedUntilItCatchesUp() throws IOException {
    rig.expireAll();
    MemoryLog shorter = rig.log.copy();
    var lost = rig.publish(BOARD, "2");
    checkpointTwice();
    var rest = entriesFrom(lost.position());

    restartOn(shorter);
    assertFalse(rig.index().isWhole());
    assertEquals(Optional.empty(), rig.topics().head(BOARD));
    rest.forEach(rig::take);
    assertHead(4);
  }

  @Test
  void headsOfAnotherHistoryAreNeverServed() {
    rig.expireAll();
    MemoryLog shorter = rig.log.copy();
    rig.publish(BOARD, "2");
    checkpointTwice();

    restartOn(shorter);
    while (rig.index().appliedThrough() > 0) {
      assertEquals(Optional.empty(), rig.topics().head(BOARD));
      rig.noOpAfter(Duration.ofSeconds(1));
    }
    rig.applyAll();
    assertEquals(0, rig.log.committedThrough());
  }

  @Test
  void aLogThatHasItsStartReplacesTheFilesOfAnotherHistory() {
    MemoryLog fork = rig.log.copy();
    for (int i = 0; i < 4; i++) rig.publish(BOARD, "2");
    rig.noOpAfter(Duration.ofMinutes(2));
    rig.indexes.tick();
    try (var other = new IndexRig(folder.resolve("other"))) {
      other.close();
      other.log = fork;
      other.start();
      for (int i = 0; i < 9; i++) other.publish(OTHER, "3");
    }
    restartOn(fork);
    assertHead(3);
    assertEquals(9, rig.index().lastSeq(OTHER));
  }

  @Test
  void anIndexThatStartsOverShowsNoHeadUntilItIsLevel() {
    var random = new Random(1);
    // These take several rounds to apply again.
    for (int i = 0; i < 80; i++) rig.publish(BOARD, new BigInteger(400_000, random).toString(16));

    ((Indexer) rig.index()).history().condemn(History.Flaw.OTHER_HISTORY);
    rig.index().startOverIfUnfit();
    while (rig.index().appliedThrough() < rig.log.committedThrough()) {
      assertEquals(Optional.empty(), rig.topics().head(BOARD));
      rig.locked(rig.lane::apply);
      rig.indexes.flush();
    }
    assertHead(83);
  }

  @RepeatedTest(20)
  void damagedHeadsLoseTheLaneButGiveNoWrongNumber(RepetitionInfo repetition) throws IOException {
    var random = new Random(repetition.getCurrentRepetition());
    rig.expireAll();
    for (var file : rig.files(".heads")) {
      if (random.nextBoolean()) Damage.flipByte(file, random);
      else Damage.cutShort(file, random);
    }
    rig.restart();
    if (rig.log.committedThrough() > 0) assertHead(3);
    else assertEquals(Optional.empty(), rig.topics().head(BOARD));
  }

  @Test
  void aRunThatIsCutShortIsRebuilt() throws IOException {
    publishToTopics(2_000);
    rig.noOpAfter(Duration.ofMinutes(2));
    rig.indexes.tick();
    Files.write(rig.files(".run").getFirst(), new byte[0]);
    assertInstanceOf(Page.Unavailable.class, rig.read(BOARD, 0));
    rig.indexes.tick();
    assertEquals(3, assertInstanceOf(Page.Events.class, rig.read(BOARD, 0)).events().size());
  }

  @Test
  void aDiskThatTakesNoWritesHoldsBackTrimmingAndNothingElse() throws IOException {
    rig.indexes.tick();
    var laneFolder = rig.folder.resolve("home.0");
    Files.delete(laneFolder);
    rig.expireAll();
    rig.publish(BOARD, "2");
    assertEquals(0, rig.index().durableThrough());
    assertInstanceOf(Page.Events.class, rig.read(BOARD, 3));

    Files.createDirectory(laneFolder);
    rig.expireAll();
    assertTrue(rig.log.firstPosition() > 4);
  }

  @Test
  @KnownBug("unwritable-index-keeps-events")
  void norShouldItKeepExpiredEvents() throws IOException {
    rig.indexes.tick();
    Files.delete(rig.folder.resolve("home.0"));

    assertErasesTheEventsAndKeepsTheirNumbers();
  }

  @Test
  void asOneThatTakesWritesDoesNot() {
    rig.indexes.tick();

    assertErasesTheEventsAndKeepsTheirNumbers();
  }

  private void assertErasesTheEventsAndKeepsTheirNumbers() {
    // A log keeps the newest entry that has expired, so the no-op entries must expire too.
    rig.expireAll();
    rig.expireAll();

    assertTrue(rig.log.firstPosition() > 3);
    rig.restart();
    assertHead(3);
  }

  @Test
  void aDamagedEntryIsNeitherSkippedNorCalledExpired() {
    rig.commit(rig.number(List.of(new IndexRig.Draft(BOARD, "key", "2"))));
    rig.publish(BOARD, "3");
    rig.damagedPosition = 4;
    assertEquals(3, assertInstanceOf(Page.Events.class, rig.read(BOARD, 0)).events().size());
    assertInstanceOf(Page.Unavailable.class, rig.read(BOARD, 3));

    rig.restart();
    assertEquals(3, rig.index().appliedThrough());
    rig.applyAll();
    assertEquals(
        OptionalLong.of(4), rig.index().seqOfKey(KeyDigest.of(BOARD, "key".getBytes(UTF_8))));
  }

  @Test
  void aCopyOfManyHeadsComesInPiecesWhileTheyChange() {
    publishToTopics(25_000);
    rig.expireAll();
    try (var other = new IndexRig(folder.resolve("other"))) {
      var export = rig.index().export();
      var heads = other.index().startImport();
      for (var piece = export.next(); piece.isPresent(); piece = export.next()) {
        assertTrue(piece.get().length <= 256 << 10);
        assertTrue(heads.add(piece.get()));
        assertFalse(heads.add(piece.get()));
        rig.publish(BOARD, "2");
      }
      var held = entriesFrom(rig.log.firstPosition());
      other.locked(
          () -> other.lane.install(heads, rig.log.committedThrough(), held.getFirst(), Entry.NONE));
      held.stream().skip(1).forEach(other::take);
      other.indexes.tick();
      other.restart();
      assertEquals(rig.topics().head(BOARD), other.topics().head(BOARD));
      assertEquals(25_001, other.indexes.report().topics());
    }
  }

  @Test
  void aCopyOfHeadsThatAreDiscardedMeanwhileIsRefused() {
    var export = rig.index().export();
    rig.locked(rig.lane::yieldToOtherHistory);
    assertFalse(rig.index().startImport().add(export.next().orElseThrow()));
  }

  @Test
  void aCopyThatStartsAfterADictionaryIsDurableOnceItsHeadsAre() {
    var drafts =
        IntStream.range(0, 500)
            .mapToObj(
                i ->
                    new IndexRig.Draft(
                        IndexRig.topic(i), null, "{\"card\":%d,\"done\":true}".formatted(i)))
            .toList();
    Batch batch;
    do {
      batch = Batch.ofCommitted(rig.commit(rig.number(drafts)));
      rig.indexes.tick();
    } while (batch.dictionaryPosition() == 0 || batch.carriesDictionary());

    try (var other = new IndexRig(folder.resolve("other"))) {
      var heads = other.index().startImport();
      heads.add(rig.index().export().next().orElseThrow());
      var first = rig.log.last();
      other.locked(() -> other.lane.install(heads, first.position(), first, Entry.NONE));
      other.applyAll();
      other.indexes.tick();
      assertEquals(first.position() - 1, other.index().durableThrough());
    }
  }

  @Test
  void aLogThatHasLostItsStartIsFetchedAgainAndNotCalledExpired() {
    loseUnexpiredStart();
    rig.restart();
    assertStartsOver();
  }

  @Test
  void aLostStartIsNoticedThoughLaterDamageStopsTheIndex() {
    loseUnexpiredStart();
    rig.damagedPosition = rig.log.committedThrough() - 1;
    rig.restart();
    rig.applyAll();
    assertStartsOver();
  }

  @Test
  void aLostStartIsNoticedThoughTheEndIsLostToo() {
    loseUnexpiredStart();
    MemoryLog shorter = rig.log.copy();
    rig.noOpAfter(Duration.ofSeconds(1));
    rig.indexes.tick();
    for (int i = 0; i < 2; i++) {
      for (int batch = 0; batch < 3; batch++) publishToTopics(50_000);
      rig.noOpAfter(Duration.ofSeconds(20));
      rig.indexes.tick();
    }
    var rest = entriesFrom(shorter.committedThrough() + 1);

    restartOn(shorter);
    assertFalse(rig.index().isWhole());
    rest.stream().takeWhile(_ -> rig.log.committedThrough() > 0).forEach(rig::take);
    rig.applyAll();
    assertStartsOver();
  }

  @Test
  void noChangedPieceIsTaken() {
    byte[] piece = rig.index().export().next().orElseThrow();
    for (int i = 0; i < piece.length; i++) {
      byte[] changed = piece.clone();
      changed[i] ^= 1;
      assertFalse(rig.index().startImport().add(changed));
      assertFalse(rig.index().startImport().add(Arrays.copyOf(piece, i)));
    }
  }

  /** Loses the board's fourth event, which has not expired, and all before it. */
  private void loseUnexpiredStart() {
    rig.expireAll();
    var lost = rig.publish(BOARD, "2");
    for (int i = 0; i < 2; i++) rig.noOpAfter(Duration.ofSeconds(5));
    rig.expiredThrough = lost.position() - 1;
    rig.noOpAfter(Duration.ofSeconds(1));
    rig.indexes.tick();
    rig.locked(() -> rig.log.trimBefore(lost.position() + 1));
  }

  private void assertStartsOver() {
    assertInstanceOf(Page.Unavailable.class, rig.read(BOARD, 3));
    assertEquals(0, rig.log.committedThrough());
  }

  private void publishToTopics(int count) {
    var drafts =
        IntStream.range(0, count).mapToObj(i -> new IndexRig.Draft(IndexRig.topic(i), null, "1"));
    rig.commit(rig.number(drafts.toList()));
  }

  /** Leaves no checkpoint from before now, and trims nothing more. */
  private void checkpointTwice() {
    for (int i = 0; i < 2; i++) {
      rig.noOpAfter(Duration.ofSeconds(1));
      rig.expiredThrough = rig.log.committedThrough();
      rig.noOpAfter(Duration.ofSeconds(5));
      rig.indexes.tick();
    }
  }

  private List<Entry> entriesFrom(long position) {
    var read = (LaneLog.Read.Entries) rig.log.read(position, Integer.MAX_VALUE);
    return new ArrayList<>(read.entries());
  }

  private void restartOn(MemoryLog log) {
    rig.close();
    rig.log = log;
    rig.start();
  }

  private void assertHead(long seq) {
    assertEquals(Optional.of(new Cursor(rig.epoch, seq)), rig.topics().head(BOARD));
  }
}
