package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import lantern.slices.message.Fitness;
import org.junit.jupiter.api.Test;

/** A spare speaks only when it is asked or has news, and a move loses nothing by that. */
class QuietSpareTest extends WatchingGateway {
  @Test
  void aSpareSendsLittleAndStaysOne() {
    long before = second.sentBytes;
    for (int millis = 0; millis < 10_000; millis += 10) {
      rig.run(10);
      assertEquals(1, spares());
    }

    // A status takes some 50 bytes, so twenty a second would take 10,000.
    assertTrue(second.sentBytes - before < 1500, second.sentBytes - before + " bytes");
  }

  @Test
  void itsNewsComesUnasked() {
    for (int i = 0; i < 5; i++) {
      second.fitness = Fitness.NOT_READY;
      rig.run(55);
      assertEquals(0, spares());
      second.fitness = Fitness.WELL;
      while (spares() == 0) rig.run(1);
      rig.run(1130);
    }
  }

  @Test
  void oneThatFreezesIsGivenUp() {
    second.isFrozen = true;
    rig.run(950);

    assertEquals(0, spares());
  }

  @Test
  void aStalledReplicaIsNotLeftForASpareThatHasJustFrozen() {
    for (int phaseMillis = 0; phaseMillis < 500; phaseMillis += 70) {
      var fresh = new GatewayRig();
      fresh.run(phaseMillis);
      fresh.first.stalledAtNanos = OptionalLong.of(fresh.nowNanos);
      fresh.second.isFrozen = true;
      fresh.run(650);

      assertEquals(List.of(), fresh.gateway.report(fresh.nowNanos).sources().getFirst().spares());
      assertSame(fresh.first, fresh.used());
    }
  }

  private int spares() {
    return rig.gateway.report(rig.nowNanos).sources().getFirst().spares().size();
  }
}
