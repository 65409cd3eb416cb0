package lantern.lab.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientTimersTest {
  private static final long SECOND = Crew.MICROS_A_SECOND;

  private final RandomGenerator ceiling =
      new RandomGenerator() {
        @Override
        public long nextLong() {
          throw new UnsupportedOperationException();
        }

        @Override
        public long nextLong(long bound) {
          return bound;
        }
      };
  private final ClientTimers timers = new ClientTimers();

  @Test
  void theWaitDoublesUntilAConnectionHasLastedTenSeconds() {
    var waits = Stream.generate(() -> timers.failed(ceiling)).limit(10).toList();
    assertEquals(
        List.of(500L, 500L, 500L, 500L, 1000L, 2000L, 4000L, 8000L, 10_000L, 10_000L), waits);

    timers.connected(0);
    timers.disconnected(9 * SECOND);
    assertEquals(10_000, timers.failed(ceiling));

    timers.connected(10 * SECOND);
    timers.disconnected(20 * SECOND);
    assertEquals(500, timers.failed(ceiling));
  }

  @Test
  void silenceIsAllowedForTwoHeartbeatsAndLongerAfterTwoTimeouts() {
    assertEquals(10 * SECOND, timers.allowedSilenceMicros(2));
    timers.connected(0);
    assertEquals(4 * SECOND, timers.allowedSilenceMicros(2));
    assertEquals(35 * SECOND, timers.allowedSilenceMicros(25));
    timers.timedOut();
    assertEquals(4 * SECOND, timers.allowedSilenceMicros(2));
    timers.timedOut();
    assertEquals(8 * SECOND, timers.allowedSilenceMicros(2));
  }

  @Test
  void tenSecondsOfFramesInTimeEndThatPatience() {
    for (int i = 0; i < 5; i++) timers.timedOut();
    timers.connected(0);
    timers.heard(7 * SECOND, 9 * SECOND, 2);
    assertEquals(64 * SECOND, timers.allowedSilenceMicros(2));
    timers.heard(9 * SECOND, 11 * SECOND, 2);
    assertEquals(4 * SECOND, timers.allowedSilenceMicros(2));
  }
}
