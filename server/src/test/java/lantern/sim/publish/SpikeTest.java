package lantern.sim.publish;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.LongStream;
import lantern.sim.Spike;
import org.junit.jupiter.api.Test;

/** {@link Spike} holds the promises, and throws if one breaks. */
class SpikeTest {
  private static final Spike.Scene SLOW_DISKS = new Spike.Scene(250, 0, 8, 1, false, 1);

  /** Five of seven must meet all three limits. HeavySeedsTest asks that of all of 24 worlds. */
  @Test
  void aSpikeOnSlowDisksEndsWithItsCause() {
    var results =
        LongStream.rangeClosed(1, 7).mapToObj(seed -> Spike.measure(SLOW_DISKS, seed)).toList();

    assertTrue(results.stream().filter(SpikeTest::meetsEveryLimit).count() >= 5, "" + results);
  }

  private static boolean meetsEveryLimit(Spike.Result result) {
    return result.wellMillis() <= SLOW_DISKS.recoveryMillis()
        && result.refusalMillis() < Spike.REFUSAL_MILLIS
        && result.storedPercent() >= Spike.STORED_PERCENT;
  }

  @Test
  void alsoIfTheDisksSlowDownInItAndClientsRetry() {
    Spike.run(new Spike.Scene(200, 0, 8, 3, true, 5), 1);
  }

  @Test
  void alsoFromAnotherRegion() {
    Spike.run(new Spike.Scene(100, 150, 8, 3, false, 5), 1);
  }
}
