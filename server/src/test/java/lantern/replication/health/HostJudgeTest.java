package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import lantern.replication.health.HealthBeat.State;
import org.junit.jupiter.api.Test;

/** One replica of 40, whose neighbours each have one duty and wait 2 ms. */
class HostJudgeTest {
  private static final long NEVER = Long.MAX_VALUE;

  private final List<HealthBeat> neighbours =
      new ArrayList<>(Collections.nCopies(39, beat(State.WELL, 1, 0, waits(2))));
  private boolean leads;

  @Test
  void anHeirWithTwoDutiesMayWaitFourTimesAsLong() {
    assertEquals(Stall.PROCESSOR, afterWaiting(50, 1));
    assertEquals(Stall.NONE, afterWaiting(50, 2));
    assertEquals(Stall.PROCESSOR, afterWaiting(100, 2));
  }

  @Test
  void onceAQuarterAreSickOnlyAFarSlowerOneJoinsThem() {
    var sick = beat(State.SICK, 0, MILLISECONDS.toNanos(100), waits(0));
    Collections.fill(neighbours.subList(0, 9), sick);
    assertEquals(Stall.PROCESSOR, afterWaiting(100, 1));

    neighbours.set(9, sick);

    assertEquals(Stall.NONE, afterWaiting(100, 1));
    assertEquals(Stall.PROCESSOR, afterWaiting(400, 1));
  }

  /** The figures are those of a real replica, in the first second after a cut had healed. */
  @Test
  void theFirstToStartOnASharedBacklogIsNotSick() {
    assertEquals(Stall.NONE, afterWaitingWithABacklog(Set.of("lisbon")));
  }

  @Test
  void unlessItLeadsInALargeRegion() {
    leads = true;
    assertEquals(Stall.PROCESSOR, afterWaitingWithABacklog(Set.of("lisbon")));
  }

  /** Each cycle of the collector makes it wait 50 ms for 2 s. */
  @Test
  void aLeaderKeepsItsLaneThroughEveryMarkingCycle() {
    assertEquals(NEVER, leaderIsSickAtMillis(1, at -> at % 30_000 > 28_000 ? 50 : 2));
  }

  @Test
  void aLeaderThatStaysSlowGoesTheSoonerTheSlowerItIs() {
    assertTrue(leaderIsSickAtMillis(1, at -> at < 20_000 ? 2 : 50) <= 24_000);
    assertTrue(leaderIsSickAtMillis(1, at -> at < 20_000 ? 2 : 250) <= 20_600);
  }

  /** A real heir was found sick at 161 ms. */
  @Test
  void anHeirKeepsItsLaneWhileItCompilesUnlessItHardlyRuns() {
    assertEquals(NEVER, leaderIsSickAtMillis(2, at -> at < 8000 ? 161 : 2));
    assertTrue(leaderIsSickAtMillis(2, _ -> 1000) <= 2500);
  }

  @Test
  void aLeadersViewersStayIfLosingTheLeadMendsIt() {
    var judge = new HostJudge(0);
    Collections.fill(neighbours, beat(State.WELL, 1, 0, viewersLag(2, 988)));
    judge.setLeadsForMany(true, 0);
    for (long at = 0; at < 20_000; at += 100) {
      boolean isLeading = judge.cause() == Stall.NONE && at < 10_000;
      var own = isLeading ? viewersLag(161, 1678) : viewersLag(2, 988);
      judge.setLeadsForMany(isLeading, MILLISECONDS.toNanos(at));
      show(judge, own, 1, at);
      assertFalse(judge.isBehind());
    }
  }

  private long leaderIsSickAtMillis(int duties, LongUnaryOperator waitMillis) {
    var judge = new HostJudge(0);
    judge.setLeadsForMany(true, 0);
    for (long at = 0; at < 300_000; at += 100) {
      show(judge, waits(waitMillis.applyAsLong(at)), duties, at);
      if (judge.cause() != Stall.NONE) return at;
    }
    return NEVER;
  }

  private void show(HostJudge judge, Waits own, int duties, long atMillis) {
    judge.judge(
        new HostJudge.OwnFigures(own, own.processorNanos(), Set.of(), duties, false),
        Usual.of(neighbours, neighbours.size()),
        MILLISECONDS.toNanos(atMillis));
  }

  private static Waits viewersLag(long processorMillis, long lagMillis) {
    return new Waits(
        MILLISECONDS.toNanos(processorMillis),
        0,
        Map.of(Waits.VIEWERS, MILLISECONDS.toNanos(lagMillis)));
  }

  @Test
  void aBacklogOnWhichItGainsNothingExcusesNothing() {
    assertEquals(Stall.PROCESSOR, afterWaitingWithABacklog(Set.of()));
  }

  @Test
  void theLastToFinishIsBehindOnlyOnceItStopsGaining() {
    var judge = new HostJudge(0);
    for (long millis = 0; millis <= 14_000; millis += 100) {
      Collections.fill(neighbours, beat(State.WELL, 1, 0, lag(Math.max(200, 20_000 - 5 * millis))));
      var own = lag(Math.max(millis, 20_000 - millis)); // Nothing arrives after the tenth second.;
      judge.judge(
          new HostJudge.OwnFigures(own, 0, Set.of(), 1, false),
          Usual.of(neighbours, neighbours.size()),
          MILLISECONDS.toNanos(millis));
      if (millis <= 10_000) assertFalse(judge.isBehind(), "after " + millis + " ms");
    }
    assertTrue(judge.isBehind());
  }

  private static Waits lag(long millis) {
    return new Waits(0, 0, Map.of("lisbon", MILLISECONDS.toNanos(millis)));
  }

  private Stall afterWaitingWithABacklog(Set<String> gainsOn) {
    var lag = Map.of("lisbon", SECONDS.toNanos(18));
    var theirs = new Waits(MILLISECONDS.toNanos(13), 0, lag);
    Collections.fill(neighbours, beat(State.WELL, 1, 0, theirs));
    var own = new Waits(MILLISECONDS.toNanos(257), 0, lag);
    return verdict(new HostJudge.OwnFigures(own, own.processorNanos(), gainsOn, 1, false));
  }

  private static HealthBeat beat(State state, int duties, long sickAtNanos, Waits waits) {
    return new HealthBeat(false, state, duties, sickAtNanos, waits, 0, null);
  }

  private Stall afterWaiting(long millis, int duties) {
    return verdict(new HostJudge.OwnFigures(waits(millis), 0, Set.of(), duties, false));
  }

  private Stall verdict(HostJudge.OwnFigures own) {
    var judge = new HostJudge(0);
    judge.setLeadsForMany(leads, 0);
    var usual = Usual.of(neighbours, neighbours.size());
    for (int second = 0; second < 10; second++) {
      judge.judge(own, usual, SECONDS.toNanos(second));
    }
    return judge.cause();
  }

  private static Waits waits(long processorMillis) {
    return new Waits(MILLISECONDS.toNanos(processorMillis), 0, Map.of());
  }
}
