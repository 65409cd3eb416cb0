package lantern.lab.bench.report;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;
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
    Stretch calm = phase(0, 60);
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
    assertEquals(2, phase(0, 1).latency().count());
  }

  @Test
  void oneSaturatedThreadBlamesTheGenerator() {
    deliver(0, "lisbon>sydney", 1, 200, 0.1);
    deliver(0, "lisbon>sydney", 1, 200, 0.97);
    assertTrue(phase(0, 1).generatorBound());
  }

  @Test
  void aStallInOneRegionsReadersSpoilsThePhase() {
    for (int second = 0; second < 60; second++) {
      var tally = new Measurements();
      for (int i = 0; i < 1000; i++) tally.recordReadLag("lisbon", 100);
      tally.recordReadLag("sydney", second == 30 ? 90_000 : 100);
      tally.recordDelivery("lisbon>sydney", 300_000);
      timeline.add(second, tally.pack());
    }
    assertFalse(phase(0, 30).generatorBound());
    assertTrue(phase(0, 60).generatorBound());
    assertEquals(90, requireNonNull(phase(0, 60).own()).deliveryP99Ms(), 1);
  }

  @Test
  void aStormIsSpoiledOnlyIfItsViewersWaitedLongForTheGenerator() {
    for (int second = 0; second < 2; second++) {
      var tally = new Measurements();
      tally.record(Time.CATCH_UP, 4_000_000);
      tally.record(Time.RETURN_DELAY, second == 0 ? 500_000 : 2_000_000);
      timeline.add(second, tally.pack());
    }
    assertFalse(phase(0, 1).generatorBound());
    assertTrue(phase(1, 2).generatorBound());
  }

  @Test
  void aHealedPairIsLevelOnceItIsNeitherSilentNorLate() {
    for (int second = 0; second < 30; second++) {
      deliver(second, "lisbon>oregon", 50, second == 14 ? 700 : 100, 0);
      boolean cut = second >= 5 && second < 12;
      boolean late = second == 12 || second == 13 || second == 16;
      if (!cut) deliver(second, "lisbon>sydney", 50, late ? 7000 : 200, 0);
    }
    assertNull(fault(5, 10, "sydney").levelAfterS());
    assertEquals(7, fault(10, 30, "sydney").levelAfterS());
    assertEquals(700, fault(10, 30, "sydney").untouchedP99Ms(), 7);
    assertEquals(700, fault(10, 30, "lisbon>sydney").untouchedP99Ms(), 7);
    assertEquals(7000, fault(10, 30, "sydney>lisbon").untouchedP99Ms(), 70);
  }

  @Test
  void replicasAreAddedUpOverProcessesAndKeptApart() {
    for (int process = 0; process < 2; process++) {
      var tally = new Measurements();
      tally.recordDeliveryBy("lisbon/a", 20_000);
      tally.of("lisbon/a").add(Count.REFUSED, 3);
      tally.recordDeliveryBy("sydney/b", process == 0 ? 20_000 : 900_000);
      tally.of("sydney/b").add(Count.REFUSED, 100);
      timeline.add(0, tally.pack());
    }
    var replicas = phase(0, 1).replicas();
    assertEquals(20, requireNonNull(replicas.get("lisbon/a")).deliveryP99Ms(), 1);
    assertEquals(900, requireNonNull(replicas.get("sydney/b")).deliveryP99Ms(), 9);
    assertEquals(6, fault(0, 1, "sydney").untouchedRefused());
  }

  @Test
  void aReplicasWorstFiveSecondsAreItsOwn() {
    for (int second = 0; second < 60; second++) {
      var tally = new Measurements();
      for (int i = 0; i < 100; i++) {
        tally.recordDeliveryBy("sydney/well", 20_000);
        tally.recordDeliveryBy("sydney/slow", second == 30 && i < 20 ? 900_000 : 20_000);
      }
      timeline.add(second, tally.pack());
      if (second % 2 == 0) timeline.settle(second);
    }
    var slow = requireNonNull(phase(0, 60).replicas().get("sydney/slow"));
    assertEquals(20, slow.deliveryP99Ms(), 1);
    assertEquals(900, slow.worstFiveSecondsP99Ms(), 9);
    assertEquals(
        20, requireNonNull(phase(0, 60).replicas().get("sydney/well")).worstFiveSecondsP99Ms(), 1);
    assertEquals(
        20, requireNonNull(phase(0, 30).replicas().get("sydney/slow")).worstFiveSecondsP99Ms(), 1);
  }

  @Test
  void aStarvedLoadHostShowsAsThatAndStaysInTheTotals() {
    for (String host : List.of("well", "starved", "starved")) {
      boolean starved = host.equals("starved");
      var tally = new Measurements();
      tally.late(starved ? 800_000 : 100, 5000, host);
      tally.record(Time.CATCH_UP, starved ? 11_000_000 : 2_000_000);
      tally.add(Count.TIMED_OUT, starved ? 7 : 0);
      tally.add(Count.GENERATOR_MICROS, 1_000_000);
      timeline.add(3, tally.pack());
      timeline.addOwn(host, 0, tally.pack());
    }
    Stretch storm = phase(0, 10);
    var starved = requireNonNull(storm.loadHosts().get("starved"));
    var well = requireNonNull(storm.loadHosts().get("well"));
    assertEquals(800, starved.late().maxMs(), 8);
    assertEquals(0.1, well.late().maxMs(), 0.01);
    assertEquals(2000, well.back().p999Ms(), 20);
    assertEquals(0.2, starved.cores(), 0.001);
    assertEquals(List.of(14L, 0L), List.of(starved.timedOut(), well.timedOut()));
    assertEquals(14, storm.count(Count.TIMED_OUT));
    assertEquals(11_000, requireNonNull(storm.times().get(Time.CATCH_UP)).p999Ms(), 110);
  }

  private Stretch phase(long fromSecond, long toSecond, String... touched) {
    return timeline.stretch("phase", fromSecond, toSecond, List.of(touched));
  }

  private FaultOutcome fault(long fromSecond, long toSecond, String touched) {
    return requireNonNull(phase(fromSecond, toSecond, touched).fault());
  }
}
