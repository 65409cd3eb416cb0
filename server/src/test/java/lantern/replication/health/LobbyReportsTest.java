package lantern.replication.health;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import lantern.base.cluster.ReplicaId;
import lantern.replication.health.HealthBeat.State;
import org.junit.jupiter.api.Test;

class LobbyReportsTest {
  private final List<ReplicaId> ids = Stream.of("b", "c", "d").map(ReplicaId::new).toList();
  private final Neighbours neighbours = new Neighbours(new ReplicaId("a"), ids);

  @Test
  void theWaitElsewhereIsWhatMostCanOffer() {
    hear(0, State.WELL, 9);
    hear(1, State.SICK, 1);
    hear(2, State.WELL, 4);
    assertEquals(4, neighbours.lobbyNanos());
  }

  @Test
  void theEmptyLobbyOfOneThatTakesNoClientsIsNoRoom() {
    hear(0, State.WELL, 9);
    hear(1, State.AWAY, 0);
    hear(2, State.BEHIND, 0);
    assertEquals(9, neighbours.lobbyNanos());
  }

  @Test
  void nobodyHasRoomForOneThatIsAloneOrAmongOlderReleases() {
    assertEquals(Waits.UNKNOWN, neighbours.lobbyNanos());
    hear(0, State.WELL, 0);
    hear(1, State.WELL, Waits.UNKNOWN);
    assertEquals(Waits.UNKNOWN, neighbours.lobbyNanos());
  }

  private void hear(int index, State state, long lobbyNanos) {
    var beat =
        new HealthBeat(
            false,
            state,
            0,
            Waits.NONE,
            0,
            new HealthBeat.Load(0, 0),
            Allotment.UNTOLD,
            lobbyNanos);
    neighbours.said(ids.get(index), beat, false);
    neighbours.setHeard(ids.get(index), true);
  }
}
