package lantern.replication.health;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.replication.health.HealthBeat.State;
import org.junit.jupiter.api.Test;

class HeartbeatTest {
  private static final Waits WAITS = new Waits(5, 6, Map.of("lisbon", 7L));
  private static final HealthBeat BEAT = new HealthBeat(true, State.SICK, 3, 40, WAITS, 8);

  @Test
  void itComesBackWhole() {
    assertEquals(BEAT, HealthBeat.read(new WireReader(BEAT.encode())));
  }

  @Test
  void soDoesThatOf050WhoseSecondFieldIsUnused() {
    var out = new WireWriter().flag(true).number(1L << 29).choice(State.SICK).number(3);
    WAITS.write(out.number(40));
    assertEquals(BEAT, HealthBeat.read(new WireReader(out.number(8).toBytes())));
  }
}
