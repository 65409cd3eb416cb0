package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import lantern.base.access.Grant;
import lantern.edge.delivery.SessionReport;
import lantern.edge.port.records.ConnectionQuery;
import lantern.edge.port.records.ConnectionRecord;
import lantern.edge.port.records.Ending;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ConnectionRecordsTest {
  @AutoClose private final Port port = new Port();

  ConnectionRecordsTest() throws IOException {}

  @Test
  void everyViewerIsCountedThoughOnlyAFewAreListed() throws IOException {
    for (int i = 0; i < 600; i++) port.viewer();
    port.webSocket().say("{'type':'subscribe','topic':'lisbon/other'}").expectFrame("'subscribed'");

    var found = find(new ConnectionQuery(null, Port.BOARD, 7));

    assertEquals(List.of(600, 7), List.of(found.openCount(), found.open().size()));
  }

  @Test
  void anEventStreamThatIsRefusedKeepsItsUserItsCauseAndWhatItsProxyAdded() throws Exception {
    port.grants.put("alice", new Grant(List.of("lisbon/hers"), List.of(), false, Long.MAX_VALUE));
    String forged = "X-Forwarded-For: " + "9".repeat(5000);
    port.connect()
        .request(
            "GET /v1/events?topic=lisbon/board&access_token=alice",
            forged,
            "X-Forwarded-For: 203.0.113.7")
        .expect(200, "");

    var ended = awaitEnded(new ConnectionQuery("alice", null, 9));

    assertEquals(
        Ending.refused("the token's subscribe patterns do not cover lisbon/board"), ended.ending());
    assertEquals("9".repeat(51) + ", 203.0.113.7", ended.forwardedFor());
  }

  @Test
  void aClientThatIsRefusedWithoutEndKeepsOnlyItsLastNotices() throws Exception {
    var viewer = port.viewer();
    for (int i = 0; i < 100; i++) {
      viewer
          .say("{'type':'subscribe','topic':'nowhere/" + Math.min(i, 50) + "'}")
          .expectFrame("'unknown_home'");
    }
    viewer.frame(0x82, new byte[1]).expectClose(1003);

    var ended = awaitEnded(new ConnectionQuery(null, Port.BOARD, 9));

    assertEquals(Ending.Cause.BAD_FRAME, ended.ending().cause());
    assertEquals(
        IntStream.rangeClosed(35, 50).mapToObj(i -> "nowhere/" + i).toList(),
        ended.session().notices().stream().map(SessionReport.Notice::topic).toList());
  }

  private ConnectionRecord awaitEnded(ConnectionQuery query) throws InterruptedException {
    Port.await(() -> find(query).endedCount() > 0);
    return find(query).ended().getFirst();
  }

  private ConnectionQuery.Matches find(ConnectionQuery query) {
    return port.gateway.supportDesk().connections(query).join();
  }
}
