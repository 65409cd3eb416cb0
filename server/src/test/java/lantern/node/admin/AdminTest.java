package lantern.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import lantern.base.access.Grant;
import lantern.base.access.Mint;
import lantern.base.cluster.Column;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.node.net.FreePorts;
import lantern.node.replica.ColumnReport;
import lantern.node.replica.Controls.Change;
import lantern.replication.health.Stall;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminTest {
  private static final String ADD = "{\"add\":\"lisbon-2\"}";

  @TempDir Path dir;
  private final HttpClient http = HttpClient.newHttpClient();
  private FakeReplica replica;
  private String adminToken;
  private String userToken;

  @BeforeEach
  void start() throws IOException {
    Files.writeString(dir.resolve("jwt.key"), "k".repeat(32));
    Config config = config(1);
    replica = new FakeReplica(config);
    Mint mint = Mint.of(config.auth().orElseThrow()).orElseThrow();
    adminToken = mint.token(new Grant(List.of(), List.of(), true, Long.MAX_VALUE));
    userToken = mint.token(new Grant(List.of("*"), List.of("*"), false, Long.MAX_VALUE));
  }

  @AfterEach
  void stop() {
    http.shutdownNow();
    replica.close();
  }

  @Test
  void aReplicaThatIsNotReadyIsStillHealthyAndSaysWhy() throws Exception {
    assertEquals(200, send(request("/readyz")).statusCode());

    replica.notReady = "copying lanes";

    assertEquals(200, send(request("/healthz")).statusCode());
    assertEquals(503, send(request("/readyz")).statusCode());
    assertEquals("copying lanes\n", send(request("/readyz")).body());
  }

  @Test
  void loadBalancersDefaultChecksFollowReadiness() throws Exception {
    var none = HttpRequest.BodyPublishers.noBody();
    for (int status : List.of(200, 503)) {
      for (String method : List.of("GET", "HEAD", "OPTIONS")) {
        assertEquals(status, send(request("/").method(method, none)).statusCode());
        assertEquals(status, send(request("/readyz").method(method, none)).statusCode());
      }
      assertEquals(200, send(request("/").header("Accept", "text/html,*/*")).statusCode());
      var twoLines = request("/").header("Accept", "image/png").header("Accept", "text/html");
      assertEquals(200, send(twoLines).statusCode());
      replica.notReady = "copying lanes";
    }
  }

  @Test
  void aRolloutLearnsWithoutATokenWhenToStopAReplicaAndWhenToGoOn() throws Exception {
    assertEquals(200, send(request("/stopz")).statusCode());
    assertEquals(200, send(request("/votez")).statusCode());

    replica.isNeeded = true;
    replica.notReady = "copying lanes";

    assertEquals(409, send(request("/stopz")).statusCode());
    assertEquals(503, send(request("/votez")).statusCode());
  }

  @Test
  void aReplicaThatIsNoVoterDoesNotSayThatItVotes() throws Exception {
    replica.isVoter = false;

    var reply = send(request("/votez"));

    assertEquals(503, reply.statusCode());
    assertTrue(reply.body().contains("lantern members add"), reply.body());
    assertEquals(200, send(request("/votez?non_voter=ok")).statusCode());
  }

  @Test
  void aRolloutWaitsAtAReplicaThatHasNoTokenKeys() throws Exception {
    var emptyServer = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    emptyServer.start();
    try {
      String auth =
          "jwks_url: \"http://127.0.0.1:%d/keys\", issuer: us, audience: boards"
              .formatted(emptyServer.getAddress().getPort());
      Path file = dir.resolve("lantern.yaml");
      Files.writeString(file, Files.readString(file).replace("hmac_secret_file: jwt.key", auth));
      replica.close();
      replica = new FakeReplica(Config.load(file));

      var reply = send(request("/votez"));

      assertEquals(503, reply.statusCode());
      assertTrue(reply.body().contains("no token keys"), reply.body());
    } finally {
      emptyServer.stop(0);
    }
  }

  @Test
  void oneOfAColumnsLastThreeKeepersIsNotToBeStopped() throws Exception {
    replica.column = new ColumnReport(new Column(1, 2), true, 0, List.of(8, 3), true);

    var answer = send(request("/stopz"));

    assertEquals(409, answer.statusCode());
    assertTrue(answer.body().contains("too few other whole keepers"));
    assertTrue(send(request("/metrics")).body().contains("lantern_whole_keepers{column=\"1\"} 3"));
  }

  @Test
  void aCoreThatDoesNotAnswerIsUnhealthy() throws Exception {
    replica.dead = true;

    assertEquals(503, send(request("/healthz")).statusCode());
  }

  @Test
  void aCoreThatStopsAnsweringIsSoonNoLongerReady() throws Exception {
    assertEquals(200, send(request("/readyz")).statusCode());

    replica.dead = true;
    Thread.sleep(300);

    assertEquals(503, send(request("/readyz")).statusCode());
    assertEquals(503, send(request("/readyz")).statusCode());
  }

  @Test
  void stateHasTheContractsFieldsAndNeedsAnAdminToken() throws Exception {
    assertEquals(401, send(request("/v1/state")).statusCode());
    assertEquals(401, send(request("/v1/cluster")).statusCode());
    assertEquals(403, send(with(userToken, "/v1/state")).statusCode());

    String state = send(with(adminToken, "/v1/state")).body();

    String promised =
        """
        {"replica":"lisbon-1","leads":[0,1,2,3,4,5,6,7],\
        "feeds":[{"home":"sydney","lane":3,"parent":"sydney"}],\
        """;
    assertTrue(state.startsWith(promised), state);
  }

  @Test
  void metricsHaveTheContractsNames() throws Exception {
    List<String> lines = send(request("/metrics")).body().lines().toList();

    for (String line :
        List.of(
            "lantern_connections 40.0",
            "lantern_publishes_total{result=\"stored\"} 25.0",
            "lantern_resets_total{reason=\"expired\"} 7.0",
            "lantern_lag_seconds{home=\"sydney\"} +Inf",
            "lantern_relay_events_received_total{home=\"sydney\"} 11.0",
            "lantern_relay_events_admitted_total{home=\"sydney\"} 10.0",
            "lantern_relay_route_changes_total{home=\"sydney\"} 2.0")) {
      assertTrue(lines.contains(line), line);
    }
  }

  @Test
  void metricsNameSicknessLimitsAndRefusedProjects() throws Exception {
    replica.sickness = Stall.SLOW_DISK;

    List<String> lines = send(request("/metrics")).body().lines().toList();

    for (String line :
        List.of(
            "lantern_sick{cause=\"slow_disk\"} 1.0",
            "lantern_sick{cause=\"processor\"} 0.0",
            "lantern_limit_used{limit=\"keys\"} 85.0",
            "lantern_project_refusals_total{limit=\"keys\",project=\"lisbon/\\\"acme\"} 3.0",
            "lantern_relay_full{from=\"sydney\",to=\"*\"} 1.0",
            "lantern_ack_seconds_bucket{le=\"0.005\"} 0",
            "lantern_ack_seconds_bucket{le=\"0.01\"} 2")) {
      assertTrue(lines.contains(line), line);
    }
  }

  @Test
  void theManualListsEveryMetricAndTheAlertsUseNoOther() throws Exception {
    String manual = Files.readString(Path.of("../docs/monitoring.md"));
    String alerts = Files.readString(Path.of("../deploy/prometheus/alerts.yaml"));
    replica.column = new ColumnReport(new Column(1, 2), true, 0, List.of(8, 8), false);

    List<String> served = metricNames(send(request("/metrics")).body());

    assertEquals(List.of(), served.stream().filter(name -> !manual.contains(name)).toList());
    assertEquals(
        // A replica has no gateway's series, and with no TLS no certificate.
        List.of("lantern_gateway", "lantern_certificate_expiry_timestamp_seconds"),
        metricNames(alerts).stream()
            .filter(name -> !served.contains(name) && !name.startsWith("lantern_outbox_"))
            .toList());
  }

  @Test
  void noWebPageOrOrdinaryUserCanChangeMembers() throws Exception {
    assertEquals(
        403, send(post(adminToken, ADD).header("Origin", "http://127.0.0.1")).statusCode());
    assertEquals(
        403, send(post(adminToken, ADD).setHeader("Content-Type", "text/plain")).statusCode());
    assertEquals(403, send(post(userToken, ADD)).statusCode());
    assertEquals(404, send(post(adminToken, ADD).GET()).statusCode());

    assertEquals(List.of(), replica.changes);
  }

  @Test
  void onlyAnAdminsToolCanFinishAnUpgrade() throws Exception {
    var url = post(adminToken, "").build().uri().resolve("/v1/upgrade");
    assertEquals(403, send(post(userToken, "").uri(url)).statusCode());
    assertEquals(
        403, send(post(adminToken, "").uri(url).header("Origin", "http://127.0.0.1")).statusCode());
    assertEquals(0, replica.ordersToFinish.get());

    assertEquals(202, send(post(adminToken, "").uri(url)).statusCode());
    assertEquals(1, replica.ordersToFinish.get());
  }

  @Test
  void aMalformedChangeChangesNothing() throws Exception {
    for (String body :
        List.of(
            "",
            "null",
            "[]",
            "{}",
            "{\"add\":\"a\\nb\"}",
            "{\"gone\":[null]}",
            "{\"add\":\"a\",\"remove\":\"b\"}")) {
      assertEquals(400, send(post(adminToken, body)).statusCode(), body);
    }
    assertEquals(List.of(), replica.changes);
  }

  @Test
  void theClientCarriesAChangeThereAndARefusalBack() throws Exception {
    var change = new Change.Vouch(List.of(new ReplicaId("lisbon-2")), true);
    replica.refusal = "lisbon-2 is running";

    try (var client = new AdminClient(config(replica.admin.address().getPort()))) {
      var refusals = client.offer(new Region("lisbon"), change, Optional.of(adminToken));

      assertEquals(List.of("lisbon-2 is running"), refusals);
      assertEquals(List.of(change), replica.changes);
    }
  }

  @Test
  void aViewHoldsTheReplicasThatAnswerAndThoseThatDoNot() throws Exception {
    try (var client = new AdminClient(config(replica.admin.address().getPort()))) {
      ClusterView view = client.view(Optional.of(adminToken));

      assertEquals(40, view.regions().getFirst().states().getFirst().clients().connections());
      assertTrue(view.regions().getLast().replicas().getFirst().error().startsWith("is down"));
    }
  }

  @Test
  void aLoopbackAdminPortIsAskedFromItsOwnMachineOnly() throws Exception {
    int port = replica.admin.address().getPort();
    var answers = new ArrayList<ReplicaState>();
    try (var client = new AdminClient(config(port))) {
      Function<String, Optional<String>> askOn =
          machine -> {
            var name = new LoopbackName("127.0.0.1:" + port, InetAddress.ofLiteral(machine));
            var token = Optional.of(adminToken);
            return client
                .get(name.toString(), "/v1/state", token, ReplicaState.class, answers::add)
                .join();
          };

      assertTrue(askOn.apply("2001:db8::7").orElseThrow().startsWith("cannot be asked"));
      assertEquals(List.of(), answers);
      assertEquals(Optional.empty(), askOn.apply("127.0.0.1"));
      assertEquals(1, answers.size());
    }
  }

  @Test
  void aToolThatWasSlowToStartWaitsLongerForItsAnswers() throws Exception {
    try (var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var client = new AdminClient(config(port.getLocalPort()), 60_000)) {
      var view = CompletableFuture.supplyAsync(() -> client.view(Optional.empty()));
      try (var socket = port.accept()) {
        Thread.sleep(3500);
        String reply = "HTTP/1.1 503 Busy\r\nContent-Length: 18\r\n\r\n{\"message\":\"late\"}";
        socket.getOutputStream().write(reply.getBytes(UTF_8));

        assertEquals("late", view.get().regions().getFirst().replicas().getFirst().error());
      }
    }
  }

  @Test
  void aReplicaThatStillHasOtherSettingsHasAnotherConfigId() throws Exception {
    String text = Files.readString(dir.resolve("lantern.yaml"));
    String id = configId(text);

    assertNotEquals(id, configId(text.replace("{hmac_secret_file: jwt.key}", "none")));
    assertNotEquals(id, configId(text.replace("jwt.key", "jwt.key, audience: boards")));
    assertNotEquals(id, configId(text + "allowed_origins: [https://boards.example]"));
    assertNotEquals(id, configId(text + "drain: 5s"));
    assertNotEquals(id, configId(text + "lanes: {sydney: 2}"));
    assertEquals(id, configId(text + "lanes: 8"));
    assertEquals(configId(text + "lanes: 2"), configId(text + "lanes: {sydney: 2, lisbon: 2}"));
    assertEquals(id, configId(text.replace("jwt.key", "./jwt.key").replace("a:2", "proxy:2")));
  }

  @Test
  void servesNothingElseFromTheClassPath() throws Exception {
    assertEquals(200, send(request("/client.js")).statusCode());
    for (String path :
        List.of("/console/../client.js", "/admin/Admin.class", "/console/%2e%2e/client.js")) {
      assertEquals(404, send(request(path)).statusCode(), path);
    }
  }

  private Config config(int adminPort) throws IOException {
    String text =
        """
        cluster: test
        auth: {hmac_secret_file: jwt.key}
        client_tls: none
        peer_tls: none
        regions:
          lisbon: [{id: lisbon-1, client: "a:1", peer: "a:2", admin: "127.0.0.1:%d"}]
          sydney: [{id: sydney-1, client: "b:1", peer: "b:2", admin: "127.0.0.1:%d"}]
        """
            .formatted(adminPort, portOfAStoppedServer());
    return Config.load(Files.writeString(dir.resolve("lantern.yaml"), text));
  }

  private String configId(String text) throws Exception {
    replica.close();
    replica = new FakeReplica(Config.load(Files.writeString(dir.resolve("other.yaml"), text)));
    byte[] state = send(with(adminToken, "/v1/state")).body().getBytes(UTF_8);
    return Json.read(state, ReplicaState.class).configId();
  }

  private static int portOfAStoppedServer() {
    return FreePorts.reserve();
  }

  private static List<String> metricNames(String text) {
    return Pattern.compile("lantern_\\w+")
        .matcher(text)
        .results()
        .map(r -> r.group().replaceFirst("_seconds_(bucket|count|sum)$", "_seconds"))
        .distinct()
        .toList();
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(
        URI.create("http://127.0.0.1:" + replica.admin.address().getPort() + path));
  }

  private HttpRequest.Builder with(String token, String path) {
    return request(path).header("Authorization", "Bearer " + token);
  }

  private HttpRequest.Builder post(String token, String body) {
    return with(token, "/v1/members")
        .header("Content-Type", "application/json")
        .POST(BodyPublishers.ofString(body));
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return http.send(request.build(), BodyHandlers.ofString());
  }
}
