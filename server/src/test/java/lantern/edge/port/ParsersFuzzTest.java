package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.base.admission.Draft;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.edge.delivery.Start;
import lantern.edge.port.protocol.ClientFrame;
import lantern.edge.port.protocol.HttpReply;
import lantern.edge.port.protocol.JsonReader;
import lantern.edge.port.protocol.JsonWriter;
import lantern.edge.port.protocol.Refusal;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds our parsers against Jackson and the JDK's strict UTF-8. A plain run tries the seeds; to
 * search, name one method: {@code JAZZER_FUZZ=1 mvn test -Dtest=ParsersFuzzTest#json}.
 */
class ParsersFuzzTest {
  private static final JsonFactory JACKSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(JsonReader.MAX_DEPTH)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();

  static Stream<byte[]> seeds() {
    return Stream.of(
            "[{'topic':'lisbon/é','data': {'a': [-1.5e+3, true, null, '\\u00e9\\n😀']},'key':'k','seq':7}]",
            "{'topic':'lisbon\\/a','data':false}",
            "{'type':'subscribe','topic':'lisbon/a','cursor':'k3x9-42'}",
            "{'type':'unsubscribe','topic':'\\ud800'}",
            "{'type':'auth','token':'a.b.c'}",
            "k3x9-42")
        .map(text -> text.replace('\'', '"').getBytes(UTF_8));
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "1m")
  void json(byte[] text) {
    if (isBeyondJackson(text)) return;
    Optional<List<String>> expected = tokens(text);
    try {
      var reader = new JsonReader(text, text.length);
      byte[] compact = reader.value();
      reader.expectEnd();
      assertTrue(expected.isPresent());
      assertEquals(expected, tokens(compact));
    } catch (Refusal refusal) {
      assertEquals(Optional.empty(), expected);
    }
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "1m")
  void publishBody(byte[] text) {
    if (isBeyondJackson(text)) return;
    try {
      for (Draft draft : ParsersTest.parse(text).drafts()) {
        assertTrue(tokens(text).orElseThrow().contains("VALUE_STRING " + draft.topic().name()));
        assertTrue(tokens(draft.data()).isPresent());
      }
    } catch (Refusal refusal) {
      assertTrue(tokens(HttpReply.of(refusal).body()).isPresent());
    }
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "1m")
  void clientFrame(byte[] text) {
    if (isBeyondJackson(text)) return;
    try {
      String decoded =
          switch (ClientFrame.parse(text)) {
            case ClientFrame.Heartbeat _ -> "heartbeat";
            case ClientFrame.Auth auth -> auth.token();
            case ClientFrame.Subscribe subscribe -> subscribe.topic();
            case ClientFrame.Unsubscribe unsubscribe -> unsubscribe.topic();
            case ClientFrame.Join join -> join.topic();
            case ClientFrame.Leave leave -> leave.topic();
          };
      assertTrue(tokens(text).orElseThrow().contains("VALUE_STRING " + decoded));
      byte[] echo = new JsonWriter().open('{').member("topic", decoded).close('}').toBytes();
      assertEquals("VALUE_STRING " + decoded, tokens(echo).orElseThrow().get(2));
    } catch (Refusal refusal) {
      assertNotEquals("", refusal.advice());
    }
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "1m")
  void cursor(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    switch (Start.parseInStream(text)) {
      case Start.Unplaced _ -> assertEquals("0-0", text);
      case Start.Given(Cursor cursor) -> {
        assertTrue(text.matches("[A-Za-z0-9]+-0*" + cursor.seq()));
        assertTrue(cursor.epoch().equals(Epoch.NONE) || text.startsWith(cursor.epoch() + "-"));
      }
      case Start.First _ -> assertEquals("0", text);
      default -> assertTrue(!text.matches("0|[A-Za-z0-9]+-[0-9]{1,18}"));
    }
  }

  /** RFC 8259 allows half a surrogate pair, escaped, in a member's name. Jackson does not. */
  private static boolean isBeyondJackson(byte[] text) {
    return new String(text, UTF_8).matches("(?si).*\\\\ud[89a-f].*") && tokens(text).isEmpty();
  }

  /** Empty unless the text is exactly one JSON value. */
  private static Optional<List<String>> tokens(byte[] text) {
    try (JsonParser parser =
        JACKSON.createParser(UTF_8.newDecoder().decode(ByteBuffer.wrap(text)).toString())) {
      var tokens = new ArrayList<String>();
      do {
        if (parser.nextToken() == null) return Optional.empty();
        tokens.add(parser.currentToken().name() + " " + parser.getText());
      } while (!parser.getParsingContext().inRoot());
      return parser.nextToken() == null ? Optional.of(tokens) : Optional.empty();
    } catch (IOException invalid) {
      return Optional.empty();
    }
  }
}
