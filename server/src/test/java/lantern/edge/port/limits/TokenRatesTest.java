package lantern.edge.port.limits;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import lantern.base.access.TokenLimits;
import org.junit.jupiter.api.Test;

class TokenRatesTest {
  private static final TokenLimits ALICE = new TokenLimits("alice", 10, 1000, 0);

  private final TokenRates rates = new TokenRates();

  @Test
  void aFloodGetsOneSecondsBurstAndThenTheRate() {
    int events = 0;
    int large = 0;
    var bob = new TokenLimits("bob", TokenLimits.UNLIMITED, 1000, 0);
    for (long millis = 0; millis <= 5000; millis++) {
      if (rates.tryTake(ALICE, 1, 1, MILLISECONDS.toNanos(millis)).isEmpty()) events++;
      if (rates.tryTake(bob, 1, 500, MILLISECONDS.toNanos(millis)).isEmpty()) large++;
    }
    assertEquals(List.of(60, 12), List.of(events, large));
  }

  @Test
  void aRefusedRequestCountsForNothing() {
    assertTrue(rates.tryTake(ALICE, 11, 1, 0).orElseThrow().contains("alone"));
    assertTrue(rates.tryTake(ALICE, 1, 1001, 0).orElseThrow().contains("bytes_per_s"));
    assertEquals(Optional.empty(), rates.tryTake(ALICE, 1, 900, 0));
    assertTrue(rates.tryTake(ALICE, 9, 101, 0).isPresent());
    assertEquals(Optional.empty(), rates.tryTake(ALICE, 9, 100, 0));
  }

  @Test
  void usersAreForgottenWithinASecond() {
    for (int i = 0; i < 100_000; i++)
      rates.tryTake(new TokenLimits("u" + i, 1, 9, 0), 1, 1, MILLISECONDS.toNanos(i));
    assertEquals(1000, rates.users());
  }
}
