package lantern.client;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.URI;
import org.junit.jupiter.api.Test;

class ArrivalWindowsTest {
  private static final URI BALANCER = URI.create("http://balancer");

  private final ArrivalWindows windows = new ArrivalWindows();

  @Test
  void aFailureWaitsForTheSlowestClockThatAnAddressHasShown() {
    long usualMillis = windows.landsWithinMillis(BALANCER, 8_000);
    windows.correct(BALANCER, 1_000_000);
    windows.correct(BALANCER, 1_040_000);
    windows.correct(BALANCER, 1_040_000);
    assertTrue(windows.landsWithinMillis(BALANCER, 8_000) > usualMillis + 20_000);
  }

  @Test
  void butNotForOneThatIsHoursBehind() {
    long usualMillis = windows.landsWithinMillis(BALANCER, 8_000);
    windows.correct(BALANCER, 1_000_000);
    windows.correct(BALANCER, 9_000_000);
    assertTrue(windows.landsWithinMillis(BALANCER, 8_000) <= usualMillis);
  }
}
