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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, in homes with different counts of lanes. */
@Tag("cluster")
class LanesClusterTest {
  private static final Region LISBON = new Region("lisbon");
  private static final Region MUMBAI = new Region("mumbai");
  private static final List<Region> HOMES = List.of(LISBON, MUMBAI);

  @Test
  void theDeathOfAHomesOnlyLeaderLosesNothing(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    var plan =
        DevLayout.of(folder, List.of("lisbon"), 3)
            .withRegion(MUMBAI, 1)
            .withSetting("lanes", "{lisbon: 1, mumbai: 4}");
    try (var cluster = new DevCluster(plan).start();
        var traffic = new Traffic(cluster, "board", HttpClient.newBuilder(), Optional::empty)) {
      var inspector = new Inspector(cluster, Optional.empty());
      inspector.awaitNoProblem();
      String status = inspector.run(LISBON, "status").output().replaceAll(" +", " ");
      assertTrue(status.contains("lisbon 3/3 1/1") && status.contains("mumbai 1/1 4/4"), status);
      traffic.publish(LISBON, MUMBAI);
      traffic.publish(MUMBAI, LISBON);
      HOMES.forEach(region -> traffic.watch(HOMES, region, FIRST_EVENT));
      traffic.awaitProgress();

      var leader = inspector.leader(LISBON);
      leader.kill();
      traffic.awaitProgress();
      leader.start();
      cluster.awaitReady(leader);

      traffic.judge();
      var removal = inspector.run(LISBON, "members", "remove", "lisbon-3");
      assertEquals(0, removal.exitCode(), removal.output());
    }
  }
}
