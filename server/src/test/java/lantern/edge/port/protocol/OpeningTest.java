package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Optional;
import java.util.stream.Stream;
import lantern.edge.port.Port;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OpeningTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [{"topic":"lisbon/b/1","data":1},{"data":2,"topic":"lisbon/b/2"}] | lisbon/b
          {"topic": "lisbon/é/1", "data": 1} | lisbon/é
          {"topic":"lisbon/b","data":1} | lisbon/b
          [{"topic":"lisbon/b/1","data":1},{"topic":"lisbon/ | lisbon/b
          [{"topic":"lisbon/b/1","data":1},{"topic":"lisbon/bc/1","data":2}] |
          {"data":{"topic":"lisbon/b/1"},"topic":"lisbon/c/1"} |
          {"topic":"lisbon\\/b/c/1","data":1} | lisbon/b
          {"topic":"lisbon\\u002fb/c/1","data":1} |
          {"topic":"lisbon/b\\\\/c","data":1} |
          {"data":1} |
          """)
  void namesAProjectOnlyIfNoOtherIsThere(String body, String project) {
    assertEquals(Optional.ofNullable(project), of(body).map(it -> it.party().project()));
  }

  @Test
  void manySmallProjectsOfOneHomeAreOneParty() {
    String many = events("lisbon/b", "lisbon/c", "lisbon/d", "lisbon/e", "lisbon/f");
    assertTrue(of(many).orElseThrow().party().isMixed());
    assertEquals(Optional.empty(), of(many + events("lisbon/b", "lisbon/b")));
    assertEquals(Optional.empty(), of(many + events("z/b")));
  }

  @Test
  void aRetryIsKnownByItsTopicAndKey() {
    String event = "{\"topic\":\"%s\",\"key\":\"%s\",\"data\":%d}";
    var first = of(event.formatted("lisbon/b", "k1", 1)).orElseThrow().identity();
    assertEquals(first, of(event.formatted("lisbon/b", "k1", 2)).orElseThrow().identity());
    assertNotEquals(first, of(event.formatted("lisbon/b", "k2", 1)).orElseThrow().identity());
    assertNotEquals(first, of(event.formatted("lisbon/c", "k1", 1)).orElseThrow().identity());
    assertEquals(0, of(events("lisbon/b")).orElseThrow().identity());
  }

  @Test
  void aKeyInsideTheDataIsNotTheEvents() {
    String event = "{\"topic\":\"lisbon/b\",\"data\":{\"t\":\"}\\\"\",\"key\":\"ABC-1\"}%s}";
    assertEquals(0, of(event.formatted("")).orElseThrow().identity());
    assertEquals(
        of("{\"topic\":\"lisbon/b\",\"key\":\"k1\"}").orElseThrow().identity(),
        of(event.formatted(",\"key\":\"k1\"")).orElseThrow().identity());
  }

  private static String events(String... topics) {
    return Stream.of(topics).map("{\"topic\":\"%s\",\"data\":1},"::formatted).collect(joining());
  }

  private static Optional<Opening> of(String body) {
    String text = new String(body.getBytes(UTF_8), ISO_8859_1);
    return Optional.ofNullable(Opening.of(text, Port.TOPOLOGY.regions()));
  }
}
