package lantern.sim.publish;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HiccupTest {
  @AutoClose private final Hiccup hiccup = new Hiccup();

  @Test
  void hostsThatAreAllSlowForTwoSecondsRefuseNothing() {
    hiccup.assertAllAreStored(4, 150, 2000);
  }

  @Test
  void norDoHostsThatNearlyStop() {
    hiccup.assertAllAreStored(4, 500, 1500);
  }

  @Test
  void norDoHostsThatAreSlowUnderTheirFirstLoad() {
    hiccup.assertAllAreStored(0, 300, 1500);
  }
}
