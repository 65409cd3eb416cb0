package lantern.remote;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;
import lantern.publish.Draft;
import lantern.publish.Outcome;
import lantern.topic.Cursor;
import lantern.topic.Epoch;
import lantern.topic.Freshness.Standing;
import lantern.topic.Topic;
import org.junit.jupiter.params.provider.MethodSource;

class MessageFuzzTest {
  static Stream<byte[]> samples() {
    var topic = Topic.parse("lisbon/a").orElseThrow();
    var cursor = new Cursor(new Epoch(-5), 7);
    var standing = new Standing(OptionalLong.of(-4), true);
    return Stream.<Message>of(
            new Request.Attach(new Census("1.0", "c0ffee", 1, 2, 3, 4, 5, 6)),
            new Request.Watch(1, topic),
            new Request.Publish(1, -4, List.of(Draft.reset(topic, null, OptionalLong.of(7)))),
            new Reply.Progress(Fitness.SICK, 3, Map.of(topic.home(), standing)),
            new Reply.Head(1, cursor),
            new Reply.Live(1, 8, new byte[9]),
            new Reply.Paged(1, Reply.Paged.Kind.EVENTS, cursor, List.of(new byte[9])),
            new Reply.Outcomes(1, List.of(new Outcome.Stored(cursor, true))))
        .map(MessageFuzzTest::encode);
  }

  @MethodSource("samples")
  @FuzzTest(maxDuration = "30s")
  void anyBytesAreMalformedOrSurviveARoundTrip(byte[] bytes) {
    check(bytes, Request::readFrom);
    check(bytes, Reply::readFrom);
  }

  private static void check(byte[] bytes, Function<WireReader, Message> decode) {
    Message message;
    try {
      message = decode.apply(new WireReader(bytes == null ? new byte[0] : bytes));
    } catch (WireReader.Malformed refused) {
      return;
    }
    byte[] again = encode(message);
    assertArrayEquals(again, encode(decode.apply(new WireReader(again))));
  }

  private static byte[] encode(Message message) {
    var out = new WireWriter();
    message.writeTo(out);
    return out.toBytes();
  }
}
