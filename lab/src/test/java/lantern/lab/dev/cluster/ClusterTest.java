package lantern.lab.dev.cluster;

import static lantern.lab.dev.cluster.SocketViewer.Start.FIRST_EVENT;

import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.lab.dev.DevCluster;
import lantern.lab.dev.DevLayout;
import lantern.lab.dev.ReplicaProcess;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nine real processes in three regions. In every test, events for Lisbon and Sydney are published
 * throughout and read in each region, and at the end the history checker judges what was seen.
 */
@Tag("cluster")
class ClusterTest {
  private static final Region LISBON = new Region("lisbon");
  private static final Region MUMBAI = new Region("mumbai");
  private static final Region SYDNEY = new Region("sydney");
  private static final List<Region> HOMES = List.of(LISBON, SYDNEY);

  private static DevCluster cluster;
  private static Inspector inspector;

  private Traffic traffic;
  private SocketViewer inSydney;

  /** After a failure, the folder keeps the replicas' logs. */
  @BeforeAll
  static void plan(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    cluster = new DevCluster(DevLayout.of(folder, List.of("lisbon", "mumbai", "sydney"), 3));
    inspector = new Inspector(cluster, Optional.empty());
  }

  @BeforeEach
  void startTraffic(TestInfo test) {
    cluster.start();
    inspector.awaitNoProblem();
    var board = test.getTestMethod().orElseThrow().getName();
    traffic = new Traffic(cluster, board, HttpClient.newBuilder(), Optional::empty);
    traffic.publish(LISBON, LISBON);
    traffic.publish(LISBON, SYDNEY);
    traffic.publish(SYDNEY, MUMBAI);
    traffic.watch(HOMES, LISBON, FIRST_EVENT);
    traffic.watch(HOMES, MUMBAI, FIRST_EVENT);
    inSydney = traffic.watch(HOMES, SYDNEY, FIRST_EVENT);
    traffic.awaitProgress();
  }

  @AfterEach
  void mend() {
    if (traffic != null) traffic.close();
    cluster.wan().heal(LISBON, MUMBAI);
    cluster.wan().heal(LISBON, SYDNEY);
    cluster.wan().heal(MUMBAI, SYDNEY);
    cluster.replicas().forEach(ReplicaProcess::resume);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void eventsReachEveryRegionInOrderAndALateViewerGetsThemAll() {
    traffic.watch(HOMES, SYDNEY, FIRST_EVENT);
    traffic.judge();
  }

  @Test
  void aCursorResumesInAnyRegion() {
    for (var region : List.of(LISBON, MUMBAI, SYDNEY)) {
      inSydney.moveTo(region);
      traffic.awaitProgress();
    }
    traffic.judge();
  }

  @Test
  void aKilledLeaderLosesNothing() {
    var leader = inspector.leader(LISBON);
    leader.kill();
    traffic.awaitProgress();
    leader.start();
    cluster.awaitReady(leader);
    traffic.judge();
  }

  @Test
  void aLeaderThatWakesFromAPauseForksNothing() {
    var leader = inspector.leader(LISBON);
    leader.pause();
    Await.until("new leaders", () -> inspector.ledLanes(LISBON) == Topology.LANES_PER_HOME);
    leader.resume();
    traffic.judge();
  }

  @Test
  void aCutLinkIsRoutedAround() {
    cluster.wan().cut(LISBON, SYDNEY);
    traffic.awaitProgress();
    Await.until(
        "a route by Mumbai", () -> inspector.parents(SYDNEY, LISBON).equals(Set.of("mumbai")));
    cluster.wan().heal(LISBON, SYDNEY);
    traffic.judge();
  }

  @Test
  void aCutOffRegionSaysSoAndCatchesUpOnHealing() {
    cluster.wan().cut(LISBON, SYDNEY);
    cluster.wan().cut(MUMBAI, SYDNEY);
    Await.until("cut_off", () -> inSydney.stateOf(LISBON).equals("cut_off"));
    Await.until(
        "a refused publish",
        () -> traffic.takeSetbacks().stream().anyMatch(s -> s.what().contains("home_unreachable")));
    cluster.wan().heal(MUMBAI, SYDNEY);
    traffic.awaitProgress();
    // The distance uses up most of the second that `live` allows, and a busy machine the rest.
    // The simulator's `FarViewerTest` requires `live` at the full distance.
    for (var end : HOMES) cluster.wan().change(MUMBAI, end, link -> link.withDelay(5));
    Await.until("live", () -> inSydney.stateOf(LISBON).equals("live"));
    traffic.judge();
  }

  @Test
  void aReplicaWithAnEmptyDiskIsRefilledAndCountsAgain() {
    var wiped = inspector.leader(LISBON);
    wiped.wipe();
    cluster.start();
    inspector.awaitNoProblem();

    var others = cluster.replicas(LISBON).stream().filter(other -> !other.equals(wiped)).toList();
    others.getFirst().kill();
    traffic.awaitProgress();
    long publishedSoFar = inSydney.received();
    others.getLast().kill();
    var late = traffic.watch(HOMES, LISBON, FIRST_EVENT);
    Await.until("a replay from the refilled disk", () -> late.received() >= publishedSoFar);
    cluster.start();
    traffic.judge();
  }

  @Test
  void everythingSurvivesTheDeathOfEveryReplica() {
    cluster.replicas().forEach(ReplicaProcess::kill);
    cluster.start();
    traffic.watch(HOMES, MUMBAI, FIRST_EVENT);
    traffic.judge();
  }
}
