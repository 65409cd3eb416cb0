package lantern.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.URI;
import lantern.client.ArrivalWindows.Reading;
import org.junit.jupiter.api.Test;

class ArrivalWindowsTest {
  private static final URI BALANCER = URI.create("http://balancer");

  private final ArrivalWindows windows = new ArrivalWindows();

  @Test
  void eachClockOfAnAddressGetsAWindowInItsOwnTime() {
    windows.correct(BALANCER, new Reading("slow", 1_000_000), 0);
    windows.correct(BALANCER, new Reading("fast", 5_000_000), 0);
    windows.correct(BALANCER, new Reading("fast", 9_000_000), 100);
    assertEquals("slow:998100-1008100,fast:8998000-9008000", windows.header(BALANCER, 100, 8_000));
  }

  @Test
  void aClockThatMayHaveDriftedIsAskedAgain() {
    windows.correct(BALANCER, new Reading("one", 1_000_000), 0);
    assertEquals("0-0", windows.header(BALANCER, 2 * 3_600_000, 8_000));
  }

  @Test
  void theHeaderHasALimit() {
    for (int i = 0; i < 500; i++) windows.correct(BALANCER, new Reading("c" + i, 0), 0);
    assertEquals(100, windows.header(BALANCER, 0, 8_000).split(",", -1).length);
  }
}
