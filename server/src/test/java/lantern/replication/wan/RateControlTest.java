package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.replication.wan.Gauge.Window;
import org.junit.jupiter.api.Test;

/** An overflow has left a flow a third of its demand, and others keep a queue standing. */
class RateControlTest {
  private static final long DEMAND = 300_000;
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(400);

  @Test
  void itSoonHasItsDemandIfAllTheFeedsFit() {
    long rate = rateAfterTwoSeconds(true, 0);
    assertTrue(rate >= DEMAND && rate < 3 * DEMAND / 2, rate + " bytes a second");
  }

  @Test
  void butNotIfTheyDoNot() {
    assertTrue(rateAfterTwoSeconds(false, 0) < DEMAND / 2);
  }

  @Test
  void norWhileItLosesDatagrams() {
    assertTrue(rateAfterTwoSeconds(true, 1) < DEMAND / 3);
  }

  @Test
  void aFlowThatLosesMostOfItsFirstOvershootKeepsTheShareThatItHadBefore() {
    var rates = new RateControl(new StrayLoss(), 0);
    var clean =
        new Window(Gauge.WINDOW_NANOS, 4 * DEMAND / 10, 90, 0, 0, 0, true, false, DEMAND, 0);
    for (int i = 1; i <= 11; i++) {
      var window = i <= 6 ? clean : window(DEMAND / 3, 20, true);
      rates.review(window, ROUND_NANOS, true, i * Gauge.WINDOW_NANOS);
    }
    long rate = rates.grant(new Gauge(0, 0), 0).rate();
    assertTrue(rate > 3 * DEMAND && rate < 4 * DEMAND, rate + " bytes a second");
  }

  private static long rateAfterTwoSeconds(boolean doFeedsFit, int lostEachWindow) {
    var rates = new RateControl(new StrayLoss(), 0);
    rates.review(window(DEMAND / 3, 20, false), ROUND_NANOS, doFeedsFit, 0);
    long rate = DEMAND / 3;
    for (int i = 1; i <= 20; i++) {
      long nowNanos = i * Gauge.WINDOW_NANOS;
      rates.review(window(rate, lostEachWindow, true), ROUND_NANOS, doFeedsFit, nowNanos);
      rate = rates.grant(new Gauge(0, 0), nowNanos).rate();
    }
    return rate;
  }

  private static Window window(long rate, int lost, boolean isPaced) {
    long queueNanos = MILLISECONDS.toNanos(40);
    return new Window(
        Gauge.WINDOW_NANOS, rate / 10, 30, lost, 0, queueNanos, isPaced, false, DEMAND, 0);
  }
}
