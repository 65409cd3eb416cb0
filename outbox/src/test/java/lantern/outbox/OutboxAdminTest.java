package lantern.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class OutboxAdminTest {
  @Test
  void theAlertsUseOnlyMetricsThatAreServed() throws IOException {
    var used = metricNames(Files.readString(Path.of("../deploy/prometheus/alerts.yaml")));
    var home = new Report.Home("lisbon", 0, Duration.ZERO, 0, 0, List.of());
    var outbox = new OutboxAdmin(() -> new Report(List.of(home), 0, List.of()));
    try (var admin = outbox.listen(new InetSocketAddress("127.0.0.1", 0));
        var body =
            URI.create("http://127.0.0.1:" + admin.address().getPort() + "/metrics")
                .toURL()
                .openStream()) {
      var served = metricNames(new String(body.readAllBytes(), UTF_8));
      assertFalse(used.isEmpty());
      assertEquals(List.of(), used.stream().filter(name -> !served.contains(name)).toList());
    }
  }

  private static List<String> metricNames(String text) {
    return Pattern.compile("lantern_outbox_\\w+")
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
