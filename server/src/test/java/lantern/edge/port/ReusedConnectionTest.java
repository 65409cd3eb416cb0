package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import lantern.KnownBug;
import lantern.base.admission.Dismissals;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proxy passes a viewer over any idle connection, which a publish may have opened. */
class ReusedConnectionTest {
  private static final int VIEWERS = 30;

  /** These viewers take five seconds to close. */
  private static final int PATIENCE_SECONDS = 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suchViewersAreServedAndLeaveNothingBehindWheneverTheyGo(boolean withTls) throws Exception {
    try (var port = new Port(Port.ROOMY, Transport.best(), withTls)) {
      for (int i = 0; i < 4 * VIEWERS; i++) {
        try (Caller proxy = port.connect()) {
          proxy.post("{'topic':'lisbon/other','data':1}").expect(200, "'seq'");
          if (i % 4 == 0) {
            proxy.upgrade().say("{'type':'subscribe','topic':'lisbon/other','cursor':'0'}");
            proxy.expectFrame("'type':'subscribed'").expectFrame("'seq':1");
          } else {
            proxy.request("GET /v1/events?topic=lisbon/board");
            if (i % 4 == 1) assertTrue(proxy.line().contains("200"));
          }
        }
      }

      for (int i = 0; i < PATIENCE_SECONDS * 10 && port.gateway.viewers() > 0; i++)
        Thread.sleep(100);
      assertEquals(0, port.gateway.viewers());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFrameThatCameWithTheHandshakeMovesWithItsViewer(boolean withTls) throws Exception {
    var bytes = new ByteArrayOutputStream();
    String handshake =
        """
        GET /v1/ws HTTP/1.1
        Host: localhost
        Connection: Upgrade
        Upgrade: websocket
        Sec-WebSocket-Version: 13
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==

        """;
    bytes.write(handshake.replace("\n", "\r\n").getBytes(UTF_8));
    bytes.write(
        Caller.masked(0x81, "{\"type\":\"subscribe\",\"topic\":\"lisbon/board\"}".getBytes(UTF_8)));
    try (var port = new Port(Port.ROOMY, Transport.best(), withTls)) {
      Caller proxy = port.connect();
      proxy.post("{'topic':'lisbon/other','data':1}").expect(200, "'seq'");

      assertEquals(101, proxy.write(bytes.toByteArray()).response().status());
      proxy.expectFrame("'type':'subscribed'");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPublishLeavesTheViewersThreadThoughAnotherRequestOpenedItsConnection(boolean withTls)
      throws Exception {
    try (var port = new Port(Port.ROOMY, Transport.best(), withTls)) {
      var threads = new CopyOnWriteArrayList<Thread>();
      port.publisher =
          (drafts, _, answer) -> {
            threads.add(Thread.currentThread());
            answer.accept(port.store(drafts));
          };
      Caller proxy = port.connect();
      proxy.request("GET /v1/homes").expect(200, "'homes'");

      proxy.post("{'topic':'lisbon/board','data':1}").expect(200, "'seq':1");
      proxy.request("GET /v1/history?topic=lisbon/board&cursor=0").expect(200, "'seq':1");
      proxy.post("{'topic':'lisbon/board','data':'" + "x".repeat(60_000) + "'}");
      proxy.expect(200, "'seq':2");

      var forPublishers = port.gateway.shards.getLast().loop;
      assertEquals(List.of(true, true), threads.stream().map(forPublishers::inEventLoop).toList());
      Port.viewerOn(proxy);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesThatArePipelinedAsTheirConnectionMovesAreAnsweredInOrder(boolean withTls)
      throws Exception {
    try (var port = new Port(Port.ROOMY, Transport.best(), withTls)) {
      for (int round = 0; round < VIEWERS; round++) {
        Caller proxy = port.connect().request("GET /v1/homes");
        boolean waits = round % 2 == 0;
        if (waits) proxy.expect(200, "'homes'");
        for (int i = 0; i < 10; i++) proxy.post("{'topic':'lisbon/board','data':1}");

        if (!waits) proxy.expect(200, "'homes'");
        for (int i = 1; i <= 10; i++) proxy.expect(200, "'seq':" + (10 * round + i) + ",");
      }
    }
  }

  @Test
  @KnownBug("ended-stream-closes-unannounced")
  void aConnectionOutlivesItsStreamUnlessItSaidOtherwise() throws Exception {
    try (var port = new Port()) {
      Caller proxy = port.connect().request("GET /v1/events");
      // Line by line, since a reader of chunks reads nothing after the last.
      boolean saidItCloses = false;
      for (String line; !(line = proxy.line()).equals("0"); ) {
        saidItCloses |= line.equals("connection: close");
      }
      assertEquals("", proxy.line());

      if (!saidItCloses) {
        assertDoesNotThrow(
            () -> proxy.post("{'topic':'lisbon/other','data':1}").expect(200, "'seq'"));
      }
    }
  }

  @Test
  void viewersOnConnectionsThatPublishesOpenedAreEvenedOutToo() throws Exception {
    try (var port = new Port()) {
      for (int i = 0; i < VIEWERS; i++) {
        Caller proxy = port.connect();
        proxy.post("{'topic':'lisbon/other','data':1}").expect(200, "'seq'");
        proxy.upgradeAt("/v1/ws?movable=1").say("{'type':'subscribe','topic':'lisbon/board'}");
        proxy.expectFrame("'type':'subscribed'");
      }

      port.gateway.dismissAsAsked(() -> new Dismissals(VIEWERS / 2, true, false));

      for (int i = 0; i < PATIENCE_SECONDS && port.gateway.viewers() == VIEWERS; i++) {
        Thread.sleep(1000);
      }
      assertTrue(port.gateway.viewers() < VIEWERS, "asked to even out, it sent no viewer away");
    }
  }
}
