package lantern.edge.port;

import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client that shuts its sending side still gets its answers, however it does that. */
@Timeout(60)
class EarlyTlsCloseTest {
  private static final String EVENT = "{'topic':'lisbon/board','data':1}";

  @AutoClose private final Port port = new Port(Port.ROOMY, Transport.best(), true);
  private final BlockingQueue<Runnable> answers = new LinkedBlockingQueue<>();
  private final Socket plain = new Socket();

  EarlyTlsCloseTest() throws IOException {
    port.publisher =
        (drafts, _, answer) -> {
          var stored = port.store(drafts);
          answers.add(() -> answer.accept(stored));
        };
  }

  @Test
  void aPublishIsAnsweredAfterACloseNotifyOfTls12() throws Exception {
    var caller = port.connectOver(plain, "TLSv1.2").post(EVENT);
    Runnable answer = answers.take();

    caller.finishSending();
    CloseNotifyTest.letRead(port);
    answer.run();

    caller.expect(200, "'seq':1,");
  }

  @Test
  void aPipelinedPublishIsStoredThoughABareFinFollowsItsShortLastRecord() throws Exception {
    var caller = port.connectOver(plain, "TLSv1.3").post(EVENT);
    Runnable first = answers.take();
    port.publisher = (drafts, _, answer) -> answer.accept(port.store(drafts));

    caller.request("POST /v1/publish", "Content-Length: " + (EVENT.length() + 1));
    caller.write(EVENT).write("\n");
    plain.shutdownOutput();
    CloseNotifyTest.letRead(port);
    first.run();

    caller.expect(200, "'seq':1,").expect(200, "'seq':2,");
  }
}
