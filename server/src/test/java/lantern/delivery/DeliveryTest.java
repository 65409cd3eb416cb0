package lantern.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.topic.Topic;
import org.junit.jupiter.api.Test;

class DeliveryTest {
  private static final Topic BOARD = Scene.topic("board");
  private static final Topic OTHER = Scene.topic("other");
  private static final Start LATEST = new Start.Latest();
  private static final Start FIRST = new Start.First();

  private final Scene scene = new Scene();
  private final StoredTopics topics = scene.topics;

  @Test
  void noCursorStartsAtTheHead() {
    topics.publish(BOARD, 3);
    var reader = scene.reader();
    reader.session.subscribe(BOARD, LATEST);
    assertEquals(List.of("subscribed 3 of 3", "LIVE"), reader.take());
    topics.publish(BOARD, 2);
    assertEquals(List.of("4", "5"), reader.take());
  }

  @Test
  void aReplayRunsIntoEventsPublishedDuringIt() {
    topics.publish(BOARD, 3);
    topics.holdReads();
    var reader = scene.reader();
    reader.session.subscribe(BOARD, scene.after(BOARD, 1));
    assertEquals(List.of(), reader.take());
    topics.publish(BOARD, 2);
    topics.releaseReads();
    assertEquals(List.of("subscribed 1 of 3", "2", "3", "4", "5", "LIVE"), reader.take());
  }

  @Test
  void aReturningClientsShortReplaysShareAWriteButDoNotWaitForEver() {
    topics.publish(BOARD, 2);
    topics.publish(OTHER, 2);
    topics.holdReads();
    var prompt = scene.reader();
    var delayed = scene.reader();
    for (var reader : List.of(prompt, delayed)) {
      reader.session.subscribe(BOARD, FIRST);
      reader.session.subscribe(OTHER, FIRST);
    }
    scene.settle();
    for (int i = 0; i < 3; i++) {
      topics.releaseOldestRead();
      scene.settle();
    }
    assertEquals(1, prompt.writes);
    assertEquals(7, prompt.take().size());
    assertEquals(List.of(), delayed.take());
    scene.pass(500);
    assertEquals(List.of("subscribed 0 of 2", "1", "2", "LIVE"), delayed.take());
  }

  @Test
  void eventsThatWaitTogetherShareAWriteAndReadersShareTheFrame() {
    var first = scene.following(BOARD);
    var second = scene.following(BOARD);
    first.session.subscribe(OTHER, LATEST);
    first.take();
    first.writes = 0;
    topics.publish(BOARD, 4);
    topics.publish(OTHER, 4);
    scene.settle();
    assertEquals(1, first.writes);
    assertSame(first.frames.getFirst(), second.frames.getFirst());
    assertEquals(0, topics.reads());
  }

  @Test
  void aStalledReaderLosesNothingAndDelaysNobody() {
    var slow = scene.following(BOARD);
    var fast = scene.following(BOARD);
    slow.stall();
    topics.publish(BOARD, 500);
    assertEquals(numbers(1, 500), fast.take());
    assertEquals(numbers(1, 10), slow.take());
    assertEquals(1, scene.delivery.tally().laggards());

    scene.pass(200);
    slow.resume();
    assertEquals(numbers(11, 500), slow.take());
    assertEquals(0, scene.delivery.tally().laggards());
  }

  @Test
  void aReaderStalledPastRetentionIsResetAndGoesOn() {
    var reader = scene.following(BOARD);
    reader.stall();
    topics.publish(BOARD, 30);
    reader.take();
    scene.pass(200);
    topics.expireAll(BOARD);
    reader.resume();
    assertEquals(List.of("EXPIRED 30"), reader.take());
    topics.publish(BOARD, 1);
    assertEquals(List.of("31"), reader.take());
    assertEquals(1, scene.delivery.tally().expiredResets());
  }

  @Test
  void anExpiredCursorIsResetInPlaceOfSubscribed() {
    scene.following(BOARD);
    topics.publish(BOARD, 3);
    scene.pass(2000);
    topics.expireAll(BOARD);
    var reader = scene.reader();
    reader.session.subscribe(BOARD, FIRST);
    assertEquals(List.of("EXPIRED 3", "LIVE"), reader.take());
  }

  @Test
  void aCursorFoundGoodStaysGoodThoughItsFirstPageIsDropped() {
    topics.publish(OTHER, 1);
    topics.publish(BOARD, 3);
    topics.holdReads();
    var reader = scene.following(OTHER);
    reader.session.subscribe(BOARD, FIRST);
    scene.settle();
    reader.stall();
    topics.publish(OTHER, 1);
    scene.settle();
    topics.releaseReads();
    scene.pass(500);
    assertFalse(topics.lastRead().underWay());
    reader.resume();
    scene.settle();
    assertTrue(topics.lastRead().underWay());
  }

  @Test
  void aCursorOfAnotherEpochIsUnknown() {
    topics.publish(BOARD, 3);
    var reader = scene.reader();
    reader.session.subscribe(BOARD, Start.parse("other-3"));
    assertEquals(List.of("UNKNOWN_CURSOR 3", "LIVE"), reader.take());
  }

  @Test
  void aLostHistoryResetsEvenAReaderAtTheSameNumber() {
    var reader = scene.following(BOARD);
    topics.publish(BOARD, 2);
    reader.take();
    topics.loseHistory();
    topics.publish(BOARD, 2);
    assertEquals(List.of("UNKNOWN_CURSOR 2"), reader.take());
  }

  @Test
  void theCursorZeroSuitsAnEpochThatBeginsWhileItWaitsForItsAnswer() {
    topics.publish(BOARD, 3);
    topics.refusesReads = true;
    var reader = scene.reader();
    reader.session.subscribe(BOARD, FIRST);
    scene.settle();
    topics.loseHistory();
    topics.publish(BOARD, 2);
    topics.refusesReads = false;
    scene.pass(200);
    assertEquals(List.of("subscribed 0 of 2", "1", "2"), reader.take().subList(0, 3));
  }

  @Test
  void eventsThatPassedNoTapAreRead() {
    var reader = scene.following(BOARD);
    topics.publish(BOARD, 1);
    topics.jump(BOARD, 2);
    topics.publish(BOARD, 1);
    assertEquals(numbers(1, 4), reader.take());
  }

  @Test
  void aCursorAheadOfALaggingReplicaWaits() {
    scene.lagMillis = 800L;
    var reader = scene.reader();
    reader.session.subscribe(BOARD, scene.after(BOARD, 2));
    scene.pass(700);
    topics.publish(BOARD, 3);
    scene.pass(3000);
    assertEquals(List.of("subscribed 2 of 0", "LIVE", "3"), reader.take());
  }

  @Test
  void aCursorPastTheHomeIsResetOnceThatIsCertain() {
    scene.lagMillis = 800L;
    topics.publish(BOARD, 1);
    var reader = scene.reader();
    reader.session.subscribe(BOARD, scene.after(BOARD, 5));
    scene.pass(1300);
    assertEquals(List.of("subscribed 5 of 1", "LIVE"), reader.take());
    scene.pass(100);
    topics.publish(BOARD, 1);
    assertEquals(List.of("UNKNOWN_CURSOR 1", "2"), reader.take());
  }

  @Test
  void aCursorThatCameAheadIsNotResetForWhereAPageHasCarriedIt() {
    var reader = scene.reader();
    reader.session.subscribe(BOARD, scene.after(BOARD, 1));
    scene.settle();
    topics.jump(BOARD, 2);
    topics.runAhead(BOARD, 1);
    scene.pass(2000);
    assertEquals(List.of("subscribed 1 of 0", "LIVE", "2", "3"), reader.take());
  }

  @Test
  void aCursorThatIsAheadHasItsHeadFetchedBeforeItIsJudged() {
    var reader = scene.reader();
    reader.session.subscribe(BOARD, scene.after(BOARD, 1));
    scene.settle();
    topics.headsAreIdle = true;
    scene.pass(2000);
    assertEquals("UNKNOWN_CURSOR 0", reader.take().getLast());
  }

  @Test
  void slowReplaysHoldUpNobodyElsesResume() {
    var small = new Scene(100_000);
    for (int i = 0; i < 100; i++) small.topics.publish(OTHER, new byte[1000]);
    for (int i = 0; i < 50; i++) {
      var slow = small.reader();
      slow.stall();
      slow.session.subscribe(OTHER, FIRST);
      small.settle();
    }
    assertEquals(0, small.topics.backlogBytes);
    small.topics.publish(BOARD, 1);
    var bystander = small.reader();
    bystander.session.subscribe(BOARD, FIRST);
    assertTrue(bystander.take().contains("1"));
  }

  @Test
  void aCursorDoesNotExpireWhileItWaitsForItsTurnToRead() {
    var reader = scene.reader();
    topics.holdReads();
    var many = IntStream.range(0, 40).mapToObj(i -> Scene.topic("t" + i)).toList();
    for (var topic : many) {
      topics.publish(topic, 1);
      reader.session.subscribe(topic, FIRST);
    }
    scene.pass(1000);
    many.forEach(topics::expireAll);
    topics.releaseReads();
    scene.pass(500);
    assertEquals(40, reader.take().stream().filter("1"::equals).count());
  }

  @Test
  void aLeapOfTheClockProvesNothingAboutACursorThatIsAhead() {
    var reader = scene.reader();
    reader.session.subscribe(BOARD, scene.after(BOARD, 1));
    scene.leap(5000);
    scene.pass(300);
    topics.publish(BOARD, 2);
    assertEquals(List.of("subscribed 1 of 0", "LIVE", "2"), reader.take());
  }

  @Test
  void aTopicsRequestsAreAnsweredInOrderThoughTheFirstNeedsARead() {
    topics.publish(BOARD, 1);
    topics.holdReads();
    var reader = scene.reader();
    reader.session.subscribe(BOARD, FIRST);
    reader.session.subscribe(BOARD, Start.parse("nonsense"));
    reader.session.unsubscribe(BOARD);
    reader.session.subscribe(BOARD, Start.parse("nonsense"));
    assertEquals(List.of(), reader.take());
    topics.releaseReads();
    assertEquals(
        List.of(
            "subscribed 0 of 1", "1", "LIVE", "ALREADY_SUBSCRIBED", "unsubscribed", "BAD_CURSOR"),
        reader.take());
    assertEquals(0, topics.watched());
  }

  @Test
  void anUnreadableTopicIsRefusedAtTheStartAndWaitedForLater() {
    var staying = scene.following(BOARD);
    var opening = scene.reader();
    topics.jump(BOARD, 2);
    topics.holdReads();
    opening.session.subscribe(BOARD, FIRST);
    topics.setAvailable(false);
    topics.releaseReads();
    assertEquals(List.of("NOT_READY"), opening.take());
    scene.pass(400);
    topics.setAvailable(true);
    scene.pass(100);
    assertEquals(numbers(1, 2), staying.take());
  }

  @Test
  void aNarrowerPermissionEndsWhatItDoesNotCover() {
    var reader = scene.following(BOARD);
    reader.session.subscribe(OTHER, LATEST);
    reader.take();
    topics.publish(BOARD, 5);
    topics.publish(OTHER, 1);
    reader.session.permit(OTHER::equals);
    reader.session.subscribe(BOARD, LATEST);
    assertEquals(List.of("FORBIDDEN", "FORBIDDEN", "1"), reader.take());
  }

  @Test
  void subscriptionsAreLimitedForAConnection() {
    var small = new Scene();
    var greedy = small.reader();
    for (int i = 0; i <= 1000; i++) greedy.session.subscribe(Scene.topic("t" + i), LATEST);
    assertEquals("TOO_MANY_TOPICS", greedy.take().getLast());
    small.following(BOARD);
    greedy.session.close();
    assertEquals(1, small.delivery.tally().subscriptions());
    assertEquals(1, small.topics.watched());
  }

  @Test
  void aResumeDoesNotWaitForTheBudgetOfThoseWhoReplayManyTopics() {
    var small = new Scene(10_000);
    var greedy = small.reader();
    for (int i = 0; i < 200; i++) {
      small.topics.publish(Scene.topic("t" + i), new byte[1000]);
      greedy.session.subscribe(Scene.topic("t" + i), FIRST);
    }
    while (small.topics.reads() == 0) small.step();
    greedy.stall();
    small.settle();

    small.topics.publish(BOARD, 1);
    var modest = small.reader();
    modest.session.subscribe(BOARD, FIRST);
    assertTrue(modest.take().contains("1"));
  }

  @Test
  void eventsThatLingerShareAWriteAndLeaveOnTime() {
    var reader = scene.following(BOARD);
    int writes = reader.writes;
    scene.delivery.setLinger(MILLISECONDS.toNanos(200), 0);
    topics.publish(BOARD, 1);
    scene.pass(100);
    topics.publish(BOARD, 1);
    assertEquals(List.of(), reader.take());
    scene.pass(100);
    assertEquals(List.of("1", "2"), reader.take());
    assertEquals(writes + 1, reader.writes);
    assertEquals(0, topics.reads());
  }

  @Test
  void aCrowdStartsEarlyEnoughForItsLastToBeOnTime() {
    var crowd = Stream.generate(() -> scene.following(BOARD)).limit(300).toList();
    scene.delivery.setLinger(MILLISECONDS.toNanos(200), MILLISECONDS.toNanos(1));
    topics.publish(BOARD, 1);
    assertEquals(100, crowd.stream().filter(reader -> !reader.take().isEmpty()).count());
  }

  @Test
  void liveDeliveryOvertakesAStormOfReplays() {
    topics.publish(OTHER, 50);
    var stayed = scene.following(BOARD);
    var storm = Stream.generate(scene::reader).limit(2000).toList();
    storm.forEach(reader -> reader.session.subscribe(OTHER, FIRST));
    while (storm.get(100).frames.isEmpty()) scene.step();
    topics.publish(BOARD, 1);
    scene.step();
    assertEquals(1, stayed.frames.size());
    assertTrue(storm.stream().filter(reader -> reader.frames.isEmpty()).count() > 1500);
    scene.settle();
    assertEquals(1 + 2000 * 50, scene.delivery.tally().deliveries());
  }

  @Test
  void aSourceThatWaitsWhileTheTapIsBusyCatchesUpWithNoRead() {
    var small = new Scene(20_000);
    var boards = IntStream.range(0, 1000).mapToObj(i -> Scene.topic("t" + i)).toList();
    var crowd = new ArrayList<Scene.Reader>();
    for (int i = 0; i < 20_000; i++) crowd.add(small.following(boards.get(i % 1000)));
    for (int from = 0; from < 1000; small.step()) {
      if (small.topics.isTapBusy) continue;
      boards.subList(from, from += 20).forEach(board -> small.topics.publish(board, 1));
    }
    crowd.forEach(reader -> assertEquals(List.of("1"), reader.take()));
    assertEquals(0, small.topics.reads());
    assertFalse(small.topics.isTapBusy);
  }

  @Test
  void aBusyTopicDoesNotHoldUpItsNeighbourOnTheConnection() {
    var reader = scene.following(BOARD);
    reader.session.subscribe(OTHER, LATEST);
    reader.take();
    topics.publish(BOARD, 1000);
    topics.publish(OTHER, 1);
    assertEquals("1", reader.take().get(10));
  }

  @Test
  void statusIsSentOnEachChangeAndEveryTwoSecondsUntilLive() {
    var reader = scene.following(BOARD);
    scene.pass(5000);
    assertEquals(List.of(), reader.take());
    scene.lagMillis = 1500L;
    scene.pass(4500);
    assertEquals(List.of("LAGGING", "LAGGING", "LAGGING"), reader.take());
    scene.cutOff = true;
    scene.pass(100);
    assertEquals(List.of("CUT_OFF"), reader.take());
    scene.cutOff = false;
    scene.lagMillis = 50L;
    scene.pass(5000);
    assertEquals(List.of("LIVE"), reader.take());
  }

  @Test
  void aHomeNeverHeardHasNoLag() {
    scene.lagMillis = null;
    var reader = scene.reader();
    reader.session.subscribe(BOARD, LATEST);
    scene.settle();
    var status = new Frame.Status(BOARD.home(), Frame.State.LAGGING, OptionalLong.empty());
    assertEquals(status, reader.frames.getLast());
  }

  @Test
  void lagIncludesTheReadersOwnBacklog() {
    var reader = scene.following(BOARD);
    reader.stall();
    topics.publish(BOARD, 100);
    scene.pass(7000);
    reader.take();
    reader.resume();
    scene.settle();
    var status =
        (Frame.Status)
            reader.frames.stream().filter(Frame.Status.class::isInstance).findFirst().orElseThrow();
    assertEquals(Frame.State.LAGGING, status.state());
    assertEquals(OptionalLong.of(7050), status.lagMillis());
    scene.pass(500);
    assertEquals("LIVE", reader.take().getLast());
  }

  @Test
  void aReplayFromAnOldCursorIsNotLiveUntilItReachesTheHead() {
    topics.publish(BOARD, 100);
    scene.pass(60_000);
    var reader = scene.reader();
    reader.session.subscribe(BOARD, scene.after(BOARD, 0));
    scene.pass(1000);
    var states =
        reader.frames.stream()
            .filter(Frame.Status.class::isInstance)
            .map(Frame.Status.class::cast)
            .toList();
    assertEquals(
        List.of(Frame.State.LAGGING, Frame.State.LIVE),
        states.stream().map(Frame.Status::state).toList());
    assertEquals(OptionalLong.empty(), states.getFirst().lagMillis());
  }

  @Test
  void aReplayFromTheTailIsNotLiveUntilItReachesTheHead() {
    scene.following(BOARD).stall();
    topics.publish(BOARD, 30);
    scene.settle();
    var reader = scene.reader();
    reader.session.subscribe(BOARD, scene.after(BOARD, 0));
    scene.settle();
    assertEquals(0, topics.reads());
    assertEquals(
        List.of(new Frame.Status(BOARD.home(), Frame.State.LAGGING, OptionalLong.empty())),
        reader.frames.stream().filter(Frame.Status.class::isInstance).toList());
    scene.pass(500);
    assertEquals("LIVE", reader.take().getLast());
  }

  @Test
  void theStatusesOfAllHomesAreRepeatedInOneWrite() {
    scene.cutOff = true;
    var reader = scene.following(BOARD);
    scene.pass(1000);
    reader.session.subscribe(Topic.parse("sydney/board").orElseThrow(), LATEST);
    reader.take();
    reader.writes = 0;
    scene.pass(4000);
    assertEquals(List.of("CUT_OFF", "CUT_OFF", "CUT_OFF", "CUT_OFF"), reader.take());
    assertEquals(2, reader.writes);
  }

  @Test
  void aStatusIsRepeatedInTimeWhoeverElseLeaves() {
    for (int leaver = 0; leaver < 10; leaver++) {
      var crowded = new Scene();
      crowded.cutOff = true;
      var leavers = Stream.generate(crowded::reader).limit(10).toList();
      var reader = crowded.following(BOARD);
      crowded.pass(1800);
      leavers.get(leaver).session.close();
      crowded.pass(200);
      assertEquals(List.of("CUT_OFF"), reader.take());
    }
  }

  @Test
  void aReplicaThatCatchesUpInABurstDoesNotMakeItsReadersLookCurrent() {
    assertEquals(OptionalLong.of(22_000), lagToldAfterABurst(20_000L));
    assertEquals(OptionalLong.empty(), lagToldAfterABurst(null));
  }

  private static OptionalLong lagToldAfterABurst(Long lagBeforeMillis) {
    var scene = new Scene();
    scene.lagMillis = lagBeforeMillis;
    var reader = scene.following(BOARD);
    reader.stall();
    scene.topics.publish(BOARD, 100);
    scene.lagMillis = 50L;
    scene.pass(2000);
    reader.take();
    reader.resume();
    scene.settle();
    var first = reader.frames.stream().filter(Frame.Status.class::isInstance).findFirst();
    return ((Frame.Status) first.orElseThrow()).lagMillis();
  }

  @Test
  void aReaderThatIsAlwaysALittleBehindStaysLive() {
    var reader = scene.following(BOARD);
    topics.publish(BOARD, 15);
    for (int i = 0; i < 100; i++) {
      reader.resume();
      reader.stall();
      topics.publish(BOARD, 10);
      scene.pass(100);
    }
    reader.resume();
    assertEquals(numbers(1, 1015), reader.take());
  }

  @Test
  void onlyASilentConnectionIsPinged() {
    var silent = scene.following(BOARD);
    var busy = scene.following(OTHER);
    scene.pass(24_000);
    topics.publish(OTHER, 1);
    assertEquals(List.of(), silent.take());
    scene.pass(1000);
    assertEquals(List.of("ping"), silent.take());
    assertEquals(List.of("1"), busy.take());
  }

  private static List<String> numbers(int first, int last) {
    return IntStream.rangeClosed(first, last).mapToObj(Integer::toString).toList();
  }
}
