package lantern.slices.message;

import static lantern.base.cluster.Invariants.check;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.batch.TopicDigest;
import lantern.base.cluster.LaneId;
import lantern.base.log.LogId;
import lantern.base.meter.Refusals;
import lantern.base.meter.Usage;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Page.Part;
import org.junit.jupiter.params.provider.MethodSource;

class SliceMessageFuzzTest {
  static Stream<byte[]> samples() {
    var topic = Topic.parse("lisbon/a").orElseThrow();
    var cursor = new Cursor(new Epoch(-5), 7);
    var digest = TopicDigest.of(topic);
    var lane = new LaneId(topic.home(), 3);
    var position = new LogId(cursor.epoch(), 9, -2);
    var part = new Part(new byte[5], 1, new byte[9]);
    return Stream.<SliceMessage>of(
            new SliceRequest.Attach(
                new Census(
                    "1.0",
                    "c0ffee",
                    1,
                    2,
                    3,
                    4,
                    5,
                    6,
                    7,
                    true,
                    List.of(new Refusals.Refused("lisbon/é", "keys", 8)),
                    new Census.Warnings(
                        List.of("é.key is empty"),
                        Map.of("client_tls", 9L),
                        List.of(new Usage("sockets", 9, 10))),
                    "decade"),
                new SliceConsumer(true, 4),
                OptionalLong.of(11)),
            new SliceRequest.Filter(SliceRequest.Verb.WATCH, lane, List.of(digest)),
            new SliceRequest.Follow(lane, position, 4, true),
            new SliceRequest.Read(
                1, new Topics.Read(topic, cursor, 10, 100, true).arrivedAt(-4), true),
            new SliceRequest.Publish(1, -4, List.of(Draft.reset(topic, null, OptionalLong.of(7)))),
            new SliceReply.Status(
                Fitness.SICK, 3, Map.of(topic.home(), new SliceReply.Home(4, true, true, 0x11))),
            new SliceReply.Position(lane, position, OptionalLong.of(-4), true, 5, 6, true),
            new SliceReply.Head(digest, 7, new Epoch(-3)),
            new SliceReply.Slice(digest, 8, part),
            new SliceReply.Paged(1, new Page.Packed(8, List.of(part, part), cursor)),
            new SliceReply.Outcomes(1, List.of(new Outcome.Stored(cursor, true))))
        .map(SliceMessageFuzzTest::encode);
  }

  @MethodSource("samples")
  @FuzzTest(maxDuration = "30s")
  void anyBytesAreMalformedOrSurviveARoundTrip(byte[] bytes) {
    check(bytes, SliceRequest::readFrom);
    check(bytes, in -> SliceReply.readFrom(in, new PartCodec()));
  }

  private static void check(byte[] bytes, Function<WireReader, SliceMessage> decode) {
    SliceMessage message;
    try {
      message = decode.apply(new WireReader(bytes == null ? new byte[0] : bytes));
    } catch (WireReader.Malformed refused) {
      return;
    }
    byte[] again = encode(message);
    assertArrayEquals(again, encode(decode.apply(new WireReader(again))));
  }

  private static byte[] encode(SliceMessage message) {
    var out = new WireWriter();
    switch (message) {
      case SliceRequest request -> request.writeTo(out);
      case SliceReply reply -> reply.writeTo(out, new PartCodec());
    }
    return out.toBytes();
  }
}
