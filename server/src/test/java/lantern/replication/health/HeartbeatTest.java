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
    var beat = beat(new HealthBeat.Load(2, 9000));
    assertEquals(beat, HealthBeat.read(new WireReader(beat.encode(Attention.RESTING))));
  }

  @Test
  void soDoesThatOf050WhoseSecondFieldIsUnused() {
    var out = new WireWriter().flag(true).number(1L << 29).choice(State.SICK).number(3);
    WAITS.write(out.number(40));
    assertEquals(beat(null), HealthBeat.read(new WireReader(out.number(8).toBytes())));
  }

  private static HealthBeat beat(HealthBeat.Load load) {
    return new HealthBeat(true, State.SICK, 3, 40, WAITS, 8, load);
  }
}
