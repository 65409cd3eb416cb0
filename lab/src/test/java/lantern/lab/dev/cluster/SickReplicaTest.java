package lantern.lab.dev.cluster;

import static java.util.stream.Collectors.joining;
import static lantern.lab.dev.cluster.SocketViewer.Start.FIRST_EVENT;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import lantern.base.cluster.Region;
import lantern.lab.dev.DevCluster;
import lantern.lab.dev.DevLayout;
import lantern.lab.dev.ReplicaProcess;
import lantern.replication.health.Stall;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One of three real processes fails at its duties, while events are published and read. */
@Tag("cluster")
class SickReplicaTest {
  private static final Region LISBON = new Region("lisbon");

  /** Too short for an election, and far too short for a wait to count as overwork. */
  private static final Duration STOP = Duration.ofMillis(100);

  private DevCluster cluster;
  private Inspector inspector;
  private Traffic traffic;

  @BeforeEach
  void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    cluster = new DevCluster(DevLayout.of(folder, List.of("lisbon"), 3));
    inspector = new Inspector(cluster, Optional.empty());
    Path launcher = aheadOfOtherWork(folder);
    cluster.processes().forEach(process -> process.runWith(launcher));
    cluster.start();
    inspector.awaitNoProblem();
    traffic = new Traffic(cluster, "board", HttpClient.newBuilder(), Optional::empty);
    traffic.publish(LISBON, LISBON);
    traffic.watch(List.of(LISBON), LISBON, FIRST_EVENT);
    traffic.awaitProgress();
  }

  @AfterEach
  void stop() {
    if (traffic != null) traffic.close();
    cluster.close();
  }

  @Test
  void aLeaderThatIsStoppedForMostOfTheTimeHandsOverItsLanes() {
    var starved = inspector.leader(LISBON);

    Await.until(
        "it to be sick, and to lead no more",
        () -> {
          for (int i = 0; i < 10; i++) {
            starved.pause();
            LockSupport.parkNanos(STOP.toNanos());
            starved.resume();
          }
          return isSick(starved, Stall.PROCESSOR) && !inspector.leads(starved);
        });

    traffic.judge();
  }

  @Test
  void oneThatHasCrashedThreeTimesAsALeaderIsSick() {
    var faulty = inspector.leader(LISBON);

    for (int crash = 0; crash < 3; crash++) {
      Await.until("it to lead", () -> inspector.leads(faulty));
      faulty.kill();
      traffic.awaitProgress();
      faulty.start();
      cluster.awaitReady(faulty);
    }

    Await.until("it to be sick", () -> isSick(faulty, Stall.UNSTEADY));
    traffic.judge();
  }

  /**
   * A replica is sick only beside neighbours that are well, so other tests must not starve them. A
   * user who may not raise a priority gets a warning from nice, and the usual one.
   */
  private Path aheadOfOtherWork(Path folder) throws IOException {
    String java =
        cluster.plan().jvm().command().stream()
            .map(word -> "'" + word.replace("'", "'\\''") + "'")
            .collect(joining(" "));
    var executable = PosixFilePermissions.fromString("rwx------");
    Path script = folder.resolve("launcher");
    Files.writeString(script, "#!/bin/sh\nexec nice -n -20 " + java + " \"$@\"\n");
    return Files.setPosixFilePermissions(script, executable);
  }

  private boolean isSick(ReplicaProcess replica, Stall cause) {
    return inspector.problems().stream()
        .anyMatch(
            it ->
                it.replicas().contains(replica.id().name()) && it.what().contains(cause.advice()));
  }
}
