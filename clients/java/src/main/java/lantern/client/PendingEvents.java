package lantern.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The unacknowledged events of one home. Order rests on one rule: a topic is in at most one request
 * at a time, and that request holds its oldest events. One that went unanswered is harmless once
 * its events are stored, and is waited out if they are given up.
 */
final class PendingEvents {
  static final int BATCH_MAX_EVENTS = 1_000;

  /** A quarter of what a replica takes, and just inside what a stock nginx does. */
  static final int BATCH_MAX_BYTES = 1_000_000;

  private static final long OVERLOADED_WAIT_MILLIS = 1_000;
  private static final long BUDGET_WAIT_MILLIS = 250;

  /** A request: from each of some topics, its oldest events. */
  record Batch(List<Run> runs, List<Pending> events) {}

  record Run(Queue queue, List<Pending> events) {}

  /** Topics that must wait, and how many events their retry takes from the budget. */
  record Hold(List<Queue> queues, int cost, long waitMillis) {}

  /** A topic whose events were given up, while an attempt at them may still be on its way. */
  record GivenUp(Queue queue, Failure failure, long untilMillis) {}

  static final class Queue {
    private final String topic;
    private final ArrayDeque<Pending> waiting = new ArrayDeque<>(1);

    /** The largest request that it may join. Halving it finds the one event behind a refusal. */
    private int maxEvents = BATCH_MAX_EVENTS;

    private int failures;
    private @Nullable Failure retryingAfter;

    private Queue(String topic) {
      this.topic = topic;
    }
  }

  private final Map<String, Queue> queues = new HashMap<>();

  /** Neither in a request nor waiting to retry one, in the order of their turns. */
  private final ArrayDeque<Queue> ready = new ArrayDeque<>();

  private final List<GivenUp> givenUp = new ArrayList<>();
  private final RetryBudget budget;
  private final RandomGenerator random;
  private final BiConsumer<Pending, Result> settled;

  PendingEvents(RetryBudget budget, RandomGenerator random, BiConsumer<Pending, Result> settled) {
    this.budget = budget;
    this.random = random;
    this.settled = settled;
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  boolean hasReady() {
    return !ready.isEmpty();
  }

  void add(String topic, Pending event) {
    var queue = queues.get(topic);
    if (queue == null) {
      queue = new Queue(topic);
      queues.put(topic, queue);
      ready.add(queue);
    }
    queue.waiting.add(event);
  }

  /** The next request, which is empty if no topic is ready. Its topics stay out until released. */
  Batch take(Moment now, RequestLimit limit) {
    var runs = new ArrayList<Run>();
    var events = new ArrayList<Pending>();
    int maxEvents = limit.events();
    int roomBytes = limit.bytes();
    while (!ready.isEmpty()) {
      var queue = ready.getFirst();
      if (expire(queue, now, 0)) {
        ready.removeFirst();
        continue;
      }
      maxEvents = Math.min(maxEvents, queue.maxEvents);
      int first = events.size();
      while (events.size() < maxEvents
          && !queue.waiting.isEmpty()
          && (events.isEmpty() || queue.waiting.getFirst().json.length <= roomBytes)) {
        events.add(queue.waiting.removeFirst());
        roomBytes -= events.getLast().json.length;
      }
      if (events.size() == first) break;
      runs.add(new Run(ready.removeFirst(), List.copyOf(events.subList(first, events.size()))));
    }
    return new Batch(runs, events);
  }

  /** Settles what the reply decides and puts the rest back. Topics not held are released. */
  Hold settle(Batch batch, Reply reply, Moment now) {
    var held = new ArrayList<Queue>();
    int index = 0;
    int cost = 0;
    for (var run : batch.runs()) {
      var queue = run.queue();
      var unsettled = new ArrayList<Pending>();
      Failure worst = null;
      for (var event : run.events()) {
        switch (reply.result(index++)) {
          case Receipt receipt -> {
            settled.accept(event, receipt);
            budget.stored(queue.failures > 0);
          }
          case Failure failure -> {
            unsettled.add(event);
            event.inDoubt |= failure.is(Failure.OUTCOME_UNKNOWN);
            if (worst == null || failure.passing()) worst = failure;
          }
        }
      }
      unsettled.reversed().forEach(queue.waiting::addFirst);
      if (worst != null && worst.passing()) {
        queue.retryingAfter = worst;
        held.add(queue);
        if (worst.mayBeFromLoad()) cost += unsettled.size();
      } else {
        conclude(queue, worst, reply instanceof Reply.Whole ? batch.events() : unsettled, now);
      }
    }
    return hold(held, cost, waitMillis(held, reply), now);
  }

  /** Releases topics whose wait is over, if the budget allows. Returns those that must wait on. */
  Hold resume(Hold hold, Moment now) {
    if (!budget.tryTake(hold.cost(), now.steadyMillis())) {
      long waitMillis = BUDGET_WAIT_MILLIS / 2 + random.nextLong(BUDGET_WAIT_MILLIS);
      return hold(hold.queues(), hold.cost(), waitMillis, now);
    }
    hold.queues().forEach(this::release);
    return new Hold(List.of(), 0, 0);
  }

  void release(Queue queue) {
    if (queue.waiting.isEmpty()) queues.remove(queue.topic);
    else ready.add(queue);
  }

  private void conclude(
      Queue queue, @Nullable Failure refusal, List<Pending> suspects, Moment now) {
    queue.retryingAfter = null;
    queue.failures = 0;
    queue.maxEvents = refusal == null ? BATCH_MAX_EVENTS : Math.ceilDiv(suspects.size(), 2);
    if (refusal != null && (suspects.size() == 1 || refusal.concernsAddress())) {
      giveUp(queue, refusal, now);
    } else {
      release(queue);
    }
  }

  /** A crowd that was refused together must not return together when Retry-After has passed. */
  private long waitMillis(List<Queue> retrying, Reply reply) {
    int failures = 0;
    boolean overloaded = false;
    for (var queue : retrying) {
      failures = Math.max(failures, queue.failures++);
      overloaded |= queue.retryingAfter != null && queue.retryingAfter.is("overloaded");
    }
    return overloaded
        ? reply.retryAfterMillis().orElse(OVERLOADED_WAIT_MILLIS)
            + backoffMillis(random, failures, 500, 4_000)
        : reply.retryAfterMillis().orElse(0) + backoffMillis(random, failures, 50, 2_000);
  }

  /** A wait between nothing and a ceiling that doubles. */
  static long backoffMillis(
      RandomGenerator random, int failures, long firstMillis, long longestMillis) {
    return random.nextLong(Math.min(longestMillis, firstMillis << Math.min(failures, 16)));
  }

  private Hold hold(List<Queue> retrying, int cost, long waitMillis, Moment now) {
    var held = new ArrayList<Queue>();
    for (var queue : retrying) {
      if (!expire(queue, now, waitMillis)) held.add(queue);
    }
    return new Hold(held, cost, waitMillis);
  }

  /** No attempt starts after the deadline, when the home might have forgotten the key. */
  private boolean expire(Queue queue, Moment now, long waitMillis) {
    if (!queue.waiting.getFirst().isLate(now.plus(waitMillis))) return false;
    var timeout = new Failure("timeout", "its turn did not come in time");
    giveUp(queue, queue.retryingAfter != null ? queue.retryingAfter : timeout, now);
    return true;
  }

  /** Nothing need wait for an event that can land only in its own place. */
  private void giveUp(Queue queue, Failure refusal, Moment now) {
    var first = queue.waiting.getFirst();
    // Once its key may have expired, the event that has used its number may be itself.
    var failure =
        first.inDoubt && first.isLate(now)
            ? new Failure(refusal.code(), refusal.message())
            : refusal;
    long untilMillis = now.steadyMillis();
    for (var event : queue.waiting) {
      if (!event.hasOnePlace) untilMillis = Math.max(untilMillis, event.landsByMillis);
    }
    var topic = new GivenUp(queue, failure, untilMillis);
    if (untilMillis > now.steadyMillis()) givenUp.add(topic);
    else fail(topic);
  }

  /**
   * The topics given up since the last call. Each stays out until it is passed to {@link #fail}.
   */
  List<GivenUp> takeGivenUp() {
    var taken = List.copyOf(givenUp);
    givenUp.clear();
    return taken;
  }

  /** The events behind a failed one fail too, or they would be stored after a hole. */
  void fail(GivenUp topic) {
    var queue = topic.queue();
    var failure = topic.failure();
    var cause = queue.topic + ": " + failure.message();
    var unknown = new Failure(Failure.OUTCOME_UNKNOWN, "it may or may not be stored; " + cause);
    var aborted =
        new Failure("aborted", "an earlier event failed with " + failure.code() + "; " + cause);
    queues.remove(queue.topic);
    var first = queue.waiting.removeFirst();
    boolean certain = !first.inDoubt || first.isRuledOutBy(failure);
    settled.accept(first, certain ? failure.saying(cause) : unknown);
    queue.waiting.forEach(event -> settled.accept(event, event.inDoubt ? unknown : aborted));
  }
}
