package lantern.replication.plan;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.WireReader;
import lantern.replication.plan.RoutePlan.Bottleneck;
import lantern.replication.plan.RoutePlan.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

class PlanCodecFuzzTest {
  private static final Region LISBON = new Region("lisbon");
  private static final Region OREGON = new Region("oregon");
  private static final Region SYDNEY = new Region("sydney");
  private static final LaneId LANE = new LaneId(LISBON, 7);
  private static final Topology THREE = topology(LISBON, OREGON, SYDNEY);
  private static final LinkSample FLOW = new LinkSample(200, 1_000_000, 30, true, 10);
  private static final Bottleneck EGRESS = new Bottleneck(LISBON, null, 9, 8, true);
  private static final Survey SURVEY =
      new Survey(
          Map.of(LISBON, FLOW, OREGON, FLOW),
          Map.of(LANE, new LaneFeed(OREGON, 1, 2, 3)),
          4,
          Map.of(-5L, 6L));
  private static final RoutePlan PLAN =
      new RoutePlan(
          List.of(new Route(LANE, SYDNEY, LISBON, OREGON)),
          List.of(EGRESS, new Bottleneck(OREGON, SYDNEY, 7, 6, false)),
          List.of(new LinkProbe(-5, OREGON, SYDNEY, 4)),
          List.of(
              new Split(
                  LANE,
                  SYDNEY,
                  List.of(LISBON, LISBON, LISBON, OREGON, OREGON, OREGON, OREGON, OREGON))));
  private static final LinkState STATE = new LinkState(SYDNEY, -5, SURVEY, List.of(OREGON), PLAN);

  static Stream<byte[]> samples() {
    return Stream.<PlanCodec.Message>of(
            new PlanCodec.OfReplica(SURVEY),
            new PlanCodec.OfRegion(STATE),
            new PlanCodec.Padding(-5, 4),
            new PlanCodec.Echo(-5, 6),
            new PlanCodec.Advice(PLAN))
        .map(new PlanCodec(THREE)::write);
  }

  @Test
  void aReaderWithAnotherConfigFileKeepsWhatItKnows() {
    byte[] bytes = new PlanCodec(THREE).write(new PlanCodec.OfRegion(STATE));

    var reordered = new PlanCodec(topology(SYDNEY, OREGON, LISBON));
    assertEquals(new PlanCodec.OfRegion(STATE), reordered.read(new WireReader(bytes)));

    var survey = new Survey(Map.of(LISBON, FLOW), Map.of(), 4, SURVEY.probeMicros());
    var known =
        new LinkState(
            SYDNEY,
            -5,
            survey,
            List.of(),
            new RoutePlan(List.of(), List.of(EGRESS), List.of(), List.of()));
    var smaller = new PlanCodec(topology(LISBON, SYDNEY));
    assertEquals(new PlanCodec.OfRegion(known), smaller.read(new WireReader(bytes)));
  }

  @MethodSource("samples")
  @FuzzTest(maxDuration = "30s")
  void anyBytesAreMalformedOrCanBePlannedFrom(byte[] bytes) {
    var codec = new PlanCodec(THREE);
    PlanCodec.Message message;
    try {
      message = codec.read(new WireReader(bytes == null ? new byte[0] : bytes));
    } catch (WireReader.Malformed refused) {
      return;
    }
    if (!(message instanceof PlanCodec.OfRegion(var state))) return;
    var planner = new Planner(THREE, state.plan() == null ? RoutePlan.NONE : state.plan(), 0);
    var advice = new PlanCodec.Advice(planner.plan(Map.of(SYDNEY, state.survey()), true, 1));
    assertEquals(
        advice.plan().routes(),
        ((PlanCodec.Advice) codec.read(new WireReader(codec.write(advice)))).plan().routes());
  }

  private static Topology topology(Region... regions) {
    var replicas = new LinkedHashMap<Region, List<ReplicaId>>();
    for (var region : regions) replicas.put(region, List.of(new ReplicaId(region + "-1")));
    return new Topology(replicas, Topology.LANES_PER_HOME);
  }
}
