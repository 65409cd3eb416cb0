package lantern.replication.publish;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class CadenceTest {
  private static final long MILLI = 1_000_000;

  private long nowNanos;

  @Test
  void aClientThatSendsOneRequestAtATimeKeepsTheShortestGap() {
    var cadence = new Cadence(3, nowNanos);
    for (int batch = 0; batch < 500; batch++) {
      cadence.noteArrivals(1000);
      cadence.noteArrivals(0);
      nowNanos = cadence.dueAtNanos();
      cadence.noteBatch(1, nowNanos);
    }
    assertEquals(3 * MILLI, cadence.dueAtNanos() - nowNanos);
  }

  @Test
  void loadStretchesTheGapUpToALimitThatGrowsWithTheRegion() {
    assertEquals(3 * MILLI, gapAfterASecondOf(10, new Cadence(1, nowNanos)));
    assertEquals(9 * MILLI, gapAfterASecondOf(10, new Cadence(3, nowNanos)));
    assertEquals(24 * MILLI, gapAfterASecondOf(10, new Cadence(40, nowNanos)));
  }

  @Test
  void aLeaderThatIsShortOfTimeDoublesOnlyTheGapThatLoadHasMade() {
    var cadence = new Cadence(40, nowNanos);
    gapAfterASecondOf(10, cadence);
    cadence.noteBatch(2, nowNanos);
    assertEquals(48 * MILLI, cadence.dueAtNanos() - nowNanos);
    nowNanos += 300 * MILLI;
    cadence.noteBatch(2, nowNanos);
    assertEquals(12 * MILLI, cadence.dueAtNanos() - nowNanos);
  }

  @Test
  void theGapShrinksAgainAfterOneQuietSpell() {
    var cadence = new Cadence(40, nowNanos);
    gapAfterASecondOf(10, cadence);
    nowNanos += 300 * MILLI;
    cadence.noteArrivals(1);
    cadence.noteBatch(1, nowNanos);
    assertEquals(12 * MILLI, cadence.dueAtNanos() - nowNanos);
  }

  /** With a turn each millisecond. It ends just after a batch. */
  private long gapAfterASecondOf(int eventsPerTurn, Cadence cadence) {
    for (long endNanos = nowNanos + 1000 * MILLI; ; nowNanos += MILLI) {
      cadence.noteArrivals(eventsPerTurn);
      if (nowNanos < cadence.dueAtNanos()) continue;
      cadence.noteBatch(1, nowNanos);
      if (nowNanos >= endNanos) return cadence.dueAtNanos() - nowNanos;
    }
  }
}
