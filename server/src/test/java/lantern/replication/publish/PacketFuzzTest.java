package lantern.replication.publish;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Datagrams;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;
import lantern.replication.wan.Wan;
import org.junit.jupiter.params.provider.MethodSource;

class PacketFuzzTest implements Datagrams, Endpoint {
  private static final List<ReplicaId> IDS = Stream.of("a", "b", "c").map(ReplicaId::new).toList();

  static Stream<byte[]> samples() {
    var segment = new Packet.Segment(TrafficClass.LIGHT, 0, new byte[] {0, 0, 0, 16, 1, 2});
    return Stream.<Packet>of(
            new Packet.Watch(),
            new Packet.Reach(List.of(new Packet.Offer(new Region("c"), -4, IDS, 9_000_000, true))),
            new Packet.Routed(List.of(), 0, 1, 0, segment),
            new Packet.Routed(IDS, 0, 1, 0, segment),
            new Packet.Routed(
                List.of(),
                0,
                1,
                0,
                new Packet.Ack(TrafficClass.LIGHT, 1, BitSet.valueOf(new long[] {6}))),
            new Packet.Routed(List.of(), 0, 1, 5, new Packet.Close()))
        .map(Packet::encode);
  }

  @MethodSource("samples")
  @FuzzTest(maxDuration = "30s")
  void anyBytesAreRefusedOrSurviveARoundTripAndBreakNoTunnel(byte[] bytes) {
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    IDS.forEach(id -> regions.put(new Region(id.name()), List.of(id)));
    var topology = new Topology(regions, 1);
    var wan = new Wan(IDS.get(1), topology, this, new Random(1), 0);
    var tunnels = new Tunnels(IDS.get(1), topology, wan, this, new Random(1), 0);
    try {
      var packet = Packet.decode(new WireReader(bytes == null ? new byte[0] : bytes));
      assertArrayEquals(packet.encode(), Packet.decode(new WireReader(packet.encode())).encode());
      if (packet instanceof Packet.Routed routed)
        tunnels.receive(wan.link(IDS.getFirst()), routed, 0);
    } catch (WireReader.Malformed refused) {
      // As good as lost.
    }
    tunnels.pump(0);
    tunnels.tick(1);
  }

  @Override
  public void send(ReplicaId to, byte[] datagram) {}

  @Override
  public int maxBytes(ReplicaId to) {
    return MIN_BYTES;
  }

  @Override
  public void receive(Link link, WireReader message, long nowNanos) {
    PublishMessage.decode(message);
  }

  @Override
  public long turn(long nowNanos) {
    return nowNanos;
  }
}
