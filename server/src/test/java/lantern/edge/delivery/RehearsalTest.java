package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import lantern.base.topic.Freshness.Standing;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  private static final Topic BOARD = Scene.topic("acme/board");

  private final Scene scene = new Scene();
  private final Delivery stage = newStage();
  private long compilerMillis;
  private long compilerMillisEachWave;
  private final Rehearsal rehearsal =
      new Rehearsal(scene.delivery, () -> stage, () -> compilerMillis, 0);
  private long nowNanos;
  private boolean woken;

  @Test
  void aCrowdIsRehearsedOnceAndNoticesNothing() {
    scene.topics.publish(BOARD, 10);
    var viewers = viewers(Rehearsal.CROWD);
    var tally = scene.delivery.tally();
    play(false);
    int reads = scene.topics.reads();
    assertTrue(reads > 5000, reads + " reads");
    play(false);
    assertEquals(reads, scene.topics.reads());
    assertEquals(1, scene.topics.watched());
    assertEquals(tally, scene.delivery.tally());
    scene.topics.publish(BOARD, 1);
    viewers.forEach(viewer -> assertEquals(List.of("11"), viewer.take()));
  }

  @Test
  void aFewViewersAreNotRehearsed() {
    scene.topics.publish(BOARD, 10);
    viewers(Rehearsal.CROWD - 1);
    play(false);
    assertEquals(0, scene.topics.reads());
  }

  @Test
  void itWaitsForEventsToReplayAndForTimeToSpare() {
    viewers(Rehearsal.CROWD);
    play(false);
    scene.topics.publish(BOARD, 10);
    scene.settle();
    play(true);
    assertEquals(0, scene.topics.reads());
    play(false);
    assertTrue(scene.topics.reads() > 5000);
  }

  @Test
  void itWaitsForABusyCompiler() {
    scene.topics.publish(BOARD, 10);
    viewers(Rehearsal.CROWD);
    compilerMillisEachWave = Rehearsal.BUSY_COMPILER_MILLIS;
    play(false);
    assertEquals(0, scene.topics.reads());
    compilerMillisEachWave--;
    play(false);
    assertTrue(scene.topics.reads() > 5000);
  }

  @Test
  void viewersOfManyTopicsNeedNoMoreReads() {
    var topics = Stream.of("a", "b", "c", "d", "e", "f").map(it -> Scene.topic("acme/" + it));
    var six = topics.toArray(Topic[]::new);
    for (var topic : six) scene.topics.publish(topic, 10);
    for (var viewer : viewers(Rehearsal.CROWD, six[0])) {
      for (int i = 1; i < six.length; i++) viewer.session.subscribe(six[i], new Start.Latest());
      viewer.take();
    }
    play(false);
    int extra = scene.topics.reads() - Rehearsal.READS;
    assertTrue(extra >= 0 && extra < 6 * Rehearsal.VIEWERS_EACH_WAVE, extra + " more reads");
  }

  @Test
  void largeEventsEndItEarly() {
    for (int i = 0; i < 10; i++) scene.topics.publish(BOARD, new byte[64 << 10]);
    viewers(Rehearsal.CROWD);
    play(false);
    long bytes = stage.counts.deliveredBytes();
    assertTrue(bytes > Rehearsal.MOST_BYTES && bytes < 2 * Rehearsal.MOST_BYTES, bytes + " bytes");
  }

  private List<Scene.Reader> viewers(int count) {
    return viewers(count, BOARD);
  }

  private List<Scene.Reader> viewers(int count, Topic topic) {
    return Stream.generate(() -> scene.following(topic)).limit(count).toList();
  }

  private void play(boolean isBusy) {
    for (int wave = 0; wave <= Rehearsal.WAVES; wave++) {
      nowNanos += Rehearsal.WAVE_NANOS;
      compilerMillis += compilerMillisEachWave;
      do woken = false;
      while (rehearsal.work(isBusy, nowNanos) || woken);
    }
  }

  private Delivery newStage() {
    return new Delivery(
        scene.topics,
        _ -> new Standing(OptionalLong.of(nowNanos), false),
        1 << 20,
        7 << 20,
        () -> woken = true,
        nowNanos);
  }
}
