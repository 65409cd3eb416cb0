package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class PressureTest {
  private static final long TICK_NANOS = 100_000_000;

  private long cpuNanos;
  private long nowNanos;
  private final Pressure pressure = new Pressure(2, () -> cpuNanos, 0);

  @Test
  void nothingLingersWhileTheProcessorsHaveRoom() {
    assertEquals(0, lingerAfterTwoSeconds(1.8, 100_000));
  }

  @Test
  void lingeringStartsWhenWritesFillTheProcessorsAndEndsWithTheLoad() {
    assertEquals(Pressure.LINGER_MAX_NANOS, lingerAfterTwoSeconds(2, 100_000));
    assertEquals(Pressure.LINGER_MAX_NANOS, lingerAfterTwoSeconds(1.8, 100_000));
    assertEquals(0, lingerAfterTwoSeconds(1, 100_000));
  }

  @Test
  void littleLingersWhenSomethingElseFillsThem() {
    assertTrue(lingerAfterTwoSeconds(2, 10_000) < Pressure.LINGER_MAX_NANOS / 8);
  }

  private long lingerAfterTwoSeconds(double cores, long writesPerSecond) {
    long lingerNanos = 0;
    for (int tick = 0; tick < 20; tick++) {
      nowNanos += TICK_NANOS;
      cpuNanos += (long) (cores * TICK_NANOS);
      lingerNanos = pressure.lingerNanos(writesPerSecond / 10, nowNanos);
    }
    return lingerNanos;
  }
}
