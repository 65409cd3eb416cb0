package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lantern.edge.port.Port.BOARD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import lantern.edge.delivery.Leaderboard;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class CompressionTest {
  static final String OFFER = "Sec-WebSocket-Extensions: permessage-deflate";
  private static final int DEFLATED_TEXT = 0xc1;
  private static final String AUTH = "{\"type\":\"auth\",\"token\":\"\"}";

  @AutoClose private final Port port = new Port();

  CompressionTest() throws IOException {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "permessage-deflate | ''",
        "permessage-deflate; client_max_window_bits | ''",
        "permessage-deflate;client_max_window_bits=\"9\";server_no_context_takeover | ''",
        "permessage-deflate; server_max_window_bits=15 | ; server_max_window_bits=15",
        "permessage-deflate; server_max_window_bits=10, other, permessage-deflate | ''",
        "permessage-deflate; server_max_window_bits=14 |",
        "permessage-deflate; server_max_window_bits |",
        "permessage-deflate; client_max_window_bits=16 |",
        "permessage-deflate; client_no_context_takeover=1 |",
        "permessage-deflate; client_max_window_bits; client_max_window_bits |",
        "permessage-deflate; new |",
        "permessage-deflate; |",
        "x-webkit-deflate-frame |"
      })
  void anOfferIsAcceptedOnlyIfItCanBeMet(String offer, String more) throws IOException {
    String head = port.connect().handshake("/v1/ws", "Sec-WebSocket-Extensions: " + offer).head();
    String accepted = OFFER + "; server_no_context_takeover; client_no_context_takeover" + more;
    assertEquals(
        more == null ? List.of() : List.of(accepted),
        head.lines().filter(it -> it.contains("Extensions")).toList());
  }

  @Test
  void aClientThatMustOfferCanDeclineInItsUrl() throws Exception {
    Caller socket = port.connect();
    assertFalse(socket.handshake("/v1/ws?clock=0&compress=0", OFFER).head().contains("Extensions"));
    socket.say("{'type':'subscribe','topic':'lisbon/board'}").expectFrame("subscribed");
    byte[] large = new Leaderboard(200, 1).next();
    port.topics.publish(BOARD, large);
    assertEquals(eventOf(1, large), new String(next(socket).payload(), UTF_8));

    assertTrue(port.connect().handshake("/v1/ws?compress=1", OFFER).head().contains(OFFER));
    Caller unclear = port.connect().upgradeAt("/v1/ws?compress=no", OFFER);
    assertEquals("compress is 0 or 1", unclear.expectClose(1008));
  }

  /** As Safari 15.0 to 15.3 do, whatever was agreed. */
  @Test
  void aClientThatRefersToAnEarlierMessageIsToldHowToDecline() throws IOException {
    // RFC 7692, section 7.2.3.2: "Hello", and then a reference to it.
    Caller socket = port.webSocket(OFFER);
    socket.frame(DEFLATED_TEXT, HexFormat.of().parseHex("f248cdc9c90700"));
    socket.expectFrame("one JSON object");
    socket.frame(DEFLATED_TEXT, HexFormat.of().parseHex("f200110000"));
    assertTrue(socket.expectClose(1007).endsWith("connect with compress=0"));
  }

  @Test
  void onlyALargeEventIsDeflatedAndOnlyForThoseWhoOffer() throws Exception {
    Caller offering = port.viewer(OFFER);
    Caller plain = port.viewer();
    byte[] large = new Leaderboard(200, 1).next();
    port.topics.publish(BOARD, "7".repeat(2047).getBytes(UTF_8));
    port.topics.publish(BOARD, large);

    assertEquals(0, next(offering).reservedBits());
    var deflated = next(offering);
    assertTrue(deflated.payload().length < large.length / 3);
    assertEquals(eventOf(2, large), textOf(deflated));
    next(plain);
    assertEquals(eventOf(2, large), new String(next(plain).payload(), UTF_8));

    Caller watcher = port.webSocket(OFFER).say("{'type':'watch','topic':'lisbon/board'}");
    var value = next(watcher.expectFrame("watching"));
    assertTrue(value.payload().length < large.length / 3);
    assertTrue(textOf(value).endsWith("\"seq\":2,\"data\":" + new String(large, UTF_8) + "}"));
  }

  /** Some frames go plain, once the thread's allowance is spent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderThatStallsMidFrameLaterGetsEveryByte(boolean withTls) throws Exception {
    try (var own = new Port(Port.ROOMY, Transport.best(), withTls)) {
      Caller slow = own.viewer(OFFER);
      int[] sizes = {8, 1023, 1024, 5000, 60_000, 128 * 1024 - 1};
      var events = new byte[20 * sizes.length][];
      var random = new SplittableRandom(1);
      for (int i = 0; i < events.length; i++) {
        byte[] noise = new byte[sizes[i % sizes.length]];
        random.nextBytes(noise);
        events[i] = ('"' + HexFormat.of().formatHex(noise) + '"').getBytes(UTF_8);
        own.topics.publish(BOARD, events[i]);
      }
      Port.await(() -> own.gateway.report().laggards() == 1);
      int deflated = 0;
      for (int i = 0; i < events.length; i++) {
        var message = next(slow);
        assertEquals(eventOf(i + 1, events[i]), textOf(message));
        if (message.reservedBits() != 0) deflated++;
      }
      assertTrue(deflated >= 10, deflated + " were deflated");
    }
  }

  @Test
  void aClientsMessagesMayBeDeflatedWholeOrInFragments() throws IOException {
    Caller socket = port.webSocket(OFFER);
    byte[] auth = deflate(AUTH);
    socket.frame(DEFLATED_TEXT, auth).expectFrame("authed").say(AUTH).expectFrame("authed");
    socket.frame(0x41, Arrays.copyOf(auth, 5)).frame(0x89, new byte[0]);
    assertEquals(0xa, socket.message().opcode());
    socket.frame(0x80, Arrays.copyOfRange(auth, 5, auth.length)).expectFrame("authed");
    // RFC 7692, section 7.2.3.4: "Hello", in a block that is marked as the last.
    socket.frame(DEFLATED_TEXT, HexFormat.of().parseHex("f348cdc9c9070000"));
    socket.expectFrame("one JSON object").frame(DEFLATED_TEXT, auth).expectFrame("authed");
  }

  @Test
  void aMessageHasTheSameLimitsOnceItIsInflated() throws IOException {
    String longest = AUTH + " ".repeat(32 * 1024 - AUTH.length());
    port.webSocket(OFFER).frame(DEFLATED_TEXT, deflate(longest)).expectFrame("authed");
    port.webSocket(OFFER).frame(DEFLATED_TEXT, deflate(longest + " ")).expectClose(1009);
    port.webSocket(OFFER).frame(DEFLATED_TEXT, new byte[] {-1, -1}).expectClose(1007);
    port.webSocket(OFFER).frame(0xc2, deflate(AUTH)).expectClose(1003);
    byte[] notUtf8 = {0, 1, 0, -2, -1, -1, 0};
    port.webSocket(OFFER).frame(DEFLATED_TEXT, notUtf8).expectClose(1007);
  }

  /** Its end is not deflate, so a server that read that far would close with 1007. */
  @Test
  void inflatingStopsAtTheLimit() throws IOException {
    byte[] huge = deflate(" ".repeat(30_000_000));
    Arrays.fill(huge, huge.length - 20, huge.length, (byte) -1);
    assertTrue(huge.length < 32 * 1024);
    port.webSocket(OFFER).frame(DEFLATED_TEXT, huge).expectClose(1009);
  }

  @Test
  void manyMessagesThatInflateALotAreAllAnsweredInOrder() throws IOException {
    var all = new ByteArrayOutputStream();
    for (int i = 0; i < 300; i++) {
      String request = "{\"type\":\"unsubscribe\",\"topic\":\"lisbon/" + i + "\"}";
      all.writeBytes(Caller.masked(DEFLATED_TEXT, deflate(request + " ".repeat(30_000))));
    }
    Caller socket = port.webSocket(OFFER).write(all.toByteArray());
    for (int i = 0; i < 300; i++) socket.expectFrame("'lisbon/" + i + "'");
  }

  /** An answer is written between turns, so one that was owed in the closing turn is never sent. */
  @Test
  void aReturningViewersRequestsAreReadInOneTurn() throws IOException {
    sendPaddedThenBinary(8000, 6500).expectClose(1003);
  }

  @Test
  void manySmallMessagesGiveOthersATurnToo() throws IOException {
    int[] paddings = new int[200];
    Arrays.fill(paddings, 1500);
    sendPaddedThenBinary(paddings).expectFrame("authed");
  }

  private Caller sendPaddedThenBinary(int... paddings) throws IOException {
    var all = new ByteArrayOutputStream();
    for (int padding : paddings)
      all.writeBytes(Caller.masked(DEFLATED_TEXT, deflate(AUTH + " ".repeat(padding))));
    all.writeBytes(Caller.masked(0x82, new byte[0]));
    return port.webSocket(OFFER).write(all.toByteArray());
  }

  @Test
  void reservedBitsMeanNothingElse() throws IOException {
    byte[] auth = deflate(AUTH);
    port.webSocket().frame(DEFLATED_TEXT, auth).expectClose(1002);
    port.webSocket(OFFER).frame(0xe1, auth).expectClose(1002);
    port.webSocket(OFFER).frame(0x91, auth).expectClose(1002);
    port.webSocket(OFFER).frame(0xc9, new byte[0]).expectClose(1002);
    port.webSocket(OFFER).frame(0x41, auth).frame(0xc0, new byte[0]).expectClose(1002);
  }

  @Test
  void aWatchThatAsksGetsDeltas() throws Exception {
    var board = new Leaderboard(200, 1);
    port.topics.publish(BOARD, board.next());
    Caller socket = port.webSocket().say("{'type':'watch','topic':'lisbon/board','delta':true}");
    assertTrue(textOf(next(socket.expectFrame("watching"))).contains("\"seq\":1,\"data\":"));
    port.topics.publish(BOARD, board.next());
    String delta = socket.event();
    String start =
        "{'type':'value','topic':'lisbon/board','epoch':'k3x9','seq':2,'base':1,'delta':'";
    assertTrue(delta.startsWith(start) && delta.endsWith(";'}") && delta.length() < 200, delta);
    socket.say("{'type':'watch','topic':'lisbon/other','delta':1}");
    assertTrue(socket.event().contains("delta must be true or false"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "gzip | true",
        "br, GZIP ; q=0.5 | true",
        "gzip;q=1.0 | true",
        "gzip;q=0 | false",
        "gzip;q=0.00 | false",
        "identity | false"
      })
  void historyIsGzippedForThoseWhoAsk(String accepted, boolean isZipped) throws IOException {
    byte[] data = new Leaderboard(200, 1).next();
    port.topics.publish(BOARD, data);
    Caller caller = port.connect();
    for (String path : List.of("history?cursor=0&", "value?")) {
      caller.request("GET /v1/" + path + "topic=lisbon/board", "Accept-Encoding: " + accepted);
      var reply = caller.response();
      assertEquals(isZipped, reply.head().contains("content-encoding: gzip"));
      var body = new ByteArrayInputStream(reply.bytes());
      String text = new String((isZipped ? new GZIPInputStream(body) : body).readAllBytes(), UTF_8);
      assertTrue(text.contains(new String(data, UTF_8)) && text.endsWith("}"));
    }
    caller.request("GET /v1/history?topic=lisbon/board", "Accept-Encoding: " + accepted);
    assertFalse(caller.response().head().contains("content-encoding"));
  }

  private static Caller.Message next(Caller socket) throws IOException, DataFormatException {
    var message = socket.message();
    return textOf(message).startsWith("{\"type\":\"status\"") ? next(socket) : message;
  }

  private static String eventOf(int seq, byte[] data) {
    return "{\"type\":\"event\",\"topic\":\"lisbon/board\",\"seq\":%d,\"data\":%s}"
        .formatted(seq, new String(data, UTF_8));
  }

  /**
   * RFC 7692, section 7.2.2. A last, empty block then shows that the message ended in its place.
   */
  private static String textOf(Caller.Message message) throws DataFormatException {
    if (message.reservedBits() == 0) return new String(message.payload(), UTF_8);
    assertEquals(4, message.reservedBits());
    var whole = ByteBuffer.allocate(message.payload().length + 6).put(message.payload());
    try (var inflater = new Inflater(true)) {
      inflater.setInput(whole.put(new byte[] {0, 0, -1, -1, 3, 0}).array());
      byte[] text = new byte[300_000];
      int length = inflater.inflate(text);
      assertTrue(inflater.finished());
      return new String(text, 0, length, UTF_8);
    }
  }

  static byte[] deflate(String text) {
    try (var deflater = new Deflater(Deflater.BEST_COMPRESSION, true)) {
      deflater.setInput(text.getBytes(UTF_8));
      byte[] out = new byte[64 * 1024];
      return Arrays.copyOf(out, deflater.deflate(out, 0, out.length, Deflater.SYNC_FLUSH) - 4);
    }
  }
}
