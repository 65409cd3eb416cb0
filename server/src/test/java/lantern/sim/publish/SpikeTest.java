package lantern.sim.publish;

import lantern.sim.Spike;
import org.junit.jupiter.api.Test;

/** {@link Spike} holds the promises, and throws if one breaks. */
class SpikeTest {
  @Test
  void aSpikeOnSlowDisksEndsWithItsCause() {
    Spike.run(new Spike.Scene(250, 0, 8, 1, false, 1), 1);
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
