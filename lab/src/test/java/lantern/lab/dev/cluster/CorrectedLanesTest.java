package lantern.lab.dev.cluster;

import static lantern.lab.dev.cluster.SocketViewer.Start.FIRST_EVENT;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.lab.dev.DevCluster;
import lantern.lab.dev.DevLayout;
import lantern.lab.dev.ReplicaProcess;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Virginia's file gives a new home two lanes, and that home forms with eight. */
@Tag("cluster")
class CorrectedLanesTest {
  private static final Region LISBON = new Region("lisbon");
  private static final Region VIRGINIA = new Region("virginia");
  private static final Region OREGON = new Region("oregon");

  @AutoClose private final HttpClient http = HttpClient.newHttpClient();

  @Test
  void processesWithTheWrongCountRefuseThatHomeAndServeTheOthers(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    var plan = DevLayout.of(folder, List.of("lisbon", "virginia"), 1).withGateways(1);
    try (var cluster = new DevCluster(plan).start();
        var traffic = new Traffic(cluster, "board", HttpClient.newBuilder(), Optional::empty)) {
      new Inspector(cluster, Optional.empty()).awaitNoProblem();
      var wrong = cluster.processes().stream().filter(it -> it.region().equals(VIRGINIA)).toList();
      wrong.forEach(ReplicaProcess::pause);
      cluster.replan(plan.withRegion(OREGON, 1));
      Path file = plan.configFile(VIRGINIA);
      Files.writeString(file, "lanes: {oregon: 2}\n" + Files.readString(file));
      wrong.forEach(ReplicaProcess::resume);
      cluster.start();

      for (var process : cluster.processes()) {
        URI history = process.clientUrl().resolve("/v1/history?topic=oregon/acme/plan");
        String expected = wrong.contains(process) ? "count of lanes" : "\"events\":[]";
        Await.until(
            () -> process + " to answer " + expected, () -> get(history).contains(expected));
      }
      traffic.rebalance();
      traffic.publish(OREGON, OREGON);
      traffic.watch(List.of(OREGON), LISBON, FIRST_EVENT);
      traffic.publish(VIRGINIA, VIRGINIA);
      traffic.watch(List.of(VIRGINIA), VIRGINIA, FIRST_EVENT);
      traffic.awaitProgress();
      traffic.judge();
    }
  }

  private String get(URI url) {
    return http.sendAsync(HttpRequest.newBuilder(url).build(), BodyHandlers.ofString())
        .join()
        .body();
  }
}
