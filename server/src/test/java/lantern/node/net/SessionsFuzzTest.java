package lantern.node.net;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.WireReader;
import org.junit.jupiter.params.provider.MethodSource;

class SessionsFuzzTest {
  static Stream<byte[]> samples() {
    var greeting =
        new Greeting(
            new Greeting.Range(1, 2),
            new ReplicaId("a"),
            new ReplicaId("b"),
            "boards",
            Greeting.purposeOf(Optional.empty()));
    var report = new Signal.Report(5, 7, 4, new PathMtu.Expectation(4, 1168));
    return Stream.concat(
        Stream.of(greeting.encode(), new byte[24]),
        Stream.<Signal>of(
                new Signal.Carried(new byte[40]),
                new Signal.Key(7, new byte[DatagramKey.SECRET_BYTES], false),
                new Signal.Padding(40),
                new Signal.EndOfCarried(),
                report,
                new Signal.Receipt(report, Signal.Udp.ARRIVES, 1168, 0, 9, 100, 0))
            .map(Signal::encode));
  }

  /** The packet starts with a key's real id, which anyone on the path can read. */
  @MethodSource("samples")
  @FuzzTest(maxDuration = "30s")
  void noPacketIsLetInAndNoFrameBreaksASession(byte[] input) {
    byte[] bytes = input == null ? new byte[0] : input;
    var path = new Path(1);
    path.run(21);
    var before = List.copyOf(path.b.received);
    long keyId = DatagramKey.idOf(path.a.packetsSent.getLast());
    byte[] packet = ByteBuffer.allocate(8 + bytes.length).putLong(keyId).put(bytes).array();
    path.b.sessions.receivePacket(bytes, path.nowNanos());
    path.b.sessions.receivePacket(packet, path.nowNanos());
    assertEquals(before, path.b.received);

    path.b.sessions.receiveFrame(path.b.ends.getFirst(), bytes, path.nowNanos());
    path.run(200);
  }

  @MethodSource("samples")
  @FuzzTest(maxDuration = "30s")
  void signalsAndGreetingsAreRefusedOrSurviveARoundTrip(byte[] input) {
    byte[] bytes = input == null ? new byte[0] : input;
    try {
      byte[] once = Signal.decode(new WireReader(bytes)).encode();
      assertArrayEquals(once, Signal.decode(new WireReader(once)).encode());
    } catch (WireReader.Malformed notASignal) {
      Greeting greeting;
      try {
        greeting = Greeting.decode(bytes);
      } catch (WireReader.Malformed refused) {
        return;
      }
      assertEquals(greeting, Greeting.decode(greeting.encode()));
    }
  }
}
