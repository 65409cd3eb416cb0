package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** RFC 8446, section 6.1: a client's {@code close_notify} ends only what the client sends. */
@Timeout(60)
class CloseNotifyTest {
  private static final String EVENT = "{'topic':'lisbon/board','data':1}";

  @AutoClose private final Port port = new Port(Port.ROOMY, Transport.best(), true);
  private final BlockingQueue<Runnable> answers = new LinkedBlockingQueue<>();

  CloseNotifyTest() throws IOException {
    port.publisher = (drafts, _, answer) -> answers.add(() -> answer.accept(port.store(drafts)));
  }

  /** A pipeline of 140 is longer than what the port takes up at once. */
  @ParameterizedTest
  @CsvSource({"1, true", "5, true", "1, false", "5, false", "140, false"})
  void everyPublishBeforeItIsAnswered(int publishes, boolean withFin) throws Exception {
    var caller = withFin ? port.connect() : port.connectWithNoFin();
    for (int i = 0; i < publishes; i++) caller.post(EVENT);
    Port.await(() -> !answers.isEmpty());

    caller.finishSending();
    letRead(port);

    for (int seq = 1; seq <= publishes; seq++) {
      answers.take().run();
      caller.expect(200, "'seq':" + seq + ",");
    }
    assertEquals("", caller.rest());
  }

  /** Its records then come in one read, while its connection moves to a publishers' thread. */
  @Test
  void soIsOneThatSaysItAtOnce() throws Exception {
    port.publisher = (drafts, _, answer) -> answer.accept(port.store(drafts));
    for (int seq = 1; seq <= 20; seq++) {
      var caller = port.connectWithNoFin().post(EVENT);
      caller.finishSending();

      caller.expect(200, "'seq':" + seq + ",");
      assertEquals("", caller.rest());
    }
  }

  /**
   * The end of its input is then known before it has moved, and Netty must not be asked to read.
   */
  @Test
  void andOneWhoseFinComesInThatReadToo() throws Exception {
    for (int seq = 1; seq <= 20; seq++) {
      var caller = port.connect().post(EVENT);
      caller.finishSending();
      Runnable answer = answers.take();
      letRead(port);
      answer.run();

      caller.expect(200, "'seq':" + seq + ",");
    }
  }

  @Test
  void aLargePageArrivesWhole() throws Exception {
    for (int i = 0; i < 2; i++)
      port.topics.publish(Port.BOARD, ("\"" + "x".repeat(250_000) + "\"").getBytes(UTF_8));
    var caller = port.connect().post(EVENT);
    caller.request("GET /v1/history?topic=lisbon/board&cursor=0").finishSending();
    Runnable answer = answers.take();
    letRead(port);
    answer.run();

    caller.expect(200, "'seq':3");
    assertTrue(caller.response().body().length() > 500_000);
  }

  @Test
  void aRequestThatEndsInAsShortARecordIsStillTakenUp() throws Exception {
    var caller = port.connect().post(EVENT);
    Runnable first = answers.take();
    caller.post(EVENT);
    letRead(port);

    first.run();
    answers.take().run();

    caller.expect(200, "'seq':1,").expect(200, "'seq':2,");
  }

  /** By the time that its threads have served others, they have read what was sent before. */
  static void letRead(Port port) throws IOException {
    for (int i = 0; i < 2 * Port.ROOMY.shards(); i++) {
      try (var other = port.connect()) {
        other.post("{}").expect(400, "");
      }
    }
  }
}
