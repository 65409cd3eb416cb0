package lantern.replication.publish;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.WireReader;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.junit.jupiter.params.provider.MethodSource;

class PublishMessageFuzzTest {
  static Stream<byte[]> samples() {
    var draft =
        new Draft(
            Topic.parse("lisbon/a").orElseThrow(), new byte[9], new byte[2], OptionalLong.of(7));
    var lane = new LaneId(draft.topic().home(), 3);
    var stored = new Outcome.Stored(new Cursor(new Epoch(5), 7), true);
    return Stream.<PublishMessage>of(
            PublishMessage.Status.LEAVING,
            new PublishMessage.Forward(1, -4, Proposal.Scope.OWN_WAY, List.of(draft)),
            new PublishMessage.Ways(
                List.of(new PublishMessage.Way(lane, new ReplicaId("lisbon-1"))), true),
            new PublishMessage.Reply(
                1,
                List.of(
                    stored,
                    new Outcome.WrongSeq(6),
                    Outcome.Refused.OVERLOADED,
                    new Outcome.Unknown())))
        .map(PublishMessage::encode);
  }

  private static byte[] rewritten(byte[] bytes) {
    return PublishMessage.decode(new WireReader(bytes)).encode();
  }

  @MethodSource("samples")
  @FuzzTest(maxDuration = "30s")
  void anyBytesAreRefusedOrSurviveARoundTrip(byte[] bytes) {
    byte[] once;
    try {
      once = rewritten(bytes == null ? new byte[0] : bytes);
    } catch (WireReader.Malformed refused) {
      return;
    }
    assertArrayEquals(once, rewritten(once));
  }
}
