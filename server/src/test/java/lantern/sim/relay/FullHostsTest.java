package lantern.sim.relay;

import lantern.KnownBug;
import lantern.sim.HostCosts;
import org.junit.jupiter.api.Test;

/** Live work must go before a backlog, however little room the hosts have for it. */
class FullHostsTest {
  @Test
  @KnownBug("backlog-fills-thin-hosts")
  void publishesStayQuickOnHostsOfUnderTenMegabits() {
    for (long seed = 1; seed <= 8; seed++) {
      try (var busy = new BusyRegion()) {
        busy.seed = seed;
        busy.start(3, BusyRegion.FEED / 4);
        busy.limit(HostCosts::limitNetwork);
        busy.assertHeals(20);
      }
    }
  }

  @Test
  @KnownBug("region-of-one-has-no-pace")
  void andInARegionOfOne() {
    try (var busy = new BusyRegion()) {
      busy.start(1, BusyRegion.FEED);
      busy.limit(HostCosts::limitProcessor);
      busy.assertHeals(20);
    }
  }

  @Test
  void andOnHostsWithLittleProcessorTimeToSpare() {
    try (var busy = new BusyRegion()) {
      busy.start(6, BusyRegion.FEED);
      busy.headroom = 1.4;
      busy.limit(HostCosts::limitProcessor);
      busy.assertHeals(20);
    }
  }
}
