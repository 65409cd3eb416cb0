package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ProposalQueueLimitTest {
  private final ProposalQueueLimit backlog = new ProposalQueueLimit();

  @Test
  void aQueueThatIsServedAndNeverEmptiesIsSwept() {
    for (int millis = 0; millis < 500; millis += 10) assertFalse(serveSome(millis));

    assertTrue(serveSome(500));
  }

  @Test
  void oneThatWaitedForASingleLongBatchIsNot() {
    assertFalse(serveSome(0));
    assertFalse(serveSome(1300));
  }

  private boolean serveSome(long atMillis) {
    return backlog.needsSweep(false, MILLISECONDS.toNanos(atMillis));
  }
}
