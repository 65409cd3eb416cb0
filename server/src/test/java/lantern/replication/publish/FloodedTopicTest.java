package lantern.replication.publish;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import lantern.base.log.Room;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

class FloodedTopicTest {
  @Test
  void aLaneThatRefusesAFloodedTopicTakesEveryTopicOfAnotherProject() {
    var flooded = Topic.parse("lisbon/flood/board").orElseThrow();
    var throttle = new TopicThrottle();
    throttle.update(Room.PLENTY, Set.of(), 0);

    throttle.charge(flooded, 8 << 20);

    assertTrue(throttle.refusal(flooded).isPresent());
    var others =
        IntStream.range(0, 50_000).mapToObj(i -> Topic.parse("lisbon/quiet/" + i).orElseThrow());
    assertEquals(List.of(), others.filter(it -> throttle.refusal(it).isPresent()).toList());
  }

  @Test
  void alsoOnceThoseHaveStoredALittleThemselves() {
    var flooded = Topic.parse("lisbon/acme/board").orElseThrow();
    var others =
        IntStream.range(0, 50_000)
            .mapToObj(i -> Topic.parse("lisbon/acme/" + i).orElseThrow())
            .toList();
    var throttle = new TopicThrottle();
    throttle.update(Room.PLENTY, Set.of(flooded.project()), 0);

    for (int i = 0; i < 256; i++) {
      assertTrue(throttle.refusal(flooded).isEmpty());
      throttle.charge(flooded, 1 << 10);
    }
    others.forEach(it -> throttle.charge(it, 1 << 10));

    assertTrue(throttle.refusal(flooded).isPresent());
    assertEquals(
        List.of(), others.stream().filter(it -> throttle.refusal(it).isPresent()).toList());
  }
}
