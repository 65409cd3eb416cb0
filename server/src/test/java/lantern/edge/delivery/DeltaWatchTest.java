package lantern.edge.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

final class DeltaWatchTest {
  private static final Topic TOPIC = Scene.topic("acme/queues");

  private final Scene scene = new Scene();
  private final Leaderboard board = new Leaderboard(200, 1);
  private byte[] newest;

  DeltaWatchTest() {
    scene.delivery.keepDeltaBases(10 << 20);
    change();
  }

  @Test
  void watchersWithOneBaseShareOneDeltaAndOthersGetWholeValues() {
    var one = watch();
    var other = watch();
    var plain = scene.reader();
    plain.session.subscribe(TOPIC, new Start.Newest(new Start.Latest(), WatchPace.AT_ONCE));
    plain.take();
    byte[] base = newest;
    change();

    assertSame(one.frames.getFirst(), other.frames.getFirst());
    byte[] delta = ((Frame.Delta) one.frames.getFirst()).text();
    assertArrayEquals(newest, DeltaReader.apply(base, delta).orElseThrow());
    assertEquals(List.of("delta 1 to 2"), one.take());
    assertEquals(List.of("value 2"), plain.take());
  }

  @Test
  void aStalledWatchersDeltaStartsFromWhatItWasLastSent() {
    var quick = watch();
    var slow = watch();
    slow.stall();
    for (int i = 0; i < 3; i++) change();
    slow.resume();

    assertEquals(List.of("delta 1 to 2", "delta 2 to 3", "delta 3 to 4"), quick.take());
    assertEquals(List.of("delta 1 to 2", "delta 2 to 4"), slow.take());
  }

  @Test
  void aValueIsWholeAfterACursorAResetOrAnUnlikeValue() {
    var watcher = scene.reader();
    watcher.session.subscribe(TOPIC, deltasFrom(scene.after(TOPIC, 1)));
    watcher.take();
    change();
    assertEquals(List.of("value 2"), watcher.take());

    scene.topics.storeUnannouncedReset(TOPIC);
    scene.topics.jump(TOPIC, 0);
    scene.settle();
    change();
    assertEquals(List.of("none REQUESTED 3", "value 4"), watcher.take());

    scene.topics.publish(TOPIC, "7".repeat(19_000).getBytes(UTF_8));
    assertEquals(List.of("value 5"), watcher.take());
  }

  @Test
  void noDeltaCrossesEpochs() {
    var watcher = watch();
    scene.topics.loseHistory();
    scene.topics.publish(TOPIC, board.next());
    change();
    assertEquals(List.of("value 2"), watcher.take());
  }

  @Test
  void aTopicKeepsOnlyItsNewestBases() {
    var stalled = new ArrayList<Scene.Reader>();
    for (int i = 0; i <= DeltaBases.MAX_A_TOPIC; i++) {
      stalled.add(watch());
      stalled.getLast().stall();
      change();
    }
    change();

    assertEquals(List.of("delta 1 to 2", "value 67"), resumed(stalled.getFirst()));
    assertEquals(List.of("delta 65 to 66", "delta 66 to 67"), resumed(stalled.getLast()));
  }

  @Test
  void basesKeepToTheirBudgetAndGoWithTheirWatchers() {
    scene.delivery.keepDeltaBases(100_000);
    var watchers = new ArrayList<Scene.Reader>();
    for (int i = 0; i < 10; i++) {
      watchers.add(watch());
      watchers.getLast().stall();
      change();
      assertTrue(scene.delivery.values.bases.bytes() <= 100_000);
    }
    assertEquals(List.of("delta 1 to 2", "value 11"), resumed(watchers.getFirst()));

    watchers.forEach(it -> it.session.close());
    assertEquals(0, scene.delivery.values.bases.bytes());
  }

  @Test
  void pastATicksWorkOnlyCrowdsGetDeltas() {
    var watchers = new ArrayList<>(List.of(watch()));
    for (int spent = 0; spent < DeltaBases.WORK_BYTES_A_TICK; spent += 9_000) {
      byte[] unlike = String.valueOf(spent / 9_000 % 10).repeat(19_000).getBytes(UTF_8);
      scene.topics.publish(TOPIC, unlike);
      scene.settle();
    }
    assertEquals(List.of("value", "value"), kindsOfTwoChanges(watchers.getFirst()));
    while (watchers.size() < DeltaBases.CROWD) watchers.add(watch());
    assertEquals(List.of("delta", "delta"), kindsOfTwoChanges(watchers.getFirst()));

    while (watchers.size() > 1) watchers.removeLast().session.close();
    scene.pass(100);
    assertEquals(List.of("delta", "delta"), kindsOfTwoChanges(watchers.getFirst()));
  }

  @Test
  void aProjectThatUsesUpTheWorkCostsAQuietOneNoDelta() {
    var quiet = watch();
    var busy = Scene.topic("busy/chart");
    scene.reader().session.subscribe(busy, deltasFrom(new Start.Latest()));
    for (int tick = 0; tick < 30; tick++, scene.pass(100)) {
      for (int i = 0; i < 50; i++) {
        scene.topics.publish(busy, String.valueOf(i % 10).repeat(19_000).getBytes(UTF_8));
        scene.settle();
      }
      assertEquals(List.of("delta", "delta"), kindsOfTwoChanges(quiet));
    }
  }

  private List<String> kindsOfTwoChanges(Scene.Reader watcher) {
    watcher.take();
    change();
    change();
    return watcher.take().stream().map(it -> it.substring(0, it.indexOf(' '))).toList();
  }

  private void change() {
    newest = board.next();
    scene.topics.publish(TOPIC, newest);
    scene.settle();
  }

  private Scene.Reader watch() {
    var reader = scene.reader();
    reader.session.subscribe(TOPIC, deltasFrom(new Start.Latest()));
    reader.take();
    return reader;
  }

  private static List<String> resumed(Scene.Reader reader) {
    reader.resume();
    return reader.take();
  }

  private static Start deltasFrom(Start held) {
    return held.watchedEvery("0", true);
  }
}
