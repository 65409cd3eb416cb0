package lantern.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lantern.KnownBug;
import lantern.node.admin.ClusterView.Problem;
import lantern.node.admin.ClusterView.RegionView;
import lantern.node.admin.ReplicaState.Feed;
import lantern.node.admin.ReplicaState.Home;
import lantern.node.admin.ReplicaState.Peers;
import org.junit.jupiter.api.Test;

/** The advice names the cause that the replicas have seen, and no other. */
class DiagnosisTest {
  private final States lisbon = new States("lisbon", 3);
  private final States sydney = new States("sydney", 3);

  @Test
  void aDetourIsAProblemOnlyIfTheLinkIsDead() {
    sydney.feeds = List.of(new Feed("lisbon", 0, "oregon"));
    sydney.peers = peers(List.of(), List.of("lisbon", "oregon"));
    assertProblems();

    sydney.peers = peers(List.of(), List.of("oregon"));
    assertProblems(
        "has no link to lisbon, whose events come by a detour; check the network to its peer ports, and peer_tls");
  }

  @Test
  void aWronglyRaisedFileIsNamedWithItsCure() {
    sydney.lives = List.of(new LifeView("lisbon", 2, 1, 1));
    assertProblems(
        "its config file alone raises lisbon to life 2, so it does not work with that home. If that is a mistake, put the number in `lives` back, which loses nothing. Otherwise give every process the file");

    sydney.lives = List.of(new LifeView("lisbon", 2, 2, 1));
    assertProblems(
        "its config file raises lisbon to life 2, which fences that home's folders of life 1. To replace the home, start its replicas on empty folders. If it is a mistake, no event is lost: give every process `lives` with `lisbon: 3`, and restart that home's replicas with their folders marked as restored");
  }

  @Test
  void soIsAFileThatHasMissedALife() {
    lisbon.life = 2;
    lisbon.lives = List.of(new LifeView("lisbon", 2, 2, 1));

    assertProblems("its config file lacks life 2 of lisbon; give it today's");
  }

  @Test
  void aNewRegionThatReachesAHomeIsToldToWait() {
    sydney.peers = peers(List.of(), List.of("lisbon"));
    for (String state : List.of("cut_off", "lagging")) {
      sydney.homes = List.of(new Home("lisbon", state, null, 0, 0, 0, 0));
      assertProblems("reaches lisbon, and is still copying its events; wait");
    }
  }

  @Test
  void aCutThatDnsCausesIsBlamedOnDns() {
    sydney.homes = List.of(new Home("lisbon", "cut_off", 9000L, 0, 0, 0, 0));
    sydney.peers = peers(List.of("lisbon-1", "lisbon-2", "lisbon-3"), List.of());
    assertProblems(
        "finds no address for lisbon-1 and 2 more; check DNS, and the peer names in the config",
        "cut off from lisbon; check DNS");
  }

  @Test
  void aRegionThatHasLostEveryLinkIsOneProblem() {
    var mumbai = new States("mumbai", 3);
    sydney.peers = peers(List.of(), List.of());
    sydney.homes =
        List.of(
            new Home("lisbon", "cut_off", 9000L, 0, 0, 0, 0),
            new Home("mumbai", "cut_off", 9000L, 0, 0, 0, 0));
    lisbon.homes = mumbai.homes = List.of(new Home("sydney", "cut_off", 9000L, 0, 0, 0, 0));
    lisbon.peers = mumbai.peers = peers(List.of(), List.of("lisbon", "mumbai"));

    var view =
        ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0), mumbai.view(0), sydney.view(0)));

    String what =
        "is cut off from every other region; check the network to its peer ports, and peer_tls";
    assertEquals(List.of(new Problem("sydney", List.of("sydney"), what)), view.problems());
  }

  @Test
  void whileReplicasAreStillDiallingNothingElseIsBlamed() {
    sydney.trouble = "no majority: start or reconnect [sydney-1, sydney-3]";
    sydney.silentNeighbours = List.of("sydney-2");
    sydney.homes = List.of(new Home("lisbon", "cut_off", 9000L, 0, 0, 0, 0));
    sydney.uptimeMs = 1000;
    assertProblems("has just started, and is still connecting; look again in a few seconds");

    sydney.uptimeMs = 6000;
    assertProblems(
        "cannot publish: no majority: start or reconnect [sydney-1, sydney-3]",
        "cut off from lisbon; check the network to its peer ports, and peer_tls",
        "runs, but a neighbour cannot hear it; check its peer port, and peer_tls");
  }

  @Test
  void aHomeThatHasJustStartedIsNotBlamedOnTheNetwork() {
    sydney.homes = List.of(new Home("lisbon", "cut_off", 9000L, 0, 0, 0, 0));
    lisbon.uptimeMs = 1000;
    assertProblems("cut off from lisbon, which has just started; look again in a few seconds");
  }

  @Test
  void theWayToReplaceAHomeIsShownOnlyIfNoneOfItAnswers() {
    sydney.homes = List.of(new Home("lisbon", "cut_off", 9000L, 0, 0, 0, 0));
    String advice = "cut off from lisbon, where too few replicas answer; start or resume them";
    assertProblemsWith(lisbon.view(2), "is down", advice);
    assertProblemsWith(
        lisbon.view(3),
        "is down",
        advice
            + ". If all are lost for good, read docs/guides/lost-home.md on `lantern form --accept-loss`");
  }

  @Test
  void aDiskThatRefusesWritesIsCalledNeitherFullNorHung() {
    sydney.disk = new ReplicaState.Disk("full", 0, 50_000_000_000L, true, "on", List.of());
    sydney.secondIsSick = "its disk hangs; check the device";
    sydney.homes = List.of(new Home("sydney", "cut_off", 9000L, 0, 0, 0, 0));
    assertProblems(
        "the disk refuses writes; its log says why. Check its space, inodes (df -i), quota and mount options");
  }

  /** Lisbon still gets Sydney's packets, and Sydney none of Lisbon's. */
  @Test
  @KnownBug("one-way-cut-blames-disks")
  void aOneWayCutIsBlamedOnTheNetwork() {
    lisbon.homes = List.of(new Home("sydney", "cut_off", 9000L, 0, 0, 0, 0));
    sydney.homes = List.of(new Home("lisbon", "cut_off", 9000L, 0, 0, 0, 0));
    lisbon.peers = peers(List.of(), List.of("sydney"));
    sydney.peers = peers(List.of(), List.of());

    var view = ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0), sydney.view(0)));

    assertFalse(view.problems().isEmpty());
    view.problems().forEach(it -> assertTrue(it.what().contains("the network"), it.what()));
  }

  /** Fifteen hold every lane until they restart. Only the newcomer stands in a column. */
  @Test
  @KnownBug("new-columns-look-lost")
  void aSixteenthReplicaLosesNoColumn() {
    var region = new States("lisbon", 16);
    var answers = new ArrayList<>(region.view(0).replicas());
    region.column = new ReplicaState.Column(0, 2, true, 0, List.of(1, 0));
    answers.set(15, region.view(0).replicas().getLast());

    var view =
        ClusterView.of(
            Instant.EPOCH, List.of(new RegionView("lisbon", 8, answers), sydney.view(0)));

    view.problems().forEach(it -> assertFalse(it.what().contains("whole keeper"), it.what()));
  }

  private static Peers peers(List<String> unresolved, List<String> heardRegions) {
    return new Peers(
        List.of(), Map.of(), List.of(), List.of(), List.of(), unresolved, heardRegions);
  }

  private void assertProblems(String... expected) {
    assertProblemsWith(lisbon.view(0), expected);
  }

  private void assertProblemsWith(RegionView home, String... expected) {
    var view = ClusterView.of(Instant.EPOCH, List.of(home, sydney.view(0)));
    assertEquals(List.of(expected), view.problems().stream().map(Problem::what).toList());
  }
}
