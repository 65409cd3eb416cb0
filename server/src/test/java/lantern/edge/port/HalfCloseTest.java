package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.Socket;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.KnownBug;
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
      // By the time that publishers' threads have served others, they have seen its input end.
      for (int i = 0; i < 2 * Port.ROOMY.shards(); i++) port.connect().post("{}").expect(400, "");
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
      for (int i = 0; i < 2 * Port.ROOMY.shards(); i++) port.connect().post("{}").expect(400, "");

      for (int seq = 1; seq <= 127; seq++) {
        answers.take().run();
        caller.expect(200, "'seq':" + seq + ",");
      }
    }
  }

  @Test
  @KnownBug("half-close-cuts-replies")
  void aReplyThatFillsTheSocketArrivesWhole() throws Exception {
    var socket = new Socket();
    socket.setReceiveBufferSize(4096);
    try (var port = new Port();
        var caller = new Caller(socket, port.gateway.address())) {
      port.topics.publish(Port.BOARD, ("\"" + "x".repeat(250_000) + "\"").getBytes(UTF_8));

      caller.request("GET /v1/history?topic=lisbon/board&cursor=0");
      socket.shutdownOutput();

      caller.expect(200, "'head':1");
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
