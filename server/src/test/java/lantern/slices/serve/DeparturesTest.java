package lantern.slices.serve;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;

import java.util.List;
import lantern.slices.consume.GatewayRig;
import lantern.slices.message.Census;
import lantern.slices.message.Fitness;
import org.junit.jupiter.api.Test;

class DeparturesTest {
  private final GatewayRig rig = new GatewayRig();

  @Test
  void onlyTheReplicaInUseRemembersAGatewayAndHowItLeft() {
    rig.census = new Census("", "", 0, 0, 0, 0, 0, 0, 1, true, List.of(), Census.Warnings.NONE, "");
    rig.gateway.sendCensus();
    rig.run(3);
    rig.first.closeLinks();
    rig.second.closeLinks();
    rig.run(100);

    assertEquals(List.of(rig.census), lastWords(rig.first));
    assertEquals(List.of(), lastWords(rig.second));
  }

  @Test
  void aGatewayThatMovesHasNotDeparted() {
    rig.first.fitness = Fitness.NOT_READY;
    rig.run(3000);

    assertNotSame(rig.first, rig.used());
    assertEquals(List.of(), lastWords(rig.first));
  }

  @Test
  void onlyTheLatestAreKeptAndOnlyForADay() {
    var departures = new Departures();
    for (int i = 0; i <= Departures.MAX_KEPT; i++) {
      departures.add(new Departures.Departed("gateway-" + i, Census.NONE, 0));
    }

    assertEquals("gateway-1", departures.recent(HOURS.toNanos(23)).getFirst().name());
    assertEquals(List.of(), departures.recent(HOURS.toNanos(25)));
  }

  private List<Census> lastWords(GatewayRig.Replica replica) {
    var departed = replica.service.departures().recent(rig.nowNanos);
    return departed.stream().map(Departures.Departed::census).toList();
  }
}
