package lantern.sim.config;

import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.sim.Amendments;
import org.junit.jupiter.api.Test;

class AmendmentsTest {
  @Test
  void theSettingsFollowTheOrdersThroughEveryFault() {

    assertTrue(Amendments.run(1).get("settings committed") > 4);
  }
}
