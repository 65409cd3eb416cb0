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
    var holding =
        new Holding(new Tenure(7, false, List.of(), 2), new Epoch(5), voters, true, false);
    var former = FormerFence.NONE.finding(home, new Tenure(7, true, List.of(-3L), 1));
    var lives = List.of(new HomeLife(home, 3, 2, 2, 2));
    return Stream.of(
        new FenceMessage(
                home,
                holding,
                false,
                9,
                9,
                former,
                2,
                true,
                true,
                lives,
                List.of("a:1"),
                List.of("a:1", "b:1"),
                new Epoch(5))
            .encode(),
        new FenceMessage(
                home,
                Holding.EMPTY,
                false,
                0,
                0,
                FormerFence.NONE,
                1,
                true,
                true,
                List.of(),
                List.of(),
                List.of(),
                Epoch.NONE)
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
