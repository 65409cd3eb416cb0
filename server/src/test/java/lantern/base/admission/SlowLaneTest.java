package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

/** One door of a full region of 40. Three requests in ten have an event for the slow lane. */
final class SlowLaneTest {
  private static final Topic TOPIC = Topic.parse("lisbon/acme/plan").orElseThrow();
  private static final Outcome.Stored STORED =
      new Outcome.Stored(new Cursor(new Epoch(1), 1), false);

  private record Due(long atMillis, Runnable answer) {}

  private final PriorityQueue<Due> due =
      new PriorityQueue<>(Comparator.comparingLong(Due::atMillis));
  private final SplittableRandom random = new SplittableRandom(1);
  private final AdmissionController door =
      new AdmissionController(
          (_, _, answer) -> take(answer), new InFlight(32 << 20), TOPIC.home(), this::nowNanos);
  private long nowMillis;
  private int letIn;

  @Test
  void aLaneThatAnswersAtItsDeadlineKeepsNoRequestOut() {
    var request = List.of(new Draft(TOPIC, new byte[2000], null, OptionalLong.empty()));
    for (; nowMillis < 20_000; nowMillis++) {
      if (nowMillis < 15_000 && nowMillis % 3 == 0) door.publish(request, nowNanos(), _ -> {});
      while (!due.isEmpty() && due.element().atMillis <= nowMillis) due.remove().answer.run();
      door.turn(nowNanos());
    }
    assertEquals(5000, letIn);
  }

  private void take(Consumer<List<Outcome>> answer) {
    letIn++;
    boolean isSlow = nowMillis > 5000 && random.nextInt(10) < 3;
    var stored = STORED.queuedFor(isSlow ? 2750 : 0);
    Outcome outcome = isSlow && random.nextBoolean() ? Outcome.Refused.OVERLOADED : stored;
    long tookMillis = isSlow ? 2900 : random.nextInt(50, 250);
    due.add(new Due(nowMillis + tookMillis, () -> answer.accept(List.of(outcome))));
  }

  private long nowNanos() {
    return MILLISECONDS.toNanos(nowMillis);
  }
}
