package lantern.lab.dev.cluster;

import static lantern.lab.dev.cluster.SocketViewer.Start.FIRST_EVENT;
import static lantern.lab.dev.cluster.SocketViewer.Start.NOW;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.lab.dev.DevCluster;
import lantern.lab.dev.DevLayout;
import lantern.lab.dev.ReplicaProcess;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three regions, each of three replicas and a gateway, go from the last release to this one under
 * load, with tokens and both kinds of TLS on. It needs both releases' launchers and takes minutes,
 * so {@code scripts/upgrade-run} runs it by name.
 */
class UpgradeRun {
  private static final Path OLD = Path.of(System.getProperty("lantern.old"));
  private static final Path NEW = Path.of(System.getProperty("lantern.new"));
  private static final Region LISBON = new Region("lisbon");
  private static final String TOO_OLD = "This process is too old";
  private static final String UNDATED = "no `iat` are in use on";

  private final List<SteadyPublisher.Setback> failed = new ArrayList<>();
  private final Inspector inspector;
  private final String undatedToken;
  @AutoClose private final DevCluster cluster;
  @AutoClose private final Traffic traffic;

  UpgradeRun(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    System.out.println("The processes' logs are in " + folder.resolve("logs"));
    var keys = new Keys(folder, "only");
    keys.trust();
    keys.present();
    var layout = DevLayout.of(folder, List.of("lisbon", "virginia", "sydney"), 3).withGateways(1);
    // Its last viewers read from the first event, and a slow run outlasts the usual retention.
    cluster =
        new DevCluster(
            Keys.secure(layout).withSetting("drain", "4s").withSetting("retention", "30m"));
    var token = Optional.of(keys.token());
    undatedToken = keys.undatedToken;
    inspector = new Inspector(cluster, token);
    var http = HttpClient.newBuilder().sslContext(keys.clientContext());
    traffic = new Traffic(cluster, "board", http, () -> token);
  }

  @Test
  void noPublishFailsAndNoCursorIsReset() throws Throwable {
    step("start the last release", this::startUnderLoad);
    if (inspector.upgrade().level() == 3) upgradeToLevelFour();
    else upgradeAtTheSameLevel();
    for (var region : cluster.regions()) traffic.watch(cluster.regions(), region, FIRST_EVENT);
    traffic.judgeAloud();
    assertEquals(List.of(), failed, "publishes that failed");
  }

  private void upgradeAtTheSameLevel() throws Throwable {
    step("upgrade the replicas", () -> roll(cluster.replicas(), NEW));
    step("upgrade the gateways", () -> roll(cluster.gateways(), NEW));
    step("take the upgrade back", () -> roll(cluster.processes().reversed(), OLD));
    step("upgrade again", () -> roll(cluster.processes(), NEW));
    inspector.awaitNoProblem();
  }

  /** From 0.7.0. */
  private void upgradeToLevelFour() throws Throwable {
    var gateway = cluster.gateways().getFirst();
    var replica = cluster.replicas(LISBON).getLast();
    step("upgrade the replicas", () -> roll(cluster.replicas(), NEW));
    step("old gateways hold it back", () -> assertFinishIsRefused("runs an older release"));
    step("upgrade the gateways", () -> roll(cluster.gateways(), NEW));
    step("an undated token does too", () -> useUndatedToken(gateway));
    step("so does a stopped replica", () -> withOneStopped(replica));
    step("take the upgrade back", () -> roll(cluster.processes().reversed(), OLD));
    step("upgrade again", () -> roll(cluster.processes(), NEW));
    step("finish", this::finish);
    step("an old gateway is refused", () -> refuseGateway(gateway));
    step("an old replica is refused", () -> refuseReplica(replica));
  }

  private void step(String name, Executable change) throws Throwable {
    long startNanos = System.nanoTime();
    long before = traffic.acknowledged();
    change.execute();
    traffic.awaitProgress();
    traffic.takeSetbacks().stream().peek(System.out::println).forEach(failed::add);
    System.out.printf(
        "%-28s %4d s %,9d events %3d failed publishes so far. %s%n",
        name,
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        traffic.acknowledged() - before,
        failed.size(),
        inspector.upgrade().describe());
  }

  private void startUnderLoad() {
    cluster.processes().forEach(process -> process.runWith(OLD));
    cluster.start();
    inspector.awaitNoProblem();
    traffic.useOnly(cluster.processes());
    for (var region : cluster.regions()) {
      cluster.regions().forEach(home -> traffic.publish(home, region));
      for (int i = 0; i < 2; i++) traffic.watch(cluster.regions(), region, NOW);
    }
    traffic.awaitProgress();
    traffic.takeSetbacks();
  }

  private void roll(List<ReplicaProcess> processes, Path release) {
    for (var process : processes) {
      stop(process);
      start(process, release);
    }
  }

  /** Its load balancer sends it no more publishes. Its viewers stay until it sends them away. */
  private void stop(ReplicaProcess process) {
    if (!process.isGateway())
      Await.until(process + " to be spared", () -> get(process, "/stopz").equals("ok"));
    traffic.useOnly(cluster.processes().stream().filter(it -> !it.equals(process)).toList());
    assertEquals(0, process.stop().join(), process + "'s exit code");
  }

  private void start(ReplicaProcess process, Path release) {
    process.runWith(release).start();
    cluster.awaitReady(process);
    if (!process.isGateway())
      Await.until(process + " to vote", () -> get(process, "/votez").equals("ok"));
    traffic.useOnly(cluster.processes());
  }

  private void useUndatedToken(ReplicaProcess gateway) throws Exception {
    assertEquals(200, claimThrough(gateway, undatedToken));
    Await.until("its replica to hear", () -> inspector.upgrade().undatedTokens().isPresent());
    String status = inspector.run(LISBON, "status").output();
    assertTrue(status.contains(UNDATED), status);
  }

  private void withOneStopped(ReplicaProcess replica) throws Exception {
    stop(replica);
    assertFinishIsRefused(replica + " does not answer");
    start(replica, OLD);
  }

  private void assertFinishIsRefused(String cause) throws Exception {
    var result = inspector.run(LISBON, "upgrade", "finish");
    assertEquals(1, result.exitCode(), result.output());
    assertTrue(result.output().contains(cause), result.output());
    assertTrue(inspector.upgrade().canGoBack());
  }

  private void finish() throws Exception {
    assertEquals(3, inspector.upgrade().level());
    for (var process : cluster.processes())
      assertEquals(200, claimThrough(process, undatedToken), process + " before");
    var result = inspector.run(LISBON, "upgrade", "finish");
    assertEquals(0, result.exitCode(), result.output());
    assertTrue(result.output().contains(UNDATED), result.output());
    inspector.awaitNoProblem();
    assertEquals(4, inspector.upgrade().level());
    for (var process : cluster.processes()) {
      assertEquals(
          200, claimThrough(process, traffic.token.get().orElseThrow()), process + " after");
      assertEquals(401, claimThrough(process, undatedToken), process + " after");
    }
  }

  /** A publish that names a writer needs level 2, which must last throughout. Gives its status. */
  private int claimThrough(ReplicaProcess process, String token)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(process.clientUrl().resolve("/v1/publish"))
            .header("Authorization", "Bearer " + token)
            .POST(
                BodyPublishers.ofString(
                    "{\"topic\":\"lisbon/owned\",\"data\":1,\"writer\":\"w\"}"));
    return traffic.http.send(request.build(), BodyHandlers.discarding()).statusCode();
  }

  private void refuseGateway(ReplicaProcess gateway) {
    stop(gateway);
    gateway.runWith(OLD).start();
    Await.until("the gateway to say why", () -> get(gateway, "/readyz").contains(TOO_OLD));
    show(gateway, TOO_OLD);
    gateway.kill();
    start(gateway, NEW);
  }

  /** On its own folder, and then on an empty one. */
  private void refuseReplica(ReplicaProcess replica) throws Exception {
    stop(replica);
    replica.runWith(OLD).start();
    Await.until("the replica to end", () -> replica.state() == ReplicaProcess.State.CRASHED);
    show(replica, "Run a newer Lantern");

    replica.wipe();
    replica.start();
    show(replica, TOO_OLD);
    Await.until(
        "the status to name it",
        () -> inspector.problems().toString().contains("refuses " + replica));
    assertNotEquals("ready", get(replica, "/readyz"));
    replica.wipe();
    start(replica, NEW);
  }

  /** Waits for a line of its log, and prints it. */
  private static void show(ReplicaProcess process, String part) {
    Await.until(process + " to log " + part, () -> logged(process, part).isPresent());
    System.out.println("  " + process + ": " + logged(process, part).orElseThrow());
  }

  private static Optional<String> logged(ReplicaProcess process, String part) {
    try (var lines = Files.lines(process.log())) {
      return lines.filter(line -> line.contains(part)).findFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String get(ReplicaProcess process, String adminPath) {
    var request = HttpRequest.newBuilder(process.adminUrl().resolve(adminPath)).build();
    return traffic
        .http
        .sendAsync(request, BodyHandlers.ofString())
        .handle((reply, failure) -> failure == null ? reply.body().strip() : failure.toString())
        .join();
  }
}
