package lantern.replication.fence;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.WireReader;
import lantern.base.topic.Epoch;
import lantern.replication.history.Tenure;
import org.junit.jupiter.params.provider.MethodSource;

class FenceMessageFuzzTest {
  static Stream<byte[]> samples() {
    var home = new Region("lisbon");
    var voters = List.of(new ReplicaId("a"), new ReplicaId("b"));
    var holding = new Holding(new Tenure(7, true, List.of(-3L)), new Epoch(5), voters, true, false);
    var ended = new Sighting(home, -3, new Epoch(4), voters, voters.subList(0, 1));
    return Stream.of(
        new FenceMessage(
                home,
                holding,
                false,
                false,
                true,
                true,
                9,
                9,
                9,
                List.of(ended),
                List.of(holding.asSighting(home)))
            .encode(),
        new FenceMessage(
                home, Holding.EMPTY, false, false, false, false, 0, 0, 0, List.of(), List.of())
            .encode());
  }

  @MethodSource("samples")
  @FuzzTest
  void anyBytesAreRefusedOrMeanTheSameWhenWrittenAgain(byte[] bytes) {
    FenceMessage message;
    try {
      message = FenceMessage.decode(new WireReader(bytes));
    } catch (WireReader.Malformed refused) {
      return;
    }
    var written = message.encode();
    assertEquals(message.tenure(), FenceMessage.decode(new WireReader(written)).tenure());
  }
}
