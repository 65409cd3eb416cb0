package lantern.base.peer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.cluster.ReplicaId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkTest {
  private static final long MILLI = 1_000_000;
  private static final long THEIRS_AHEAD = -7_000_000 * MILLI;

  private final Tape ours = new Tape(new ReplicaId("theirs"));
  private final Tape theirs = new Tape(new ReplicaId("ours"));

  /** 30 ms there and 170 ms back, which neither end can tell from 100 and 100. */
  @BeforeEach
  void shakeHands() {
    ours.link.ping(0);
    theirs.link.deliver(ours.frames.remove(), null, THEIRS_AHEAD + 30 * MILLI);
    assertFalse(theirs.link.isUp());
    ours.link.deliver(theirs.frames.remove(), null, 200 * MILLI);
    theirs.link.deliver(ours.frames.remove(), null, THEIRS_AHEAD + 230 * MILLI);
    assertTrue(ours.link.isUp() && theirs.link.isUp());
  }

  @Test
  void timesOnlyEverCrossEarly() {
    assertEquals(200 * MILLI, ours.link.roundTripNanos());
    assertEquals(THEIRS_AHEAD + 30 * MILLI, ours.link.toPeerNanos(200 * MILLI));
    assertEquals(0, ours.link.toLocalNanos(THEIRS_AHEAD + 30 * MILLI));
  }

  @Test
  void aPeerThatHasNotAnsweredHasNoRoundTripWhicheverClockIsAhead() {
    for (long ahead : new long[] {THEIRS_AHEAD, -THEIRS_AHEAD}) {
      var clock = new PeerClock();
      clock.learn(ahead, PeerClock.UNKNOWN, 0);
      assertEquals(0, clock.roundTripNanos());
    }
  }

  @Test
  void aDistantTimeAllowsForDrift() {
    assertEquals(-20_010 * MILLI, ours.link.toLocalNanos(THEIRS_AHEAD - 19_970 * MILLI));
  }

  @Test
  void aLateFrameShowsAsQueueDelay() {
    ours.link.deliver(theirs.frames.remove(), null, 900 * MILLI);
    assertEquals(500, ours.link.queueDelayNanos() / (double) MILLI, 1);
  }

  @Test
  void aClockThatJumpsEndsTheLink() {
    theirs.link.ping(THEIRS_AHEAD + 5000 * MILLI);
    ours.link.deliver(theirs.frames.removeLast(), null, 500 * MILLI);
    assertTrue(ours.link.isClosed());
  }

  @Test
  void soDoesAFrameThatIsCutShort() {
    ours.link.deliver(new byte[3], null, 500 * MILLI);
    assertTrue(ours.link.isClosed());
  }
}
