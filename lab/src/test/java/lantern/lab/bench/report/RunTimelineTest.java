package lantern.lab.bench.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.lab.bench.report.RunResult.Stretch;
import org.junit.jupiter.api.Test;

class RunTimelineTest {
  private final RunTimeline timeline = new RunTimeline();

  private void deliver(long second, String pair, int events, long millis, double busy) {
    var tally = new Measurements();
    for (int i = 0; i < events; i++) tally.recordDelivery(pair, millis * 1000);
    tally.busy(busy);
    timeline.add(second, tally.pack());
  }

  @Test
  void aSmallSlowPairAndAShortStallAreNotAveragedAway() {
    for (int second = 0; second < 60; second++) {
      deliver(second, "lisbon>lisbon", 10_000, 5, 0.2);
      deliver(second, "lisbon>sydney", 20, 210, 0.2);
    }
    deliver(30, "lisbon>sydney", 5, 3000, 0.2);
    Stretch calm = timeline.stretch("calm", 0, 60);
    assertEquals(5, calm.latency().p99Ms(), 0.1);
    assertEquals(210, calm.worstP99Ms(), 3);
    assertEquals(3000, calm.worstFiveSecondsP99Ms(), 30);
    assertFalse(calm.generatorBound());
  }

  @Test
  void aTallyThatComesAfterItsSecondWasShownStillCounts() {
    deliver(0, "lisbon>sydney", 1, 200, 0);
    timeline.settle(0);
    deliver(0, "lisbon>sydney", 1, 200, 0);
    assertEquals(2, timeline.stretch("calm", 0, 1).latency().count());
  }

  @Test
  void oneSaturatedThreadBlamesTheGenerator() {
    deliver(0, "lisbon>sydney", 1, 200, 0.1);
    deliver(0, "lisbon>sydney", 1, 200, 0.97);
    assertTrue(timeline.stretch("calm", 0, 1).generatorBound());
  }
}
