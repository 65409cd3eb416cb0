package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

/** A process with two processors, whose timer is set for 20 ms after it last rang. */
class ProcessorWatchTest implements ProcessorUse {
  private final ProcessorWatch watch = new ProcessorWatch(this, 0);
  private long nowNanos;
  private long processNanos;
  private long coreThreadNanos;
  private long queuedNanos;
  private long stolenNanos;
  private double stolen;
  private double processors = 2;

  @Test
  void rivalsShowInTheRunQueueThoughEveryTimerIsOnTime() {
    play(0, 0.6, 0.2, 0.35);
    assertShares(0.52, 0);
  }

  /** Real leaders had about so much, on hosts whose network is a tunnel on the same processors. */
  @Test
  void aWaitOfAReplicaThatGetsMostOfItsProcessorsCountsForLess() {
    play(0, 1.15, 0.3, 0.7);
    assertShares(0.2, 500);
  }

  @Test
  void aStopShowsOnlyInLateTimers() {
    play(60, 0.5, 0.1, 0);
    assertShares(0.75, 0);
  }

  @Test
  void aWaitBehindItsOwnThreadsIsNotWithheld() {
    play(60, 2, 0.3, 0.7);
    assertShares(0, 0);
    play(0, 1.4, 0.3, 0.4);
    assertShares(0, 500);
  }

  @Test
  void norIsAStopWhileItsCollectorOrItsCompilerHasEveryProcessor() {
    play(60, 2, 0, 0);
    assertShares(0, 0);
  }

  @Test
  void norIsTheRestOfAPeriodWhoseQuotaItHasUsed() {
    processors = 1.2;
    play(40, 1.2, 0.2, 0);
    assertShares(0, 0);
  }

  @Test
  void norIsALongTurnBesideAnIdleProcessor() {
    play(60, 0.8, 0.8, 0);
    assertShares(0, 500);
  }

  @Test
  void aBusyReplicaTakesOnlyTheViewersThatItHasTimeFor() {
    play(0, 1.9, 0.3, 0);
    assertShares(0, 200);
  }

  /** Real replicas had about so much, and found 14% of it by their timers. */
  @Test
  void stolenTimeCountsThoughTheProcessIsBusyAndEveryTimerIsOnTime() {
    stolen = 0.35;
    play(0, 1.4, 0.3, 0.4);
    assertEquals(0.35, watch.allotment().lostNanos() / 1e9, 0.01);
    assertShares(0, 0);
  }

  private void play(long lateMillis, double cores, double coreThread, double queued) {
    for (int tick = 0; tick < 500; tick++) {
      long dueAtNanos = nowNanos + MILLISECONDS.toNanos(20);
      long spanNanos = MILLISECONDS.toNanos(20 + lateMillis);
      nowNanos += spanNanos;
      processNanos += (long) (cores * spanNanos);
      coreThreadNanos += (long) (coreThread * spanNanos);
      queuedNanos += (long) (queued * spanNanos);
      stolenNanos += (long) (stolen * spanNanos);
      watch.tick(dueAtNanos, nowNanos);
      if (tick % 5 == 0) watch.measure(nowNanos);
    }
  }

  private void assertShares(double withheld, int arrivals) {
    assertEquals(withheld, watch.allotment().withheldNanos() / 1e9, 0.01);
    assertEquals(arrivals, watch.allotment().arrivalsPerSecond(), 1);
  }

  @Override
  public double processors() {
    return processors;
  }

  @Override
  public long processNanos() {
    return processNanos;
  }

  @Override
  public long coreThreadNanos() {
    return coreThreadNanos;
  }

  @Override
  public long queuedNanos() {
    return queuedNanos;
  }

  @Override
  public long stolenNanos() {
    return stolenNanos;
  }
}
