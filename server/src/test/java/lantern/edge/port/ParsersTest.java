package lantern.edge.port;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.topic.Epoch;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Start;
import lantern.edge.port.protocol.PublishBody;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.TopicNames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParsersTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"null", "9007199254740993", "1.10", "-0", "1E+2", "\"\\u00e9 é\\/ 😀\"", "{}"})
  void dataIsKeptByteForByte(String data) throws Refusal {
    assertArrayEquals(data.getBytes(UTF_8), draft(" " + data + "\n", "").data());
  }

  @Test
  void onlyWhitespaceBetweenTokensIsDropped() throws Refusal {
    byte[] data = draft("{\r\n\t\"a\\\\\" : [ 1 , \"\\\" b\" ] }", "").data();
    assertEquals("{\"a\\\\\":[1,\"\\\" b\"]}", new String(data, UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "01",
        "1.",
        "-",
        "+1",
        "1e",
        "NaN",
        "tru",
        "[1,]",
        "[,1]",
        "[1 2]",
        "{\"a\"}",
        "{1:1}",
        "\"\\x\"",
        "\"\\u12\"",
        "\"a\nb\"",
        "\"\377\"",
        "\"\303\"",
        "\"\300\257\"",
        "\"\340\237\277\"",
        "\"\355\240\200\"",
        "\"\364\220\200\200\"",
        "1,",
        "1,\"data\":2",
        "1}{",
        "1,\"seq\":0",
        "1,\"seq\":1.0",
        "1,\"seq\":\"1\"",
        "1,\"key\":7",
        "1,\"key\":\"\\ud800\""
      })
  void malformedEventsAreBadRequests(String dataBytes) {
    assertEquals(ErrorCode.BAD_REQUEST, refusal(event(dataBytes, "").getBytes(ISO_8859_1)));
  }

  @Test
  void eachLimitIsIncluded() throws Refusal {
    String largest = "\"" + "x".repeat(256 * 1024 - 4) + "\"";
    String deepest = "[".repeat(500) + "]".repeat(500);
    String key = "é".repeat(64);
    assertEquals(256 * 1024, draft("[  " + largest + "  ]", "").data().length);
    assertEquals(1000, draft(deepest, "").data().length);
    assertEquals(128, draft("1", ",\"key\":\"" + key + "\"").key().length);
    assertEquals(1000, parse(array(1000)).drafts().size());

    assertEquals(ErrorCode.TOO_LARGE, refusal(event("[" + largest + ",1]", "").getBytes(UTF_8)));
    assertEquals(ErrorCode.TOO_LARGE, refusal(event("[" + deepest + "]", "").getBytes(UTF_8)));
    assertEquals(ErrorCode.TOO_LARGE, refusal(array(1001)));
    assertEquals(ErrorCode.BAD_REQUEST, refusal(array(0)));
    assertEquals(
        ErrorCode.BAD_REQUEST, refusal(event("1", ",\"key\":\"x" + key + "\"").getBytes(UTF_8)));
  }

  @Test
  void nullMeansNone() throws Refusal {
    Draft draft = draft("1", ",\"key\":null,\"seq\":null");
    assertEquals(null, draft.key());
    assertEquals(OptionalLong.empty(), draft.seq());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "00",
        "1",
        "a-",
        "-1",
        "a--1",
        "a-1x",
        "a-+1",
        "?-1",
        "é-1",
        "a-9223372036854775808"
      })
  void malformedCursors(String text) {
    assertInstanceOf(Start.Malformed.class, Start.parse(text));
  }

  @Test
  void mistakesThatWouldLoseOrRepeatEventsAreNamed() {
    assertAdvice("key is empty", event("1", ",\"key\":\"\"").getBytes(UTF_8));
    assertAdvice("\"Seq\"", event("1", ",\"Seq\":1").getBytes(UTF_8));
    assertAdvice("UTF-16", event("1", "").getBytes(StandardCharsets.UTF_16));
    assertAdvice("UTF-16", event("1", "").getBytes(StandardCharsets.UTF_16LE));
    assertAdvice("gzip", new byte[] {0x1f, (byte) 0x8b, 8, 0});
  }

  @Test
  void aResetHasNoDataAndABoundedNumber() throws Refusal {
    String reset = "{\"topic\":\"lisbon/a\",\"reset\":true,\"seq\":%d}";
    assertTrue(parse(reset.formatted(1L << 48).getBytes(UTF_8)).drafts().getFirst().isReset());
    assertAdvice("2^48", reset.formatted((1L << 48) + 1).getBytes(UTF_8));
    assertAdvice("no data", event("null", ",\"reset\":true").getBytes(UTF_8));
    assertAdvice("true or false", event("1", ",\"reset\":1").getBytes(UTF_8));
    assertEquals(1, draft("1", ",\"reset\":false").data().length);
  }

  @Test
  void everyByteIsJudgedAtEveryPlaceInALongString() throws Refusal {
    for (int place = 0; place < 17; place++) {
      for (char c = 0; c < 256; c++) {
        String data = '"' + "x".repeat(place) + c + "x".repeat(17 - place) + '"';
        byte[] body = event(data, "").getBytes(ISO_8859_1);
        if (c < ' ' || c >= 0x80 || c == '"' || c == '\\')
          assertEquals(ErrorCode.BAD_REQUEST, refusal(body));
        else assertEquals(data, new String(parse(body).drafts().getFirst().data(), ISO_8859_1));
      }
    }
  }

  @Test
  void anEpochIsSpeltAsAnUnsignedNumber() {
    for (long value : new long[] {0, 35, Long.MAX_VALUE, Long.MIN_VALUE, -36, -1}) {
      assertEquals(Long.toUnsignedString(value, 36), new Epoch(value).toString());
    }
  }

  @Test
  void aBodySavedOnWindowsIsTaken() throws Refusal {
    assertEquals(1, parse(("\uFEFF" + event("1", "") + "\r\n").getBytes(UTF_8)).drafts().size());
  }

  private static void assertAdvice(String part, byte[] body) {
    Refusal refusal = assertThrows(Refusal.class, () -> parse(body));
    assertEquals(ErrorCode.BAD_REQUEST, refusal.code());
    assertTrue(refusal.advice().contains(part), refusal.advice());
  }

  static PublishBody parse(byte[] body) throws Refusal {
    return PublishBody.parse(
        body,
        body.length,
        new TopicNames(Port.TOPOLOGY, Port.TOPOLOGY.regions().getFirst(), () -> true));
  }

  private static String event(String data, String more) {
    return "{\"topic\":\"lisbon/a\",\"data\":" + data + more + "}";
  }

  private static byte[] array(int events) {
    return Collections.nCopies(events, event("1", "")).toString().getBytes(UTF_8);
  }

  private static Draft draft(String data, String more) throws Refusal {
    return parse(event(data, more).getBytes(UTF_8)).drafts().getFirst();
  }

  private static ErrorCode refusal(byte[] body) {
    return assertThrows(Refusal.class, () -> parse(body)).code();
  }
}
