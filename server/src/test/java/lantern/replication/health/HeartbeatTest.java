package lantern.replication.health;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.replication.health.HealthBeat.State;
import org.junit.jupiter.api.Test;

/** The last release sends and reads only a heartbeat's first two fields. */
class HeartbeatTest {
  private static final long LOST_NANOS = 1L << 29;

  @Test
  void itBeginsWithWhatTheLastReleaseReads() {
    var heartbeat =
        new HealthBeat(
            true, LOST_NANOS, State.SICK, 3, 40, new Waits(5, 6, Map.of("lisbon", 7L)), 8);
    var old = new WireReader(heartbeat.encode());

    assertTrue(old.flag());
    assertEquals(LOST_NANOS, old.count());
    assertEquals(heartbeat, HealthBeat.read(new WireReader(heartbeat.encode())));
  }

  @Test
  void aSlowReplicaFallsSickAmongOldOnes() {
    var old = HealthBeat.read(new WireReader(new WireWriter().flag(false).number(0).toBytes()));
    var usual = Usual.of(List.of(old, old), 2);
    var sickness = new Sickness(0);

    for (long nowNanos : List.of(0L, 1_000_000_000L)) {
      sickness.judge(new Waits(100_000_000, 0, Map.of()), 3, usual, Stall.NONE, nowNanos);
    }

    assertEquals(Stall.PROCESSOR, sickness.cause());
  }

  @Test
  void oldNeighboursThatPausedExcuseAWaitAndAreSentNoViewers() {
    var old =
        HealthBeat.read(new WireReader(new WireWriter().flag(true).number(LOST_NANOS).toBytes()));

    var usual = Usual.of(List.of(old, old), 2);

    assertEquals(LOST_NANOS / 4, usual.median().processorNanos());
    assertEquals(Waits.UNKNOWN, usual.median().lagNanos("lisbon"));
  }
}
