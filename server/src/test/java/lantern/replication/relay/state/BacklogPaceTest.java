package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import lantern.replication.relay.state.BacklogPace.PaceGate;
import org.junit.jupiter.api.Test;

class BacklogPaceTest {
  private static final int ENTRY_MILLIS = 10;

  private final BacklogPace pace = new BacklogPace();
  private final PaceGate gate = pace.new PaceGate();
  private Entry last = Entry.NONE;
  private long nowNanos;

  @Test
  void aStepIsShortWhereNoThreadWaitsForAProcessor() {
    assertEquals(150, stepMillis(1000));
  }

  @Test
  void itGrowsWithThatWait() {
    pace.setWaitingShare(0.5);
    assertEquals(900, stepMillis(1000));
  }

  @Test
  void butNeverPastItsLimit() {
    pace.setWaitingShare(1);
    assertEquals(1200, stepMillis(1000));
  }

  @Test
  void aQuietLanesStepHasFourKibibytes() {
    long bytes = stepMillis(0) / ENTRY_MILLIS * last.sizeBytes();
    assertEquals(4096.0, (double) bytes, last.sizeBytes());
  }

  @Test
  void aBacklogShrinksThoughNoAnswerComes() {
    passWhileOpen(1000);
    long millis = 0;
    for (; nowNanos < MILLISECONDS.toNanos(4000); millis += passWhileOpen(1000))
      nowNanos += MILLISECONDS.toNanos(100);
    assertEquals(5000, millis);
  }

  private long stepMillis(int dataBytes) {
    passWhileOpen(dataBytes);
    assertTrue(pace.awaitsRoundTrip());
    assertEquals(0, passWhileOpen(dataBytes));
    pace.noteRoundTrip();
    return passWhileOpen(dataBytes);
  }

  /** Returns how much of the lane's time has passed. */
  private long passWhileOpen(int dataBytes) {
    long fromMillis = last.clockMillis();
    while (gate.isOpen(nowNanos)) {
      long clockMillis = last.clockMillis() + ENTRY_MILLIS;
      var stamp = new Entry.Stamp(new Epoch(7), 1, clockMillis, last.position(), 0, 0);
      last = last.next(Entry.Kind.BATCH, stamp, 1, new byte[dataBytes]);
      gate.pass(last, nowNanos);
    }
    return last.clockMillis() - fromMillis;
  }
}
