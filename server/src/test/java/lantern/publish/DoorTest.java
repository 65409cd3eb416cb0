package lantern.publish;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import lantern.cluster.Region;
import lantern.meter.Usage;
import lantern.topic.Topic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One project's flood is refused, and another's publishes are not. */
final class DoorTest {
  private static final Draft FLOOD = draft("lisbon/flood/a");
  private static final Draft QUIET = draft("lisbon/quiet/a");
  private static final Outcome PASSED = new Outcome.Unknown();

  @Test
  void onlyTheFloodsPartOfARequestIsRefused() {
    var unanswered = new InFlight(32 << 20, 2, new Region("lisbon"), () -> 0);
    var answers = new ArrayList<Runnable>();
    var door =
        new Door(
            (drafts, answer) ->
                answers.add(() -> answer.accept(Collections.nCopies(drafts.size(), PASSED))),
            unanswered);
    assertFalse(unanswered.isCrowded());
    while (unanswered.admits("lisbon/flood")) door.publish(List.of(FLOOD), _ -> {});
    assertTrue(unanswered.isCrowded());

    var outcomes = new ArrayList<Outcome>();
    door.publish(List.of(FLOOD, QUIET, FLOOD), outcomes::addAll);
    answers.forEach(Runnable::run);
    assertEquals(List.of(Outcome.Refused.OVERLOADED, PASSED, Outcome.Refused.OVERLOADED), outcomes);
    assertEquals(0, unanswered.usage().used());
  }

  @Test
  void aFloodIsHeldToLittleUntilItLetsUpUnlessItsHomeIsFar() {
    long[] nowNanos = {0};
    var inFlight = new InFlight(36 << 20, 2, new Region("lisbon"), () -> nowNanos[0]);
    assertEquals(List.of(32, 2), List.of(fill(inFlight, "lisbon/a"), fill(inFlight, "lisbon/a")));
    assertEquals(List.of(32, 32), List.of(fill(inFlight, "sydney/a"), fill(inFlight, "sydney/a")));
    nowNanos[0] += 2_000_000_000;
    assertEquals(32, fill(inFlight, "lisbon/a"));
  }

  @ParameterizedTest
  @CsvSource({"2, 256", "32, 1000", "200, 2048"})
  void aFloodGetsMoreWhereCommitsAreSlower(long commitMs, int expectedKib) {
    long[] nowNanos = {0};
    var inFlight = new InFlight(36 << 20, 2, new Region("lisbon"), () -> nowNanos[0]);
    for (int i = 0; i < 100; i++) {
      long sinceNanos = nowNanos[0];
      nowNanos[0] += commitMs * 1_000_000;
      inFlight.stored(sinceNanos);
    }
    fill(inFlight, "lisbon/flood");
    inFlight.tryTake("lisbon/quiet", 0);
    int kib = 0;
    while (inFlight.tryTake("lisbon/flood", 1 << 10)) kib++;
    assertEquals(expectedKib, kib);
  }

  @ParameterizedTest
  @CsvSource({"5, 32", "50, 2"})
  void aBusyProjectGetsItsShareBackThoughAFewOfItsRequestsAreRefused(int refusals, int mibAfter) {
    long[] nowNanos = {0};
    var inFlight = new InFlight(36 << 20, 2, new Region("lisbon"), () -> nowNanos[0]);
    fill(inFlight, "lisbon/busy");
    for (int request = 0; request < 100; request++) {
      assertTrue(inFlight.tryTake("lisbon/busy", 2 << 20));
      if (request >= 100 - refusals) assertFalse(inFlight.tryTake("lisbon/busy", 2 << 20));
      inFlight.giveBack("lisbon/busy", 2 << 20);
      nowNanos[0] += 10_001_000;
    }
    assertEquals(mibAfter, fill(inFlight, "lisbon/busy"));
  }

  @Test
  void aSuddenFloodIsFoundOutBeforeMuchOfItIsParsed() {
    var inFlight = new InFlight(36 << 20, 2, new Region("lisbon"), () -> 0);
    inFlight.tryTake("lisbon/quiet", 0);
    int parsedMib = 0;
    int postponedMib = 0;
    while (!inFlight.isCrowded() || inFlight.admits("lisbon/flood")) {
      if (inFlight.tryPostpone("lisbon/flood", 1 << 20)) postponedMib++;
      else if (inFlight.tryTake("lisbon/flood", 1 << 20)) parsedMib++;
    }
    assertEquals(List.of(2, 30), List.of(parsedMib, postponedMib));
    assertFalse(inFlight.tryPostpone("lisbon/quiet", 1 << 20));

    for (int i = 0; i < postponedMib; i++) inFlight.resume("lisbon/flood", 1 << 20);
    assertFalse(inFlight.admits("lisbon/flood"));
    assertEquals(2 << 20, inFlight.usage().used());
  }

  @Test
  void largeRequestsLeaveRoomInASmallProcess() {
    var inFlight = new InFlight(8 << 20, 2, new Region("lisbon"), () -> 0);
    for (int i = 0; i < 10; i++) inFlight.tryTake("lisbon/flood", 3 << 20);
    assertTrue(inFlight.tryTake("lisbon/quiet", 1000));
    assertTrue(inFlight.tryTake("lisbon/quiet", 1000));
  }

  /** Takes MiB until it is refused, and gives them back. */
  private static int fill(InFlight inFlight, String project) {
    int mib = 0;
    while (inFlight.tryTake(project, 1 << 20)) mib++;
    inFlight.giveBack(project, (long) mib << 20);
    return mib;
  }

  @Test
  void aBackfillLeavesRoomForOtherProjectsKeys() {
    long[] used = {0};
    var keys = new Rations(() -> new Usage("keys", used[0], 90_000), 0);
    // Seven other lanes take as much of it.
    for (keys.update(0); keys.admits(FLOOD.topic()); keys.update(0)) {
      keys.charge(FLOOD.topic(), 1);
      used[0] += 8;
    }
    assertTrue(used[0] >= 80_000 && used[0] <= 86_000, used[0] + " keys");
    assertTrue(keys.admits(QUIET.topic()));
  }

  private static Draft draft(String topic) {
    return new Draft(Topic.parse(topic).orElseThrow(), new byte[1000], null, OptionalLong.empty());
  }
}
