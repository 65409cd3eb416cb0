package lantern.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the conformance suite cannot see, since only listeners have it. */
@Timeout(120)
class EventReaderTest {
  @Test
  void aListenerThatThrowsEndsItsSubscriptionBeforeThatEvent() {
    var thrown = new IOException("the database is down");
    var seen = new ArrayList<Long>();
    var reader =
        subscribed(
            event -> {
              if (event.seq() == 2) throw thrown;
              seen.add(event.seq());
            });
    for (int seq = 1; seq <= 3; seq++) reader.receive(event(seq));
    assertEquals(List.of(1L), seen);
    assertEquals("e-1", reader.cursor());
    assertSame(thrown, reader.done().exceptionNow().getCause());
  }

  @Test
  void closingWaitsForTheCallUnderWay() throws InterruptedException {
    var entered = new CountDownLatch(1);
    var mayReturn = new CountDownLatch(1);
    var reader =
        subscribed(
            event -> {
              entered.countDown();
              mayReturn.await();
            });
    Thread.ofPlatform().start(() -> reader.receive(event(1)));
    entered.await();
    var closer = Thread.ofPlatform().start(reader::close);
    while (closer.isAlive() && closer.getState() != Thread.State.BLOCKED) Thread.sleep(1);
    assertTrue(closer.isAlive());
    mayReturn.countDown();
    closer.join();
    reader.receive(event(2));
    assertEquals("e-1", reader.cursor());
  }

  private static EventReader subscribed(TopicListener listener) {
    var reader = new EventReader("a/b", "0", 0, listener);
    reader.receive(new ServerFrame("{\"type\":\"subscribed\",\"epoch\":\"e\",\"seq\":0}"));
    assertTrue(reader.started().isDone());
    return reader;
  }

  private static ServerFrame event(int seq) {
    return new ServerFrame("{\"type\":\"event\",\"seq\":" + seq + ",\"data\":null}");
  }
}
