package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class HurryTest {
  private final Hurry hurry = new Hurry();

  /** A monotonic clock may be negative. */
  private long nowMillis = -1_000_000;

  private boolean after(long millis, long backlogMillis) {
    nowMillis += millis;
    return hurry.review(MILLISECONDS.toNanos(backlogMillis), MILLISECONDS.toNanos(nowMillis));
  }

  @Test
  void itStartsAsSoonAsEntriesWaitAndLastsLongEnoughToWork() {
    assertFalse(after(0, 0));
    assertFalse(after(20, 150));
    assertTrue(after(20, 250));
    assertTrue(after(500, 0));
    assertFalse(after(1500, 0));
  }

  @Test
  void aLongBacklogIsHurriedOnlyWhileItShrinksSlowly() {
    assertTrue(after(0, 60_000));
    assertTrue(after(2000, 59_000));
    assertFalse(after(2000, 55_000));
    assertTrue(after(2000, 54_500));
  }
}
