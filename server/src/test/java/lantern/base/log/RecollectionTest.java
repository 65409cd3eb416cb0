package lantern.base.log;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.Test;

class RecollectionTest {
  private static final Epoch EPOCH = new Epoch(1);
  private static final Testimony FIRST = saw(900, 1);

  private final Recollection recollection = new Recollection();

  @Test
  void manyPlacesInOneTermCrowdNoOtherOut() {
    recollection.add(FIRST);

    IntStream.rangeClosed(1, 1000).forEach(position -> recollection.add(saw(position, 2)));

    assertEquals(Recollection.KEPT, recollection.all().size());
    assertTrue(recollection.all().containsAll(List.of(FIRST, saw(1000, 2))));
  }

  @Test
  void itIsToldOnlyInItsOwnEpochAndAgainWhenThatComesBack() {
    recollection.add(FIRST);

    assertEquals(List.of(FIRST), dueAt(0, EPOCH));
    assertEquals(List.of(), dueAt(0, new Epoch(2)));
    assertEquals(List.of(FIRST), dueAt(0, EPOCH));
  }

  @Test
  void itIsSoonRepeatedOnlyOnceAMinute() {
    recollection.add(FIRST);

    var told = IntStream.range(0, 1200).filter(second -> !dueAt(second, EPOCH).isEmpty());

    assertEquals(10, told.filter(second -> second >= 600).count());
  }

  private List<Testimony> dueAt(int second, Epoch present) {
    long nanos = SECONDS.toNanos(second);
    return recollection.due(present, OptionalLong.of(nanos), nanos);
  }

  private static Testimony saw(long position, long term) {
    return new Testimony.Saw(new LogId(EPOCH, position, 0), term);
  }
}
