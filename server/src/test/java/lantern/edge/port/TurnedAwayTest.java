package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import lantern.base.access.Grant;
import lantern.base.config.HeapPlan;
import lantern.edge.port.limits.PortLimits;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A crowd meets a port that takes at least 20 ms for each, while its neighbours are idle. */
@Timeout(120)
class TurnedAwayTest {
  private static final int CROWD = 300;
  private static final String STREAM = "GET /v1/events?topic=lisbon/board&access_token=user";

  @AutoClose
  private final Port port =
      new Port(PortLimits.of(HeapPlan.ofGateway(1L << 30, 1), 20_000, false), Transport.best());

  TurnedAwayTest() throws IOException {
    port.grants.put("user", Grant.EVERYTHING);
    port.gateway.compareLobbyWith(() -> 0);
  }

  @Test
  void aBrowsersEventStreamIsToldToReturnWithinASecond() throws Exception {
    var answers = answersToACrowd();

    assertTrue(answers.stream().allMatch(it -> it.status() == 200));
    var refusals = answers.stream().filter(it -> !it.body().isEmpty()).toList();
    assertEquals(refusalsCounted(), refusals.size());
    for (var refusal : refusals) {
      assertTrue(refusal.body().matches("retry: \\d{3}\n"), refusal.body());
      assertTrue(refusal.head().contains("content-type: text/event-stream"), refusal.head());
      assertTrue(refusal.head().contains("access-control-allow-origin: *"), refusal.head());
    }
  }

  @Test
  void aProxyGetsThe503ThatSendsItToItsNextServer() throws Exception {
    var answers = answersToACrowd("Lantern-Refusal: 503");

    long refused = answers.stream().filter(it -> it.status() == 503).count();
    assertEquals(refusalsCounted(), refused);
    assertEquals(CROWD - refused, answers.stream().filter(it -> it.status() == 200).count());
    Port.await(() -> port.gateway.admission.sockets.count() == 1 + CROWD - refused);
  }

  private long refusalsCounted() {
    long count = port.gateway.report().refusals().get("handshakes");
    assertTrue(count > 0 && count < CROWD, count + " were turned away");
    return count;
  }

  /** The port's thread stands still while they gather, so that they all arrive at once. */
  private List<Caller.Response> answersToACrowd(String... headers) throws Exception {
    assumeTrue(Transport.best() == Transport.EPOLL, "only Linux shows a socket's first bytes");
    var gathered = new CompletableFuture<Boolean>();
    var stands = new CompletableFuture<Boolean>();
    port.beforeTokenCheck =
        () -> {
          stands.complete(true);
          gathered.join();
          LockSupport.parkNanos(MILLISECONDS.toNanos(20));
        };
    port.connect().request(STREAM);
    stands.join();
    var crowd = new ArrayList<Caller>();
    for (int i = 0; i < CROWD; i++) crowd.add(port.connect().request(STREAM, headers));
    gathered.complete(true);
    var answers = new ArrayList<Caller.Response>();
    for (Caller caller : crowd) answers.add(caller.response());
    return answers;
  }
}
