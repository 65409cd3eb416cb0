package lantern.slices.consume;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import java.util.SplittableRandom;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics.Change;
import lantern.base.topic.Topics.Page;

/** Where the tests of {@link Upstream} start: a gateway that watches one topic. */
abstract class WatchingGateway {
  static final Topic BOARD = Topic.parse("lisbon/board").orElseThrow();

  static final Topic QUIET = Topic.parse("lisbon/quiet").orElseThrow();

  final GatewayRig rig = new GatewayRig();
  final GatewayRig.Replica first = rig.first;
  final GatewayRig.Replica second = rig.second;
  final Cursor start = rig.watch(BOARD);

  Cursor at(long seq) {
    return new Cursor(start.epoch(), seq);
  }

  /** Data that does not compress. */
  static byte[] noise(int bytes) {
    byte[] data = new byte[bytes];
    new SplittableRandom(bytes).nextBytes(data);
    return data;
  }

  long asOfNanos() {
    return rig.gateway.of(GatewayRig.HOME).asOfNanos().orElseThrow();
  }

  List<Long> liveNumbers() {
    return rig.changes.stream()
        .map(change -> ((Change.Published) change).event())
        .map(TopicEvent::seq)
        .toList();
  }

  static long firstNumber(List<Page> answers) {
    assertEquals(1, answers.size());
    var event = assertInstanceOf(Page.Events.class, answers.getFirst()).events().getFirst();
    assertEquals(Long.toString(event.seq()), new String(event.data(), UTF_8));
    return event.seq();
  }
}
