package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import lantern.base.cluster.UndatedTokens;
import org.junit.jupiter.api.Test;

class FeedLevelTest {
  private static final String SWITCH = "{'feed':'lisbon/acme/*','on':true}";

  /** A replica of 0.7.0 can parse neither a part's name nor a labelled batch. */
  @Test
  void noPartsNameLeavesThePortBelowLevelFour() throws IOException {
    try (var port = new Port()) {
      var drafts = new AtomicInteger();
      port.publisher =
          (sent, _, answer) -> {
            drafts.addAndGet(sent.size());
            answer.accept(port.store(sent));
          };
      port.parts.undatedTokens().learn(UndatedTokens.Rule.TAKEN);

      turnOn(port).expect(503, "feature level 4");
      port.connect()
          .request("GET /v1/history?topic=lisbon/acme/*/0")
          .expect(503, "feature level 4");
      assertEquals(0, drafts.get());

      port.parts.undatedTokens().learn(UndatedTokens.Rule.REFUSED);
      turnOn(port).expect(200, "'cursor'");
      assertEquals(9, drafts.get(), "a ticket, and eight parts");
    }
  }

  private static Caller turnOn(Port port) throws IOException {
    return port.connect()
        .request("POST /v1/feeds", "Content-Length: " + SWITCH.length())
        .write(SWITCH);
  }
}
