package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Link;
import lantern.base.peer.Pipe;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.slices.message.Fitness;
import lantern.slices.message.PartCodec;
import lantern.slices.message.SliceReply;
import lantern.slices.message.SliceRequest;
import org.junit.jupiter.api.Test;

/** Messages as they are written by a release that knows of no columns or times of arrival. */
class OlderReleaseTest {
  private static final List<LaneId> LANES = List.of(new LaneId(GatewayRig.HOME, 7));

  @Test
  void itsReplicaServesEveryLaneWhileItIsReady() {
    assertTrue(statusOf(Fitness.WELL).serves(LANES));
    assertFalse(statusOf(Fitness.NOT_READY).serves(LANES));
  }

  @Test
  void itsGatewaysReadIsJudgedWhenItComes() {
    var out = new WireWriter().number(5).number(1).text("lisbon/a").int64(9).number(3);
    out.number(10).number(100).flag(false).int32(1).int32(2);
    var read = (SliceRequest.Read) SliceRequest.readFrom(new WireReader(out.toBytes()));

    assertFalse(read.isUrgent());
    assertEquals(OptionalLong.empty(), read.parse().orElseThrow().arrivedNanos());
  }

  @Test
  void itsGatewayIsToldThatAReplicaWhichLacksALaneIsNotReady() {
    var rig = new GatewayRig();
    assertEquals(Fitness.WELL, fitnessToldBy(rig));
    rig.second.keepsItsLane = false;
    assertEquals(Fitness.NOT_READY, fitnessToldBy(rig));
  }

  private static SliceReply.Status statusOf(Fitness fitness) {
    var out = new WireWriter().number(6).choice(fitness).number(1);
    out.list(
        List.of(GatewayRig.HOME), home -> out.text(home.name()).number(4).flag(false).flag(true));
    return (SliceReply.Status) SliceReply.readFrom(new WireReader(out.toBytes()), new PartCodec());
  }

  private static Fitness fitnessToldBy(GatewayRig rig) {
    var pipe = new Recorder(rig.nowNanos, new ArrayList<>());
    var standBy = new WireWriter();
    standBy.nested(() -> standBy.number(1));
    rig.second.service.receive(new Link(pipe), new WireReader(standBy.toBytes()), rig.nowNanos);
    rig.run(1);
    var in = new WireReader(pipe.bodies.getFirst());
    return ((SliceReply.Status) in.nested(() -> SliceReply.readFrom(in, new PartCodec())))
        .fitness();
  }

  private record Recorder(long heardAtNanos, List<byte[]> bodies) implements Pipe {
    @Override
    public ReplicaId peer() {
      return new ReplicaId("older");
    }

    @Override
    public void send(byte[] head, byte[] body) {
      bodies.add(body);
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {}

    @Override
    public boolean isClosed() {
      return false;
    }
  }
}
