package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

class BroadcastsTest {
  private static final int BYTES = 256 << 10;
  private static final int AT_ONCE = Window.HARMLESS_BYTES / BYTES;
  private static final Topic BIG = Scene.topic("big/board");
  private static final Topic OTHER = Scene.topic("quiet/board");

  private final Scene scene = new Scene(8 << 20);
  private final List<Scene.Reader> crowd =
      Stream.generate(() -> scene.following(BIG)).limit(100).toList();

  @Test
  @KnownBug("large-copies-wait-on-a-free-network")
  void onAFastNetworkNobodyWaits() {
    publishLarge(BIG);
    publishLarge(BIG);
    crowd.forEach(reader -> assertEquals(List.of("1", "2"), reader.take()));
  }

  @Test
  void onAFastNetworkAllAreServedInAQuarterOfASecond() {
    publishLarge(BIG);
    publishLarge(BIG);
    scene.passInNaps(250);
    crowd.forEach(reader -> assertEquals(List.of("1", "2"), reader.take()));
  }

  @Test
  void readersThatAreSlowButLoseNothingHoldNobodyUp() {
    publishToFullSockets();
    scene.pass(1000);
    assertEquals(crowd.size(), started().size());
  }

  @Test
  void whilePacketsAreLostOnlyAFewCopiesFollowTheFirst() {
    publishToFullSockets();
    losePacketsFor(9000);
    assertEquals(AT_ONCE, started().size());

    started().stream().skip(1).forEach(Scene.Reader::resume);
    started().getFirst().session.close();
    scene.leftBytes = () -> (AT_ONCE - 1L) * BYTES;
    scene.pass(100);
    int more = started().size() - AT_ONCE;
    assertTrue(more > 0 && more <= Window.ALWAYS_ALLOWED_BYTES / BYTES, more + " more began");
  }

  @Test
  void readersThatLosePacketsForEverDoNotStopTheRest() {
    publishToFullSockets();
    losePacketsFor(200_000);
    assertEquals(crowd, started());
  }

  @Test
  void aResetReachesAllWhoWaitAtOnce() {
    publishToFullSockets();
    scene.topics.storeUnannouncedReset(BIG);
    scene.topics.jump(BIG, 0);
    crowd.forEach(Scene.Reader::resume);
    scene.pass(200);
    crowd.forEach(reader -> assertEquals("REQUESTED 2", reader.take().getLast()));
  }

  @Test
  void thoseWhoWaitHearOfTheirLagAndGetTheirOtherTopics() {
    publishToFullSockets();
    var waiter = crowd.stream().filter(it -> it.frames.isEmpty()).findFirst().orElseThrow();
    waiter.session.subscribe(OTHER, new Start.Latest());
    losePacketsFor(2000);
    assertTrue(waiter.take().contains("LAGGING"));
    publishLarge(OTHER);
    assertEquals(List.of("1"), waiter.take());
  }

  private void publishToFullSockets() {
    crowd.forEach(reader -> reader.stallsOnEvents = true);
    publishLarge(BIG);
  }

  private void publishLarge(Topic topic) {
    scene.topics.publish(topic, new byte[BYTES]);
    scene.settle();
  }

  private void losePacketsFor(int millis) {
    scene.fillNetwork();
    scene.pass(millis);
  }

  private List<Scene.Reader> started() {
    return crowd.stream()
        .filter(it -> it.frames.stream().anyMatch(Frame.Published.class::isInstance))
        .toList();
  }
}
