package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** A queue that is served at 100 kB a second, unless it stalls. */
class ProposalQueueLimitTest {
  private final ProposalQueueLimit backlog = new ProposalQueueLimit();

  @Test
  void aQueueThatIsServedAndNeverEmptiesRefusesWhatWouldBeLate() {
    serve(0, 990);
    assertFalse(refuses(1_000_000));

    serve(1000, 1000);

    assertTrue(refuses(210_000));
    assertFalse(refuses(190_000));
  }

  @Test
  void oneThatWaitedForASingleLongBatchDoesNot() {
    serve(0, 0);
    serve(1300, 1300);
    assertFalse(refuses(1_000_000));
  }

  @Test
  void aStallDoesNotLowerItsRate() {
    serve(0, 1100);
    serve(2500, 2600);
    assertFalse(refuses(190_000));
  }

  @Test
  void oneThatHasEmptiedRefusesNothing() {
    serve(0, 1100);
    backlog.noteServed(1000, true, MILLISECONDS.toNanos(1110));
    assertFalse(refuses(1_000_000));
  }

  private void serve(long fromMillis, long throughMillis) {
    for (long millis = fromMillis; millis <= throughMillis; millis += 10)
      backlog.noteServed(1000, false, MILLISECONDS.toNanos(millis));
  }

  private boolean refuses(long aheadBytes) {
    return backlog.refuses(aheadBytes, SECONDS.toNanos(3));
  }
}
