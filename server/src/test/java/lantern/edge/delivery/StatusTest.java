package lantern.edge.delivery;

import static lantern.edge.delivery.Scene.numbers;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

/** What a connection is told of its lag, and its pings. */
class StatusTest {
  private static final Topic BOARD = Scene.topic("board");
  private static final Topic OTHER = Scene.topic("other");
  private static final Start LATEST = new Start.Latest();

  private final Scene scene = new Scene();
  private final StoredTopics topics = scene.topics;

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
  void aLagThatHoversAtTheLimitStaysLaggingUntilItIsUnderHalfOfThat() {
    var reader = scene.following(BOARD);
    scene.pass(1000);
    for (int flip = 0; flip < 5; flip++) {
      scene.lagMillis = 1100L;
      scene.pass(200);
      scene.lagMillis = 800L;
      scene.pass(900);
    }
    assertEquals(List.of("LAGGING", "LAGGING", "LAGGING"), reader.take());
    scene.lagMillis = 300L;
    scene.pass(600);
    assertEquals("LIVE", reader.take().getLast());
  }

  @Test
  void aFarHomeIsLiveAgainThoughItsLagNeverGetsThatLow() {
    var reader = scene.following(BOARD);
    scene.lagMillis = 1500L;
    scene.pass(1000);
    scene.lagMillis = 700L;
    scene.pass(3600);
    assertEquals("LIVE", reader.take().getLast());
  }

  @Test
  void aRepeatSharesTheWriteOfAnEvent() {
    scene.lagMillis = 1500L;
    var reader = scene.following(BOARD);
    reader.writes = 0;
    for (int event = 0; event < 40; event++) {
      topics.publish(BOARD, 1);
      scene.pass(300);
    }
    assertEquals(40, reader.writes);
    assertEquals(7, reader.take().stream().filter("LAGGING"::equals).count());
  }

  @Test
  void theLagOfMostReadersLeavesOutThoseWhoDoNotRead() {
    assertEquals(OptionalLong.empty(), scene.delivery.mostServedAsOfNanos());
    scene.following(BOARD).stall();
    scene.following(OTHER);
    topics.publish(BOARD, 100);
    scene.pass(5000);
    long asOfNanos = scene.delivery.mostServedAsOfNanos().orElseThrow();

    scene.lagMillis += 1500;
    scene.pass(1000);

    assertEquals(OptionalLong.of(asOfNanos - 500_000_000), scene.delivery.mostServedAsOfNanos());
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
  void aChangeCountsAsARepeat() {
    var reader = scene.following(BOARD);
    scene.lagMillis = 1500L;
    scene.pass(1200);
    scene.cutOff = true;
    scene.pass(1500);
    assertEquals(List.of("LAGGING", "CUT_OFF"), reader.take());
    scene.pass(700);
    assertEquals(List.of("CUT_OFF"), reader.take());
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
}
