package lantern.sim.people;

import static java.time.Duration.ofSeconds;
import static lantern.sim.Offboarding.listing;
import static lantern.sim.Offboarding.token;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.cluster.Residency;
import lantern.base.identity.TokenId;
import lantern.base.revoked.Revocation;
import lantern.sim.Machine;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.TokenHolder;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two homes revoke Ana under 0.6.0, which keeps no register, and are then upgraded. */
class UpgradedRevocationsTest {
  private static final TokenId DATED = token("ana", null, 20);
  private static final TokenId UNDATED = token("ana", null, 0);
  private static final Revocation OF_ANA = Revocation.ofUser("ana", 25);

  @AutoClose private final World world = new World(Settings.of(1, 1).withLanes(4), 1);
  private final Revoker revoker = new Revoker(world);
  private final Machine older = world.machines.getFirst();
  private final Machine rebuilt = world.machines.getLast();

  UpgradedRevocationsTest() {
    revoker.predatesRegisters = true;
    revoker.stayAtLevelThree();
    world.orders.keepGiving();
    world.settle().runFor(ofSeconds(30));
    revoker.insist(older, OF_ANA, world.topology.regions());
    world.runFor(ofSeconds(2));
  }

  @Test
  void theyHoldAfterTheUpgradeAndInAHomeThatIsThenRebuilt() {
    var anas = hold(DATED, UNDATED);
    var good = hold(token("bo", null, 20), token("cy", null, 0));
    upgrade();
    revoker.requireSettled();
    rebuild();
    revoker.requireSettled();
    assertEquals(0, anas.stream().mapToInt(it -> it.uses).sum());
    assertEquals(0, good.stream().mapToInt(it -> it.refusals).sum());
  }

  @Test
  void aGatewayWithNoRoomToAskTheHomeThatHasThemLetsNoOlderTokenIn() {
    upgrade();
    rebuild();
    var gateway = world.addGateway(rebuilt.region);
    var viewer = revoker.hold(token("dee", null, 1000), List.of(gateway));
    world.runUntil("it knows both homes", viewer::hasEveryTopic);
    revoker.crowd(gateway, older.region);
    var anas = Stream.of(DATED, UNDATED).map(id -> revoker.hold(id, List.of(gateway))).toList();
    world.runFor(ofSeconds(30));
    assertEquals(0, anas.stream().mapToInt(it -> it.uses).sum());
  }

  @Test
  void onceNoHomeHasThemOnlyTokensFromBeforeTheUpgradeAreVoid() {
    upgrade();
    var later = hold(token("bo", null, world.time.nowNanos() / 1_000_000_000));
    rebuild();
    requireOutWithoutTheOlderHome(DATED);
    world.runUntil("a later token is served", later.getLast()::hasEveryTopic);
  }

  @Test
  void restoringTheHomeThatHasThemVoidsNoLaterToken() {
    var backup = older.snapshot();
    upgrade();
    rebuild();
    var later = token("bo", null, world.time.nowNanos() / 1_000_000_000);
    world.runFor(ofSeconds(10)).judge.excuseLoss(older.region);
    older.restore(backup).start();
    world.settle().runFor(ofSeconds(30));
    rebuild();
    var holders = hold(later);
    world.runUntil(
        "it is judged", () -> holders.stream().allMatch(it -> it.isOut() || it.hasEveryTopic()));
    assertEquals(0, holders.stream().mapToInt(it -> it.refusals).sum());
    requireOutWithoutTheOlderHome(DATED);
  }

  @Test
  void restoringEveryHomeRevivesNoTokenThatWasRevokedSince() {
    upgrade();
    var backups = List.of(older.snapshot(), rebuilt.snapshot());
    long issuedAt = world.time.nowNanos() / 1_000_000_000;
    world.runFor(ofSeconds(10));
    revoker.insist(older, Revocation.ofUser("bo", issuedAt + 5), world.topology.regions());
    world.runFor(ofSeconds(10)).topology.regions().forEach(world.judge::excuseLoss);

    older.restore(backups.getFirst());
    rebuilt.restore(backups.getLast());
    world.settle().runFor(ofSeconds(30));

    var holders = hold(token("bo", null, issuedAt));
    world.runUntil(
        "it is judged", () -> holders.stream().allMatch(it -> it.isOut() || it.uses > 0));
    assertEquals(0, holders.stream().mapToInt(it -> it.uses).sum());
  }

  @Test
  void oneThatIsRepeatedAfterTheUpgradeIsCopied() {
    upgrade();
    revoker.insist(older, OF_ANA, world.topology.regions());
    rebuild();
    requireOutWithoutTheOlderHome(UNDATED);
  }

  @Test
  void oneThatIsNotRepeatedRevivesNoTokenAtLevelFour() {
    upgrade();
    revoker.upgrade(ofSeconds(1));
    revoker.finishUpgrade();
    rebuild();
    requireOutWithoutTheOlderHome(UNDATED);
  }

  @Test
  void aHomeThatIsRestoredFromBeforeTheUpgradeWaitsToCopy() {
    var backup = rebuilt.snapshot();
    upgrade();
    revoker.insist(older, Revocation.ofToken("9f"), world.topology.regions());
    world.isolate(List.of(rebuilt));
    world.judge.excuseLoss(rebuilt.region);
    var holder = revoker.hold(token(null, "9f", 0), List.of(rebuilt.restore(backup).start()));
    world.runFor(ofSeconds(60));
    assertEquals(0, holder.uses);
  }

  @Test
  void aHomeThatStoredNoneMakesUpForNoneThatAnotherStored() {
    try (var other = new World(Settings.of(1, 1), 1)) {
      var all = new Revoker(other);
      var first = other.machines.getFirst();
      var apart = other.machines.getLast();
      other.restrict(new Residency(Map.of(), Set.of(apart.region))).orders.keepGiving();
      all.predatesRegisters = true;
      other.settle().runFor(ofSeconds(30));
      all.insist(first, OF_ANA, List.of(first.region));
      other.machines.forEach(Machine::kill);
      all.predatesRegisters = false;
      other.settle().runFor(ofSeconds(30)).judge.excuseLoss(apart.region);
      var holder = all.hold(DATED, List.of(apart.wipe().start()));
      other.runUntil("it is judged", () -> holder.isOut() || holder.uses > 0);
      assertEquals(0, holder.uses);
    }
  }

  @Test
  @KnownBug("reboots-before-upgrade-void-tokens")
  void homesThatRebootedInTurnBeforeTheUpgradeAndAreRestoredInTurnVoidNothing() {
    try (var other = new World(Settings.of(1, 1), 1)) {
      var all = new Revoker(other);
      all.predatesRegisters = true;
      other.orders.keepGiving();
      other.settle().runFor(ofSeconds(30));
      for (var machine : other.machines) {
        machine.cutPower();
        other.settle().runFor(ofSeconds(10));
      }
      other.machines.forEach(Machine::kill);
      all.predatesRegisters = false;
      for (var machine : other.machines) {
        other.settle().runFor(ofSeconds(30)).judge.excuseLoss(machine.region);
        machine.restore(machine.kill().snapshot()).start();
      }
      var good = all.hold(token("bo", null, 20), other.runFor(ofSeconds(20)).machines);
      other.runUntil("it is served", good::hasEveryTopic);
    }
  }

  private void upgrade() {
    world.machines.forEach(Machine::kill);
    revoker.predatesRegisters = false;
    world.settle().runFor(ofSeconds(15));
  }

  private void rebuild() {
    world.judge.excuseLoss(rebuilt.region);
    rebuilt.wipe();
    world.runFor(ofSeconds(5)).settle().runFor(ofSeconds(10));
  }

  private void requireOutWithoutTheOlderHome(TokenId id) {
    older.kill();
    rebuilt.kill().ownFile = listing(world, List.of(rebuilt.region));
    var holder = revoker.hold(id, List.of(rebuilt.start()));
    world.runUntil("it is judged", () -> holder.isOut() || holder.uses > 0);
    assertEquals(0, holder.uses);
  }

  private List<TokenHolder> hold(TokenId... ids) {
    return Stream.of(ids)
        .flatMap(id -> world.machines.stream().map(it -> revoker.hold(id, List.of(it))))
        .toList();
  }
}
