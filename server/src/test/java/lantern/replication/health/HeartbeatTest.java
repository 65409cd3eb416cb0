package lantern.replication.health;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.replication.health.HealthBeat.State;
import org.junit.jupiter.api.Test;

class HeartbeatTest {
  private static final Waits WAITS = new Waits(5, 6, Map.of("lisbon", 7L));

  @Test
  void itComesBackWhole() {
    var beat = beat(new HealthBeat.Load(2, 9000), new Allotment(11, 14, 15, 12), 13);
    assertEquals(
        new HealthBeat.Addressed(beat, Attention.RESTING, true),
        HealthBeat.read(new WireReader(beat.encode(Attention.RESTING, true))));
  }

  @Test
  void thatOf070SaysNothingOfItsProcessors() {
    var out = new WireWriter().flag(true).number(0).choice(State.SICK).number(3);
    WAITS.write(out.number(40));
    out.number(8).number(2).number(9000).choice(Attention.WATCHING);
    var beat = beat(new HealthBeat.Load(2, 9000), Allotment.UNTOLD, Waits.UNKNOWN);
    assertEquals(
        new HealthBeat.Addressed(beat, Attention.WATCHING, false),
        HealthBeat.read(new WireReader(out.toBytes())));
  }

  @Test
  void thatOf080SaysNothingOfStolenTime() {
    var out = new WireWriter().flag(true).number(0).choice(State.SICK).number(3);
    WAITS.write(out.number(0));
    out.number(8).number(2).number(9000).choice(Attention.WATCHING);
    out.number(11).number(12).flag(false).number(13);
    assertEquals(
        beat(new HealthBeat.Load(2, 9000), new Allotment(11, Waits.UNKNOWN, Waits.UNKNOWN, 12), 13),
        HealthBeat.read(new WireReader(out.toBytes())).beat());
  }

  private static HealthBeat beat(HealthBeat.Load load, Allotment allotment, long lobbyNanos) {
    return new HealthBeat(true, State.SICK, 3, WAITS, 8, load, allotment, lobbyNanos);
  }
}
