package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import lantern.base.cluster.Region;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A door in front of a home that stores so many events a millisecond, in the order they come. */
final class AdmissionControllerTest {
  private static final Draft FLOOD = draft("lisbon/flood/a");
  private static final Draft QUIET = draft("lisbon/quiet/a");
  private static final Outcome.Stored STORED =
      new Outcome.Stored(new Cursor(new Epoch(1), 1), false);

  private record Inside(int events, long askedAtMillis, Consumer<List<Outcome>> answer) {}

  private record Answered(long atMillis, Runnable answer) {}

  /** How long each answer took, in milliseconds. */
  private record Answers(List<Long> stored, List<Long> refused) {
    Answers() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  private final ArrayDeque<Inside> queue = new ArrayDeque<>();
  private final ArrayDeque<Answered> onTheWayBack = new ArrayDeque<>();
  private long nowMillis;
  private int capacity = 20;
  private int roundTripMillis = 5;
  private InFlight memory = new InFlight(32 << 20);
  private AdmissionController door = newDoor();

  private AdmissionController newDoor() {
    return new AdmissionController(
        (drafts, askedAtNanos, answer) ->
            queue.add(new Inside(drafts.size(), askedAtNanos / 1_000_000, answer)),
        memory,
        new Region("lisbon"),
        this::nowNanos);
  }

  @ParameterizedTest
  @CsvSource({"lisbon, 20, 5", "lisbon, 5, 30", "lisbon, 100, 50", "sydney, 20, 400"})
  void pastItsCapacityAHomeStaysBusyAndItsQueueShort(String home, int perMilli, int roundTrip) {
    capacity = perMilli;
    roundTripMillis = roundTrip;
    var drafts = new ArrayList<Draft>();
    for (int i = 0; i < 3 * capacity; i++) drafts.add(draft(home + "/p" + i + "/a"));
    run(6000, () -> drafts.forEach(it -> offer(it, new Answers())));
    var answers = new Answers();
    run(2000, () -> drafts.forEach(it -> offer(it, answers)));
    run(2000, () -> {});

    assertTrue(answers.stored.size() > 0.95 * 2000 * capacity, answers.stored.size() + " stored");
    assertTrue(Collections.max(answers.refused) <= 100);
    long slowest = Collections.max(answers.stored);
    assertTrue(slowest < (home.equals("lisbon") ? 250 : 750), slowest + " ms");
    assertEquals(0, memory.usage().used());
  }

  @Test
  void aQuietProjectHardlyNoticesAFlood() {
    capacity = 100;
    var quiet = new Answers();
    run(100, () -> offer(QUIET, quiet));
    run(
        3000,
        () -> {
          for (int i = 0; i < 10 * capacity; i++) offer(FLOOD, new Answers());
          if (nowMillis % 10 == 0) offer(QUIET, quiet);
        });
    assertEquals(List.of(), quiet.refused);
    assertTrue(Collections.max(quiet.stored) < 50, Collections.max(quiet.stored) + " ms");
  }

  /** The queues behind the door serve projects in turn, so only the flood's answers are late. */
  @Test
  void aQuietProjectDoesNotWaitForAFloodsAnswers() {
    flood();
    for (int i = 0; i < 100 * capacity; i++) offer(FLOOD, new Answers());
    int inside = queue.size();

    for (int i = 0; i < 10; i++) offer(QUIET, new Answers());

    assertTrue(door.hasWaiting());
    assertEquals(inside + 10, queue.size());
  }

  @Test
  void aBurstThatTakesHalfASecondIsOnlyDelayed() {
    var answers = new Answers();
    for (int i = 0; i < 500 * capacity; i++) offer(FLOOD, answers);
    run(1000, () -> {});
    assertEquals(500 * capacity, answers.stored.size());
  }

  @Test
  void theWaitAndTheTimeInsideStayUnderASecondAsAnOverloadBegins() {
    roundTripMillis = 230;
    var answers = new Answers();
    for (int perMilli : List.of(1, 4, 8, 16, 24)) {
      run(5000, () -> Collections.nCopies(perMilli, FLOOD).forEach(it -> offer(it, answers)));
      assertEquals(perMilli > capacity, !answers.refused.isEmpty());
    }
    assertTrue(Collections.max(answers.stored) < 900, Collections.max(answers.stored) + " ms");
  }

  @Test
  void anElectionRefusesNothing() {
    var answers = new Answers();
    Runnable load = () -> List.of(FLOOD, FLOOD, FLOOD, QUIET).forEach(it -> offer(it, answers));
    run(1000, load);
    capacity = 0;
    run(1500, load);
    capacity = 20;
    run(2000, load);
    assertEquals(List.of(), answers.refused);
  }

  @ParameterizedTest
  @CsvSource({"20, 60, 600", "20, 60, 300", "20, 200, 1000", "4, 60, 600", "8, 20, 450"})
  void aLongerWayToAFarHomeRefusesNothingAtHalfTheCapacity(int perMilli, int before, int after) {
    capacity = perMilli;
    var far = Collections.nCopies(capacity / 2, draft("sydney/a/b"));
    var answers = new Answers();
    roundTripMillis = before;
    run(3000, () -> far.forEach(it -> offer(it, answers)));
    roundTripMillis = after;
    run(14_000, () -> far.forEach(it -> offer(it, answers)));
    assertEquals(0, answers.refused.size());
  }

  @Test
  void aStallAsAFloodBeginsDoesNotPassForDistance() {
    run(1000, () -> offer(FLOOD, new Answers()));
    capacity = 0;
    run(800, () -> offer(FLOOD, new Answers()));
    capacity = 20;
    flood();
    var answers = new Answers();
    run(1000, () -> Collections.nCopies(3 * capacity, FLOOD).forEach(it -> offer(it, answers)));
    run(1000, () -> {});
    assertTrue(Collections.max(answers.stored) < 250, Collections.max(answers.stored) + " ms");
  }

  @Test
  void aHomeThatLosesMostOfItsCapacityInAnOverloadSoonRefusesInTimeAgain() {
    flood();
    capacity = 2;
    var load = Collections.nCopies(3 * capacity, FLOOD);
    run(4000, () -> load.forEach(it -> offer(it, new Answers())));
    var answers = new Answers();
    run(2000, () -> load.forEach(it -> offer(it, answers)));
    assertTrue(Collections.max(answers.refused) <= 100);
    assertTrue(Collections.max(answers.stored) < 500, Collections.max(answers.stored) + " ms");
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1000"})
  void hostsThatAreSlowButKeepUpRefuseNothing(boolean afterAnOverload, int settleMillis) {
    if (afterAnOverload) flood();
    var random = new SplittableRandom(1);
    var answers = new Answers();
    Runnable load =
        () -> {
          if (nowMillis % 300 == 0) roundTripMillis = random.nextInt(200, 1000);
          offer(FLOOD, answers);
        };
    run(settleMillis, load);
    answers.refused.clear();
    run(30_000, load);
    assertEquals(0, answers.refused.size());
  }

  @Test
  void aBusyProjectIsNotHeldBackForAQuietOnesSake() {
    capacity = 100;
    var busy = new Answers();
    Runnable load =
        () -> {
          if (nowMillis % 100 == 0) roundTripMillis = roundTripMillis == 5 ? 40 : 5;
          for (int i = 0; i < 0.7 * capacity; i++) offer(FLOOD, busy);
          if (nowMillis % 10 == 0) offer(QUIET, new Answers());
        };
    run(6000, load);
    assertEquals(0, busy.refused.size());
  }

  @Test
  void aSuddenStartBelowTheCapacityRefusesNothing() {
    capacity = 100;
    var answers = new Answers();
    run(
        3000,
        () -> {
          if (nowMillis % 100 == 0) roundTripMillis = roundTripMillis == 5 ? 40 : 5;
          for (int i = 0; i < 0.7 * capacity; i++) offer(FLOOD, answers);
          if (nowMillis % 10 == 0) offer(QUIET, answers);
        });
    assertEquals(0, answers.refused.size());
  }

  @Test
  void norDoesARerouteAtHalfTheCapacity() {
    var answers = new Answers();
    var far = Collections.nCopies(capacity / 2, draft("sydney/a/b"));
    for (int millis : List.of(60, 600)) {
      roundTripMillis = millis;
      run(5000, () -> far.forEach(it -> offer(it, answers)));
    }
    assertEquals(0, answers.refused.size());
  }

  @Test
  void norDoSlowHostsTwoSecondsAfterAnOverload() {
    flood();
    var random = new SplittableRandom(1);
    var answers = new Answers();
    long fromMillis = nowMillis + 2000;
    run(
        10_000,
        () -> {
          if (nowMillis % 300 == 0) roundTripMillis = random.nextInt(200, 1000);
          offer(FLOOD, nowMillis < fromMillis ? new Answers() : answers);
        });
    assertEquals(0, answers.refused.size());
  }

  @Test
  void anOverloadEndsWithItsCause() {
    flood();
    run(200, () -> {});
    var answers = new Answers();
    run(1000, () -> Collections.nCopies(capacity / 2, FLOOD).forEach(it -> offer(it, answers)));
    for (int i = 0; i < 400 * capacity; i++) offer(FLOOD, answers);
    run(1000, () -> {});
    assertEquals(List.of(), answers.refused);
  }

  @Test
  void onlyTheFloodsPartOfARequestIsRefused() {
    flood();
    for (int i = 0; i < 100 * capacity; i++) offer(FLOOD, new Answers());
    var outcomes = new ArrayList<Outcome>();
    door.publish(List.of(FLOOD, QUIET, FLOOD), nowNanos(), outcomes::addAll);
    run(1000, () -> {});
    var stored = assertInstanceOf(Outcome.Stored.class, outcomes.get(1));
    assertEquals(List.of(Outcome.Refused.OVERLOADED, stored, Outcome.Refused.OVERLOADED), outcomes);
    assertEquals(0, memory.usage().used());
  }

  @Test
  void aRetryGivesWayUnlessItsProjectIsLight() {
    flood();
    run(100, () -> {});
    while (!door.hasWaiting()) offer(FLOOD, new Answers());
    assertFalse(door.turnsAway(Party.of(List.of(FLOOD)), 1000, false, nowNanos()));
    assertTrue(door.turnsAway(Party.of(List.of(FLOOD)), 1000, true, nowNanos()));
    assertFalse(door.turnsAway(Party.of(List.of(QUIET)), 1000, true, nowNanos()));
  }

  /** Each first attempt that is refused is retried for seconds, and so prolongs the overload. */
  @Test
  void retriesTakeWhatIsLeftAndCostNoFirstAttemptItsPlace() {
    retryBesideBunchesOfFirstAttempts(200);
  }

  @Test
  void alsoIfFirstAttemptsComeInLargerBunches() {
    retryBesideBunchesOfFirstAttempts(400);
  }

  private void retryBesideBunchesOfFirstAttempts(int everyMillis) {
    capacity = 2;
    flood();
    var party = Party.of(List.of(FLOOD));
    var first = new Answers();
    var retried = new Answers();
    Runnable load =
        () -> {
          int bunch = nowMillis % everyMillis == 0 ? everyMillis / 2 * capacity : 0;
          for (int i = 0; i < bunch; i++) offer(FLOOD, first);
          for (int i = 0; i < 5 * capacity; i++) {
            if (!door.turnsAway(party, FLOOD.sizeBytes(), true, nowNanos())) offer(FLOOD, retried);
          }
        };
    run(2000, load);
    List.of(first.refused, first.stored, retried.stored).forEach(List::clear);

    run(4000, load);

    assertEquals(0, first.refused.size());
    assertTrue(first.stored.size() + retried.stored.size() > 0.95 * 4000 * capacity);
  }

  @Test
  void aFewLargeRetriesDoNotEndAnOverload() {
    capacity = 2;
    flood();
    var array = Collections.nCopies(150, FLOOD);
    run(
        4000,
        () -> {
          offer(FLOOD, new Answers());
          if (nowMillis % 20 != 0) return;
          if (!door.turnsAway(Party.of(array), Draft.sizeBytes(array), true, nowNanos())) {
            array.forEach(it -> offer(it, new Answers()));
          }
          assertTrue(door.isRefusing(), "at " + nowMillis + " ms");
        });
  }

  @Test
  void aFloodThatPosesAsAnotherProjectWaitsUnderItsOwnName() {
    flood();
    for (int i = 0; i < 100 * capacity; i++) offer(FLOOD, new Answers());
    var outcomes = new ArrayList<Outcome>();
    var caller =
        new AdmissionController.Caller() {
          @Override
          public List<Draft> drafts() {
            return List.of(FLOOD);
          }

          @Override
          public void answer(List<Outcome> answer) {
            outcomes.addAll(answer);
          }

          @Override
          public void refuse() {}
        };
    door.knock(Party.of(List.of(QUIET)), 1000, nowNanos(), caller);
    run(1000, () -> {});
    assertEquals(List.of(Outcome.Refused.OVERLOADED), outcomes);
  }

  @Test
  void largeRequestsLeaveRoomInASmallProcess() {
    memory = new InFlight(8 << 20);
    door = newDoor();
    for (int i = 0; i < 10; i++) door.publish(Collections.nCopies(2500, FLOOD), 0, _ -> {});
    var quiet = new Answers();
    offer(QUIET, quiet);
    offer(QUIET, quiet);
    run(100, () -> {});
    assertEquals(2, quiet.stored.size());
  }

  @Test
  void aFarHomeThatFillsTheMemoryMakesNoOtherOverloaded() {
    memory = new InFlight(1 << 20);
    door = newDoor();
    capacity = 0;
    for (int i = 0; i < 2000; i++) offer(draft("sydney/p" + i + "/a"), new Answers());
    run(1100, () -> {});
    var near = new Answers();

    offer(QUIET, near);

    assertEquals(1, near.refused.size());
    run(1, () -> {});
    assertFalse(door.isRefusing());
  }

  private void flood() {
    run(
        2000,
        () -> Collections.nCopies(3 * capacity, FLOOD).forEach(it -> offer(it, new Answers())));
  }

  private void offer(Draft draft, Answers answers) {
    long askedMillis = nowMillis;
    door.publish(
        List.of(draft),
        nowNanos(),
        outcomes ->
            (outcomes.getFirst() instanceof Outcome.Stored ? answers.stored : answers.refused)
                .add(nowMillis - askedMillis));
  }

  private void run(int millis, Runnable eachMilli) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis++) {
      eachMilli.run();
      for (int left = capacity; left > 0 && !queue.isEmpty(); ) {
        var next = queue.remove();
        left -= next.events;
        Outcome stored = STORED.queuedFor((int) (nowMillis - next.askedAtMillis));
        Runnable answer = () -> next.answer.accept(Collections.nCopies(next.events, stored));
        onTheWayBack.add(new Answered(nowMillis + roundTripMillis, answer));
      }
      while (!onTheWayBack.isEmpty() && onTheWayBack.element().atMillis <= nowMillis) {
        onTheWayBack.remove().answer.run();
      }
      door.turn(nowNanos());
    }
  }

  private long nowNanos() {
    return MILLISECONDS.toNanos(nowMillis);
  }

  private static Draft draft(String topic) {
    return new Draft(Topic.parse(topic).orElseThrow(), new byte[1000], null, OptionalLong.empty());
  }
}
