package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import lantern.base.cluster.Region;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backend sends 100 arrays of small projects a second, and one project floods with 500. */
final class SmallProjectsTest {
  private static final int ARRAY = 8;
  private static final Outcome.Stored STORED =
      new Outcome.Stored(new Cursor(new Epoch(1), 1), false);

  private record Inside(long askedAtNanos, Consumer<List<Outcome>> answer) {}

  private final ArrayDeque<Inside> queue = new ArrayDeque<>();
  private long nowNanos;
  private int smallRefused;
  private int floodStored;
  private final AdmissionController door =
      new AdmissionController(
          (_, askedAtNanos, answer) -> queue.add(new Inside(askedAtNanos, answer)),
          new InFlight(32 << 20),
          new Region("lisbon"),
          () -> nowNanos);

  @ParameterizedTest
  @CsvSource({"150, 50", "200, 150"})
  void onlyTheFloodIsRefusedOnceItHasLastedTwoSeconds(int capacity, int commitMillis) {
    var random = new SplittableRandom(1);
    var small = array(i -> "p" + i);
    var flood = array(_ -> "flood");
    var batch = new ArrayList<Inside>();
    long commitAtMillis = 0;
    for (long millis = 0; millis < 30_000; millis++) {
      nowNanos = MILLISECONDS.toNanos(millis);
      if (random.nextInt(10) == 0)
        door.publish(small, nowNanos, it -> smallRefused += isStored(it) ? 0 : 1);
      if (millis > 5000 && random.nextBoolean())
        door.publish(flood, nowNanos, it -> floodStored += isStored(it) ? 1 : 0);
      if (millis == 7000) smallRefused = 0;
      if (millis == commitAtMillis) {
        batch.forEach(it -> answer(it, commitMillis));
        batch.clear();
        int takesMillis = random.nextInt(commitMillis / 2, 3 * commitMillis / 2);
        commitAtMillis += takesMillis;
        while (!queue.isEmpty() && 1000 * batch.size() < capacity * takesMillis)
          batch.add(queue.remove());
      }
      door.turn(nowNanos);
    }
    assertEquals(0, smallRefused);
    assertTrue(floodStored > 25 * (capacity - 100) / 4, "the flood stored " + floodStored);
  }

  private void answer(Inside request, int commitMillis) {
    long ageMillis = (nowNanos - request.askedAtNanos) / 1_000_000;
    Outcome stored = STORED.queuedFor((int) Math.max(0, ageMillis - 2L * commitMillis));
    request.answer.accept(Collections.nCopies(ARRAY, stored));
  }

  private static boolean isStored(List<Outcome> outcomes) {
    return outcomes.stream().allMatch(Outcome.Stored.class::isInstance);
  }

  private static List<Draft> array(IntFunction<String> project) {
    return IntStream.range(0, ARRAY)
        .mapToObj(i -> Topic.parse("lisbon/" + project.apply(i) + "/a").orElseThrow())
        .map(topic -> new Draft(topic, new byte[400], null, OptionalLong.empty()))
        .toList();
  }
}
