package lantern.lab.dev;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lantern.base.access.Authority;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
class DemoBoardsTest {
  private static final String MOVE =
      "{\"topic\":\"lisbon/demo\",\"data\":{\"card\":0,\"column\":2}}";

  @Test
  @Timeout(90)
  void afterARestartItKeepsMovesThoughNoPageHasShownAToken(@TempDir Path folder) throws Exception {
    Files.writeString(folder.resolve("jwt.key"), Authority.newSecret());
    var plan =
        DevLayout.of(folder, List.of("lisbon"), 1)
            .withSetting("auth", "{hmac_secret_file: jwt.key}");
    try (var cluster = new DevCluster(plan).start();
        var http = DevCluster.newHttpClient()) {
      try (var boards = new DemoBoards(cluster, http)) {
        while (boards.snapshot("lisbon/demo").isEmpty()) Thread.sleep(50);
      }
      var publish =
          HttpRequest.newBuilder(cluster.replica("lisbon-1").clientUrl().resolve("/v1/publish"))
              .header("Authorization", "Bearer " + cluster.token().orElseThrow())
              .POST(BodyPublishers.ofString(MOVE));
      assertEquals(200, http.send(publish.build(), BodyHandlers.discarding()).statusCode());

      try (var _ = new DemoBoards(cluster, http)) {
        var saved = folder.resolve("data/demo-boards.json");
        while (!Files.readString(saved).contains("[2,1,2,0]")) Thread.sleep(50);
      }
    }
  }
}
