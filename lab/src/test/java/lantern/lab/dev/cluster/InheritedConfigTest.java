package lantern.lab.dev.cluster;

import static lantern.lab.dev.cluster.SocketViewer.Start.FIRST_EVENT;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.lab.dev.DevCluster;
import lantern.lab.dev.DevLayout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A process that starts with no record of what is in force gives no order by doing so. */
@Tag("cluster")
class InheritedConfigTest {
  private static final Region LISBON = new Region("lisbon");
  private static final Region VIRGINIA = new Region("virginia");

  @Test
  void anEmptyReplicaAndAGatewayKeepARegionWhoseRemovalIsPending(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    var plan = DevLayout.of(folder, List.of("lisbon"), 3).withRegion(VIRGINIA, 1).withGateways(1);
    try (var cluster = new DevCluster(plan);
        var traffic = new Traffic(cluster, "board", HttpClient.newBuilder(), Optional::empty)) {
      cluster.start();
      new Inspector(cluster, Optional.empty()).awaitNoProblem();
      Path file = plan.configFile(LISBON);
      Files.writeString(file, Files.readString(file).replaceAll("(?m)^ .*virginia.*\n", ""));
      assertTrue(Config.load(file).in(VIRGINIA).isEmpty());

      var replica = cluster.replicas(LISBON).getLast();
      var restarted = List.of(replica, cluster.gateways().getFirst());
      restarted.forEach(it -> it.kill());
      replica.wipe();
      restarted.forEach(it -> it.start());
      restarted.forEach(cluster::awaitReady);

      assertTrue(Config.load(replica.data().resolve("in-force.yaml")).topology().has(VIRGINIA));
      traffic.useOnly(List.of(restarted.getLast()));
      traffic.publish(VIRGINIA, LISBON);
      traffic.watch(List.of(VIRGINIA), LISBON, FIRST_EVENT);
      traffic.awaitProgress();
      traffic.useOnly(restarted);
      traffic.rebalance();
      traffic.judge();
    }
  }
}
