package lantern.sim.people;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.sim.Offboarding.token;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.identity.TokenId;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Topic;
import lantern.sim.GatewayHost;
import lantern.sim.Machine;
import lantern.sim.Offboarding;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.TokenHolder;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two regions in columns, each with a gateway. Events last 2 s. */
class RevokingTest {
  private static final TokenId ANA = token("ana", null, 100);
  private static final TokenId STOLEN = token("bo", "9f", 300);

  @AutoClose private final World world;
  private final Revoker revoker;

  RevokingTest() {
    world = new World(Settings.of(3, 4).inColumns().withRetention(ofSeconds(2), ofMinutes(30)), 1);
    revoker = new Revoker(world);
    revoker.stayAtLevelThree();
    world.topology.regions().forEach(world::addGateway);
    world.settle().author.start(MILLISECONDS.toNanos(100));
  }

  private List<TokenHolder> everywhere(TokenId... ids) {
    return Stream.of(ids)
        .flatMap(id -> world.hosts().stream().map(host -> revoker.hold(id, List.of(host))))
        .toList();
  }

  private void revokeBoth() {
    for (var it : List.of(Revocation.ofUser("ana", 200), Revocation.ofToken("9f"))) {
      revoker.insist(world.gateways.getFirst(), it, world.topology.regions());
    }
  }

  private static int uses(List<TokenHolder> holders) {
    return holders.stream().mapToInt(it -> it.uses).sum();
  }

  @Test
  void openConnectionsEndEverywhereAndOthersNoticeNothing() {
    var revoked = everywhere(ANA, STOLEN, token("ana", null, 0));
    var others = everywhere(token("ana", null, 200), token("bo", "a0", 100));
    revoker.requireSettled();
    world.runFor(ofSeconds(2));
    revokeBoth();
    world.runFor(ofSeconds(1));
    assertTrue(revoked.stream().allMatch(TokenHolder::isOut));
    assertTrue(others.stream().allMatch(it -> it.refusals == 0 && it.hasEveryTopic()));
    assertEquals(
        0, revoker.meters.lookups.sum(), "a process that saw every notice looks nothing up");
  }

  @Test
  void itOutlivesRetentionEveryDiskAndEveryProcess() {
    revokeBoth();
    var revoked = everywhere(ANA, STOLEN);
    world.runFor(ofSeconds(30));
    int uses = uses(revoked);
    for (var machine : world.machines) {
      machine.wipe();
      world.settle().runFor(ofSeconds(3));
    }
    world.machines.forEach(Machine::cutPower);
    world.gateways.forEach(it -> it.kill(true));
    world.settle().runFor(ofSeconds(3));
    assertEquals(uses, uses(revoked));
  }

  @Test
  void aHomeThatIsRebuiltOnEmptyDisksRevivesNoToken() {
    revokeBoth();
    world.runFor(ofSeconds(2));
    var revoked = everywhere(ANA, STOLEN);
    var other = everywhere(token("cy", null, 100));
    world.judge.excuseLoss(world.in(0).getFirst().region);
    world.in(0).forEach(it -> it.wipe().wallBehindMillis = -400_000);
    world.gateways.getFirst().kill(true);

    world.settle().runFor(ofSeconds(3));
    revoker.requireSettled();
    assertEquals(0, uses(revoked));
    assertTrue(other.stream().allMatch(TokenHolder::hasEveryTopic));
  }

  @Test
  void aRebuiltHomeThatIsAloneServesNewerTokensWithoutWaiting() {
    var undated = loseHistoryAlone(Machine::wipe);
    assertEquals(0, undated.uses, "another home may have its revocation");
  }

  private TokenHolder loseHistoryAlone(UnaryOperator<Machine> loss) {
    var home = world.in(0);
    world.isolate(home);
    world.orders.keepGiving();
    revoker.wallAheadMillis = 400_000;
    world.judge.excuseLoss(home.getFirst().region);
    home.forEach(it -> loss.apply(it).wallBehindMillis = -400_000);
    home.forEach(Machine::start);
    var older = revoker.hold(ANA, home);
    var undated = revoker.hold(token("cy", null, 0), home);
    var newer = revoker.hold(token("ana", null, 500), home);
    world.runUntil("one is ready", () -> home.stream().anyMatch(it -> it.process.isReady()));
    world.runFor(ofSeconds(4));
    assertTrue(newer.uses > 0);
    assertEquals(0, undated.uses);
    world.runFor(ofSeconds(40));
    assertEquals(0, older.uses);
    return undated;
  }

  @Test
  void aClusterThatLosesEveryDiskRevivesNoToken() {
    revokeBoth();
    world.orders.keepGiving();
    revoker.wallAheadMillis = 400_000;
    revoker.forgottenSecond = 400;
    world.topology.regions().forEach(world.judge::excuseLoss);
    world.machines.forEach(it -> it.wipe().wallBehindMillis = -400_000);
    world.gateways.forEach(it -> it.kill(true));
    var revoked = everywhere(ANA, STOLEN);
    var others = everywhere(token("ana", null, 500), token("cy", null, 0));
    world.settle();
    revoker.requireSettled();
    assertEquals(0, uses(revoked));
    assertTrue(others.stream().allMatch(TokenHolder::hasEveryTopic));
  }

  @Test
  void anOnlyHomeThatIsRebuiltRevivesNoUndatedToken() {
    try (var alone = new World(Settings.of(3), 1)) {
      assertARebuildRevivesNoUndatedToken(alone, new Revoker(alone));
    }
  }

  @Test
  @KnownBug("undated-token-revives-at-level-3")
  void norDoesOneAtLevelThree() {
    try (var alone = new World(Settings.of(3), 1)) {
      var all = new Revoker(alone);
      all.stayAtLevelThree();
      assertARebuildRevivesNoUndatedToken(alone, all);
    }
  }

  private static void assertARebuildRevivesNoUndatedToken(World alone, Revoker all) {
    rebuild(alone, all, 400);
    all.insist(alone.machines.getFirst(), Revocation.ofUser("ana", 200), alone.topology.regions());
    rebuild(alone, all, 800);
    var undated = all.hold(token("ana", null, 0), alone.machines);
    alone.runFor(ofSeconds(20));
    assertEquals(0, undated.uses, "uses of the revoked token");
  }

  @Test
  void aRebuiltOnlyHomeAtLevelThreeVoidsOlderTokensAndServesUndatedOnesUntilTheyAreRevoked() {
    try (var alone = new World(Settings.of(3), 1)) {
      var all = new Revoker(alone);
      all.stayAtLevelThree();
      var home = alone.in(0);
      for (long second : List.of(400, 800)) {
        rebuild(alone, all, second);
        String user = "u" + second;
        var dated = all.hold(ANA, home);
        var undated = all.hold(token(user, null, 0), home);
        alone.runUntil("only the undated is served", () -> dated.isOut() && undated.uses > 0);
        assertEquals(0, dated.uses);

        all.insist(home.getFirst(), Revocation.ofUser(user, 200), alone.topology.regions());
        alone.runUntil("the undated is out", undated::isOut);
        alone.runFor(ofSeconds(2));
      }
    }
  }

  @Test
  @KnownBug("moved-folder-voids-tokens")
  void movingAnOnlyReplicasFolderVoidsNoToken() {
    try (var alone = new World(Settings.of(1), 1)) {
      alone.orders.keepGiving();
      var all = new Revoker(alone.settle().runFor(ofSeconds(30)));
      var machine = alone.machines.getFirst();
      alone.judge.excuseLoss(machine.region);
      machine.restore(machine.kill().snapshot()).start();
      var good = all.hold(token("cy", null, 25), alone.machines);
      alone.runUntil("it is served", good::hasEveryTopic);
    }
  }

  private static void rebuild(World alone, Revoker all, long second) {
    alone.orders.keepGiving();
    all.wallAheadMillis = second * 1000;
    all.forgetAll(second);
    alone.topology.regions().forEach(alone.judge::excuseLoss);
    alone.machines.forEach(it -> it.wipe().wallBehindMillis = -second * 1000);
    alone.settle().author.start(MILLISECONDS.toNanos(100));
  }

  @Test
  void anOnlyHomeThatLosesOneLaneRevivesNoToken() {
    for (int lane = 0; lane < 8; lane++) {
      try (var alone = new World(Settings.of(1).withLanes(8), 1)) {
        alone.orders.keepGiving();
        var all = new Revoker(alone.settle().runFor(ofSeconds(30)));
        var machine = alone.machines.getFirst();
        var users = IntStream.range(0, 40).mapToObj(i -> "u" + i).toList();
        for (var user : users)
          all.insist(machine, Revocation.ofUser(user, 30), alone.topology.regions());
        alone.judge.excuseLoss(machine.region);
        all.forgetAll(30);
        String prefix = machine.region + "." + lane + ".";
        var backup = machine.kill().snapshot();
        assertTrue(backup.files().keySet().removeIf(name -> name.contains(prefix)));
        machine.disk.volume.revert(backup.files(), backup.births());
        machine.wasHarmed = true;
        machine.start();
        var revoked =
            users.stream().map(it -> all.hold(token(it, null, 25), alone.machines)).toList();
        alone.runFor(ofSeconds(20));
        assertEquals(0, uses(revoked), "lane " + lane);
        assertTrue(revoked.stream().allMatch(TokenHolder::isOut));
      }
    }
  }

  @Test
  void aReplicaThatWasDownDuringARevocationNeverServesTheToken() {
    try (var small = World.running(Settings.of(1, 1), 1)) {
      var all = new Revoker(small);
      var home = small.in(0).getFirst();
      var far = small.in(1).getFirst().kill();
      all.insist(home, Revocation.ofUser("ana", 200), List.of(home.region));
      var heal = small.isolate(List.of(far.start()));
      var ana = all.hold(ANA, List.of(far));
      small.runUntil("it is ready", () -> far.process.isReady());
      small.runFor(ofSeconds(1));
      heal.run();
      small.runUntil("the token is out", ana::isOut);
      assertFalse(ana.homesUsed.contains(home.region));
    }
  }

  @Test
  void aRegionThatRestartsInALastingCutServesItsOwnHomeAndNoTokenPastItsLag() {
    requireNoTokenPastItsLag(Machine::kill);
  }

  @Test
  void norDoesOneThatRebootsAndCannotTellItsLag() {
    requireNoTokenPastItsLag(Machine::cutPower);
  }

  @Test
  void norDoesOneThatHasLostItsCopiesAges() {
    requireNoTokenPastItsLag(it -> it.restoreBlocks(it.kill().snapshot()));
  }

  @Test
  void oneThatGoesBackToSnapshotsInACutServesNoTokenThatItHadRefused() {
    var home = world.runFor(ofSeconds(2)).in(0).getFirst();
    var far = world.in(1);
    var snapshots = far.stream().map(Machine::snapshot).toList();
    revoker.insist(home, Revocation.ofUser("ana", 200), List.of(home.region));
    var ana = revoker.hold(ANA, far);
    world.runUntil("it is out", ana::isOut);
    world.cut(far, world.in(0));
    // Its own home goes back within its epoch and with no witness.
    world.judge.historyIsLost = true;
    world.gateways.getLast().kill(true);
    revoker.forgetAll(0);
    for (int i = 0; i < far.size(); i++) far.get(i).cutPower().restoreBlocks(snapshots.get(i));
    far.forEach(Machine::start);
    var again = revoker.hold(ANA, far);
    world.runFor(ofSeconds(30));
    assertEquals(Set.of(far.getFirst().region), again.homesUsed);
  }

  private void requireNoTokenPastItsLag(Consumer<Machine> stop) {
    var home = world.runFor(ofSeconds(2)).in(0).getFirst();
    var far = world.in(1);
    far.forEach(stop);
    revoker.insist(home, Revocation.ofUser("ana", 200), List.of(home.region));
    world.cut(far, world.in(0));
    far.forEach(Machine::start);
    var ana = revoker.hold(ANA, far);
    world.runFor(ofSeconds(30));
    assertTrue(ana.homesUsed.contains(far.getFirst().region));
    assertFalse(ana.homesWritten.contains(home.region));
  }

  @Test
  void aRegionThatRestartsInALastingCutGoesOnServingWhatItHas() {
    requireServesWhatItHas(Machine::kill);
  }

  @Test
  @KnownBug("reboot-in-a-cut-refuses-tokens")
  void soDoesOneThatReboots() {
    world.runFor(ofSeconds(2));
    requireServesWhatItHas(Machine::cutPower);
  }

  private void requireServesWhatItHas(Consumer<Machine> stop) {
    var far = world.in(1);
    far.forEach(stop);
    world.cut(far, world.in(0));
    far.forEach(Machine::start);
    var good = revoker.hold(ANA, far);
    world.runFor(ofSeconds(30));
    assertEquals(Set.copyOf(world.topology.regions()), good.homesUsed);
  }

  @Test
  @KnownBug("restart-without-majority-refuses-users")
  void aReplicaThatRestartsWhileItsHomeHasNoMajorityServesThatHome() {
    var last = world.runFor(ofSeconds(15)).in(0).getLast();
    world.in(0).forEach(Machine::kill);
    var good = revoker.hold(ANA, List.of(last.start()));
    world.runFor(ofSeconds(40));
    assertTrue(good.homesUsed.contains(last.region), "it is ready: " + last.process.isReady());
  }

  @Test
  @KnownBug("restart-without-majority-refuses-users")
  void oneThatHadSeenTheMajorityGoServesItThroughEachRestart() {
    var last = world.runFor(ofSeconds(15)).in(0).getLast();
    world.in(0).subList(0, 2).forEach(Machine::kill);
    for (int restart = 0; restart < 2; restart++) {
      world.runFor(ofSeconds(10));
      var good = revoker.hold(ANA, List.of(last.kill().start()));
      world.runFor(ofSeconds(30));
      assertTrue(good.homesUsed.contains(last.region));
      assertFalse(good.homesWritten.contains(last.region));
    }
  }

  @Test
  void oneThatLeftAWorkingHomeAndComesBackAloneServesNoTokenThatWasRevokedSince() {
    var last = world.runFor(ofSeconds(15)).in(0).getLast();
    var heal = world.isolate(List.of(last));
    world.runFor(ofSeconds(10));
    heal.run();
    world.runFor(ofSeconds(10));
    last.kill();
    revoker.insist(world.in(0).getFirst(), Revocation.ofUser("ana", 200), List.of(last.region));
    world.isolate(List.of(last.start()));
    var ana = revoker.hold(ANA, List.of(last));
    world.runFor(ofSeconds(40));
    assertTrue(last.process.isReady());
    assertFalse(ana.homesUsed.contains(last.region));
  }

  @Test
  void norDoesOneThatWasCutOffWhenItStopped() {
    var last = world.runFor(ofSeconds(15)).in(0).getLast();
    world.isolate(List.of(last));
    world.runFor(ofSeconds(10));
    last.kill();
    revoker.insist(world.in(0).getFirst(), Revocation.ofUser("ana", 200), List.of(last.region));
    var ana = revoker.hold(ANA, List.of(last.start()));
    world.runFor(ofSeconds(40));
    assertTrue(last.process.isReady());
    assertFalse(ana.homesUsed.contains(last.region));
  }

  @Test
  void oneUsersRevocationHoldsBackNoOtherUser() {
    var gateway = missOneNotice();
    var other = revoker.hold(token("cy", null, 100), List.of(gateway));
    world.runFor(ofSeconds(20));
    assertTrue(other.homesUsed.contains(world.in(0).getFirst().region));
  }

  @Test
  void aRenewalWhileANoticeIsMissingEndsNoSubscription() {
    var viewer = revoker.hold(token("cy", null, 100), List.of(world.gateways.getLast()));
    revoker.requireSettled();
    missOneNotice();
    viewer.renew();
    world.runFor(ofSeconds(10));
    assertEquals(0, viewer.interruptions);
  }

  @Test
  void anOpenSubscriptionGetsNoEventsWhileOnlySomeLanesArriveAndTheLagIsUnknown() {
    // No process can fetch such a notice, and no home copies it.
    revoker.refusesPages = revoker.predatesRegisters = true;
    assertTrue(loseTheLagWhileANoticeIsMissing().interruptions > 0);
  }

  @Test
  void aProcessThatGetsOnlySomeLanesFetchesTheNoticeThatItLacks() {
    assertTrue(loseTheLagWhileANoticeIsMissing().isOut());
  }

  @Test
  void nobodyIsLetInAtTheMomentWhenTheLagBecomesUnknown() {
    var gateway = world.gateways.getLast();
    var home = world.in(0).getFirst().region;
    var far = world.in(1);
    var backups = far.stream().map(Machine::snapshot).toList();
    revoker.hold(ANA, List.of(gateway));
    revoker.requireSettled();
    world.cut(far, world.in(0));
    world.judge.excuseLoss(gateway.region);
    for (int i = 0; i < far.size(); i++) far.get(i).restore(backups.get(i)).start();
    world.runFor(ofSeconds(30));
    assertTrue(revoker.hold(ANA, List.of(gateway)).homesUsed.contains(home));

    // A new topic takes the gateway back to where the restored replicas stand.
    var topics = gateway.running().topics();
    var fresh = Topic.hidden(home.name(), "fresh").orElseThrow();
    topics.fetch(fresh, () -> world.time.after(0, () -> topics.tap(_ -> {}).watch(fresh)));
    assertTrue(world.time.run(ofSeconds(5).toNanos(), () -> !revoker.knowsLag(gateway, home)));
    assertFalse(revoker.hold(ANA, List.of(gateway)).homesUsed.contains(home));
  }

  private TokenHolder loseTheLagWhileANoticeIsMissing() {
    var gateway = world.gateways.getLast();
    var keepers = keepersOfTheNotices();
    var backups = keepers.stream().map(Machine::snapshot).toList();
    var ana = revoker.hold(ANA, List.of(gateway));
    revoker.requireSettled();
    missOneNotice();
    for (int i = 0; i < keepers.size(); i++) keepers.get(i).restore(backups.get(i)).start();
    world.runFor(ofSeconds(15));
    // New topics take the gateway back to where the restored replicas stand.
    revoker.crowd(gateway, world.in(0).getFirst().region).run();
    world.runFor(ofSeconds(20));
    return ana;
  }

  /** Ana is revoked, while the far gateway gets every lane of that home but the notices' column. */
  private GatewayHost missOneNotice() {
    var gateway = world.gateways.getLast();
    revoker.hold(token("dee", null, 100), List.of(gateway));
    revoker.requireSettled();
    var home = world.runFor(ofSeconds(2)).in(0).getFirst();
    world.cut(keepersOfTheNotices(), world.in(0));
    keepersOfTheNotices().forEach(Machine::kill);
    revoker.insist(home, Revocation.ofUser("ana", 200), List.of(home.region));
    world.runFor(ofSeconds(8));
    return gateway;
  }

  private List<Machine> keepersOfTheNotices() {
    var topology = world.topology;
    var far = topology.regions().getLast();
    var notices = Topic.hidden(topology.regions().getFirst().name(), "revoked").orElseThrow();
    var column = topology.columns(far).get(topology.columnIndex(far, notices.lane(topology)));
    return world.in(far).stream()
        .filter(it -> topology.presumedColumn(it.id).equals(column))
        .toList();
  }

  @Test
  void aGatewayWhoseReplicasReturnWaitsForTheHomeAsTheyDo() {
    var gateway = world.gateways.getLast();
    var ana = revoker.hold(ANA, List.of(gateway));
    revoker.requireSettled();
    var home = world.in(0).getFirst();
    world.in(1).forEach(Machine::kill);
    revoker.insist(home, Revocation.ofUser("ana", 200), List.of(home.region));
    var heal = world.runFor(ofSeconds(15)).cut(world.in(1), world.in(0));
    ana.disconnect();
    ana.homesUsed.clear();
    world.in(1).forEach(Machine::start);
    world.runUntil("it is ready", () -> gateway.running().isReady());
    world.runFor(ofSeconds(2));
    heal.run();
    world.runUntil("the token is out", ana::isOut);
    assertFalse(ana.homesUsed.contains(home.region));
  }

  @Test
  void aCutOffRegionGoesOnServingThroughARestartOfOneProcess() {
    var far = world.in(1);
    world.cut(far, world.in(0));
    world.runFor(ofSeconds(5));
    far.getFirst().kill().start();
    var readers = everywhere(token("cy", null, 0));
    world.runUntil("all read", () -> readers.stream().allMatch(it -> it.homesUsed.size() == 2));
  }

  @Test
  void aRegionThatIsBehindLetsNoRevokedTokenWrite() {
    var ana = revoker.hold(ANA, world.in(1));
    var other = revoker.hold(token("cy", null, 100), world.in(1));
    revoker.requireSettled();
    var heal = world.cut(world.in(1), world.in(0));
    var home = world.runFor(ofSeconds(4)).in(0).getFirst();
    revoker.insist(home, Revocation.ofUser("ana", 200), List.of(home.region));
    ana.homesWritten.clear();
    other.homesWritten.clear();
    world.runFor(ofSeconds(20));
    heal.run();
    world.runUntil("others write", () -> ana.isOut() && other.homesWritten.contains(home.region));
    assertFalse(ana.homesWritten.contains(home.region));
  }

  @Test
  void aCutOffRegionCatchesUpOnIt() {
    var far = revoker.hold(ANA, List.of(world.gateways.getLast()));
    revoker.requireSettled();
    var heal = world.isolate(world.in(1));
    var home = world.in(0).getFirst();
    revoker.insist(home, Revocation.ofUser("ana", 200), List.of(home.region));
    world.runFor(ofSeconds(10));
    assertFalse(far.isOut());
    heal.run();
    world.runUntil("it is out", far::isOut);
  }

  @Test
  void aProcessThatMissesNoticesStillEndsTheirConnections() {
    requireEndsAfterMissedNotices();
  }

  private void requireEndsAfterMissedNotices() {
    var gateway = world.gateways.getLast();
    var revoked = Stream.of(ANA, STOLEN).map(id -> revoker.hold(id, List.of(gateway))).toList();
    revoker.requireSettled();
    var heal = world.runFor(ofSeconds(2)).cut(List.of(gateway), world.machines);
    revokeBoth();
    world.runFor(ofSeconds(60));
    heal.run();
    world.runUntil("they are out", () -> revoked.stream().allMatch(TokenHolder::isOut));
  }

  @Test
  void soDoesOneThatCannotFetchThem() {
    revoker.refusesPages = true;
    requireEndsAfterMissedNotices();
  }

  @Test
  void aTableThatOverflowsForgetsNothing() {
    revoker.recentBytes = 200;
    everywhere(token("cy", null, 100));
    revoker.requireSettled();
    world.runFor(ofSeconds(2));
    revokeBoth();
    for (int i = 0; i < 3; i++) {
      revoker.insist(
          world.any(world.hosts()), Revocation.ofUser("u" + i, 50), world.topology.regions());
    }
    var revoked = everywhere(ANA, STOLEN);
    world.runFor(ofSeconds(3));
    assertEquals(0, uses(revoked));
  }

  @Test
  void aTokenThatIsNewerThanEveryMissedRevocationNeedsNoLookup() {
    revokeBoth();
    everywhere(token("ana", null, 200));
    revoker.requireSettled();
    assertEquals(0, revoker.meters.lookups.sum());
  }

  @Test
  void thePromiseHoldsUnderRandomFaults() {
    for (long seed = 1; seed <= 3; seed++) Offboarding.run(seed);
  }
}
