package lantern.sim.publish;

import lantern.KnownBug;
import org.junit.jupiter.api.Test;

class StalledHomeTest {
  @Test
  @KnownBug("stalled-hosts-refuse-publishes")
  void hostsThatAllStallForTwoSecondsOnlyDelayPublishes() {
    try (var hiccup = new Hiccup()) {
      hiccup.assertAllAreStored(4, 700, 2000);
    }
  }
}
