package lantern.lab.dev.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Region;
import lantern.lab.dev.DevCluster;
import lantern.lab.dev.DevLayout;
import lantern.lab.dev.ReplicaProcess;
import lantern.node.admin.Json;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, one of which starts on a folder that 0.5.0 wrote. */
@Tag("cluster")
class UpgradeClusterTest {
  private static final Region LISBON = new Region("lisbon");
  private static final Path SAMPLE = Path.of("../server/src/test/samples/release-0.5.0");
  private static final String NEWEST = "Feature level " + FeatureLevel.NEWEST.number() + ".";

  @Test
  void theLevelWaitsForItsTrialAndEveryReplicaAndThenLasts(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    var layout = DevLayout.of(folder, List.of("lisbon", "sydney"), 1).withRegion(LISBON, 2);
    try (var cluster = new DevCluster(layout.withSetting("cluster", "sample"))) {
      var inspector = new Inspector(cluster, Optional.empty());
      var upgraded = cluster.replica("lisbon-1");
      copySampleTo(upgraded.data());
      cluster.start();
      Await.until("the copy's new epoch", () -> hasLeftTheSamplesEpoch(upgraded));
      assertHasEveryEvent(upgraded);
      String status = inspector.run(LISBON, "status").output();
      assertTrue(
          status.matches("(?s).*level 3 of \\d\\. It rises by itself in \\d+ min.*"), status);

      cluster.replica("sydney-1").kill();
      var refused = inspector.run(LISBON, "upgrade", "finish");
      assertEquals(1, refused.exitCode());
      assertTrue(refused.output().contains("sydney-1 does not answer"), refused.output());
      assertTrue(inspector.upgrade().canGoBack());

      cluster.start();
      assertEquals(new Inspector.Result(0, NEWEST), inspector.run(LISBON, "upgrade", "finish"));

      cluster.stop();
      upgraded.start();
      cluster.awaitReady(upgraded);
      assertEquals(NEWEST, inspector.upgrade().describe());
      assertHasEveryEvent(upgraded);
    }
  }

  private static void copySampleTo(Path data) throws IOException {
    Files.createDirectories(data.getParent());
    try (var files = Files.walk(SAMPLE)) {
      for (Path file : files.toList()) Files.copy(file, data.resolve(SAMPLE.relativize(file)));
    }
  }

  /** A replica whose home has no majority is ready too, and serves what it has. */
  private static boolean hasLeftTheSamplesEpoch(ReplicaProcess replica) {
    var url = replica.clientUrl().resolve("/v1/history?topic=lisbon/acme/roadmap");
    try (var body = url.toURL().openStream()) {
      String cursor = Json.read(body.readAllBytes(), JsonNode.class).get("cursor").asText();
      return !Files.readString(SAMPLE.resolve("cursors")).contains(cursor);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A copied folder starts a new epoch, so this reads from the first event. */
  private static void assertHasEveryEvent(ReplicaProcess replica) throws IOException {
    String cursor = "0";
    for (int seq = 0; seq < 3000; ) {
      var url =
          replica
              .clientUrl()
              .resolve("/v1/history?topic=lisbon/acme/roadmap&limit=1000&cursor=" + cursor);
      try (var body = url.toURL().openStream()) {
        var page = Json.read(body.readAllBytes(), JsonNode.class);
        assertEquals(3000, page.get("head").asInt());
        for (var event : page.get("events")) assertEquals(++seq, event.at("/data/card").asInt());
        cursor = page.get("cursor").asText();
      }
    }
  }
}
