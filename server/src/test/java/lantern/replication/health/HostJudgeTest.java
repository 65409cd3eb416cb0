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
  private static final HealthBeat.Load LOAD = new HealthBeat.Load(0, 0);

  private final List<HealthBeat> neighbours =
      new ArrayList<>(Collections.nCopies(39, beat(waits(2), 0)));

  @Test
  void aStarvedHostIsSickHoweverLittleItsWorkWaits() {
    assertEquals(Stall.PROCESSOR, verdict(own(waits(2), 500)));
    assertEquals(Stall.NONE, verdict(own(waits(2), 200)));
  }

  @Test
  void soItIsAmongStarvedOnesWhileAQuarterAreNot() {
    Collections.fill(neighbours.subList(0, 29), beat(waits(50), 500));
    assertEquals(Stall.PROCESSOR, verdict(own(waits(50), 500)));

    neighbours.set(29, beat(waits(50), 500));

    assertEquals(Stall.NONE, verdict(own(waits(50), 500)));
  }

  @Test
  void butNotAmongNeighboursThatWaitAsLongAndDoNotTellTheirHosts() {
    var older = new HealthBeat(false, State.WELL, 1, waits(50), 0, LOAD, Allotment.UNTOLD, 0);
    Collections.fill(neighbours, older);

    assertEquals(Stall.NONE, verdict(own(waits(50), 400)));
  }

  @Test
  void stolenTimeIsHeldOnlyAgainstNeighboursThatTellOfFarLess() {
    var own = new HostJudge.OwnFigures(waits(2), lost(140, 350), Set.of(), false, 0);
    assertEquals(Stall.PROCESSOR, verdict(own));

    Collections.fill(neighbours, beat(waits(2), lost(0, 300)));
    assertEquals(Stall.NONE, verdict(own));

    Collections.fill(neighbours, beat(waits(2), new Allotment(0, Waits.UNKNOWN, 0, 0)));
    assertEquals(Stall.NONE, verdict(own));
  }

  @Test
  void aWaitIsHeldAgainstThoseWhoHaveDuties() {
    var idle = new HealthBeat(false, State.WELL, 0, waits(2), 0, LOAD, Allotment.UNTOLD, 0);
    Collections.fill(neighbours, idle);
    assertEquals(Stall.PROCESSOR, verdict(own(waits(400), 0)));

    Collections.fill(neighbours.subList(0, 8), beat(waits(150), 0));

    assertEquals(Stall.NONE, verdict(own(waits(400), 0)));
  }

  /** A real replica waited 257 ms just after a cut had healed. This one is far over the limit. */
  @Test
  void theFirstToStartOnASharedBacklogIsNotSick() {
    assertEquals(Stall.NONE, afterWaitingWithABacklog(Set.of("lisbon")));
  }

  /** Each cycle of the collector makes it wait 50 ms for 2 s. */
  @Test
  void aLeaderKeepsItsLaneThroughEveryMarkingCycle() {
    assertEquals(NEVER, busyIsSickAtMillis(at -> at % 30_000 > 28_000 ? 50 : 2));
  }

  /** A real heir was found sick at 161 ms. */
  @Test
  void anHeirKeepsItsLaneWhileItCompilesUnlessItHardlyRuns() {
    assertEquals(NEVER, busyIsSickAtMillis(at -> at < 8000 ? 161 : 2));
    assertTrue(busyIsSickAtMillis(_ -> 1000) <= 2500);
  }

  /** The figures are those of a real leader, which sent its viewers away. */
  @Test
  void aBusyLeadersViewersStay() {
    var judge = new HostJudge(0);
    Collections.fill(neighbours, beat(viewersLag(2, 988), 0));
    for (long at = 0; at < 20_000; at += 100) {
      show(judge, own(viewersLag(161, 1678), 0), at);
      assertFalse(judge.isBehind());
    }
  }

  @Test
  void lanesThatAStarvedNeighbourMayHaveHeldUpSendNoViewerAway() {
    Collections.fill(neighbours, beat(lag(200), 0));
    assertEquals(Stall.BEHIND, verdict(own(lag(1500), 0)));

    neighbours.set(0, beat(lag(200), 500));

    assertEquals(Stall.NONE, verdict(own(lag(1500), 0)));
  }

  private long busyIsSickAtMillis(LongUnaryOperator waitMillis) {
    var judge = new HostJudge(0);
    for (long at = 0; at < 300_000; at += 100) {
      show(judge, own(waits(waitMillis.applyAsLong(at)), 0), at);
      if (judge.cause() != Stall.NONE) return at;
    }
    return NEVER;
  }

  private void show(HostJudge judge, HostJudge.OwnFigures own, long atMillis) {
    judge.judge(own, Usual.of(neighbours, neighbours.size()), MILLISECONDS.toNanos(atMillis));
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
      Collections.fill(neighbours, beat(lag(Math.max(200, 20_000 - 5 * millis)), 0));
      var own = lag(Math.max(millis, 20_000 - millis)); // Nothing arrives after the tenth second.
      show(judge, own(own, 0), millis);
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
    Collections.fill(neighbours, beat(theirs, 0));
    var own = new Waits(MILLISECONDS.toNanos(457), 0, lag);
    return verdict(new HostJudge.OwnFigures(own, lost(0, 0), gainsOn, false, 0));
  }

  private static HealthBeat beat(Waits waits, long withheldMillis) {
    return beat(waits, lost(withheldMillis, 0));
  }

  private static Allotment lost(long withheldMillis, long stolenMillis) {
    return new Allotment(
        MILLISECONDS.toNanos(withheldMillis), MILLISECONDS.toNanos(stolenMillis), 0, 0);
  }

  private static HealthBeat beat(Waits waits, Allotment allotment) {
    return new HealthBeat(false, State.WELL, 1, waits, 0, LOAD, allotment, 0);
  }

  private static HostJudge.OwnFigures own(Waits waits, long withheldMillis) {
    return new HostJudge.OwnFigures(waits, lost(withheldMillis, 0), Set.of(), false, 0);
  }

  private Stall verdict(HostJudge.OwnFigures own) {
    var judge = new HostJudge(0);
    for (int second = 0; second < 10; second++) show(judge, own, 1000L * second);
    return judge.cause();
  }

  private static Waits waits(long processorMillis) {
    return new Waits(MILLISECONDS.toNanos(processorMillis), 0, Map.of());
  }
}
