package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.edge.delivery.Scene.numbers;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

/** Who is served first, and which frames share a write. */
class TurnsTest {
  private static final Topic BOARD = Scene.topic("board");
  private static final Topic OTHER = Scene.topic("other");
  private static final Start LATEST = new Start.Latest();
  private static final Start FIRST = new Start.First();

  private final Scene scene = new Scene();
  private final StoredTopics topics = scene.topics;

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
  void aPageCountsWhileItWaitsForAThreadThatIsAway() {
    var away = new Scene();
    away.topics.publish(BOARD, new byte[100_000]);
    away.topics.holdReads();
    away.reader().session.subscribe(BOARD, FIRST);
    away.settle();

    away.topics.releaseReads();
    assertTrue(away.topics.backlogBytes >= 100_000);
    away.settle();
    assertEquals(0, away.topics.backlogBytes);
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
  void aViewersRoundTripDoesNotPutItBehindItsProjectsStorm() {
    var stayed = scene.following(BOARD);
    var storm = Stream.generate(scene::reader).limit(2000).toList();
    storm.forEach(reader -> reader.session.subscribe(BOARD, LATEST));
    stayed.session.answerRoundTrip();
    scene.step();
    assertEquals(List.of(new Frame.Unsubscribed("")), stayed.frames);
  }

  @Test
  void aReturningViewersAnswersShareTheWriteOfItsReplay() {
    topics.publish(OTHER, 3);
    scene.pass(2000);
    var reader = scene.reader();
    reader.session.say(new Frame.Authed(OptionalLong.empty()));
    reader.session.subscribe(BOARD, scene.after(BOARD, 0));
    reader.session.subscribe(OTHER, scene.after(OTHER, 1));
    assertEquals(
        List.of("authed", "subscribed 0 of 0", "subscribed 1 of 3", "2", "3", "LIVE"),
        reader.take());
    assertEquals(1, reader.writes);
  }

  @Test
  void anAnswerWaitsForASlowReplayOnlyUntilTheNextReview() {
    var reader = awaitingAReplay();
    scene.pass(500);
    assertEquals(List.of("subscribed 0 of 0"), reader.take().subList(0, 1));
  }

  @Test
  void anAnswerThatWaitsHoldsUpNoEventAndNoRoundTripAndGoesBeforeThem() {
    var reader = awaitingAReplay();
    var asker = awaitingAReplay();
    asker.session.answerRoundTrip();
    assertEquals(List.of("subscribed 0 of 0", "unsubscribed"), asker.take().subList(0, 2));
    topics.publish(BOARD, 1);
    assertEquals(List.of("subscribed 0 of 0", "1"), reader.take().subList(0, 2));
  }

  @Test
  void roundTripsKeepTheirPlacesAmongRequests() {
    var reader = scene.following(BOARD);
    reader.session.answerRoundTrip();
    reader.session.say(new Frame.Ping());
    reader.session.answerRoundTrip();
    reader.session.answerRoundTrip();
    assertEquals(List.of("unsubscribed", "ping", "unsubscribed", "unsubscribed"), reader.take());
  }

  /** It lacks nothing of one topic, and the read for its other has yet to end. */
  private Scene.Reader awaitingAReplay() {
    if (topics.headOf(OTHER).seq() == 0) topics.publish(OTHER, 3);
    topics.holdReads();
    var reader = scene.reader();
    reader.session.subscribe(BOARD, scene.after(BOARD, 0));
    reader.session.subscribe(OTHER, scene.after(OTHER, 1));
    assertEquals(List.of(), reader.take());
    return reader;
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
  void aResumeOvertakesAnotherProjectsStormOfReplays() {
    for (int i = 0; i < 100; i++) topics.publish(OTHER, new byte[1000]);
    topics.publish(BOARD, 1);
    Stream.generate(scene::reader).limit(3000).forEach(it -> it.session.subscribe(OTHER, FIRST));
    for (int i = 0; i < 20; i++) scene.step();
    var bystander = scene.reader();
    bystander.session.subscribe(BOARD, FIRST);
    for (int i = 0; i < 2; i++) scene.step();
    assertEquals(1, bystander.frames.stream().filter(Frame.Published.class::isInstance).count());
  }

  @Test
  void aLiveEventThatIsOverdueOvertakesAnotherProjectsFlood() {
    for (int i = 0; i < 10_000; i++) scene.following(OTHER);
    var bystander = scene.following(BOARD);
    topics.publish(OTHER, 1);
    topics.publish(BOARD, 1);
    for (int tick = 0; tick < 9; tick++) scene.stepAfterATick();
    assertEquals(1, bystander.frames.stream().filter(Frame.Published.class::isInstance).count());
  }

  @Test
  void aLineThatTakesSecondsFallsIntoNoReads() {
    var crowd = Stream.generate(() -> scene.following(BOARD)).limit(4000).toList();
    topics.publish(BOARD, 1);
    for (int tick = 0; tick < 32; tick++) scene.stepAfterATick();
    crowd.forEach(reader -> assertTrue(reader.take().contains("1")));
    assertEquals(0, topics.reads());
  }

  @Test
  void aResumeOvertakesAFloodOfLiveEventsThoughTheConnectionAwaitsALiveEventToo() {
    var live = Scene.topic("live");
    for (int i = 0; i < 3000; i++) scene.following(OTHER);
    var bystander = scene.following(live);
    topics.publish(BOARD, 1);
    topics.publish(OTHER, 100);
    topics.publish(live, 1);
    scene.step();
    bystander.session.subscribe(BOARD, FIRST);
    for (int i = 0; i < 2; i++) scene.step();
    assertEquals(2, bystander.frames.stream().filter(Frame.Published.class::isInstance).count());
  }
}
