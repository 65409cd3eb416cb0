package lantern.lab.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lantern.lab.bench.LyingServer.Lie;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.history.Violation.Kind;
import lantern.lab.bench.load.ClientCredentials;
import lantern.lab.bench.load.RunPlan.Backend;
import lantern.lab.bench.load.RunPlan.Site;
import lantern.lab.bench.wire.TestCertificate;
import org.junit.jupiter.api.Test;

/** The whole generator, over real sockets, against a one-topic server that wrongs one event. */
class LyingServerTest {
  private static final String WORKLOAD =
      """
      topics: 1
      viewers: {count: 1, topics_each: 1, sse_share: %d, heartbeat_s: 25, round_trip_s: 0}
      publish: {rate: 50, connections: 1}
      settle_s: 2
      """;

  /** Viewers use the open TLS on 127.0.0.1, and the secure one on a host that has a name. */
  private record Way(String host, boolean tls, boolean stream) {}

  @Test
  void catchesEachLieOnAnEventStream() throws Exception {
    assertCatchesEachLie(new Way("127.0.0.1", false, true));
  }

  @Test
  void catchesEachLieOnAWebSocketWithOpenTls() throws Exception {
    assertCatchesEachLie(new Way("127.0.0.1", true, false));
  }

  @Test
  void catchesEachLieOnAWebSocketWithSecureTls() throws Exception {
    assertCatchesEachLie(new Way("localhost", true, false));
  }

  private static void assertCatchesEachLie(Way way) throws Exception {
    try (var threads = Executors.newCachedThreadPool()) {
      // The honest run goes first and alone, and so loads the classes.
      assertEquals(Set.of(), run(Lie.NONE, way));
      List<Lie> lies = Stream.of(Lie.values()).skip(1).toList();
      var found =
          threads.invokeAll(
              lies.stream().<Callable<Set<Kind>>>map(lie -> () -> run(lie, way)).toList());
      for (int i = 0; i < lies.size(); i++) {
        assertEquals(lies.get(i).caughtAs, found.get(i).get(), lies.get(i).name());
      }
    }
  }

  private static Set<Kind> run(Lie lie, Way way) throws Exception {
    var trusting = SslContextBuilder.forClient().trustManager(TestCertificate.CERTIFICATE).build();
    var credentials = new ClientCredentials(null, way.tls() ? trusting : null, false);
    var told = new StringWriter();
    try (var liar = new LyingServer(lie, way.tls() ? TestCertificate.server().build() : null)) {
      var addresses = List.of(Backend.unchecked("lisbon", way.host(), liar.port()));
      var sites = List.of(new Site("lisbon", addresses, addresses));
      String workload = WORKLOAD.formatted(way.stream() ? 1 : 0);
      try (var load = CheckedLoad.start(sites, credentials, workload, new PrintWriter(told))) {
        liar.enough.await();
        var result = load.stop();
        String connected = "(?s).*behind: viewer 0: CONNECTED to .* at 2 of \\d+, answered.*";
        assertEquals(lie == Lie.FALLS_SILENT, told.toString().matches(connected), told.toString());
        return result.examples().stream().map(Violation::kind).collect(Collectors.toSet());
      }
    }
  }
}
