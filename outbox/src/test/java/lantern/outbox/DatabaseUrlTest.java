package lantern.outbox;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import lantern.base.config.ConfigException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseUrlTest {
  private static final Map<String, String> NO_FILES = Map.of("HOME", "/nonexistent");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          postgres://app:a%2Fb@db.example/boards     | jdbc:postgresql://db.example/boards
          postgresql://[::1]:5433,b:5434/boards      | jdbc:postgresql://[::1]:5433,b:5434/boards
          jdbc:postgresql://db/boards?user=me@tenant | jdbc:postgresql://db/boards
          jdbc:postgresql:boards                     | jdbc:postgresql:boards
          """)
  void takesWhatPsqlOrTheDriverTakes(String address, String jdbc) {
    assertEquals(jdbc, DatabaseUrl.parse(address, NO_FILES).jdbc());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgres://app:one/hush@db:5432/boards",
        "postgres://app:12/hush@db",
        "postgres://app:one@hush@db/boards",
        "postgres://app:hush/one?two@db/boards",
        "postgres://app:hush",
        "jdbc:postgresql://app:hush@db/boards"
      })
  void aPasswordThatIsNotEncodedIsRefusedAndShownNowhere(String address) {
    var logged = new ByteArrayOutputStream();
    var handler = new StreamHandler(logged, new SimpleFormatter());
    Logger.getLogger("").addHandler(handler);
    try {
      var refusal = assertThrows(ConfigException.class, () -> DatabaseUrl.parse(address, NO_FILES));
      handler.flush();
      assertFalse((refusal + logged.toString(StandardCharsets.UTF_8)).contains("hush"));
    } finally {
      Logger.getLogger("").removeHandler(handler);
    }
  }

  @Test
  void aServiceIsRefusedSinceItsSafeguardsWouldBeIgnored() {
    Map.of(
            "postgres://db/boards?service=prod",
            NO_FILES,
            "postgres://db/boards",
            Map.of("PGSERVICE", "prod"))
        .forEach(
            (address, variables) -> {
              var refusal =
                  assertThrows(ConfigException.class, () -> DatabaseUrl.parse(address, variables));
              assertTrue(String.valueOf(refusal.getMessage()).contains("cannot honour service"));
            });
  }
}
