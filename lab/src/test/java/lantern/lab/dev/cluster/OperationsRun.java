package lantern.lab.dev.cluster;

import static lantern.lab.dev.cluster.SocketViewer.Start.NOW;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.lab.dev.DevCluster;
import lantern.lab.dev.DevLayout;
import lantern.lab.dev.Jvm;
import lantern.lab.dev.ReplicaProcess;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every routine change that an operator makes, under load, with tokens and both kinds of TLS on.
 * Nothing may be lost, no client reset, and a planned change may fail no publish except on the
 * replica that it takes down. It takes minutes, so {@code scripts/operations-run} runs it by name.
 */
class OperationsRun {
  private static final Region LISBON = new Region("lisbon");
  private static final Region OREGON = new Region("oregon");

  /** Within this, a replica has read a changed key file. */
  private static final Duration KEY_RELOAD = Duration.ofSeconds(10);

  private static final int WRITERS_PER_ROUTE = 2;

  private final Keys oldKeys;
  private final Keys newKeys;
  private final List<SteadyPublisher.Setback> failedPublishes = new ArrayList<>();
  private volatile Keys signing;
  @AutoClose private final DevCluster cluster;
  @AutoClose private final Traffic traffic;

  /** The clients that need Oregon, and so end before it is removed. */
  @AutoClose private final Traffic visitors;

  OperationsRun(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    System.out.println("The replicas' logs are in " + folder.resolve("logs"));
    oldKeys = new Keys(folder, "old");
    newKeys = new Keys(folder, "new");
    oldKeys.trust();
    oldKeys.present();
    signing = oldKeys;
    // Short, so that new replicas and the new region join logs whose start has long expired.
    var plan =
        DevLayout.of(folder, List.of("lisbon", "virginia", "sydney"), 3)
            .withSetting("retention", "30s");
    cluster = new DevCluster(Keys.secure(plan).withJvm(Jvm.FULL));
    traffic = newTraffic("board");
    visitors = newTraffic("visit");
  }

  @Test
  void nothingIsLostAndNoClientIsReset() throws Throwable {
    step("start", this::startUnderLoad);
    step("restart every replica", () -> cluster.replicas().forEach(this::restart));
    step("grow Lisbon to 5", () -> operator().grow(LISBON, 2));
    step(
        "shrink Lisbon to 3",
        () -> operator().shrink(LISBON, cluster.replicas(LISBON).subList(3, 5)));
    step("move Lisbon", () -> operator().move(LISBON));
    step("replace a machine", this::replaceMachine);
    step("add Oregon", this::addRegion);
    step("rotate all keys", this::rotateKeys);
    step("remove Oregon", this::removeRegion);
    traffic.judgeAloud();
    assertEquals(List.of(), failedPublishes, "publishes that failed on replicas left running");
  }

  private void step(String name, Executable change) throws Throwable {
    long startNanos = System.nanoTime();
    long before = traffic.acknowledged();
    change.execute();
    inspector().awaitNoProblem();
    traffic.awaitProgress();
    noteFailuresExceptOn(List.of());
    System.out.printf(
        "%-22s %4d s %,10d events %4d failed publishes so far%n",
        name,
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        traffic.acknowledged() - before,
        failedPublishes.size());
  }

  private void startUnderLoad() {
    cluster.start();
    inspector().awaitNoProblem();
    for (var region : cluster.regions()) {
      cluster.regions().forEach(home -> publish(home, region));
      cluster.replicas(region).forEach(_ -> traffic.watch(cluster.regions(), region, NOW));
    }
    traffic.awaitProgress();
    traffic.takeSetbacks();
  }

  /** The machine dies unannounced, so publishes may fail until its lanes have new leaders. */
  private void replaceMachine() {
    inspector().leader(LISBON).wipe();
    traffic.awaitProgress();
    cluster.start();
    traffic.awaitProgress();
    traffic.takeSetbacks();
  }

  private void addRegion() throws Exception {
    operator().addRegion(OREGON, 3);
    visitors.rebalance();
    for (int i = 0; i < WRITERS_PER_ROUTE; i++) {
      visitors.publish(OREGON, LISBON);
      visitors.publish(LISBON, OREGON);
    }
    for (var region : cluster.regions()) {
      visitors.publish(region, region);
      visitors.watch(cluster.regions(), region, NOW);
    }
    visitors.awaitProgress();
  }

  private void removeRegion() throws Exception {
    visitors.judgeAloud();
    visitors.close();
    operator().removeRegion(OREGON);
  }

  private Traffic newTraffic(String board) throws Exception {
    var http = HttpClient.newBuilder().sslContext(oldKeys.clientContext(newKeys));
    return new Traffic(cluster, board, http, () -> Optional.of(signing.token()));
  }

  private LiveChanges operator() {
    return new LiveChanges(cluster, traffic, this::inspector);
  }

  private void rotateKeys() throws Exception {
    oldKeys.trust(newKeys);
    Thread.sleep(KEY_RELOAD);
    newKeys.present();
    signing = newKeys;
    Thread.sleep(KEY_RELOAD);
    newKeys.trust();
    Thread.sleep(KEY_RELOAD);
    try (var http = HttpClient.newBuilder().sslContext(newKeys.clientContext()).build()) {
      for (var replica : cluster.replicas()) {
        assertEquals(200, historyStatus(http, replica, newKeys), replica + " with the new token");
        assertEquals(401, historyStatus(http, replica, oldKeys), replica + " with the old token");
      }
    }
    // Open links outlive a rotation, so only a restart shows that new ones can be made.
    cluster.regions().forEach(region -> restart(cluster.replicas(region).getFirst()));
  }

  /** As an orchestrator would: the next replica goes down as soon as this one is ready. */
  private void restart(ReplicaProcess replica) {
    assertEquals(0, replica.stop().join(), replica + "'s exit code");
    replica.start();
    cluster.awaitReady(replica);
    noteFailuresExceptOn(List.of(replica));
  }

  private void noteFailuresExceptOn(List<ReplicaProcess> takenDown) {
    Stream.concat(traffic.takeSetbacks().stream(), visitors.takeSetbacks().stream())
        .filter(setback -> !takenDown.contains(setback.through()))
        .peek(System.out::println)
        .forEach(failedPublishes::add);
  }

  private void publish(Region home, Region through) {
    for (int i = 0; i < WRITERS_PER_ROUTE; i++) traffic.publish(home, through);
  }

  private Inspector inspector() {
    return new Inspector(cluster, Optional.of(signing.token()));
  }

  private static int historyStatus(HttpClient http, ReplicaProcess replica, Keys keys)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(replica.clientUrl().resolve("/v1/history?topic=lisbon/board/0"))
            .header("Authorization", "Bearer " + keys.token());
    return http.send(request.build(), BodyHandlers.discarding()).statusCode();
  }
}
