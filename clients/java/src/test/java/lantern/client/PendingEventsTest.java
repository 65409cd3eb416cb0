package lantern.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PendingEventsTest {
  private static final long DEADLINE = 60_000;

  private final Map<Pending, Result> outcomes = new HashMap<>();
  private final PendingEvents backlog =
      new PendingEvents(
          new RetryBudget(),
          new Random(1),
          (event, result) -> assertEquals(null, outcomes.put(event, result)));
  private final Map<Pending, String> topics = new LinkedHashMap<>();

  /** The home's logs. An event's identity stands for its key. */
  private final Map<String, List<Pending>> logs = new HashMap<>();

  @Test
  void fillsRequestsUpToTheLimitsOnEventsAndBytes() {
    for (int i = 0; i < 1_500; i++) add("a/" + i % 3, 10);
    assertEquals(1_000, take(0).events().size());
    assertEquals(500, take(0).events().size());
    for (int i = 0; i < 6; i++) add("a/big", 250_000);
    assertEquals(4, take(0).events().size());
    assertEquals(List.of(), take(0).events(), "a topic is in one request at a time");
  }

  @Test
  void oneBadEventFailsItselfAndThoseBehindItAndNoOthers() {
    var run = IntStream.range(0, 5).mapToObj(i -> add("a/bad", 10)).toList();
    var others = IntStream.range(0, 200).mapToObj(i -> add("a/" + i, 10)).toList();
    int requests = 0;
    for (; !backlog.isEmpty(); requests++) {
      var batch = take(0);
      boolean bad = batch.events().contains(run.get(2));
      backlog.settle(
          batch, bad ? new Reply.Whole("too_large", "") : store(batch, topic -> false), at(0));
    }
    assertEquals(List.of("1", "2", "too_large", "aborted", "aborted"), describe(run));
    assertEquals(List.of("1"), describe(others).stream().distinct().toList());
    assertTrue(requests < 30, requests + " requests");
  }

  @ParameterizedTest
  @CsvSource({
    "home_unreachable, home_unreachable, home_unreachable, aborted",
    "outcome_unknown, home_unreachable, outcome_unknown, outcome_unknown",
    "outcome_unknown, forbidden, outcome_unknown, outcome_unknown",
    "not_ready, unauthorized, unauthorized, aborted",
  })
  void neverDeniesAnEventThatMayBeStored(String first, String rest, String head, String next) {
    var events = List.of(add("a/x", 10), add("a/x", 10));
    long now = 0;
    for (var code = first; !backlog.isEmpty(); code = rest) {
      assertTrue(now < DEADLINE, "an attempt after the deadline");
      var hold = backlog.settle(take(now), new Reply.Whole(code, ""), at(now));
      now += hold.waitMillis();
      hold.queues().forEach(backlog::release);
    }
    assertEquals(List.of(head, next), describe(events));
  }

  @ParameterizedTest
  @CsvSource({"0, outcome_unknown", "1, outcome_unknown", "2, wrong_seq", "3, wrong_seq"})
  void aWrongSeqEndsTheDoubtOnlyIfTheNumberIsUsed(long head, String code) {
    var event = new Pending(new byte[10], 2L, false, at(DEADLINE));
    backlog.add("a/x", event);
    backlog.resume(backlog.settle(take(0), new Reply.Whole("outcome_unknown", ""), at(0)), at(0));
    var refusal = new Failure("wrong_seq", "", OptionalLong.of(head));
    backlog.settle(take(0), new Reply.PerEvent(List.of(refusal), OptionalLong.empty()), at(0));
    assertEquals(List.of(code), describe(List.of(event)));
  }

  @Test
  void butNotOnceTheKeyMayHaveExpired() {
    var event = new Pending(new byte[10], 2L, false, at(DEADLINE));
    backlog.add("a/x", event);
    event.inDoubt = true;
    var refusal = new Failure("wrong_seq", "", OptionalLong.of(2));
    backlog.settle(
        take(0), new Reply.PerEvent(List.of(refusal), OptionalLong.empty()), at(DEADLINE));
    assertEquals(List.of("outcome_unknown"), describe(List.of(event)));
  }

  @Test
  void aTopicThatIsGivenUpStaysOutUntilNoAttemptCanLand() {
    var first = add("a/x", 10);
    var batch = take(DEADLINE - 1);
    first.landsByMillis = DEADLINE + 14_000;
    backlog.settle(batch, new Reply.Whole("outcome_unknown", ""), at(DEADLINE));
    var second = add("a/x", 10);
    assertEquals(List.of(), take(0).events());
    assertEquals(Map.of(), outcomes);
    var topic = backlog.takeGivenUp().getFirst();
    assertEquals(first.landsByMillis, topic.untilMillis());
    backlog.fail(topic);
    assertEquals(List.of("outcome_unknown", "aborted"), describe(List.of(first, second)));
    assertTrue(backlog.isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWithASeqIsWaitedForOnlyIfItIsAReset(boolean isReset) {
    var event = new Pending(new byte[10], 100L, isReset, at(DEADLINE));
    backlog.add("a/x", event);
    var batch = take(DEADLINE - 1);
    event.landsByMillis = DEADLINE + 14_000;
    backlog.settle(batch, new Reply.Whole("outcome_unknown", ""), at(DEADLINE));
    assertEquals(isReset, outcomes.isEmpty());
    assertEquals(isReset ? 1 : 0, backlog.takeGivenUp().size());
  }

  @Test
  void doesNotRetryAfterASleepInWhichTheKeyMayHaveExpired() {
    var event = add("a/x", 10);
    backlog
        .settle(take(0), new Reply.Whole("outcome_unknown", ""), at(0))
        .queues()
        .forEach(backlog::release);
    assertEquals(
        List.of(), backlog.take(new Moment(0, 600_000), new RequestLimit(1_000, 1_000)).events());
    assertEquals(List.of("outcome_unknown"), describe(List.of(event)));
    assertTrue(backlog.isEmpty());
  }

  @Test
  void aStepOfTheWallClockFailsNoFreshEvent() {
    var event = add("a/x", 10);
    assertEquals(
        List.of(event),
        backlog.take(new Moment(0, 600_000), new RequestLimit(1_000, 1_000)).events());
  }

  @Test
  void aSlowLinkGetsSmallerRequestsAndThenMoreTime() {
    var route = new Route("a", Endpoints.of("http://127.0.0.1").usual());
    for (int i = 0; i < 300; i++) add("a/x", 1_000);
    route.timedOut(300_000);
    assertEquals(37, backlog.take(at(0), route.requestLimit()).events().size());
    add("a/large", 250_000);
    assertEquals(1, backlog.take(at(0), route.requestLimit()).events().size());
    assertEquals(53, route.timeoutMillis(250_000) / 1_000);
    route.answered(37_000, 10);
    assertEquals(PendingEvents.BATCH_MAX_BYTES, route.requestLimit().bytes());
  }

  @Test
  void waitsAsLongAsRetryAfterSays() {
    add("a/x", 10);
    var reply = new Reply.Whole(new Failure("overloaded", ""), OptionalLong.of(3_000));
    assertEquals(3, backlog.settle(take(0), reply, at(0)).waitMillis() / 1_000);
    assertFalse(backlog.hasReady());
  }

  @Test
  void aCrowdThatWasRefusedTogetherReturnsSpreadOutAndEverLater() {
    var reply = new Reply.Whole(new Failure("overloaded", ""), OptionalLong.of(1_000));
    var random = new Random(1);
    var waits = List.of(new ArrayList<Long>(), new ArrayList<Long>());
    for (int publisher = 0; publisher < 100; publisher++) {
      var own = new PendingEvents(new RetryBudget(), random, (event, result) -> {});
      own.add("a/x", new Pending(new byte[10], null, false, at(DEADLINE)));
      for (int attempt = 0; attempt < 5; attempt++) {
        var hold = own.settle(own.take(at(0), new RequestLimit(1_000, 1_000)), reply, at(0));
        if (attempt % 4 == 0) waits.get(attempt / 4).add(hold.waitMillis());
        own.resume(hold, at(0));
      }
    }
    assertEquals(
        List.of(10L, 11L, 12L, 13L, 14L),
        waits.get(0).stream().map(millis -> millis / 100).distinct().sorted().toList());
    assertEquals(
        List.of(1L, 2L, 3L, 4L),
        waits.get(1).stream().map(millis -> millis / 1_000).distinct().sorted().toList());
  }

  @Test
  void retriesKeepToABudgetAndDrainSoonAfterTheOverload() {
    record Waiting(long untilMillis, PendingEvents.Hold hold) {}
    for (int i = 0; i < 20_000; i++) add("a/" + i, 10);
    var waiting = new ArrayList<Waiting>();
    int refused = 0;
    long now = 0;
    for (; !backlog.isEmpty(); now += 50) {
      boolean overloaded = now < 20_000;
      var holds = new ArrayList<PendingEvents.Hold>();
      for (var one : List.copyOf(waiting)) {
        if (one.untilMillis() <= now && waiting.remove(one))
          holds.add(backlog.resume(one.hold(), at(now)));
      }
      while (backlog.hasReady()) {
        var batch = take(now);
        if (overloaded) refused += batch.events().size();
        holds.add(backlog.settle(batch, store(batch, topic -> overloaded), at(now)));
      }
      for (var hold : holds) {
        if (!hold.queues().isEmpty()) waiting.add(new Waiting(now + hold.waitMillis(), hold));
      }
    }
    assertTrue(refused <= 20_000 + 4_000 + 20 * 500, refused + " were refused");
    assertTrue(now < 26_000, "drained at " + now);
    assertEquals(List.of("1"), describe(List.copyOf(topics.keySet())).stream().distinct().toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void storesEachEventOnceAndInOrderThroughEveryKindOfFault(int seed) {
    var random = new Random(seed);
    var due = new ArrayList<Runnable>();
    while (topics.size() < 2_000 || !backlog.isEmpty()) {
      if (topics.size() < 2_000)
        add("a/" + random.nextInt(8), random.nextInt(100) == 0 ? 400_000 : 10);
      if (!due.isEmpty() && random.nextBoolean()) due.remove(random.nextInt(due.size())).run();
      var batch = take(0);
      if (batch.events().isEmpty()) continue;
      due.add(
          () -> {
            Reply reply =
                switch (random.nextInt(5)) {
                  case 0 -> store(batch, topic -> random.nextBoolean());
                  case 1 -> new Reply.Whole("not_ready", "");
                  case 2 -> {
                    due.add(() -> store(batch, topic -> false));
                    yield new Reply.Whole("outcome_unknown", "it lands later");
                  }
                  default -> store(batch, topic -> false);
                };
            var hold = backlog.settle(batch, reply, at(0));
            if (!hold.queues().isEmpty()) due.add(() -> hold.queues().forEach(backlog::release));
          });
    }
    assertEquals(8, logs.size());
    logs.forEach(
        (topic, log) -> {
          assertEquals(
              topics.keySet().stream().filter(e -> topics.get(e).equals(topic)).toList(), log);
          assertEquals(
              IntStream.rangeClosed(1, log.size()).mapToObj(String::valueOf).toList(),
              describe(log));
        });
  }

  private Pending add(String topic, int bytes) {
    var event = new Pending(new byte[bytes], null, false, at(DEADLINE));
    topics.put(event, topic);
    backlog.add(topic, event);
    return event;
  }

  private Reply store(PendingEvents.Batch batch, Predicate<String> overloaded) {
    var refused = new HashMap<String, Boolean>();
    var results = new ArrayList<Result>();
    for (var event : batch.events()) {
      var topic = topics.get(event);
      if (refused.computeIfAbsent(topic, overloaded::test)) {
        results.add(new Failure("overloaded", ""));
        continue;
      }
      var log = logs.computeIfAbsent(topic, name -> new ArrayList<>());
      boolean duplicate = log.contains(event);
      if (!duplicate) log.add(event);
      results.add(new Receipt(topic, log.indexOf(event) + 1, "", duplicate));
    }
    return new Reply.PerEvent(results, OptionalLong.empty());
  }

  private List<String> describe(List<Pending> events) {
    return events.stream()
        .map(
            event ->
                switch (outcomes.get(event)) {
                  case Receipt receipt -> String.valueOf(receipt.seq());
                  case Failure failure -> failure.code();
                })
        .toList();
  }

  private PendingEvents.Batch take(long nowMillis) {
    return backlog.take(
        at(nowMillis),
        new RequestLimit(PendingEvents.BATCH_MAX_EVENTS, PendingEvents.BATCH_MAX_BYTES));
  }

  private static Moment at(long millis) {
    return new Moment(millis, millis);
  }
}
