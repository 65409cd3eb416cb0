package lantern.slices.consume;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever a gateway and a replica say to each other, it costs no more than their link. */
class FaultyPeerTest {
  /** A frame's times come first, and a link closes by itself if they jump. */
  private static final int HEAD_BYTES = 16;

  private final GatewayRig rig = new GatewayRig();

  static LongStream seeds() {
    return LongStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void bothOutliveDamagedMessagesAndThenWorkAgain(long seed) {
    var random = new SplittableRandom(seed);
    var epoch = rig.watch(board(0)).epoch();
    rig.inTransit =
        frame -> {
          if (frame.length <= HEAD_BYTES || random.nextInt(8) != 0) return;
          frame[random.nextInt(HEAD_BYTES, frame.length)] ^= (byte) (1 << random.nextInt(8));
        };
    for (int step = 0; step < 200; step++) {
      var topic = board(random.nextInt(1 + step / 4));
      byte[] data = "card ".repeat(random.nextInt(1, 40)).getBytes(UTF_8);
      for (var replica : List.of(rig.first, rig.second)) replica.topics.publish(topic, data);
      if (rig.gateway.fetch(topic, () -> {}) && rig.gateway.head(topic).isPresent()) {
        rig.watch(topic);
        rig.read(topic, new Cursor(epoch, 0), false);
      }
      rig.run(20);
    }

    rig.inTransit = _ -> {};
    rig.first.closeLinks();
    rig.second.closeLinks();
    rig.run(5000);
    assertEquals(0, rig.watch(board(99)).seq());
  }

  private static Topic board(int number) {
    return Topic.parse("lisbon/acme/" + number).orElseThrow();
  }
}
