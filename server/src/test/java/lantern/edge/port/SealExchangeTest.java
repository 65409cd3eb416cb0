package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import lantern.base.access.Grant;
import lantern.base.cluster.Region;
import lantern.base.seal.Seal;
import lantern.base.seal.SealAnswer;
import lantern.base.seal.SealKey;
import lantern.base.seal.SealedEntry;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test plays the home, which has given the port one seal. */
@Timeout(60)
class SealExchangeTest {
  private static final String EVENT = "{'topic':'lisbon/board','data':1}";
  private static final Region LISBON = new Region("lisbon");
  private static final Seal NEWEST = at(10);
  private static final Seal UNKNOWN = at(99);

  @AutoClose private final Port port = new Port();

  SealExchangeTest() throws IOException {
    port.seals.take(new SealAnswer(NEWEST, List.of()));
  }

  @Test
  void aPublisherIsGivenASealOnlyIfItAsksAndAPageMayReadIt() throws IOException {
    var caller = port.connect();
    assertFalse(caller.post(EVENT).response().head().contains("lantern-seal"));

    String head =
        caller
            .post(
                EVENT,
                "Origin: https://boards.example",
                "Lantern-Seal: mars",
                "Lantern-Seal: lisbon")
            .response()
            .head();

    assertTrue(head.contains("lantern-seal: " + NEWEST.text()), head);
    assertTrue(head.contains("expose-headers: retry-after, lantern-seal"), head);
  }

  @Test
  void aPublishIsStoredWhileItsSealWaitsForTheHome() throws IOException {
    var response = port.connect().post(EVENT, "Lantern-Seal: " + UNKNOWN.text()).response();

    assertEquals(200, response.status());
    assertFalse(response.head().contains("lantern-seal"));
    assertEquals(List.of(NEWEST, UNKNOWN), waiting());
  }

  @Test
  void aGarbledSealIsReplacedAndNoneOfItIsEchoed() throws IOException {
    var response = port.connect().post(EVENT, "Lantern-Seal: lisbon:<b>,<b>").response();

    assertEquals(200, response.status());
    assertTrue(response.head().contains("lantern-seal: " + NEWEST.text()));
    assertFalse(response.head().contains("<b>"));
  }

  @Test
  void aSocketIsSentANewSealOnceItsOwnIsCleared() throws Exception {
    var socket = port.webSocket().say(heartbeat(UNKNOWN));
    Port.await(() -> waiting().contains(UNKNOWN));

    port.seals.take(new SealAnswer(at(100), List.of(NEWEST.digest(), UNKNOWN.digest())));

    assertEquals("{'type':'seal','home':'lisbon','seal':'" + at(100).text() + "'}", socket.event());
    socket.say("{'type':'heartbeat','seconds':25,'seal':7}").expectFrame("'bad_request'");
  }

  @Test
  void aSealWithNoTokenIsNotLookedAt() throws IOException {
    port.grants.put("good", Grant.EVERYTHING);

    port.connect().post(EVENT, "Lantern-Seal: " + UNKNOWN.text()).expect(401, "");
    port.webSocket().say(heartbeat(UNKNOWN)).expectClose(4401);

    assertEquals(List.of(NEWEST), waiting());
  }

  private List<Seal> waiting() {
    return port.seals.of(LISBON).ask(0).seals();
  }

  private static String heartbeat(Seal seal) {
    return "{'type':'heartbeat','seconds':25,'seal':'" + seal.text() + "'}";
  }

  private static Seal at(long position) {
    var entry = new SealedEntry(new Epoch(1), position, 1, 0, List.of());
    return new SealKey(1, 2).sign(LISBON, List.of(entry));
  }
}
