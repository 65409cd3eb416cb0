package lantern.replication.relay.message;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class LagHistoryTest {
  private static final long ENTRY_NANOS = 10_000_000;

  private final LagHistory timeline = new LagHistory();

  @Test
  void overHalfAnHourABacklogIsNeverUnderstatedAndSeldomMuchOverstated() {
    int newest = 180_000;
    for (int position = 1; position <= newest; position++) {
      timeline.add(new LagHistory.Point(position, position * ENTRY_NANOS));
    }

    for (int position = 1; position <= newest; position += 7) {
      long trueNanos = (newest - position) * ENTRY_NANOS;
      long toldNanos =
          newest * ENTRY_NANOS - requireNonNull(timeline.through(position)).asOfNanos();
      assertTrue(toldNanos >= trueNanos);
      assertTrue(toldNanos <= trueNanos * 1.15 + 6 * ENTRY_NANOS, "at " + position);
    }
  }

  @Test
  void timeThatTheHomeWasDownCounts() {
    timeline.add(new LagHistory.Point(10, -1_000_000_000L));
    timeline.add(new LagHistory.Point(11, 59_000_000_000L));

    assertEquals(new LagHistory.Point(10, -1_000_000_000L), timeline.through(10));
    assertNull(timeline.through(9));
  }
}
