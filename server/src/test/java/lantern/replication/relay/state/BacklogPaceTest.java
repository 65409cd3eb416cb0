package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import lantern.replication.relay.state.BacklogPace.PaceGate;
import org.junit.jupiter.api.Test;

class BacklogPaceTest {
  private static final int ENTRY_MILLIS = 10;

  private Entry last = Entry.NONE;

  @Test
  void aStepIsShortWhereNoThreadWaitsForAProcessor() {
    assertEquals(150, stepMillis(0, 0));
    assertEquals(150, stepMillis(0, 4000));
  }

  @Test
  void itGrowsWithThatWaitAndWithHowFarItsLaneIsBehindTheOthers() {
    assertEquals(550, stepMillis(0.5, -4000));
    assertEquals(550, stepMillis(0.5, 0));
    assertEquals(1050, stepMillis(0.5, 1000));
    assertEquals(1200, stepMillis(0.5, 9000));
  }

  private long stepMillis(double waitingShare, long behindOthersMillis) {
    var pace = new BacklogPace(0);
    var gate = pace.new PaceGate();
    pace.follow(waitingShare, SECONDS.toNanos(10));
    gate.setLag(SECONDS.toNanos(10) + MILLISECONDS.toNanos(behindOthersMillis));
    passWhileOpen(gate);
    assertTrue(pace.awaitsRoundTrip());
    assertEquals(0, passWhileOpen(gate));
    pace.noteRoundTrip(0);
    return passWhileOpen(gate);
  }

  /** Returns how much of the lane's time has passed. */
  private long passWhileOpen(PaceGate gate) {
    long fromMillis = last.clockMillis();
    while (gate.isOpen(0)) {
      long clockMillis = last.clockMillis() + ENTRY_MILLIS;
      var stamp = new Entry.Stamp(new Epoch(7), 1, clockMillis, last.position(), 0, 0);
      last = last.next(Entry.Kind.BATCH, stamp, 1, new byte[1000]);
      gate.pass(last, 0);
    }
    return last.clockMillis() - fromMillis;
  }
}
