package lantern.lab.dev.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lantern.base.config.Config;
import lantern.lab.dev.Jvm;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DevCommandTest {
  private static final String ONE_REPLICA = "--regions lisbon --replicas 1 --port 0";

  @TempDir private Path folder;
  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void endAll() {
    started.forEach(DevCommandTest::killAndAwaitChildren);
  }

  @Test
  void killingItEndsEvenAPausedReplicaAndKeepsTheData() throws Exception {
    var first = dev(ONE_REPLICA);
    assertTrue(publish(awaitClientUrl(first)).contains("\"seq\":1"));
    assertRefused(ONE_REPLICA, "already runs");
    assertEquals(0, dev("pause lisbon-1").waitFor());
    killAndAwaitChildren(first);

    assertRefused("resume lisbon-1", "no dev cluster is ready");
    assertRefused("--regions lisbon --replicas 3 --port 0", "holds the data of lisbon x 1");
    assertTrue(publish(awaitClientUrl(dev(ONE_REPLICA))).contains("\"seq\":2"));
  }

  @Test
  void aNewClusterHasTwoLanesAndOldDataKeepsItsEight() throws Exception {
    var config = folder.resolve("lisbon.yaml");
    var old = dev(ONE_REPLICA + " --lanes 8");
    assertTrue(publish(awaitClientUrl(old)).contains("\"seq\":1"));
    killAndAwaitChildren(old);
    Files.delete(folder.resolve("dev.lanes")); // As 0.7.0 left the folder.

    assertRefused(ONE_REPLICA + " --lanes 2", "holds homes with --lanes 8");
    assertRefused(ONE_REPLICA + " --lanes 3", "expected 1, 2, 4 or 8");
    var again = dev(ONE_REPLICA);
    assertTrue(publish(awaitClientUrl(again)).contains("\"seq\":2"));
    assertEquals(8, Config.load(config).lanes().usual());
    killAndAwaitChildren(again);

    assertTrue(publish(awaitClientUrl(dev(ONE_REPLICA + " --fresh"))).contains("\"seq\":1"));
    assertEquals(2, Config.load(config).lanes().usual());
  }

  /** {@link Jvm#LIGHT} shows it two cores. */
  @Test
  void aSmallMachineGetsOneReplicaUnlessItsDataHasMore() throws Exception {
    var config = folder.resolve("lisbon.yaml");
    var small = dev("--regions lisbon --port 0");
    assertTrue(publish(awaitClientUrl(small)).contains("\"seq\":1"));
    assertFalse(Files.readString(config).contains("lisbon-2"));
    killAndAwaitChildren(small);

    var larger = dev("--regions lisbon --port 0 --replicas 2 --fresh");
    awaitClientUrl(larger);
    killAndAwaitChildren(larger);

    awaitClientUrl(dev("--regions lisbon --port 0"));
    assertTrue(Files.readString(config).contains("lisbon-2"));
  }

  @Test
  void aFolderWithOtherFilesIsLeftAlone() throws Exception {
    var precious = Files.createFile(Files.createDirectory(folder.resolve("data")).resolve("mine"));
    assertRefused(ONE_REPLICA + " --fresh", "has other files");
    assertTrue(Files.exists(precious));
  }

  private Process dev(String arguments) throws IOException {
    var command = new ArrayList<>(Jvm.LIGHT.command("dev", "--data", folder.toString()));
    command.addAll(List.of(arguments.split(" ", -1)));
    started.add(new ProcessBuilder(command).redirectErrorStream(true).start());
    return started.getLast();
  }

  private void assertRefused(String arguments, String reason) throws Exception {
    var process = dev(arguments);
    var output = process.inputReader().readAllAsString();
    assertTrue(output.contains(reason), output);
    assertEquals(1, process.waitFor());
  }

  private static void killAndAwaitChildren(Process dev) {
    var children = dev.descendants().toList();
    dev.destroyForcibly().onExit().join();
    // A process that has ended has no command, even while it waits to be reaped.
    Await.until(
        "its children to end",
        () -> children.stream().allMatch(child -> child.info().command().isEmpty()));
  }

  private static URI awaitClientUrl(Process dev) {
    var lines = dev.inputReader().lines().takeWhile(line -> !line.startsWith("Ready: ")).toList();
    return lines.stream()
        .filter(line -> line.startsWith("  lisbon "))
        .map(line -> URI.create(line.substring(line.indexOf("http")).split(" ", -1)[0]))
        .findFirst()
        .orElseThrow(() -> new AssertionError(String.join("\n", lines)));
  }

  /** Sent once, since a cluster that says it is ready takes publishes. */
  private static String publish(URI replica) throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(replica.resolve("/v1/publish"))
            .POST(BodyPublishers.ofString("{\"topic\":\"lisbon/demo\",\"data\":1}"));
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(request.build(), BodyHandlers.ofString()).body();
    }
  }
}
