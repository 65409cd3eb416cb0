package lantern.replication.plan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import lantern.base.cluster.Region;
import org.junit.jupiter.api.Test;

class ProbeScheduleTest {
  private static final long SECOND = 1_000_000_000;
  private static final double FOUND = 1e6;
  private static final double LOST = 0;

  private final Capacity capacity = new Capacity(0);
  private final ProbeSchedule schedule = new ProbeSchedule(capacity, 0, 0);
  private long nowNanos;

  ProbeScheduleTest() {
    capacity.foundFull(FOUND, 100, 0);
  }

  @Test
  void aFindingThatHoldsIsKept() {
    run(FOUND, 600);
    assertEquals(FOUND, capacity.rate());
  }

  @Test
  void aFindingIsRaisedToWhatTheLinkNowCarries() {
    run(3 * FOUND, 600);
    assertEquals(3 * FOUND, capacity.rate(), FOUND / 100);
  }

  @Test
  void aFindingThatNoProbeConfirmsIsDroppedAfterAMinute() {
    assertEquals(60, run(LOST, 600), 1);
  }

  @Test
  void soIsOneWhoseProbesAreHeldUp() {
    assertEquals(60, run(FOUND / 10, 600), 1);
  }

  @Test
  void eachTimeThatProbesMisleadTheNextWaitLonger() {
    double first = run(100 * FOUND, 600);
    capacity.foundFull(FOUND, 100, nowNanos);
    assertTrue(first < 10, first + " s");
    assertEquals(first + 5, run(100 * FOUND, 600), 0.5);
  }

  /**
   * Carries probes at this rate, and gives the seconds until the finding is dropped, at most these.
   */
  private double run(double rate, int seconds) {
    long fromNanos = nowNanos;
    while (Double.isFinite(capacity.rate()) && nowNanos - fromNanos < seconds * SECOND) {
      nowNanos += SECOND / 10;
      var probe = schedule.pending();
      boolean arrives = probe != null && rate != LOST;
      Map<Long, Long> delayMicros =
          arrives ? Map.of(probe.id(), (long) (probe.bytes() * 1e6 / rate)) : Map.of();
      schedule.review(delayMicros, 10 * FOUND, nowNanos);
      if (schedule.pending() == null && nowNanos >= schedule.dueAtNanos()) {
        schedule.start(new Region("lisbon"), new Region("sydney"), nowNanos);
      }
    }
    return (nowNanos - fromNanos) / 1e9;
  }
}
