package lantern.lab.dev.cluster;

import static lantern.lab.dev.cluster.SocketViewer.Start.FIRST_EVENT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.lab.dev.DevCluster;
import lantern.lab.dev.DevLayout;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A small {@link OperationsRun}: real processes under load, none of which is restarted. */
@Tag("cluster")
class LiveChangesTest {
  private static final Region LISBON = new Region("lisbon");
  private static final Region VIRGINIA = new Region("virginia");

  @AutoClose private final DevCluster cluster;
  @AutoClose private final Traffic traffic;
  private final Inspector inspector;
  private final LiveChanges operator;

  LiveChangesTest(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    cluster = new DevCluster(DevLayout.of(folder, List.of("lisbon"), 1).withGateways(1));
    traffic = traffic("board");
    inspector = new Inspector(cluster, Optional.empty());
    operator = new LiveChanges(cluster, traffic, () -> inspector);
  }

  @Test
  void aRegionComesAndGoesAndAHomeMovesWithNoFailedPublish() throws Exception {
    startUnderLoad();
    operator.addRegion(VIRGINIA, 1);
    try (var abroad = traffic("abroad")) {
      abroad.useOnly(cluster.gateways());
      abroad.publish(VIRGINIA, LISBON);
      abroad.publish(LISBON, VIRGINIA);
      cluster.regions().forEach(region -> abroad.watch(cluster.regions(), region, FIRST_EVENT));
      operator.move(LISBON);
      abroad.judge();
      assertEquals(List.of(), abroad.takeSetbacks());
    }
    operator.removeRegion(VIRGINIA);
    traffic.judge();
    assertEquals(List.of(), traffic.takeSetbacks());
  }

  @Test
  void aWrongFileIsRefusedAndADeletionWaitsThroughARestart() throws Exception {
    startUnderLoad();
    Path file = cluster.plan().configFile(LISBON);
    cluster.replan(cluster.plan().withSetting("allowed_hosts", "[boards.example]"));
    Await.until(
        () -> "the replica and the gateway to refuse: " + inspector.problems(),
        () ->
            inspector.problems().stream()
                .anyMatch(
                    it ->
                        it.what().endsWith("only a restart can change allowed_hosts")
                            && it.replicas().size() == 2));
    assertEquals(1, inspector.run(LISBON, "status").exitCode(), file + " is not in force");

    cluster.replan(
        cluster.plan().withSetting("allowed_hosts", "[]").withSetting("retention", "5m"));
    operator.awaitProblem("retention falls from 10m to 5m");
    assertEquals(List.of(), traffic.takeSetbacks());
    cluster.replicas().getFirst().kill();
    cluster.start();
    assertTrue(operator.run("config", "apply").contains("retention falls from 10m to 5m"));
    assertEquals("Nothing is pending.", operator.run("config", "apply").lines().toList().getLast());
    traffic.judge();
  }

  private void startUnderLoad() {
    cluster.start();
    inspector.awaitNoProblem();
    traffic.useOnly(cluster.gateways());
    traffic.publish(LISBON, LISBON);
    traffic.watch(List.of(LISBON), LISBON, FIRST_EVENT);
    traffic.awaitProgress();
    traffic.takeSetbacks();
  }

  private Traffic traffic(String board) {
    return new Traffic(cluster, board, HttpClient.newBuilder(), Optional::empty);
  }
}
