package lantern.lab.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class SharedClockTest {
  private final SharedClock clock = new SharedClock();

  private double aheadMsAfterPing(long aheadMicros, long thereMicros, long backMicros) {
    clock.adjust(new Note.Pong(0, thereMicros - aheadMicros), thereMicros + backMicros);
    return clock.describe("here").offsetMs();
  }

  @Test
  void followsDriftButNotAQueueOnOneLeg() {
    assertEquals(30, aheadMsAfterPing(30_000, 200_000, 200_000));
    assertEquals(30, aheadMsAfterPing(30_000, 900_000, 200_000));
    assertEquals(31, aheadMsAfterPing(31_000, 200_000, 200_000));
  }
}
