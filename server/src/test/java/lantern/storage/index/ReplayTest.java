package lantern.storage.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.batch.Batch;
import lantern.base.log.Entry;
import lantern.base.serve.ServedTopics;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Change;
import lantern.base.topic.Topics.Page;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReplayTest {
  private static final Topic BOARD = IndexRig.topic("board");

  private IndexRig rig;

  @BeforeEach
  void start(@TempDir Path folder) {
    rig = new IndexRig(folder);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aLaneThatWasNeverHeardCannotAnswer() {
    assertEquals(Optional.empty(), rig.topics().tap(_ -> {}).watch(BOARD));
    assertInstanceOf(Page.Unavailable.class, rig.read(BOARD, 0));
    assertEquals(Optional.empty(), rig.topics().head(Topic.parse("elsewhere/a").orElseThrow()));
  }

  @Test
  void aCursorExpiresWithTheFirstEventThatItLacks() {
    rig.publish(BOARD, "1");
    rig.expiredThrough = rig.publish(BOARD, "2").position();
    assertEquals(2, eventsAfter(0).size());
    rig.publish(BOARD, "3");

    assertInstanceOf(Page.Expired.class, rig.read(BOARD, 1));
    assertEquals(List.of("3"), eventsAfter(2));
    var underWay = new Topics.Read(BOARD, new Cursor(rig.epoch, 1), 10, 1000, true);
    assertInstanceOf(Page.Events.class, rig.ask(underWay).join());
  }

  @Test
  void aReplayThatGoesOnReadingFinishesTwoMinutesAfterItsEventsExpire() {
    for (int seq = 1; seq <= 12; seq++) rig.publish(BOARD, Integer.toString(seq));
    for (int i = 0; i < 60; i++) passTenSeconds();
    rig.expiredThrough = rig.log.committedThrough();

    for (int seq = 0; seq < 12; seq++) {
      passTenSeconds();
      var next = new Topics.Read(BOARD, new Cursor(rig.epoch, seq), 1, 1000, true);
      assertInstanceOf(Page.Events.class, rig.ask(next).join(), "after " + seq);
    }
    for (int i = 0; i < 6; i++) passTenSeconds();
    assertTrue(rig.log.firstPosition() > 12);
  }

  @Test
  void butOnAHalfFullDiskItKeepsNothing() {
    rig.isDiskHalfFull = true;
    for (int seq = 1; seq <= 12; seq++) rig.publish(BOARD, Integer.toString(seq));
    for (int i = 0; i < 60; i++) passTenSeconds();
    rig.expiredThrough = rig.log.committedThrough();

    for (int seq = 0; seq < 6; seq++) {
      passTenSeconds();
      rig.ask(new Topics.Read(BOARD, new Cursor(rig.epoch, seq), 1, 1000, true)).join();
    }
    assertTrue(rig.log.firstPosition() > 12);
  }

  private void passTenSeconds() {
    rig.noOpAfter(Duration.ofSeconds(10));
    rig.indexes.tick();
  }

  @Test
  void cursorsThatCameInTimeDoNotExpireWhileTheyWait() throws InterruptedException {
    rig.publish(BOARD, "1");
    for (int i = 0; i < 2; i++) rig.noOpAfter(Duration.ofMinutes(4));
    rig.indexes.tick();
    var read = new Topics.Read(BOARD, new Cursor(rig.epoch, 0), 1, 1, false);
    var stalled = new Semaphore(0);
    var mayGoOn = new Semaphore(0);

    rig.topics()
        .read(
            read,
            _ -> {
              stalled.release();
              mayGoOn.acquireUninterruptibly();
            });
    stalled.acquire();
    var pages = IntStream.range(0, 200).mapToObj(_ -> rig.ask(read)).toList();
    rig.publish(IndexRig.topic("recent"), "1");
    rig.read(
        IndexRig.topic("recent"), 0); // Once this is answered, the older ones have been handed on.

    rig.expiredThrough = rig.log.committedThrough();
    for (int i = 0; i < 4; i++) {
      rig.noOpAfter(Duration.ofSeconds(30));
      rig.indexes.tick();
    }
    mayGoOn.release();
    for (var page : pages) assertInstanceOf(Page.Events.class, page.join());
    rig.expireAll();
    assertTrue(rig.log.firstPosition() > 1);
  }

  @Test
  void runsThatWaitForTheDiskAreBoundedAndComeBackFromTheLog() {
    for (int i = 1; i <= 8; i++) {
      rig.clockMillis += 61_000;
      rig.publish(BOARD, Integer.toString(i));
    }
    assertEquals(List.of("7", "8"), eventsAfter(6));
    assertInstanceOf(Page.Unavailable.class, rig.read(BOARD, 0));

    rig.indexes.tick();

    assertEquals(8, eventsAfter(0).size());
  }

  @Test
  void aNewEpochKeepsTheNumbersAndTellsWatchers() {
    rig.publish(BOARD, "1");
    var changes = new ArrayList<Change>();
    var old = rig.topics().tap(changes::addAll).watch(BOARD).orElseThrow();
    rig.epoch = new Epoch(8);
    rig.publish(BOARD, "2");

    var head = new Cursor(rig.epoch, 2);
    assertEquals(List.of(new Change.Jumped(BOARD, head)), changes);
    assertEquals(
        new Page.OtherEpoch(head), rig.ask(new Topics.Read(BOARD, old, 1, 1, false)).join());
  }

  @Test
  void manyViewersOfOneTopicReadNoMoreOfTheLogThanOne() {
    for (int i = 0; i < 40; i++) rig.publish(BOARD, "\"" + i + "\"");
    assertEquals(40, eventsAfter(0).size());
    long bytesForOne = rig.indexes.report().replayBytesRead();
    long nowNanos = System.nanoTime();
    var topics = new ServedTopics(() -> nowNanos, rig.indexes.topics());
    var read = new Topics.Read(BOARD, new Cursor(rig.epoch, 0), 100, 100_000, false);
    var pages = Stream.generate(CompletableFuture<Page>::new).limit(4_000).toList();

    // Half of them wait together, and the rest come one by one afterwards.
    topics.backlog(1 << 30);
    pages.subList(0, 2_000).forEach(page -> topics.read(read, page::complete));
    topics.backlog(-(1 << 30));
    pages.getFirst().join();
    for (var page : pages.subList(2_000, 4_000)) {
      topics.read(read, page::complete);
      page.join();
    }

    for (var page : pages) assertEquals(40, ((Page.Events) page.join()).events().size());
    assertEquals(bytesForOne, rig.indexes.report().replayBytesRead() - bytesForOne);
  }

  @Test
  void readsThatOverfillARoundAreAllAnswered() {
    String large = "\"" + "x".repeat(250_000) + "\"";
    var topics = IntStream.range(0, 200).mapToObj(IndexRig::topic).toList();
    for (var topic : topics) rig.publish(topic, large);
    var pages = new ArrayList<CompletableFuture<Page>>();
    var start = new Cursor(rig.epoch, 0);
    rig.locked(
        () ->
            topics.forEach(
                topic -> pages.add(rig.ask(new Topics.Read(topic, start, 1, 1, false)))));
    for (var page : pages) assertEquals(1, ((Page.Events) page.join()).events().size());
  }

  @Test
  void anUnexpiredBatchKeepsItsDictionaryInTheLog() {
    long carrier = publishUntilADictionaryIsCarried().position();
    rig.expiredThrough = rig.log.committedThrough();
    long seq = rig.index().lastSeq(BOARD);
    rig.publish(BOARD, edit(0));
    for (int i = 0; i < 4; i++) {
      rig.noOpAfter(Duration.ofMinutes(1));
      rig.indexes.tick();
    }
    rig.restart();
    assertEquals(List.of(edit(0)), eventsAfter(seq));

    rig.expireAll();
    assertTrue(rig.log.firstPosition() > carrier);
  }

  @Test
  void anEventWhoseDictionaryIsLostIsNotCalledExpired() {
    long carrier = publishUntilADictionaryIsCarried().position();
    rig.expiredThrough = carrier;
    long seq = rig.index().lastSeq(BOARD);
    rig.publish(BOARD, edit(0));

    rig.locked(() -> rig.log.trimBefore(carrier + 1));

    assertInstanceOf(Page.Unavailable.class, rig.read(BOARD, seq));
  }

  @Test
  void aLogThatHasLostTheDictionaryOfAnUnexpiredEventIsFetchedAgain() {
    loseDictionaryOfLastEvent();

    rig.restart();

    assertEquals(0, rig.log.committedThrough());
  }

  @Test
  void aDictionaryThatOnlyExpiredEventsNeedIsNotMissed() {
    loseDictionaryOfLastEvent();
    rig.expiredThrough = rig.log.committedThrough();
    rig.noOpAfter(Duration.ofSeconds(1));

    rig.restart();

    assertTrue(rig.topics().head(BOARD).isPresent());
  }

  @Test
  void liveEventsFlowAgainAtOnceAfterARestart() {
    publishUntilADictionaryIsCarried();
    rig.publish(BOARD, edit(0));
    rig.restart();
    var changes = new ArrayList<Change>();
    rig.topics().tap(changes::addAll).watch(BOARD);
    assertTrue(rig.publish(BOARD, edit(1)).sizeBytes() < Entry.HEADER_BYTES + edit(1).length());
    var event = assertInstanceOf(Change.Published.class, changes.getFirst()).event();
    assertEquals(edit(1), new String(event.data(), UTF_8));
  }

  private void loseDictionaryOfLastEvent() {
    long carrier = publishUntilADictionaryIsCarried().position();
    rig.expiredThrough = carrier;
    rig.noOpAfter(Duration.ofSeconds(6));
    rig.indexes.tick();
    rig.publish(BOARD, edit(0));
    rig.locked(() -> rig.log.trimBefore(carrier + 1));
  }

  private Entry publishUntilADictionaryIsCarried() {
    var drafts = IntStream.range(0, 4_000).mapToObj(i -> new IndexRig.Draft(BOARD, null, edit(i)));
    rig.commit(rig.number(drafts.toList()));
    rig.indexes.tick();
    var carrier = rig.publish(BOARD, edit(0));
    assertTrue(Batch.ofCommitted(carrier).carriesDictionary());
    return carrier;
  }

  private static String edit(int card) {
    return "{\"action\":\"move\",\"card\":%d,\"from\":\"in progress\",\"to\":\"done\",\"by\":\"someone\"}"
        .formatted(card);
  }

  private List<String> eventsAfter(long seq) {
    var page = assertInstanceOf(Page.Events.class, rig.read(BOARD, seq));
    return page.events().stream().map(event -> new String(event.data(), UTF_8)).toList();
  }
}
