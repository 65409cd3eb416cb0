package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A process that finds no majority in its region has its viewers try another. */
class StrandedTest {
  private final Stranded stranded = new Stranded(() -> Duration.ofMinutes(10));

  @Test
  void viewersGoBetweenHalfAMinuteAndAMinute() {
    stranded.review(true, at(100));

    assertFalse(isDue(0, 0, 129));
    assertTrue(isDue(0, 0, 130));
    assertFalse(isDue(0, 1, 159));
    assertTrue(isDue(0, 1, 160));
  }

  @Test
  void oneThatComesBackIsServedForAsLongAgain() {
    stranded.review(true, at(100));

    assertFalse(isDue(200, 0, 229));
    assertTrue(isDue(200, 0, 230));
  }

  @Test
  void shortOutagesDoNotAddUp() {
    stranded.review(true, at(100));
    stranded.review(false, at(125));
    stranded.review(true, at(126));

    assertFalse(isDue(0, 0, 155));
  }

  @Test
  void onlyThoseWhoMayBeMovedAreClosed() throws Exception {
    try (var port = new Port()) {
      Caller staying = port.viewer();
      Caller movable = port.connect().upgradeAt("/v1/ws?movable=1");
      movable.say("{'type':'subscribe','topic':'lisbon/board'}").expectFrame("'subscribed'");

      port.isCutOff = true;

      assertEquals(1013, ByteBuffer.wrap(afterStatuses(movable).payload()).getShort());
      port.topics.publish(Port.BOARD, 1);
      assertTrue(new String(afterStatuses(staying).payload(), UTF_8).contains("\"seq\":1"));
      assertEquals(1, port.gateway.report().refusals().get("cut_off"));
    }
  }

  /** As a gateway that reaches no replica is. Six statuses take longer than the longest stay. */
  @Test
  void aProcessThatWouldNotTakeThemBackKeepsThem() throws Exception {
    try (var port = new Port()) {
      Caller movable = port.connect().upgradeAt("/v1/ws?movable=1");
      movable.say("{'type':'subscribe','topic':'lisbon/board'}").expectFrame("'subscribed'");

      port.ready = false;
      port.isCutOff = true;

      for (int statuses = 0; statuses < 6; statuses++)
        assertTrue(new String(movable.message().payload(), UTF_8).contains("status"));
    }
  }

  private static Caller.Message afterStatuses(Caller viewer) throws IOException {
    for (int statuses = 0; statuses < 30; statuses++) {
      var next = viewer.message();
      if (!new String(next.payload(), UTF_8).contains("status")) return next;
    }
    throw new AssertionError("it was sent only statuses");
  }

  private boolean isDue(int openedSecond, double lot, int second) {
    return stranded.review(true, at(second)) && stranded.isDue(at(openedSecond), lot, at(second));
  }

  private static long at(int second) {
    return SECONDS.toNanos(second);
  }
}
