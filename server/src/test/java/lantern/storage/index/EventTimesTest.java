package lantern.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics;
import lantern.edge.delivery.HistorySearch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventTimesTest {
  private static final Topic BOARD = IndexRig.topic("board");
  private static final long NEXT_YEAR_MILLIS = Duration.ofDays(365).toMillis();

  @AutoClose private final IndexRig rig;

  EventTimesTest(@TempDir Path folder) {
    rig = new IndexRig(folder);
  }

  @Test
  void eachEventHasItsBatchsTimeAlsoAfterARestart() {
    for (long millis : new long[] {TopicEvent.NO_TIME, 1, 1_800_000_000_000L}) publishAt(millis);
    rig.restart();

    var page = (Topics.Page.Events) rig.ask(fromTheFirst().wantingTimes()).join();
    assertEquals(
        List.of(0L, 1L, 1_800_000_000_000L),
        page.events().stream().map(TopicEvent::timeMillis).toList());
  }

  @Test
  void aSearchFindsTheFirstEventSinceAnyTimeAndSaysIfEarlierOnesAreGone() {
    for (int seq = 1; seq <= 40; seq++) {
      publishAt(10L * seq);
      if (seq == 13) rig.expireAll();
    }
    for (int since = 0; since <= 420; since += 5) {
      int afterSeq = Math.clamp((since - 1) / 10, 13, 40);
      assertEquals(
          Optional.of(new HistorySearch.Found(afterSeq, afterSeq == 13)),
          HistorySearch.find(rig.topics(), fromTheFirst(), 40, since, Thread::startVirtualThread)
              .join(),
          "since " + since);
    }
  }

  @Test
  void aSearchSkipsNoEventThoughALaterLeadersClockIsBehind() {
    assertASearchSkipsNothingAcross(Duration.ofSeconds(30), 0);
  }

  @Test
  void evenIfItHasRestartedAfterNineQuietMinutes() {
    assertASearchSkipsNothingAcross(Duration.ofMinutes(50), 9);
  }

  @Test
  void howeverFar() {
    assertASearchSkipsNothingAcross(Duration.ofHours(2), 0);
  }

  @Test
  void howeverFarAndAfterARestart() {
    assertASearchSkipsNothingAcross(Duration.ofDays(365), 9);
  }

  @Test
  void aWildClockStopsTheTimeOnlyUntilItsEventsHaveExpired() {
    publishAt(NEXT_YEAR_MILLIS);
    publishAt(10);
    assertEquals(NEXT_YEAR_MILLIS, timeOf(2));

    rig.expireAll();
    publishAt(20);

    assertEquals(20, timeOf(3));
  }

  @Test
  void aSearchSkipsNoEventAcrossThatFall() {
    for (int seq = 1; seq <= 4; seq++) publishAt(seq);
    publishAt(NEXT_YEAR_MILLIS);
    rig.expiredThrough = rig.log.committedThrough();
    for (int seq = 6; seq <= 8; seq++) publishAt(seq);
    rig.noOpAfter(Duration.ofMinutes(2));
    for (int seq = 9; seq <= 40; seq++) publishAt(seq);
    assertEquals(List.of(NEXT_YEAR_MILLIS, 9L), List.of(timeOf(8), timeOf(9)));

    for (long since : new long[] {1, 30, 41, NEXT_YEAR_MILLIS}) {
      assertEquals(
          Optional.of(new HistorySearch.Found(5, true)),
          HistorySearch.find(rig.topics(), fromTheFirst(), 40, since, Thread::startVirtualThread)
              .join(),
          "since " + since);
    }
  }

  private long timeOf(long seq) {
    var read = fromTheFirst().afterSeq(seq - 1).wantingTimes();
    return ((Topics.Page.Events) rig.ask(read).join()).events().getFirst().timeMillis();
  }

  private void assertASearchSkipsNothingAcross(Duration setback, int quietMinutes) {
    long nowMillis = 1_800_000_000_000L;
    publishAt(nowMillis - 2000);
    for (int seq = 2; seq <= 10; seq++) publishAt(nowMillis);
    for (int i = 0; i < 6 * quietMinutes; i++) {
      rig.noOpAfter(Duration.ofSeconds(10));
      rig.indexes.tick();
    }
    rig.restart();
    for (int seq = 11; seq <= 40; seq++) publishAt(nowMillis - setback.toMillis());
    assertEquals(
        Optional.of(new HistorySearch.Found(1, false)),
        HistorySearch.find(rig.topics(), fromTheFirst(), 40, nowMillis, Thread::startVirtualThread)
            .join());
  }

  private void publishAt(long millis) {
    rig.index().timeBatchesBy(() -> millis);
    rig.publish(BOARD, "1");
  }

  private Topics.Read fromTheFirst() {
    return new Topics.Read(BOARD, new Cursor(rig.epoch, 0), 100, 1 << 20, false);
  }
}
