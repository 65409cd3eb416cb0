package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class CapacityTest {
  @Test
  void aMomentOfBeingFullDoesNotRenewAFindingThatWasRaised() {
    var capacity = new Capacity(0);
    capacity.foundFull(100_000, 60, SECONDS.toNanos(1));
    capacity.raise(140_000);

    capacity.foundFull(80_000, 60, SECONDS.toNanos(40));

    assertEquals(SECONDS.toNanos(1), capacity.shownAtNanos());
  }
}
