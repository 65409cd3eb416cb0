package lantern.sim.publish;

import org.junit.jupiter.api.Test;

class StalledHomeTest {
  @Test
  void hostsThatAllStallForTwoSecondsOnlyDelayPublishes() {
    try (var hiccup = new Hiccup()) {
      hiccup.assertAllAreStored(4, 700, 2000);
    }
  }
}
