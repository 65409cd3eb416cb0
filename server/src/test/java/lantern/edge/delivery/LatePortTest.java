package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

/** A thread that has time for only one call in each tick, which gives 128 live turns. */
class LatePortTest {
  private static final int VIEWERS = 2000;
  private static final int TICKS_FOR_A_ROUND = VIEWERS / 128 + 1;
  private static final Topic FLOOD = Scene.topic("flood");
  private static final Topic BOARD = Scene.topic("board");

  private final Random random = new Random(1);
  private final List<Topic> boards =
      IntStream.range(0, VIEWERS).mapToObj(i -> Scene.topic("many/" + i)).toList();

  @Test
  void nobodyWaitsForMoreThanOneRoundOrReadsTheLog() {
    var scene = new Scene();
    var crowd = boards.stream().map(scene::following).toList();
    int[] behindForTicks = new int[VIEWERS];
    for (int tick = 0; tick < 200; tick++) {
      publishAtRandom(scene, 300);
      int[] writes = crowd.stream().mapToInt(it -> it.writes).toArray();
      scene.stepAfterATick();
      for (int i = 0; i < VIEWERS; i++) {
        boolean waits = crowd.get(i).writes == writes[i] && crowd.get(i).session.behind > 0;
        behindForTicks[i] = waits ? behindForTicks[i] + 1 : 0;
        assertTrue(behindForTicks[i] <= TICKS_FOR_A_ROUND, "at tick " + tick);
      }
    }
    assertEquals(0, scene.topics.reads());
    assertFalse(scene.topics.isTapBusy);
  }

  @Test
  void theLaterItIsTheMoreEachWriteCarries() {
    double before = 0;
    for (int eventsEachTick : List.of(100, 200, 400, 800)) {
      var scene = new Scene(8 << 20);
      var crowd = boards.stream().map(scene::following).toList();
      for (int tick = 0; tick < 200; tick++) {
        publishAtRandom(scene, eventsEachTick);
        scene.stepAfterATick();
      }
      long writes = crowd.stream().mapToLong(it -> it.writes - 1).sum();
      double eachWrite = (double) scene.delivery.tally().deliveries() / writes;
      assertTrue(eachWrite > 1.3 * before, eachWrite + " after " + before);
      assertEquals(0, scene.topics.reads());
      before = eachWrite;
    }
  }

  @Test
  void theViewerOfABusyTopicGetsAllThatItIsOwedInEachRound() {
    var scene = new Scene(8 << 20);
    boards.forEach(scene::following);
    var busy = Scene.topic("many/busy");
    var viewers = Stream.generate(() -> scene.following(busy)).limit(20).toList();
    int eventsEachTick = 4;
    for (int tick = 1; tick <= 300; tick++) {
      publishAtRandom(scene, 300);
      scene.topics.publish(busy, eventsEachTick);
      scene.stepAfterATick();
      long dueByNow = (tick - 2L * TICKS_FOR_A_ROUND) * eventsEachTick;
      for (var viewer : viewers) assertTrue(events(viewer) >= dueByNow, "at tick " + tick);
    }
    assertEquals(0, scene.topics.reads());
  }

  @Test
  void aViewerWhoArrivesDoesNotWaitBehindThoseWhoAreOverdue() {
    var scene = new Scene();
    boards.forEach(scene::following);
    for (int tick = 0; tick < 50; tick++) {
      publishAtRandom(scene, 300);
      scene.stepAfterATick();
    }
    var newcomer = scene.reader();
    newcomer.session.subscribe(boards.getFirst(), new Start.Latest());
    scene.stepAfterATick();
    assertTrue(newcomer.frames.getFirst() instanceof Frame.Subscribed);
  }

  @Test
  void aFloodAndStalledReadersStayInTheBudgetAndCostOthersNoRead() {
    int budgetBytes = 1 << 20;
    var scene = new Scene(budgetBytes);
    scene.topics.beforeRead = read -> assertFalse(boards.contains(read.topic()));
    var crowd = boards.stream().map(scene::following).toList();
    var flooded = Stream.generate(() -> scene.following(FLOOD)).limit(200).toList();
    var stalled = scene.following(BOARD);
    stalled.stall();
    for (int tick = 0; tick < 100; tick++) {
      publishAtRandom(scene, 200);
      for (int i = 0; i < 30; i++) scene.topics.publish(FLOOD, new byte[10_000]);
      scene.topics.publish(BOARD, new byte[10_000]);
      scene.stepAfterATick();
      long keptBytes = keptBytes(flooded.getFirst()) + keptBytes(stalled);
      assertTrue(keptBytes <= budgetBytes, keptBytes + " bytes");
    }
    stalled.resume();
    scene.pass(1000);
    assertEquals(100 * 200, crowd.stream().mapToLong(LatePortTest::events).sum());
    assertEquals(100, events(stalled));
    flooded.forEach(reader -> assertEquals(100 * 30, events(reader)));
  }

  @Test
  void whatOnlyAStalledReaderLacksDoesNotKeepTheSourceWaiting() {
    var scene = new Scene(4 << 20);
    boards.forEach(scene::following);
    scene.following(BOARD).stall();
    int busyTicks = 0;
    for (int tick = 0; tick < 200; tick++) {
      publishAtRandom(scene, 300);
      scene.topics.publish(BOARD, new byte[30_000]);
      scene.stepAfterATick();
      if (scene.topics.isTapBusy) busyTicks++;
    }
    assertEquals(0, busyTicks);
  }

  @Test
  void aQuietViewerHearsSomethingEveryFourSecondsThoughARoundTakesThree() {
    var scene = new Scene(8 << 20);
    var crowd = boards.stream().map(scene::following).toList();
    boards.forEach(scene::following);
    var quiet = scene.following(BOARD);
    Stream.concat(crowd.stream(), Stream.of(quiet)).forEach(it -> it.session.setHeartbeat(2));
    // A light project would be let past the line.
    quiet.session.subscribe(Scene.topic("many/unused"), new Start.Latest());
    int silentTicks = 0;
    for (int tick = 0; tick < 300; tick++) {
      publishAtRandom(scene, 300);
      int writes = quiet.writes;
      scene.stepAfterATick();
      silentTicks = quiet.writes == writes ? silentTicks + 1 : 0;
      assertTrue(tick < 100 || silentTicks < 40, "at tick " + tick);
    }
    assertTrue(scene.delivery.isLate());
    scene.pass(100);
    assertFalse(scene.delivery.isLate());
  }

  @Test
  void aRoundOfSixSecondsCostsNoViewerWhoWasAskedToWait() {
    assertEquals(4 * VIEWERS, viewersWhoStay(4, true));
  }

  @Test
  void whenARoundWouldOutlastTheirPatienceOnlyTheSurplusGivesUp() {
    int fitInTime = 35 * 128;
    long stayed = viewersWhoStay(4, false);
    assertTrue(stayed > fitInTime * 3 / 4, stayed + " stayed, when the lateness was sudden");

    fitInTime += Session.PATIENCE_MILLIS / 100 * 128;
    stayed = viewersWhoStay(12, true);
    assertTrue(stayed > fitInTime * 3 / 4, stayed + " stayed, when asked to wait");
  }

  /** Most viewers are busy, and so are in line before the quiet ones' pings are due. */
  @Test
  void aSuddenRoundOfOverTwoSecondsCostsNoQuietViewer() {
    var scene = new Scene(16 << 20);
    var busy = Scene.topic("many/busy");
    var quiet = new ArrayList<Scene.Reader>();
    int[] ticksLeft = new int[800];
    for (int i = 0; i < 2800; i++) scene.following(busy).session.setHeartbeat(2);
    for (int i = 0; i < ticksLeft.length; i++) {
      quiet.add(scene.following(boards.get(i)));
      quiet.getLast().session.setHeartbeat(2);
      if (i % 40 == 39) scene.pass(100);
    }
    for (int tick = 0; tick < 140; tick++) {
      scene.topics.publish(busy, 1);
      int[] writes = quiet.stream().mapToInt(it -> it.writes).toArray();
      if (tick < 40) scene.pass(100);
      else scene.stepAfterATick();
      for (int i = 0; i < ticksLeft.length; i++) {
        boolean hears = quiet.get(i).writes > writes[i];
        ticksLeft[i] = hears ? ticksOfPatience(quiet.get(i)) : ticksLeft[i] - 1;
        assertTrue(tick < 40 || ticksLeft[i] > 0, "viewer " + i + " left at tick " + tick);
      }
    }
  }

  @Test
  void aThreadThatHasCaughtUpStopsAskingViewersToWait() {
    var scene = new Scene();
    var crowd = Stream.generate(() -> scene.following(BOARD)).limit(VIEWERS).toList();
    crowd.forEach(it -> it.session.setHeartbeat(2));
    scene.topics.publish(BOARD, 1);
    for (int tick = 0; tick < TICKS_FOR_A_ROUND; tick++) scene.stepAfterATick();
    assertFalse(crowd.getFirst().session.asksForPatience());
    assertTrue(crowd.getLast().session.asksForPatience());
    scene.pass(8000);
    crowd.forEach(reader -> assertFalse(reader.session.asksForPatience()));
  }

  /**
   * @param isGradual the thread has some seconds in which a round takes one
   */
  private long viewersWhoStay(int viewersOfABoard, boolean isGradual) {
    var scene = new Scene(16 << 20);
    var crowd =
        IntStream.range(0, viewersOfABoard * VIEWERS)
            .mapToObj(i -> scene.following(boards.get(i / viewersOfABoard)))
            .toList();
    crowd.forEach(it -> it.session.setHeartbeat(2));
    for (int tick = 0; isGradual && tick < 40; tick++) {
      publishAtRandom(scene, 400);
      scene.stepAfterATick();
      for (int call = 1; call < viewersOfABoard; call++) scene.step();
    }
    int[] ticksLeft = crowd.stream().mapToInt(LatePortTest::ticksOfPatience).toArray();
    for (int tick = 0; tick < (isGradual ? 500 : 200); tick++) {
      publishAtRandom(scene, 100);
      int[] writes = crowd.stream().mapToInt(it -> it.writes).toArray();
      scene.stepAfterATick();
      for (int i = 0; i < crowd.size(); i++) {
        boolean hears = ticksLeft[i] > 0 && crowd.get(i).writes > writes[i];
        ticksLeft[i] = hears ? ticksOfPatience(crowd.get(i)) : ticksLeft[i] - 1;
        // A busy thread reads of its leaving only some seconds later.
        if (ticksLeft[i] == -30) crowd.get(i).session.close();
      }
    }
    return IntStream.of(ticksLeft).filter(ticks -> ticks > 0).count();
  }

  private static int ticksOfPatience(Scene.Reader reader) {
    return 40 + (reader.session.asksForPatience() ? Session.PATIENCE_MILLIS / 100 : 0);
  }

  @Test
  void thoseWhoArePassedOverAreStillServed() {
    var scene = new Scene();
    var crowd = Stream.generate(() -> scene.following(BOARD)).limit(4 * VIEWERS).toList();
    crowd.forEach(it -> it.session.setHeartbeat(2));
    scene.topics.publish(BOARD, 1);
    for (int tick = 0; tick < 600; tick++) scene.stepAfterATick();
    crowd.forEach(reader -> assertEquals(1, events(reader)));
  }

  @Test
  void aThreadThatMissesTicksStillRepeatsAStatusInTime() {
    var scene = new Scene();
    scene.cutOff = true;
    var crowd = Stream.generate(() -> scene.following(BOARD)).limit(10).toList();
    for (int period = 0; period < 5; period++) {
      for (int i = 0; i < 4; i++) {
        scene.leap(400);
        scene.pass(100);
      }
      crowd.forEach(reader -> assertEquals(List.of("CUT_OFF"), reader.take()));
    }
  }

  private void publishAtRandom(Scene scene, int events) {
    for (int i = 0; i < events; i++) scene.topics.publish(boards.get(random.nextInt(VIEWERS)), 1);
  }

  private static long events(Scene.Reader reader) {
    return reader.frames.stream().filter(Frame.Published.class::isInstance).count();
  }

  /** In the tail of its only topic. */
  private static long keptBytes(Scene.Reader reader) {
    var feed = reader.session.feeds().findFirst().orElseThrow();
    long bytes = 0;
    for (long seq = feed.head() - 1; feed.after(feed.epoch(), seq) != null; seq--) {
      bytes += feed.after(feed.epoch(), seq).data().length;
    }
    return bytes;
  }
}
