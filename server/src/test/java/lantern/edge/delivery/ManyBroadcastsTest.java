package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyBroadcastsTest {
  private static final int BYTES = 256 << 10;

  private final Scene scene = new Scene(8 << 20);

  @Test
  void aFullNetworkIsGivenNoMoreOfTenTopicsThanOfOne() {
    var topics = IntStream.range(0, 10).mapToObj(i -> Scene.topic("big/" + i)).toList();
    var crowd =
        IntStream.range(0, 1000).mapToObj(i -> scene.following(topics.get(i % 10))).toList();
    crowd.forEach(reader -> reader.stallsOnEvents = true);
    scene.fillNetwork();

    topics.forEach(topic -> scene.topics.publish(topic, new byte[BYTES]));
    scene.settle();
    scene.pass(2000);

    long copies =
        crowd.stream()
            .flatMap(it -> it.frames.stream())
            .filter(Frame.Published.class::isInstance)
            .count();
    assertTrue(copies > 0 && copies * BYTES <= Window.HARMLESS_BYTES, copies + " copies began");
  }

  @Test
  void aDeflatedCopyTakesOnlyItsSizeOnTheWire() {
    var topic = Scene.topic("big/0");
    var crowd = IntStream.range(0, 1000).mapToObj(_ -> scene.following(topic)).toList();
    for (var reader : crowd) {
      reader.stallsOnEvents = true;
      reader.deflatesToAHundredth = true;
    }

    scene.topics.publish(topic, new byte[BYTES]);
    scene.settle();

    for (var reader : crowd)
      assertTrue(reader.frames.stream().anyMatch(Frame.Published.class::isInstance));
  }
}
