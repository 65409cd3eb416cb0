package lantern.node.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import lantern.base.meter.Refusals;
import lantern.base.meter.Usage;
import lantern.node.admin.ClusterView;
import lantern.node.admin.LifeView;
import lantern.node.admin.OldMachineView;
import lantern.node.admin.ReplicaState;
import lantern.node.admin.ReplicaState.Bottleneck;
import lantern.node.admin.ReplicaState.Feed;
import lantern.node.admin.ReplicaState.Home;
import lantern.node.admin.States;
import lantern.node.net.NetworkReport;
import org.junit.jupiter.api.Test;

class StatusScreenTest {
  @Test
  void saysThatAnRsaCertificateIsDearAndCallsItNoProblem() {
    var lisbon = new States("lisbon", 3);
    lisbon.rsaForClients = true;

    String screen = StatusScreen.of(ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0))));

    assertTrue(screen.contains("RSA certificate in client_tls makes each handshake about four"));
    assertTrue(screen.endsWith("No problems."), screen);
  }

  @Test
  void showsEachRegionOnceAndPutsWhatStopsEventsFirst() {
    var lisbon = new States("lisbon", 40);
    lisbon.homes = List.of(home("lisbon", "live", 12), home("sydney", "cut_off", 9000));
    var sydney = new States("sydney", 40);
    sydney.homes = List.of(home("lisbon", "lagging", 2100), home("sydney", "cut_off", 9000));
    sydney.feeds = List.of(new Feed("lisbon", 0, "oregon"));
    sydney.leader = null;
    sydney.trouble = "no majority";

    var view = ClusterView.of(Instant.EPOCH, List.of(lisbon.view(1), sydney.view(21)));

    assertEquals(
        """
        REGION   READY   LANES LED   GATEWAYS   CONNECTIONS   LEAST DISK FREE   FEATURE LEVEL
        lisbon   39/40   8/8         0          390,000       50.0 GB           4
        sydney   19/40   0/8         0          190,000       50.0 GB           4

        WORST LAG FROM   lisbon               sydney
        in lisbon        12 ms                cut off
        in sydney        2100 ms via oregon   cut off

        ! sydney-1, sydney-2, sydney-3 and 16 more: cannot publish: no majority
        ! lisbon-40: is down
        ! sydney-20, sydney-21, sydney-22 and 18 more: is down
        ! sydney-1, sydney-2, sydney-3 and 16 more: over 1 s behind lisbon; \
        if that lasts, look for a full or slow link, or a busy processor\
        """,
        StatusScreen.of(view));
  }

  @Test
  void showsEachColumnsWholeKeepersAndNamesThoseWithTooFew() {
    var lisbon = new States("lisbon", 16);
    lisbon.column = new ReplicaState.Column(0, 2, true, 0, List.of(8, 8));
    var sydney = new States("sydney", 40);
    sydney.column = new ReplicaState.Column(0, 4, true, 0, List.of(10, 0, 3, 2));
    var regions = List.of(lisbon.view(0), new States("oregon", 3).view(0), sydney.view(0));

    String[] parts = StatusScreen.of(ClusterView.of(Instant.EPOCH, regions)).split("\n\n");

    assertEquals(
        """
        WHOLE KEEPERS   column 0   column 1   column 2   column 3
        in lisbon       8          8          -          -
        in sydney       10         0          3          2\
        """,
        parts[1]);
    assertEquals(
        """
        ! sydney: has no whole keeper in column 1, so its share of other homes' topics waits; \
        start that column's replicas, on empty folders if need be
        ! sydney: has too few whole keepers in column 3; \
        start that column's other replicas, and stop none of it\
        """,
        parts[3]);
  }

  @Test
  void showsEachOldMachineByTheReplicaThatKnowsMostAndOneThatRunsIsAProblem() {
    var lisbon = new States("lisbon", 3);
    lisbon.oldMachines = oldMachines("silent", "silent", "fenced");
    var sydney = new States("sydney", 3);
    sydney.oldMachines = oldMachines("fenced", "silent", "running");

    var view = ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0), sydney.view(0)));

    assertEquals(
        """
        OLD MACHINES   FENCED     RUNNING
        of lisbon      lisbon-1   lisbon-3

        ! lisbon-3: is an old machine of a replaced home, and runs with no fence on its disk; \
        if that lasts, stop it\
        """,
        StatusScreen.of(view).split("\n\n", 3)[2]);
  }

  @Test
  void showsTheLivesThatAreKnown() {
    var lisbon = new States("lisbon", 3);
    lisbon.life = 2;
    lisbon.lives = List.of(new LifeView("lisbon", 2, 2, 1));
    var sydney = new States("sydney", 1);
    sydney.lives = List.of(new LifeView("lisbon", 2, 2, 2));

    var view = ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0), sydney.view(0)));

    assertEquals("Lives: lisbon 2.\n\nNo problems.", StatusScreen.of(view).split("\n\n", 3)[2]);
  }

  @Test
  void andThatOfAnOnlyRegionWhichNobodyConfirms() {
    var lisbon = new States("lisbon", 3);
    lisbon.life = 2;
    lisbon.lives = List.of(new LifeView("lisbon", 2, 1, 1));

    String screen = StatusScreen.of(ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0))));

    assertTrue(screen.endsWith("Lives: lisbon 2.\n\nNo problems."), screen);
  }

  private static List<OldMachineView> oldMachines(String... states) {
    return IntStream.range(0, states.length)
        .mapToObj(i -> new OldMachineView("lisbon", "7f", "lisbon-" + (i + 1), states[i]))
        .toList();
  }

  @Test
  void twoHundredTroubledReplicasFitOneScreen() {
    var regions =
        IntStream.range(0, 5)
            .mapToObj(
                number -> {
                  var region = new States("region" + number, 40);
                  region.trouble = "line one\nline two";
                  region.configId = "file " + number;
                  region.certificateExpiries = Map.of("peer_tls", 1000L);
                  return region.view(25);
                })
            .toList();

    assertEquals(25, StatusScreen.of(ClusterView.of(Instant.EPOCH, regions)).lines().count());
  }

  @Test
  void saysHowToFinishAChangeOfMembers() {
    var lisbon = new States("lisbon", 3);
    lisbon.voters = List.of("lisbon-1", "lisbon-2", "lisbon-9");

    String screen = StatusScreen.of(ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0))));

    assertTrue(screen.contains("lisbon-3: is not a voter; run `lantern members add`"), screen);
    assertTrue(screen.contains("lisbon-9: is a voter that the config does not list"), screen);
  }

  @Test
  void namesASickReplicaARefusedProjectAndALimitThatRunsShort() {
    var lisbon = new States("lisbon", 2);
    lisbon.secondIsSick = "it keeps pausing";
    lisbon.limits = List.of(new Usage("keys", 80, 100), new Usage("topics", 79, 100));
    lisbon.refused = List.of(new Refusals.Refused("lisbon/acme", "keys", 12));

    String screen = StatusScreen.of(ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0))));

    assertEquals(
        List.of(
            "! lisbon-2: is sick: it keeps pausing",
            "! lisbon-1, lisbon-2: refuses the project lisbon/acme, at the limit on keys",
            "! lisbon-1, lisbon-2: has used 80% or more of its limit on keys"),
        screen.lines().filter(line -> line.startsWith("!")).toList());
  }

  @Test
  void namesARegionThatIsRefusingAndTheProjectThatFloodsIt() {
    var lisbon = new States("lisbon", 1);
    lisbon.refused =
        List.of(
            new Refusals.Refused("sydney/bulk", Refusals.CAPACITY, 900),
            new Refusals.Refused("lisbon/a", Refusals.CAPACITY, 10),
            new Refusals.Refused("lisbon/b", Refusals.CAPACITY, 10),
            new Refusals.Refused("sydney/c", Refusals.CAPACITY, 5));

    String screen = StatusScreen.of(ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0))));

    assertEquals(
        List.of(
            "! lisbon-1: refuses publishes of many projects: lisbon is past its capacity",
            "! lisbon-1: refuses publishes, mostly of sydney/bulk: sydney is past its capacity"),
        screen.lines().filter(line -> line.startsWith("!")).toList());
  }

  @Test
  void doesNotBlameCapacityForALaneThatCannotPublish() {
    var lisbon = new States("lisbon", 1);
    lisbon.trouble = "its only copy is damaged";
    lisbon.refused = List.of(new Refusals.Refused("lisbon/a", Refusals.CAPACITY, 10));

    String screen = StatusScreen.of(ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0))));

    assertEquals(
        List.of("! lisbon-1: cannot publish: its only copy is damaged"),
        screen.lines().filter(line -> line.startsWith("!")).toList());
  }

  @Test
  void saysWhyAReplicaPublishesThroughANeighbour() {
    var lisbon = new States("lisbon", 1);
    lisbon.trouble = "cannot reach lisbon-2";
    lisbon.detouredHomes = List.of("lisbon", "sydney");

    String screen = StatusScreen.of(ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0))));

    for (String unreached : List.of("lisbon-2", "sydney")) {
      String line = "! lisbon-1: publishes through a neighbour: cannot reach " + unreached;
      assertTrue(screen.contains(line), screen);
    }
  }

  @Test
  void saysWhichLinkOrEgressIsFullAndWhatItCarries() {
    var lisbon = new States("lisbon", 3);
    lisbon.bottlenecks =
        List.of(
            new ReplicaState.Bottleneck("lisbon", null, 3_500_000, 1_500_000, true),
            new ReplicaState.Bottleneck("virginia", "sydney", 500_000, 750_000, true),
            new ReplicaState.Bottleneck("lisbon", "sydney", 250_000, 0, false));

    String screen = StatusScreen.of(ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0))));

    assertEquals(
        List.of(
            "! lisbon: has a full egress, at 28.0 Mbit/s of events; the feeds need 12.0 Mbit/s, and a backlog takes the rest",
            "! virginia: has a full link to sydney, at 4.0 Mbit/s of events; the feeds need 6.0 Mbit/s, so if that lasts, give it more room"),
        screen.lines().filter(line -> line.startsWith("!")).toList());
  }

  @Test
  void doesNotCallALinkFullWhenSocketBuffersAreItsLimit() {
    var lisbon = new States("lisbon", 1);
    lisbon.bottlenecks =
        List.of(new ReplicaState.Bottleneck("lisbon", "sydney", 500_000, 750_000, true));
    var sydney = List.of("sydney");
    lisbon.peers =
        new ReplicaState.Peers(sydney, Map.of(), sydney, List.of(), List.of(), List.of(), null);

    String screen = StatusScreen.of(ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0))));

    assertTrue(screen.contains("sydney by TCP, which socket buffers hold to 4.0 Mbit/s"), screen);
    assertFalse(screen.contains("give it more room"), screen);
  }

  @Test
  void saysWhereUdpIsBlockedAndWhoIsOnAnotherReleaseOrCluster() {
    var lisbon = new States("lisbon", 1);
    lisbon.peers =
        new ReplicaState.Peers(
            List.of("mumbai", "paris", "sydney", "tokyo"),
            Map.of("mumbai", "blocked", "paris", "policed", "tokyo", "small_packets"),
            List.of(),
            List.of("refuses oregon-1 at 10.0.0.9, which is too old"),
            List.of(new NetworkReport.Stranger("lisbon-1 at 10.0.0.7", "staging")),
            List.of(),
            List.of());

    String screen = StatusScreen.of(ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0))));

    assertTrue(screen.contains("lisbon-1: reaches mumbai, sydney by TCP alone"), screen);
    assertTrue(
        screen.matches("(?s).*reaches paris by TCP[^!]*holds UDP to a lower rate.*"), screen);
    assertTrue(screen.matches("(?s).*reaches tokyo by TCP[^!]*raise its MTU.*"), screen);
    assertTrue(screen.contains("lisbon-1: refuses oregon-1 at 10.0.0.9, which is too old"), screen);
    assertTrue(
        screen.contains("refuses lisbon-1 at 10.0.0.7, which is of another cluster (\"staging\")"),
        screen);
  }

  @Test
  void listsEachBottleneckOnceWithTheLanesThatItCarries() {
    var egress = new Bottleneck("lisbon", null, 500_000, 650_000, true);
    var link = new Bottleneck("lisbon", "mumbai", 250_000, 100_000, false);
    var lisbon = new States("lisbon", 2);
    lisbon.bottlenecks = List.of(link, new Bottleneck("lisbon", null, 500_000, 400_000, false));
    var mumbai = new States("mumbai", 2);
    mumbai.bottlenecks = List.of(link, egress);
    mumbai.feeds = List.of(new Feed("lisbon", 0, "lisbon"), new Feed("lisbon", 1, "sydney"));
    var sydney = new States("sydney", 2);
    sydney.feeds =
        List.of(
            new Feed("lisbon", 0, "lisbon"),
            new Feed("lisbon", 1, "lisbon"),
            new Feed("mumbai", 0, "lisbon"));

    var view =
        ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0), mumbai.view(0), sydney.view(0)));

    String screen = StatusScreen.of(view);
    assertEquals(
        """
        BOTTLENECK                       NOW        CAPACITY     FEEDS NEED   CARRIES
        the egress of lisbon             full       4.0 Mbit/s   5.2 Mbit/s   3 lanes of lisbon, 1 lane of mumbai
        the link from lisbon to mumbai   has room   2.0 Mbit/s   0.8 Mbit/s   1 lane of lisbon
        Rates count compressed events, without headers and control messages.

        ! lisbon: has a full egress, at 4.0 Mbit/s of events; the feeds need 5.2 Mbit/s, \
        so if that lasts, give it more room\
        """,
        screen.substring(screen.indexOf("BOTTLENECK")));
  }

  private static Home home(String name, String state, long lagMillis) {
    return new Home(name, state, lagMillis, 0, 0, 0, 0);
  }
}
