package lantern.edge.delivery;

import static lantern.edge.delivery.Scene.numbers;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

/** How requests and cursors are answered. */
class DeliveryTest {
  private static final Topic BOARD = Scene.topic("board");
  private static final Topic OTHER = Scene.topic("other");
  private static final Start LATEST = new Start.Latest();
  private static final Start FIRST = new Start.First();
  private static final Epoch LATER = Epoch.dated(1_800_000_000_000L, 7);
  private static final Start LATER_2 = new Start.After(new Cursor(LATER, 2));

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
    topics.expireAll(BOARD);
    reader.resume();
    assertEquals(List.of("subscribed 0 of 3", "1", "2", "3"), reader.take().subList(1, 5));
    assertEquals(2, topics.reads());
  }

  @Test
  void aCursorOfAnotherEpochIsUnknown() {
    topics.publish(BOARD, 3);
    var reader = scene.reader();
    reader.session.subscribe(BOARD, Start.parse("other-3"));
    assertEquals(List.of("UNKNOWN_CURSOR 3", "LIVE"), reader.take());
  }

  @Test
  void aCursorOfALaterEpochWaitsForALaggingReplica() {
    scene.lagMillis = 800L;
    topics.publish(BOARD, 4);
    var reader = scene.reader();
    reader.session.subscribe(BOARD, LATER_2);
    scene.pass(700);
    topics.begin(LATER);
    topics.publish(BOARD, 3);
    scene.pass(3000);
    assertEquals(List.of("subscribed 2 of 3", "3"), withoutStatuses(reader));
  }

  @Test
  void andIsResetIfItIsPastTheHomeInThatEpoch() {
    var reader = scene.reader();
    reader.session.subscribe(BOARD, LATER_2);
    scene.pass(200);
    topics.begin(LATER);
    topics.publish(BOARD, 1);
    scene.pass(3000);
    assertEquals(List.of("subscribed 2 of 1", "UNKNOWN_CURSOR 1"), withoutStatuses(reader));
  }

  @Test
  void orOnceItIsCertainThatTheHomeIsNotInIt() {
    scene.lagMillis = 800L;
    topics.publish(BOARD, 4);
    var reader = scene.reader();
    reader.session.subscribe(BOARD, LATER_2);
    scene.pass(1300);
    assertEquals(List.of(), withoutStatuses(reader));
    scene.pass(300);
    assertEquals(List.of("UNKNOWN_CURSOR 4"), withoutStatuses(reader));
  }

  @Test
  void aReplicaThatIsCutOffIsNotReadyForIt() {
    scene.lagMillis = 9000L;
    scene.cutOff = true;
    topics.publish(BOARD, 4);
    var reader = scene.reader();
    reader.session.subscribe(BOARD, LATER_2);
    assertEquals(List.of("NOT_READY"), reader.take());
  }

  private static List<String> withoutStatuses(Scene.Reader reader) {
    return reader.take().stream().filter(it -> !it.matches("LIVE|LAGGING")).toList();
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
  void butNotOneThatBeginsAfterAResetHasAnsweredIt() {
    topics.publish(BOARD, 3);
    topics.expireAll(BOARD);
    var reader = scene.reader();
    reader.session.subscribe(BOARD, FIRST);
    assertEquals(List.of("EXPIRED 3"), withoutStatuses(reader));

    topics.loseHistory();
    topics.publish(BOARD, 2);
    scene.pass(200);
    assertEquals(List.of("UNKNOWN_CURSOR 2"), withoutStatuses(reader));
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
  void aTailThatEndsShortOfTheHeadAcceptsNoCursor() {
    scene.following(BOARD).stall();
    topics.publish(BOARD, 30);
    scene.settle();
    topics.storeUnannouncedReset(BOARD);
    var reader = scene.reader();
    reader.session.subscribe(BOARD, scene.after(BOARD, 20));
    assertEquals("REQUESTED 31", reader.take().getFirst());
  }
}
