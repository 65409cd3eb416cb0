package lantern.replication.consensus;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.Room;
import lantern.base.log.Testimony;
import lantern.base.peer.WireReader;
import lantern.base.topic.Epoch;
import lantern.replication.history.Lineage;
import org.junit.jupiter.params.provider.MethodSource;

class RaftMessageFuzzTest {
  static Stream<byte[]> samples() {
    var entry =
        Entry.NONE.next(
            Entry.Kind.BATCH, new Entry.Stamp(new Epoch(5), 1, 2, 0, 0, 0), 1, new byte[9]);
    var append =
        new RaftMessage.Append(1, 0, 0, List.of(entry), 0, OptionalLong.of(-4), false, 2, 1, true);
    return Stream.<RaftMessage>of(
            append,
            new RaftMessage.Forward(List.of(new ReplicaId("b"), new ReplicaId("c")), append),
            new RaftMessage.Forwarded(new ReplicaId("a"), append),
            new RaftMessage.Ack(1, new Incarnation(2, 3), true, 4, 3, Room.SHORT, true, 2),
            new RaftMessage.Committed(2, entry.logId()),
            new RaftMessage.RequestVote(2, true, -9, 1, 300, 2),
            new RaftMessage.RequestVoteReply(2, -9, new Incarnation(2, 0), true),
            new RaftMessage.TimeoutNow(2),
            new RaftMessage.History(
                Lineage.NONE.branching(entry, 9, new Epoch(6)),
                List.of(new ReplicaId("a")),
                true,
                9,
                Optional.of(
                    new RegionPolicy.Upkeep(
                        new Retention.Policy(Duration.ofMinutes(10), Duration.ofMinutes(30)),
                        List.of(new Region("lisbon"))))),
            new RaftMessage.Dispute(new Testimony.Missed(entry.logId())),
            new RaftMessage.Dispute(new Testimony.Saw(entry.logId(), 7)),
            new RaftMessage.Dispute(new Testimony.SawEnd(entry.epoch(), 5, 7)),
            new RaftMessage.Dispute(new Testimony.SawSwitch(entry.epoch(), 7, entry.logId())))
        .map(message -> message.encode(0));
  }

  private static byte[] rewritten(byte[] bytes) {
    var in = new WireReader(bytes);
    in.number();
    return RaftMessage.decode(in).encode(0);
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
