package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

/** Watches, and subscriptions that start some events back. */
final class WatchTest {
  private static final Topic TOPIC = Scene.topic("acme/gauge");

  private final Scene scene = new Scene();

  @Test
  void aWatcherGetsTheNewestEventAndThenNewerOnes() {
    scene.topics.publish(TOPIC, 5);
    var watcher = watch(new Start.Latest(), WatchPace.AT_ONCE);
    assertEquals(List.of("watching 5", "value 5", "LIVE"), watcher.take());

    scene.topics.publish(TOPIC, 3);
    assertEquals(List.of("value 8"), watcher.take());
    scene.topics.jump(TOPIC, 3);
    assertEquals(List.of("value 11"), watcher.take());
  }

  @Test
  void aHeadThatGoesToDiskWhileTheValueIsReadIsNotWaitedFor() {
    scene.topics.publish(TOPIC, 5);
    scene.topics.holdReads();
    var watcher = watch(new Start.Latest(), WatchPace.AT_ONCE);
    assertEquals(List.of(), watcher.take());

    scene.topics.releaseReads();
    scene.topics.headsAreIdle = true;
    assertEquals(List.of("watching 5", "value 5", "LIVE"), watcher.take());
  }

  @Test
  void aWatcherIsToldWhyThereIsNoValue() {
    assertEquals(List.of("watching 0", "none UNUSED 0", "LIVE"), watchOnce());
    scene.topics.publish(TOPIC, 2);
    scene.topics.expireAll(TOPIC);
    assertEquals(List.of("watching 2", "none EXPIRED 2", "LIVE"), watchOnce());
    scene.topics.storeUnannouncedReset(TOPIC);
    assertEquals(List.of("watching 3", "none REQUESTED 3", "LIVE"), watchOnce());
  }

  @Test
  void aStalledWatcherCostsOneFrameWhileASubscriberMissesNothing() {
    var watcher = watch(new Start.Latest(), WatchPace.AT_ONCE);
    var subscriber = scene.following(TOPIC);
    watcher.take();
    watcher.stall();
    for (int i = 0; i < 50; i++) {
      scene.topics.publish(TOPIC, 1);
      scene.pass(100);
    }
    scene.pass(5000);
    watcher.resume();

    assertEquals(List.of("value 1", "LAGGING", "value 50"), watcher.take());
    assertEquals(Scene.numbers(1, 50), subscriber.take());
  }

  @Test
  void aWatcherThatTakesSecondsOverEachValueIsLaggingUntilItKeepsUp() {
    var watcher = slowWatcher(WatchPace.AT_ONCE);
    assertEquals(List.of("LAGGING", "value 9"), resumeAfterPublishing(watcher, 8));
    assertEquals(List.of("LAGGING", "value 17"), resumeAfterPublishing(watcher, 8));

    watcher.stallsOnValues = false;
    watcher.resume();
    scene.pass(500);
    assertEquals(List.of("LIVE"), watcher.take());
  }

  @Test
  void aWatcherThatIsBlockedForUnderASecondStaysLive() {
    var watcher = slowWatcher(WatchPace.AT_ONCE);
    assertEquals(List.of("value 2"), resumeAfterPublishing(watcher, 1));
    assertEquals(List.of("value 3"), resumeAfterPublishing(watcher, 1));
  }

  @Test
  void aWatcherIsNotLateForTheTimeThatItsPaceMakesItWait() {
    var watcher = slowWatcher(WatchPace.FIVE_SECONDS);
    assertEquals(List.of("value 12"), resumeAfterPublishing(watcher, 11));
    assertEquals(List.of("LAGGING", "value 26"), resumeAfterPublishing(watcher, 14));
  }

  /** It is live, and blocked by value 1. Another watcher keeps the newest value in memory. */
  private Scene.Reader slowWatcher(WatchPace pace) {
    watch(new Start.Latest(), WatchPace.AT_ONCE).take();
    scene.topics.publish(TOPIC, 1);
    var watcher = watch(new Start.Latest(), pace);
    watcher.stallsOnValues = true;
    assertEquals(List.of("watching 1", "value 1", "LIVE"), watcher.take());
    return watcher;
  }

  /** Publishes one event each half second. */
  private List<String> resumeAfterPublishing(Scene.Reader watcher, int events) {
    for (int i = 0; i < events; i++) {
      scene.topics.publish(TOPIC, 1);
      scene.pass(500);
    }
    watcher.resume();
    return watcher.take();
  }

  @Test
  void aPaceSpacesValuesAndSendsTheLastOfABurst() {
    scene.topics.publish(TOPIC, 1);
    var watcher = watch(new Start.Latest(), WatchPace.SECOND);
    watcher.take();
    scene.topics.publish(TOPIC, 2);
    scene.pass(900);
    scene.topics.publish(TOPIC, 1);
    assertEquals(List.of(), watcher.take());

    scene.pass(100);
    assertEquals(List.of("value 4"), watcher.take());
    scene.pass(1000);
    scene.topics.publish(TOPIC, 1);
    assertEquals(List.of("value 5"), watcher.take());
  }

  @Test
  void aReplicaThatIsBehindTheCursorSendsNothingOlder() {
    scene.lagMillis = 60_000L;
    scene.topics.publish(TOPIC, 2);
    var watcher = watch(scene.after(TOPIC, 4), WatchPace.AT_ONCE);
    assertEquals(List.of("watching 2", "LAGGING"), watcher.take());

    scene.topics.publish(TOPIC, 2);
    assertEquals(List.of(), watcher.take());
    scene.topics.publish(TOPIC, 1);
    assertEquals(List.of("value 5"), watcher.take());
  }

  @Test
  void aCursorThatWasNeverIssuedEndsWithTheNewestEvent() {
    scene.topics.publish(TOPIC, 2);
    var watcher = watch(scene.after(TOPIC, 40), WatchPace.AT_ONCE);
    scene.pass(1000);
    assertEquals(List.of("watching 2", "LIVE", "value 2"), watcher.take());
  }

  @Test
  void aWatcherFollowsANewEpochToLowerNumbers() {
    scene.topics.publish(TOPIC, 9);
    var old = scene.after(TOPIC, 9);
    var watcher = watch(old, WatchPace.AT_ONCE);
    assertEquals(List.of("watching 9", "LIVE"), watcher.take());

    scene.topics.loseHistory();
    assertEquals(List.of("none UNUSED 0"), watcher.take());
    scene.topics.publish(TOPIC, 1);
    assertEquals(List.of("value 1"), watcher.take());
    var returning = watch(old, WatchPace.AT_ONCE);
    scene.pass(1000);
    assertTrue(returning.take().contains("value 1"));
  }

  @Test
  void aReplicaThatIsTwoEpochsBehindSendsNothingOfEither() {
    var epochs =
        Stream.of(1, 2, 3).map(n -> Epoch.dated(1_800_000_000_000L + n * 60_000, n)).toList();
    scene.lagMillis = 60_000L;
    scene.topics.begin(epochs.get(0));
    var watcher = watch(new Start.After(new Cursor(epochs.get(2), 1)), WatchPace.AT_ONCE);
    watcher.take();

    scene.topics.begin(epochs.get(1));
    scene.topics.publish(TOPIC, 5);
    assertEquals(List.of(), watcher.take());
    scene.topics.begin(epochs.get(2));
    scene.topics.publish(TOPIC, 2);
    assertEquals(List.of("value 2"), watcher.take());
  }

  @Test
  void norDoesOneThatGoesBackAnEpochUntilItIsKnownToBeCurrent() {
    scene.topics.begin(Epoch.dated(1_800_000_060_000L, 2));
    scene.topics.publish(TOPIC, 3);
    var watcher = watch(new Start.Latest(), WatchPace.AT_ONCE);
    scene.lagMillis = 60_000L;
    scene.pass(1000);
    watcher.take();

    scene.topics.begin(Epoch.dated(1_800_000_000_000L, 1));
    scene.topics.publish(TOPIC, 5);
    assertEquals(List.of(), watcher.take());

    scene.lagMillis = 0L;
    scene.pass(1000);
    assertTrue(watcher.take().contains("value 5"));
  }

  @Test
  void norDoesItResetASubscriberUntilThen() {
    scene.topics.begin(Epoch.dated(1_800_000_060_000L, 2));
    scene.topics.publish(TOPIC, 3);
    var viewer = scene.reader();
    viewer.session.subscribe(TOPIC, new Start.Latest());
    scene.lagMillis = 60_000L;
    scene.pass(1000);
    viewer.take();

    scene.topics.begin(Epoch.dated(1_800_000_000_000L, 1));
    scene.topics.publish(TOPIC, 5);
    scene.pass(1000);
    assertEquals(List.of(), viewer.take().stream().filter(it -> it.startsWith("UNKNOWN")).toList());

    scene.lagMillis = 0L;
    scene.pass(2000);
    assertEquals(1, viewer.take().stream().filter(it -> it.startsWith("UNKNOWN")).count());
  }

  @Test
  void anotherEpochOfTheSameSecondIsSentOnlyOnceTheReplicaIsKnownToBeCurrent() {
    scene.lagMillis = 60_000L;
    scene.topics.begin(Epoch.dated(1_800_000_000_100L, 1));
    scene.topics.publish(TOPIC, 5);
    var held = new Cursor(Epoch.dated(1_800_000_000_900L, 2), 1);
    var watcher = watch(new Start.After(held), WatchPace.AT_ONCE);
    assertEquals(List.of("watching 5", "LAGGING"), watcher.take());

    scene.lagMillis = 0L;
    scene.pass(1000);
    assertTrue(watcher.take().contains("value 5"));
  }

  @Test
  void watchersShareOneReadButAnExpiredValueIsNotRemembered() {
    scene.topics.publish(TOPIC, 1);
    for (int i = 0; i < 100; i++) watch(new Start.Latest(), WatchPace.AT_ONCE).take();
    assertEquals(1, scene.topics.reads());

    scene.topics.expireAll(TOPIC);
    for (int i = 0; i < 3; i++) {
      scene.pass(2000);
      assertEquals("none EXPIRED 1", watchOnce().get(1));
    }
    assertEquals(2, scene.topics.reads());
  }

  @Test
  void theLastEventsAreThoseThatHaveNotExpired() {
    for (int unexpired = 0; unexpired <= 12; unexpired++) {
      var topic = Scene.topic("acme/chart-" + unexpired);
      scene.topics.publish(topic, 20 - unexpired);
      scene.topics.expireAll(topic);
      scene.topics.publish(topic, unexpired);
      var reader = scene.reader();
      reader.session.subscribe(topic, new Start.Last(9));

      int from = 20 - Math.min(9, unexpired);
      assertEquals(
          Stream.concat(
                  Stream.of("subscribed " + from + " of 20"), Scene.numbers(from + 1, 20).stream())
              .toList(),
          reader.take().stream().filter(it -> !it.equals("LIVE")).toList());
    }
  }

  @Test
  void eventsThatComeBeforeTheLastAreReadDoNotLengthenTheReplay() {
    scene.topics.publish(TOPIC, 20);
    var reader = scene.reader();
    scene.topics.refusesReads = true;
    reader.session.subscribe(TOPIC, new Start.Last(3));
    assertEquals(List.of(), reader.take());

    scene.topics.publish(TOPIC, 2);
    scene.topics.refusesReads = false;
    scene.pass(500);
    assertEquals(
        List.of("subscribed 19 of 22", "20", "21", "22"),
        reader.take().stream().filter(it -> !it.equals("LIVE")).toList());
  }

  private Scene.Reader watch(Start held, WatchPace pace) {
    var reader = scene.reader();
    reader.session.subscribe(TOPIC, new Start.Newest(held, pace));
    return reader;
  }

  private List<String> watchOnce() {
    var watcher = watch(new Start.Latest(), WatchPace.AT_ONCE);
    var frames = watcher.take();
    watcher.session.close();
    return frames;
  }
}
