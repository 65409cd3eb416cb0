package lantern.edge.port;

import java.net.Socket;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HalfCloseTest {
  /** RFC 9112, section 9.6: a client that has finished sending may still want its response. */
  @Test
  @KnownBug("half-close-unanswered")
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
}
