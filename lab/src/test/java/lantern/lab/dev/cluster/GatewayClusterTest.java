package lantern.lab.dev.cluster;

import static lantern.lab.dev.cluster.SocketViewer.Start.FIRST_EVENT;
import static org.junit.jupiter.api.Assertions.assertEquals;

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

/** Three replicas and a gateway as real processes, with tokens and both kinds of TLS. */
@Tag("cluster")
class GatewayClusterTest {
  private static final Region LISBON = new Region("lisbon");

  @Test
  void aGatewaysClientsMissNothingWhenItsReplicaDies(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    var keys = new Keys(folder, "only");
    keys.trust();
    keys.present();
    var token = Optional.of(keys.token());
    var http = HttpClient.newBuilder().sslContext(keys.clientContext());
    var plan = Keys.secure(DevLayout.of(folder, List.of("lisbon"), 3).withGateways(1));
    try (var cluster = new DevCluster(plan).start();
        var traffic = new Traffic(cluster, "board", http, () -> token)) {
      var inspector = new Inspector(cluster, token);
      traffic.useOnly(cluster.gateways());
      traffic.publish(LISBON, LISBON);
      traffic.watch(List.of(LISBON), LISBON, FIRST_EVENT);
      traffic.awaitProgress();
      Await.until(
          "its publishes in its replica's limit",
          () -> inspector.used(LISBON, "publish_bytes") > 0);

      Await.until("a gateway in the status", () -> inspector.servingGateways(LISBON).size() == 1);
      inspector.servingGateways(LISBON).forEach(replica -> replica.kill());
      traffic.watch(List.of(LISBON), LISBON, FIRST_EVENT);

      traffic.judge();
      assertEquals(0, cluster.gateways().getFirst().stop().join());
    }
  }
}
