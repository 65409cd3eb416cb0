package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class HalfCloseTest {
  /** RFC 9112, section 9.6: a client that has finished sending may still want its response. */
  @Test
  void aPublisherThatHasFinishedSendingIsAnswered() throws Exception {
    var answers = new LinkedBlockingQueue<Runnable>();
    var socket = new Socket();
    try (var port = new Port();
        var caller = new Caller(socket, port.gateway.address())) {
      port.publisher = (drafts, _, answer) -> answers.add(() -> answer.accept(port.store(drafts)));
      caller.post("{'topic':'lisbon/board','data':1}");
      Runnable answer = answers.take();

      socket.shutdownOutput();
      letPublishersThreadsRun(port);
      answer.run();

      caller.expect(200, "'seq':1");
    }
  }

  @Test
  void soIsEachOfAPipelineThatWasBeingHeldBack() throws Exception {
    var answers = new LinkedBlockingQueue<Runnable>();
    var socket = new Socket();
    try (var port = new Port();
        var caller = new Caller(socket, port.gateway.address())) {
      port.publisher = (drafts, _, answer) -> answers.add(() -> answer.accept(port.store(drafts)));
      for (int i = 0; i < 140; i++) caller.post("{'topic':'lisbon/board','data':1}");
      Port.await(() -> answers.size() == 127);

      socket.shutdownOutput();
      letPublishersThreadsRun(port);

      for (int seq = 1; seq <= 127; seq++) {
        answers.take().run();
        caller.expect(200, "'seq':" + seq + ",");
      }
    }
  }

  /** The publish keeps the page back until the port has seen the input end. */
  @Test
  void aReplyThatFillsTheSocketArrivesWhole() throws Exception {
    try (var port = new Port()) {
      var caller = askForALargePageAndFinishSending(port);

      caller.expect(200, "'seq':3");
      assertTrue(caller.response().body().length() > 500_000);
      assertEquals("", caller.rest());
    }
  }

  @Test
  void oneThatLeavesInsteadOfReadingItFreesItsSocket() throws Exception {
    try (var port = new Port()) {
      askForALargePageAndFinishSending(port).close();

      Port.await(() -> port.gateway.admission.sockets.count() == 0);
    }
  }

  private static Caller askForALargePageAndFinishSending(Port port) throws Exception {
    var answers = new LinkedBlockingQueue<Runnable>();
    port.publisher = (drafts, _, answer) -> answers.add(() -> answer.accept(port.store(drafts)));
    for (int i = 0; i < 2; i++)
      port.topics.publish(Port.BOARD, ("\"" + "x".repeat(250_000) + "\"").getBytes(UTF_8));
    var caller = port.connect().post("{'topic':'lisbon/board','data':1}");
    caller.request("GET /v1/history?topic=lisbon/board&cursor=0").finishSending();
    Runnable answer = answers.take();
    letPublishersThreadsRun(port);
    answer.run();
    letPublishersThreadsRun(port);
    return caller;
  }

  /** By the time that they have served others, they have seen an input end, or a socket fill. */
  private static void letPublishersThreadsRun(Port port) throws IOException {
    for (int i = 0; i < 2 * Port.ROOMY.shards(); i++) {
      try (var other = port.connect()) {
        other.post("{}").expect(400, "");
      }
    }
  }

  /** The second target is not known for a publish until it has been read, as under TLS. */
  @ParameterizedTest
  @CsvSource({"/v1/publish, 0, 200", "/v1/publish?a, 0, 200", "/v1/publish, 1, 400"})
  void oneThatEndsWithItsRequestIsAnsweredAndThenClosed(String target, int unsent, int status)
      throws Exception {
    String body = "{\"topic\":\"lisbon/board\",\"data\":1}";
    try (var port = new Port()) {
      for (int answered = 0; answered < 20; ) {
        var socket = new Socket();
        try (var caller = new Caller(socket, port.gateway.address())) {
          caller.request("POST " + target, "Content-Length: " + (body.length() + unsent));
          caller.write(body);
          socket.shutdownOutput();

          // One that the port was slow to reach is taken to have given up.
          int answer = caller.response().status();
          assertTrue(answer == status || answer == 429, "it got " + answer);
          assertEquals("", caller.rest());
          if (answer == status) answered++;
        }
      }
      Port.await(() -> port.gateway.admission.sockets.count() == 0);
    }
  }
}
