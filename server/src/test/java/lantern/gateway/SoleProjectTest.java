package lantern.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SoleProjectTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [{"topic":"a/b/1","data":1},{"data":2,"topic":"a/b/2"}] | a/b
          {"topic": "a/é/1", "data": 1}                           | a/é
          [{"topic":"a/b/1","data":1},{"topic":"a/bc/1","data":2}] |
          {"data":{"topic":"a/b/1"},"topic":"a/c/1"}              |
          {"topic":"a\\/b/c/1","data":1}                          |
          {"data":1}                                              |
          """)
  void namesAProjectOnlyIfNoOtherIsThere(String body, String project) {
    byte[] bytes = body.getBytes(UTF_8);
    assertEquals(Optional.ofNullable(project), SoleProject.of(bytes, bytes.length));
  }
}
